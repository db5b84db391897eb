# Separate machines, with the egress window and the relay tree

[docs/performance.md](../docs/performance.md#separate-machines) has the method and the figures beside their targets. This file has
every run, in order. Latencies are p50 / p99 / max in ms. Steal is the mean of the worst controller, in cores. No completed check
found a redundant write. From `846b4ea` on, the workload has DHCP and other new fields, which the older releases' runs lack.

## Sixteen machines

Sets A and B had whatever machines came. Set C had the five of eight with the least steal time in a 25 s local run. Two of them
then lost 1 to 3.6 cores for ten minutes, and set D replaced those two. The 10x run shared the hosts from D's pause series on.

| Set | Commit | Scenario | Steady window | Result | False failovers | Violations | Steal |
|---|---|---|---|---|---|---|---|
| A | `bf9a2ee` | Steady | 29 / 46 / 65 | Cold start 2,720 | 0 | 0 | 1.2 |
| A | `bf9a2ee` | 6 crashes | 29 / 53 / 356 | p99 267, 70, 76, 83, 74, 55 | 0 | 0 | 0.5 |
| A | `bf9a2ee` | `agent-partition` | | Convergence 2,657 | 0 | 0 | 0.1 |
| A | `bf9a2ee` | `cold-start` | | Convergence 5,655 | 0 | **29 late** | 1.1 |
| A | `bf9a2ee` | `both` | 526 / 4,202 / 4,718 | | 368 | 0 | 0.9 |
| A | `bf9a2ee` | 3 pauses | 34 / 66 / 357 | p99 253, 162, 131 | 0 | 0 | 0.9 |
| B | `846b4ea` | 6 degradations | 38 / 74 / 276 | p99 92, 99, 185, 85, 118, 116 | 0 | 0 | 1.2 |
| B | `846b4ea` | Steady, profiled | 42 / 128 / 237 | | 0 | 0 | 1.3 |
| B | `846b4ea` | `both`, profiled | 3,790 / 15,027 / 16,087 | | 19 | **604 late** | 1.6 |
| B | `846b4ea` | `transaction`, profiled | 35 / 271 / 436 | | 0 | 0 | 1.7 |
| B | `846b4ea` | `large-flood` | 636 / 4,465 / 4,896 | | 2 | 0 | 1.4 |
| B | `846b4ea` | `flood` | 35 / 112 / 385 | | 0 | 0 | 0.9 |
| B | `846b4ea` | `cold-start`, profiled | | Convergence 5,688 | 0 | **22 late** | 1.0 |
| B | `846b4ea` | Loss, 4 crashes | 40 / 94 / 279 | p99 153, 120, 151, 118 | 0 | 0 | 0.6 |
| C | `73e1fc8` | `agent-partition` | | Convergence 2,482 | 0 | 0 | 1.3 |
| C | `abd0186` | `agent-partition` | | Convergence 38,311 | 4,326 | 3,856 | 0.9 |
| C | `73e1fc8` | `agent-partition` | | Convergence 2,317 | 0 | 0 | 0.9 |
| C | `abd0186` | `agent-partition` | | Convergence 38,694 | 4,657 | 3,934 | 0.6 |
| C | `73e1fc8` | `agent-partition` | | Convergence 2,561 | 0 | 0 | 0.5 |
| C | `abd0186` | `agent-partition` | | Convergence 43,633 | 2,403 | 3,764 | 0.6 |
| C | `4e65b5b` | 10 degradations | 52 / 156 / 771 | p99 647, 161, 347, 168, 142, 313, 198, 266, 330, 241 | 2,802 | 0 | 3.4 |
| C | `4e65b5b` | `cold-start` | | Convergence 4,439 | 0 | 0 | 1.4 |
| C | `4e65b5b` | `both` | 332 / 3,730 / 4,340 | | 2 | 0 | 1.2 |
| C | `4e65b5b` | Loss, 10 crashes | 72 / 233 / 628 | p99 286, 476, 264, 356, 179, 348, 226, 254, 177, 253; a false election | 1,749 | 0 | 3.1 |
| C | `ea64f05` | Steady | 45 / 169 / 290 | | 1,353 | 0 | 3.6 |
| C | `ea64f05` | 10 crashes | | Stopped before its first result, to replace two machines | | | |
| D | `ea64f05` | 10 crashes | 32 / 54 / 227 | p99 71, 99, 130, 71, 110, 111, 56, 127, 104, 85 | 0 | 0 | 1.0 |
| D | `ea64f05` | Steady | 33 / 459 / 651 | The driver sent its first second late | 0 | 0 | 1.2 |
| D | `ea64f05` | 10 pauses | 40 / 87 / 347 | p99 174, 184, 181, 227, 155, 248, 157, 159, 163, 174 | 0 | 0 | 0.9 |
| D | `ea64f05` | `transaction` | 51 / 183 / 280 | | 307 | 0 | 2.2 |
| D | `ea64f05` | `flood` | 65 / 159 / 322 | Cold start 6,267 | 0 | 0 | 2.1 |
| D | `ea64f05` | `large-flood` | 247 / 2,921 / 3,333 | | 0 | Check stopped | 1.9 |
| D | `ea64f05` | Steady | 57 / 149 / 234 | | 0 | Check stopped | 2.9 |
| D | `263e271` | 10 crashes | | Stopped during the import: the budget had ended | | | |

- The delays of 3 to 4.5 s after crashes, which `d6d0af3` had, occurred in none of 30 crashes.
- A crash's p99 follows the time until the last moved agent has swept: 113 to 151 ms in five of set A's crashes, and 118 to 229 in
  set D. Whether the commits or the machines make that difference was not measured.
- In the cold starts with late changes, a controller with stolen cores kept a window of 150 to 200 KB and sent 15 MB/s, while others
  sent 30 to 50. `8b22470` lets the window grow.
- In `both` at `846b4ea`, 27% of the fleets' CPU time was the first touch of new memory, much of it under the backlog's hash table.
  `d5196c2` avoids that table for a first change. At `bf9a2ee` the controller that I examined had sent a transaction's deltas after
  0.8 s, and the fleets were saturated for 3 s more.

## Ten times Nalora

All four runs had the whole intent, 20,000 changes/s, 1,000 agents for each non-voter, and a partition of the leader, another voter
and about 40% of the non-voters from 18 to 33 s.

| Run | Commit | Non-voters | Steady | Fault window | Acknowledgement | Result |
|---|---|---|---|---|---|---|
| 1 | `1dea3b9` | 15, 6 vCPUs | 145 / 1,120 / 2,916 | 287 / 1,994 / 6,946 | 114 / 720 / 6,691 | No violation; 6,734 false failovers |
| 2 | `9645aa4` | 18, 6 vCPUs | 480 / 33,818 / 44,720 | 519 / 39,290 / 44,232 | 27 / 1,139 / 3,411 | **10,375 late changes**; 13,986 false failovers |
| 3 | `d718b18` | 10, 6 vCPUs | | | | For execution traces, without a report. One survivor was up to 2.4 s behind. |
| 4 | `0a10f5a` | 40, 8 vCPUs | | | | **Collapsed**, without a report |

The steady window includes the last 10 s of the partition, and the fault window a restart. Before the fault, run 1's p99 per
100 ms was typically 110 to 350.

- **Run 1.** Most spikes of staleness coincided with that controller's checkpoint, which took 4 to 6 s. The false failovers came from
  `silent` verdicts after 62 to 70 ms on busy non-voters.
- **Run 2.** The log arrived, but most survivors had 25,000 unapplied entries 1.5 s after the cut, and some over 100,000 later, while each
  apply stage used a quarter of a core. Handshakes took 0.66 cores, because agents moved from one stale master to another; populating
  the heap 0.35; metrics 0.2; and the watch feed 0.18. All four were reduced before run 4.
- **Run 3.** In the first 1.5 s, publishing waited 0.32 s for the hub's mutex. `4e65b5b` gives it priority.

### Run 4

Only the driver's progress log exists.

| Second | Acknowledged | Outstanding | Term | Sessions | Of those, on voters with weight 0 |
|---|---|---|---|---|---|
| 15 | 299,226 | 850 | 2 | 40,000 | 0 |
| 20 | 399,455 | 637 | 3 | 26,618 | 0 |
| 25 | 499,607 | 485 | 3 | 34,441 | 10 |
| 30 | 568,124 | 32,216 | 3 | 37,803 | 660 |
| 35 | 569,319 | 129,834 | 4 | 37,042 | 715 |
| 45 | 569,319 | 330,955 | 9 | 21,180 | 672 |
| 70 | 569,319 | 800,465 | 15 | 14,738 | 185 |

All 24 surviving non-voters stopped being healthy between 19.5 and 22.4 s, and none recovered. The three surviving voters stopped
being healthy between 29.2 and 29.9 s, before the heal, and polls of each timed out. No controller of the returned site took an agent.
One non-voter had almost no agents even before the fault.

[congestion-collapse.md](congestion-collapse.md) reproduces such a collapse on one machine. These were the first two guesses:

- Once every non-voter lags, all 40,000 agents try the three voters. Their handshakes then take the CPU or the link from Raft. The
  smaller runs could not show this: run 2 had 18,000 agents, and its voters took about 800 and went on.
- 24 survivors need more relaying from two followers and from busy non-voters than 9 or 11 did, which would explain why all fell behind at once.

The 800,000 outstanding calls may have kept the cluster down afterwards.

## Mistakes

- **Run 4's controller logs and metrics were lost.** My script saved them when the driver began to collect. With calls outstanding, the
  driver first waits two minutes, and a timer that protected the budget released the machines 15 s before that. Save diagnostics
  continuously, and end a run as soon as it has collapsed.
- **The rehearsals kept the load of each non-voter, but not that of each voter,** which grows with the whole fleet. The fixes for run 2
  were also never rehearsed together.
- A series whose preparation had failed held 100 cores for four minutes. The soak of `263e271` began ten minutes late, because the new
  workload did not fit that release, and was stopped after 57 minutes. Swap was added to the soak machines after 31 minutes.
- A run's check overlapped the next run's import and cold start on the driver, at the lowest priority. It was stopped during the load.

## Classification of faults

- A replica that fell behind counted as a fault, which excused its agents' moves and left no steady window. Outside the `external`
  scenarios, only declared faults now count, and the rest are warnings.
- Each signal's time was recorded on its own machine, and compared with the driver's dating. For the 43 crashes and pauses on sixteen
  machines, the difference was -74 to +4 ms without loss, and -288 to -6 with it; it includes the offset between the clocks. Each series had
  as many detected faults as injected ones, and the leader was always recognized.
- Polls date a SIGTERM only when the process stops answering. In run 2 that took 10 s, so the 1,562 agents that it sent away count as false failovers.
