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
| A fifth of the switches stayed seconds behind for 15 s, on links with room. | Probably heartbeats, which never wait, used the whole minimum rate of the deltas. | A delta waits for the budget for a bounded time. |
| After a site's return, writes fell behind for good. | The voters' links were full of traffic that yields to nothing. Padded probes took 2.3 of 6.3 Mbit/s, and votes tripled the other probes, from 0.2 to 0.6. Bulk stayed at its minimum of 0.27. | While bulk transfers wait, a stream pads one probe in 250 ms instead of one in 30 ms. An MTU black hole that starts then is detected up to 250 ms later. |

The gains of the first three fixes were not measured separately. The last two were measured together, along with a change of the limiter's constants. Times are seconds until convergence, after a fault of 20 s:

| Fault | Before | After | Limit |
|---|---|---|---|
| `site_loss` | over the limit | 9 | 59 |
| `wide_transactions` | over the limit | 40 | 43 |
| `link_rate_drop` | 38.5 | 35 | 43 |
| `hypervisor_reboot` | 35.75 | 12.5 | 43 |
| `wiped_disk` | 32.75, 18.25 | 0.75 | 43 |
| `controller_partition` | 30.25 | 24.25 | 43 |
| `packet_loss` | 13.5 | 9.5 | 43 |
| `agent_partition` | 2.75 | 16.25 | 43 |

Random mixes of two to four faults then converged for all 23 seeds that were tried, 1 to 12 and 101 to 111. The two default cases converged in six runs each, within 20 s.

## The test can fail

Three planted defects approximate the rules of `abd0186`: the budget never waits, a controller is never full, and a snapshot ignores what the agent has. `wiped_disk`, `agent_partition` and `site_loss` then do not converge within their limits, and `hypervisor_reboot` takes 34 s. The harness was not run on `abd0186` itself.

## What remains

A recovery on these links still causes up to 8 elections. `wide_transactions` and `link_rate_drop` are close to the limit, because the client's backlog of 2,000 changes must also pass through the spare 20%.

Some early runs hung, for a cause that was not found. A child that exceeds its timeout now prints its stacks.
