# The convergence simulation

`internal/testbed/convergence` checks one property: after the faults end, a cluster whose steady load uses up to 80% of its links converges with no operator. It has converged when, for 10 s, every change reaches all switches within 1 s and no leader is elected. That period must begin within 10 s plus twice the time that a cold start needs on the spare capacity: 43 s for five voters.

Real controllers and 100 agents run in virtual time, with 100 changes/s and 30,000 flows per switch. The link rate follows from the measured steady load, and is about 7 Mbit/s. The controllers' probes therefore take a far larger share than in production. Computation takes no time, so a collapse from CPU load cannot appear.

`testing/synctest` did not work: its clock stops when a goroutine waits for a mutex whose holder waits for a full socket. Each case is a child process with the runtime's `faketime` clock. A seed fixes the faults but not the goroutines' order, so figures vary between runs. Those below are single runs.

## What it found

| Failure | Cause | Fix |
|---|---|---|
| The leader's link filled with copies of one append. | Raft repeats a probe with its entries on every heartbeat response. | A probe's entries are sent once. |
| Successive leaders were suspected as silent. | Their probes waited behind a full queue. | A series of verdicts backs off. |
| Most agents moved twice after a partition. | Their hold-downs ended at different times. | A return waits until all have ended. |
| A fifth of the switches stayed seconds behind for 15 s, on links with room. | Heartbeats, which never wait, used the whole minimum rate of the deltas. | They are not charged, and take the changes along. |
| Datagrams took three times their bytes on a full link. | Loss from the queue turned redundancy on. | No redundancy beside a queue. |
| Every new leader was suspected within seconds, with no end. | It took the agents of the last two suspects, and its deltas did not yield: a small fleet gave few samples, and the least packet rate filled the link. | See [egress-budget.md](egress-budget.md). |

Padded probes take a third of these links. Padding only one probe in 250 ms while transfers wait helped the first egress design. The present one converges without it, so it was not merged.

With the window, all 19 faults and the seeds 1 to 8 converged, in one run each. Times are seconds until convergence after a fault of 20 s, with a limit of 44:

| Faults | Time | Elections |
|---|---|---|
| `rolling_restart`, `site_loss`, `packet_loss`, `leader_crash_loop`, `large_packets_to_agents_dropped` | 0 | 0 |
| `wiped_disk`, `agent_restart` and the four other partitions of agents | 0.5 to 2.5 | 0 to 2 |
| `controller_restart_during_partition`, `wide_transactions` | 5, 6 | 3, 0 |
| `leader_sends_nothing`, `controller_partition`, `hypervisor_reboot`, `link_stalls` | 11 to 12.5 | 1 to 5 |
| `link_rate_drop` | 18; 36 in an earlier run | 2; 7 |
| `client_partition` | 27.5 | 7 |

## The test can fail

Four planted defects approximate the rules of `abd0186`: the window always has room, a controller is never full, a snapshot ignores what the agent has, and the least packet rate is 2,000. They were applied with `go test -overlay`. `wiped_disk`, `agent_partition`, `site_loss` and `hypervisor_reboot` then all miss their limits. With only the first defect, all four converge. The harness was not run on `abd0186` itself.

## What remains

A second series, of all faults and the seeds 9 to 16, converged too, but seed 13 only after 43.25 of its 44 s, with 12 elections. A verdict concentrates the agents on three controllers. A leader with a third of them overfills its link, and is suspected after 60 ms, sooner than its deltas yield. The cycle ends only by chance.

A single fault still causes up to 7 elections. `client_partition` and `link_rate_drop` are closest to the limit, because the client's backlog of 2,000 changes must also pass through the spare 20%.

Some early runs hung, for a cause that was not found. A child that exceeds its timeout now prints its stacks.

At `cfd4163`, all 19 faults and the seeds 13 and 20 converged, in one run each. The slowest was `hypervisor_reboot`, with 18 of its 42 s. Seed 13 took 1.5 s and seed 20 took 5 s.
