# Recovery at full size, against `abd0186`

[earlier-figures.md](earlier-figures.md) has the final figures and the method, and [window-series.md](window-series.md) the later runs. This file has every run.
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

## The final series

Five sets of 16 machines, each in the order of its rows. The commits did not strictly alternate, and most scenarios
ran once. Steal is the mean of the worst controller, in cores. One `agent-partition` of `abd0186` preceded set A's
rows: convergence 46,779, 1,283 false failovers and 3,553 violations.

| Set | Commit | Scenario | All changes | Acknowledgement | Cold start, s | False failovers | Violations | Steal |
|---|---|---|---|---|---|---|---|---|
| A | `abd0186` | `agent-partition` | 21,597 / 68,334 / 71,617 | 89 / 17,339 / 34,039 | 25.1 | 2,499 | 3,771 | 1.0 |
| A | `abd0186` | Steady | 35 / 92 / 253 | 12 / 25 / 38 | 26.0 | 0 | 0 | 1.4 |
| A | `d6d0af3` | `agent-partition` | 2,706 / 21,837 / 22,576 | 18 / 54 / 235 | 5.3 | 0 | 0 | 0.6 |
| A | `abd0186` | `agent-partition` | 36,724 / 84,140 / 86,313 | 325 / 28,500 / 42,651 | 29.3 | 3,835 | 4,000 | 0.7 |
| A | `d6d0af3` | `agent-partition` | 2,596 / 22,429 / 23,268 | 19 / 60 / 113 | 8.3 | 0 | 0 | 0.5 |
| A | `d6d0af3` | `agent-partition` | 2,047 / 22,711 / 23,506 | 17 / 51 / 107 | 10.9 | 0 | 0 | 0.4 |
| B | `abd0186` | 10 crashes | 30 / 144 / 535 | 13 / 35 / 193 | 21.1 | 2,010 | 0 | 1.1 |
| B | `abd0186` | 10 pauses | 27 / 146 / 1,232 | 13 / 55 / 532 | 33.0 | 627 | 0 | 1.3 |
| B | `d6d0af3` | 10 crashes | 32 / 1,579 / 4,149 | 13 / 31 / 136 | 5.4 | 1,794 | 0 | 1.3 |
| B | `d6d0af3` | Steady | 28 / 62 / 110 | 12 / 37 / 83 | 5.4 | 0 | 0 | 0.2 |
| B | `d6d0af3` | `cold-start` | 44 / 12,141 / 12,970 | 13 / 38 / 76 | 8.0 | 67 | 456 | 0.1 |
| B | `d6d0af3` | `transaction` | 29 / 1,086 / 1,319 | 13 / 37 / 700 | 5.0 | 796 | 0 | 2.7 |
| C | `d6d0af3` | Loss, 10 crashes | 37 / 2,548 / 4,450 | 15 / 44 / 150 | 9.3 | 0 | 0 | 1.0 |
| C | `abd0186` | Loss, 5 crashes | 26,995 / 81,899 / 85,253 | 2,381 / 40,692 / 63,568 | 28.7 | 5,176 | 3,789 | 0.6 |
| D | `d6d0af3` | 10 pauses | 30 / 1,263 / 3,104 | 15 / 51 / 327 | 14.9 | 802 | 0 | 0.9 |
| D | `d6d0af3` | `flood` | 29 / 54 / 107 | 15 / 12,978 / 15,588 | 7.3 | 0 | 0 | 0.4 |
| D | `d6d0af3` | Steady | 29 / 78 / 201 | 13 / 21 / 36 | 5.9 | 0 | 0 | 1.0 |
| E | `d6d0af3` | Steady | 28 / 48 / 66 | 14 / 32 / 54 | 5.2 | 0 | 0 | 0.3 |
| E | `abd0186` | Steady | 28 / 66 / 619 | 14 / 29 / 42 | 32.4 | 0 | 0 | 0.8 |
| E | `d6d0af3` | `both` | 41 / 3,065 / 3,457 | 16 / 73 / 4,851 | 8.4 | 1,065 | 0 | 0.5 |
| E | `d6d0af3` | `large-flood` | 41 / 2,221 / 2,420 | 15 / 116 / 27,875 | 8.1 | 2,219 | 0 | 1.0 |
| E | `abd0186` | `both` | 76,204 / 85,375 / 86,648 | 1,173 / 54,278 / 69,797 | 91.6 | 4,207 | 4,072 | 0.6 |

| Series | Fault-window p99 of each fault |
|---|---|
| Crashes, `d6d0af3` | 120, 91, 54, **3,993**, 89, 145, 104, 144, 59, 91 |
| Crashes, `abd0186` | 176, 207, 79, 107, 92, 134, 72, 79, 81, 204 |
| Pauses, `d6d0af3` | 454, 340, 187, 150, 123, 117, 121, 114, 205, 84 |
| Pauses, `abd0186` | 455, 535, 226, 357, 113, 100, 89, 81, 803, 115 |
| Loss and crashes, `d6d0af3` | 117, **3,040**, 80, 155, 122, 114, 153, 91, 84, 428 |

On one machine, the build was `3c4beff`, which adds only tests and journal to `d6d0af3`. Its slowest `agent-partition`
had 172 s of steal time, the other two 22 and 7, its `cold-start` 97 and its steady run 14. `abd0186`'s runs had 2 to 6.

Not run: a 5-minute outage, degraded controllers, failovers on one machine, and `chaos` at `nalora` to its end.

## Faults of the benchmark

- An undelivered change's latency ran until the end of the check, which added 4.5 minutes at 10x. It now ends when
  the evidence is collected.
- The check of that run, with 1.5 million changes on 8 cores, printed its latencies only after 268 s.
- Discarded runs: my first script gave each run a fixed time and reused one topology, so a slow driver went on
  against the next run's cluster. The second took the agents' acquisitions for the start of the load, and injected
  faults during the cold start. Give consecutive runs different ports and certificates.
