# Recovery at full size, against `abd0186`

[docs/performance.md](../docs/performance.md) has the final figures and the method. This file has every run.
Latencies are p50 / p99 / max in ms.

## The first full-size runs

The egress budget had been developed at a quarter of `nalora`. These runs, one each, were its first at full size.

| Commit | Machines | Scenario | Result |
|---|---|---|---|
| `bf1a0b9` | 1 | `agent-partition`, 400 Mbit/s | Convergence 3,623, acknowledgement p99 465, no election; 151 s of steal time |
| `bf1a0b9` | 1 | `cold-start`, 1 Gbit/s | Convergence 7,224, acknowledgement p99 47; its 398 MB need 0.7 s |
| `bf1a0b9` | 1 | `chaos` | No report within the 220 s that it was given, with 28 cores busy; the log was lost |
| `bf1a0b9` | 16 | Steady | 24 / 35 / 54, 1.27 cores, cold start 4,560 |
| `bf1a0b9` | 16 | Three leader crashes | Fault-window p99 85, 58 and 109; the last moved agent swept after 161 to 182 (median, worst) |
| `bf1a0b9` | 16 | `agent-partition` | Convergence 2,382, acknowledgement p99 99, no election |
| `bf1a0b9` | 16 | `flood` | Others 28 / 58 / 119 |
| `bf1a0b9` | 16 | `both` | Others 524 / 7,179 / 7,959; **201 late changes**, 109 false failovers |
| `bf1a0b9` | 16 | `large-flood` | Others 50 / 4,551 / 5,290; **421 late changes**, 2 false elections, 2,708 false failovers |
| `3394536` | 1 | `chaos --scale 0.25` | **186 late changes**; two agents that were traced got nothing from their master for almost 6 s |
| `3394536` | 110 | `nalora-10x`, site loss | **32,582 late and 38,861 undelivered changes**, 8,867 false failovers |

### Why the first 10x run failed

Writes survived, which they did not in `abd0186`: one election, and at most 610 ms without a commit. But the
surviving non-voters stopped replicating. Their staleness grew by a second per second for 30 s, so none took the
16,000 displaced agents, and 40 s after the heal only 31,000 of 40,000 agents had a master.

- A member that is behind was caught up under its sender's bulk rate. That rate's minimum followed the number of
  sessions, and voters with weight 0 have none. It was mostly between 35 KB/s and 1 MB/s, while each member needs
  3.2 MB/s to keep up. At a quarter of `nalora` the log is a fortieth of that, which hid the fault.
- A stale non-voter sent up to 8.5 MB/s of heartbeats, against 0.05 before. Its link filled, and its peers suspected it.

## Faults of the benchmark

- An undelivered change's latency ran until the end of the check, which added 4.5 minutes at 10x. It now ends when
  the evidence is collected.
- The check of that run, with 1.5 million changes on 8 cores, printed its latencies only after 268 s.
- Discarded runs: my first script gave each run a fixed time and reused one topology, so a slow driver went on
  against the next run's cluster. The second took the agents' acquisitions for the start of the load, and injected
  faults during the cold start. Give consecutive runs different ports and certificates.
