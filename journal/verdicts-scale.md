# Verdicts on the limits at scale

A model wrote these verdicts, for limits and contradictions that an independent reader, also a model, had listed.

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| Switches needed 8 s after a five-minute partition of all agents. | No broken promise | The time is that of 4,000 switches on one machine. A controller's share takes under 2 s: [late-changes-after-a-long-partition.md](late-changes-after-a-long-partition.md). |
| A site loss on nearly full links makes changes late. | Open | Fewer are late, but some still are at 13,000 packets/s: [congestion-collapse.md](congestion-collapse.md). |
| Overlapping faults or a cold start on an overloaded host missed 5 s. | Inherent | No deadline holds without CPU time. The 7.2 s cold start lost 2.2 cores to its host; the two beside it took under 4 s. |
| At 40,000 hypervisors a site loss stopped all writes. | Open | It needs over 100 machines, and has not been repeated. |
| A stall above 60 ms, or stolen cores, cause failovers. Latency targets are missed. | No broken promise | Nothing tells a stall from a failure in time, and a failover writes no flow. The only promised latency is 5 s. |
| Figures at scale use in-memory switches, and only IPv4 is supported. | No broken promise | The brief names that stand-in. |
| The guarantees say that no fault breaks a promise, while runs missed 5 s. | Open | The statement stands as the requirement. Each remaining miss is a known issue, to which the guarantees now point. |
| A wide transaction is said to cause no failover, yet one run had 307. | No broken promise | That run lost 2.2 cores to its host, which is the row above. On idle cores there were none in three runs. |
| The same is said of overload, yet packet-limited links had thousands. | Open | It is part of the site loss. The sentence was about an overloaded hypervisor. |
| `--failure-timeout 250ms` is said to tolerate stalls of 150 ms, yet a soak had 32 moves. | No broken promise | That machine was swapping, which adds stalls of its own. On idle cores no agent moved in three short runs. The full hour was not repeated. |
| The timeout rises "to at most 220 ms", but may be set to 250. | Fixed | A slip of the pen: 220 ms bounds the adaptation, not the setting. |

## The runs on idle cores

Alternately, on 32 cores. No run had a violation, a redundant write or an election.

| Run | Figure | `7c16761` | `cfd4163` |
|---|---|---|---|
| `--profile nalora --scenario steady --duration 16s --fairness --bulk-load transaction` | False failovers | 0; 0; 0 | 0; 0; 0 |
| | Other tenants' p99, ms | 79; 41; 38 | 34; 27; 31 |
| The same with `--bulk-load both` | False failovers | 2; 0; 0 | 0; 0; 0 |
| | Other tenants' worst change, ms | 2,906; 1,748; 2,176 | 1,766; 1,877; 1,765 |
| `--scale 0.2 --scenario soak --duration 45s`, both timeouts at 250 ms | Moves | 0; 0; 0 | 0; 0; 0 |
