# The baseline commit

`fee429a` is the first commit with the whole system in which `holdfast bench --profile nalora --scenario crash-leader` is a valid run with no violation and no redundant write. Every failover there streams the full view. It already has fast election, hedging, the standby connection, batched `Acquire` and coalescing; [failover-levers.md](failover-levers.md) measures those by removal.

The first such run, of `7e77b23` six minutes earlier, on a machine at a load average of 117: 31,475 flows per switch, 2,000 changes/s, steady p99 81 ms, fault p99 671 ms, worst change 818 ms, 497 KB per moved agent, 12.3 GiB in the fleets and 903 MiB per controller.

## Against `1b1564d`

`crash-leader` at `nalora`, run alternately on one machine with seeds 401 to 403: two faults per baseline run and three per run of `1b1564d`. Times are in ms. "Host wait" is how long the machine's CPUs waited for its host.

| Seed | Commit | Host wait, s | Fault p99 | Worst change | Steady-window p99 | Cold start | Bytes per agent |
|---|---|---|---|---|---|---|---|
| 401 | Baseline | 450 | 463, 319 | 781 | 157 | 18,580 | 504,000 |
| 401 | `1b1564d` | 406 | 131, 78, 79 | 253 | 36 | 4,050 | 1,700 |
| 402 | Baseline | 355 | 289, 428 | 580 | 102 | 15,610 | 500,000 |
| 402 | `1b1564d` | 49 | 103, 54, 50 | 202 | 27 | 3,880 | 1,600 |
| 403 | Baseline | 51 | 379, 426 | 554 | 57 | 7,700 | 494,000 |
| 403 | `1b1564d` | 116 | No report | | | | |

The five finished runs had no violation. The median fault p99 fell from 402 to 78 ms.

The last run reached the script's limit of 115 s, where the others needed about 90 s, and exited only a minute later. Its logs were not kept, so the cause is unknown. A repeat of that seed on another machine, which was about half as fast by its import and cold start, had no violation but missed the targets: fault p99 102, 247 and 202 ms, worst change 2.4 s, 177 false failovers, and 17.7 s until the restarted controller was current. A slow catch-up like that would explain the timeout, and shows how little CPU headroom one machine has.

## Against the final commit

The same comparison with `1ce7d34`, seeds 601 to 603, two faults per run. No run had a violation, and the host waited at most 23 s.

| Seed | Commit | Fault p99 | Worst change | Steady-window p99 | Cold start | Bytes per agent | Catch-up |
|---|---|---|---|---|---|---|---|
| 601 | Baseline | 205, 210 | 326 | 44 | 12,404 | 501,000 | 5,766 |
| 601 | Final | 25, 25 | 71 | 21 | 3,008 | 1,300 | 1,393 |
| 602 | Baseline | 140, 212 | 359 | 35 | 7,214 | 507,000 | 4,456 |
| 602 | Final | 25, 23 | 68 | 20 | 2,560 | 1,400 | 1,343 |
| 603 | Baseline | 216, 179 | 340 | 37 | 7,365 | 498,000 | 4,966 |
| 603 | Final | 32, 23 | 89 | 21 | 2,661 | 1,500 | 3,231 |

The median fault p99 is 25 ms against 207. The baseline itself is twice as fast as above, so that host was the cause of half its latency.
