# The release and this version on one machine

One virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB, Linux 6.18. It was created afresh for each of three commits, and its host had other tenants. `Steal` is the steal time in `/proc/stat` during the whole run, in seconds, summed over the cores. Every run is listed, and none was repeated.

```sh
holdfast bench --profile nalora --underlay --output json --scenario steady --duration 15s --seed N
holdfast bench --profile nalora --underlay --output json --scenario NAME --fault-count N
```

"Old" adds `--binary` with a build of `263e271`; "loss" adds `--packet-loss 0.5`. The driver is always the new build: `3f17e69` in runs 1 to 9, `9b75b42` in 10 to 17 and `7ec2d18` in 18 to 25. Runs are numbered in the order of execution. New agents save their input before each write, and the old release's benchmark agents do not, so the two do not do the same work.

## Findings

- **The steady p99 is worse than the release's and misses the target of 20 ms:** 29 to 36 against 20 to 28, and it is higher at each seed. The p50 is 1.5 to 2.7 ms higher. Acknowledgements take about the same time, so the difference arises after the commit. No run separates the cost of saving the input from that of the datagram transport.
- The crash p99 is also worse: 34 against 29, with a target of 25.
- With loss, the steady p99 falls from 219 to between 39 and 44, and the crash p99 from 230 to 53. The worst change under a crash with loss was 508 ms, with a median of 220.
- Packets fall from about 540,000 to 283,000 per second, and are 35,000 at 10 changes/s.
- Controller CPU hardly moved: 1.8 cores against 1.9, with a target of 1.2. Cold start exceeded 5 s in every new `nalora` run but one.
- No new run had a violation, a redundant write, a false failover or a false election. The 13 false failovers that `small` showed on a busy machine did not recur in run 18; one run does not explain them.
- **The third machine was not quiet.** Steal was 11 to 14% of all CPU time in runs 20 and 21, and 3 to 4% in 19, 22, 24 and 25. The steady p99 of those runs is 39 to 101, against 27.5 in run 23, which had almost none. Their fault figures are probably too high as well.

## Latency without faults

Times are in ms. In a run with faults, these are its steady windows.

| Run | Build | Scenario | Steal | p50 | p99 | Max | Acknowledgement p50 / p99 |
|---|---|---|---|---|---|---|---|
| 1 | old | steady, seed 1 | 28 | 13.1 | 25.1 | 47 | 4.7 / 10.0 |
| 2 | new | steady, seed 1 | 10 | 14.5 | 35.9 | 75 | 4.2 / 8.6 |
| 3 | old | steady, seed 2 | 2 | 11.3 | 19.6 | 34 | 3.8 / 7.6 |
| 4 | new | steady, seed 2 | 1 | 13.7 | 29.1 | 51 | 3.6 / 7.8 |
| 5 | old | steady, seed 3 | 4 | 11.7 | 28.4 | 35 | 3.8 / 7.6 |
| 6 | new | steady, seed 3 | 20 | 14.4 | 31.4 | 58 | 4.2 / 8.8 |
| 7 | old | steady, loss, seed 1 | 7 | 13.0 | 219.2 | 269 | 4.0 / 8.4 |
| 8 | new | steady, loss, seed 1 | 2 | 14.8 | 38.6 | 61 | 3.8 / 7.3 |
| 9 | old | `crash-leader` | 19 | 13.4 | 23.3 | 87 | 3.7 / 9.1 |
| 10 | new | steady, loss, seed 2 | 21 | 15.8 | 44.1 | 75 | 4.3 / 10.6 |
| 11 | new | steady, loss, seed 3 | 4 | 15.0 | 41.3 | 218 | 3.9 / 8.3 |
| 12 | new | steady, `--rate 10` | 1 | 4.4 | 15.9 | 19 | 3.8 / 6.4 |
| 13 | new | steady, `--packet-rate 40000` | 7 | 32.5 | 59.6 | 102 | 10.8 / 24.2 |
| 14 | new | steady, `--open-vswitch-agents 4` | 2 | 14.0 | 32.7 | 55 | 3.8 / 8.1 |
| 15 | new | `crash-leader` | 3 | 13.6 | 30.6 | 115 | 3.5 / 8.6 |
| 16 | new | `crash-leader`, loss | 3 | 15.5 | 47.7 | 218 | 3.5 / 8.1 |
| 17 | old | `crash-leader`, loss | 3 | 12.6 | 226.0 | 480 | 3.5 / 7.6 |
| 18 | new | `small`, `--rate 2000`, steady, loss, default duration | 3 | 4.5 | 12.8 | 27 | 3.4 / 9.8 |
| 19 | new | `pause-leader` | 264 | 14.7 | 42.0 | 167 | 4.1 / 17.6 |
| 20 | new | `slow-disk-leader` | 325 | 22.0 | 100.9 | 167 | 8.9 / 39.3 |
| 21 | new | `slow-link-leader` | 262 | 18.3 | 63.0 | 117 | 6.7 / 39.3 |
| 22 | new | `lossy-master` | 99 | 15.5 | 45.1 | 159 | 4.0 / 19.2 |
| 23 | new | `starved-master` | 3 | 13.7 | 27.5 | 232 | 3.4 / 7.9 |
| 24 | new | `mtu-leader` | 61 | 14.8 | 45.0 | 96 | 4.0 / 15.6 |
| 25 | new | `isolate-master` | 92 | 16.3 | 38.9 | 138 | 4.7 / 16.2 |

The acknowledgements cover the whole run. The four Open vSwitch agents of run 14 had a p50 of 13.9, a p99 of 27.2 and a maximum of 50.

## Faults

Each cell is the median / the worst over the faults. Two faults are too few to judge a target, which needs ten.

| Run | Scenario | Faults | Fault p99 | From the second second | Recovery p99 | Worst change | Resync | Snapshot bytes per agent |
|---|---|---|---|---|---|---|---|---|
| 9 | old `crash-leader` | 10 | 29.5 / 36.0 | 23.8 / 24.9 | 24.1 / 28.7 | 74 / 87 | 66 / 81 | 1,426 / 1,523 |
| 15 | `crash-leader` | 10 | 34.2 / 42.3 | 25.8 / 29.3 | 27.9 / 33.2 | 79 / 115 | 66 / 111 | 1,439 / 1,485 |
| 17 | old `crash-leader`, loss | 2 | 230 / 238 | 229 / 233 | 224 / 233 | 413 / 558 | 249 / 257 | 1,470 / 1,534 |
| 16 | `crash-leader`, loss | 10 | 52.8 / 54.5 | 49.2 / 50.9 | 47.8 / 50.0 | 220 / 508 | 67 / 78 | 1,427 / 1,909 |
| 19 | `pause-leader` | 10 | 82.6 / 95.1 | 43.7 / 49.9 | 36.8 / 58.7 | 154 / 167 | 147 / 156 | 1,846 / 2,020 |
| 20 | `slow-disk-leader` | 2 | 93.8 / 127 | 96.4 / 107 | 92.9 / 98.6 | 197 / 227 | 1,251 / 1,324 | 1,821 / 1,999 |
| 21 | `slow-link-leader` | 2 | 118 / 121 | 65.7 / 77.4 | 76.1 / 85.5 | 177 / 197 | 201 / 235 | 1,688 / 1,747 |
| 22 | `lossy-master` | 2 | 90.9 / 134 | 58.3 / 86.9 | 31.8 / 37.2 | 174 / 231 | 278 / 326 | 1,532 / 1,631 |
| 23 | `starved-master` | 2 | 152 / 156 | 29.0 / 29.5 | 27.1 / 28.5 | 224 / 232 | 224 / 228 | 1,853 / 1,933 |
| 24 | `mtu-leader` | 2 | 46.9 / 53.6 | 39.8 / 40.1 | 41.9 / 47.7 | 106 / 128 | 176 / 191 | 1,826 / 2,266 |
| 25 | `isolate-master` | 2 | 71.0 / 71.8 | 38.8 / 38.9 | 49.9 / 56.7 | 133 / 138 | 130 / 132 | 1,732 / 1,768 |

## Packets and resources

Packets are in thousands per second. A pair of packet counts is to agents / from agents.

| Run | All packets | Datagrams | Segments | TCP acknowledgements | Replication and other | API | Controller cores, mean / most | Controller MiB | Fleet cores | Fleet bytes per flow | Cold start, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, old | 522 | 0 / 0 | 320.8 / 14.5 | 0.5 / 165.1 | 17.5 | 3.4 | 1.94 / 2.42 | 726 | 11.1 | 95 | 7.96 |
| 2 | 283 | 226.1 / 8.7 | 5.2 / 5.5 | 4.3 / 4.9 | 23.5 | 4.5 | 1.83 / 2.41 | 729 | 11.4 | 99 | 5.67 |
| 3, old | 545 | 0 / 0 | 333.8 / 14.5 | 0.5 / 172.1 | 19.9 | 3.8 | 1.93 / 2.44 | 724 | 11.4 | 95 | 4.96 |
| 4 | 286 | 226.2 / 8.7 | 5.1 / 5.7 | 4.5 / 4.9 | 26.3 | 4.9 | 1.86 / 2.50 | 718 | 11.2 | 100 | 5.35 |
| 5, old | 539 | 0 / 0 | 331.0 / 14.4 | 0.5 / 170.8 | 18.4 | 3.8 | 1.96 / 2.37 | 722 | 11.5 | 94 | 4.67 |
| 6 | 282 | 226.2 / 8.7 | 5.0 / 5.5 | 4.4 / 4.6 | 22.6 | 4.5 | 1.83 / 2.44 | 724 | 11.1 | 101 | 5.58 |
| 7, old | 547 | 0 / 0 | 335.0 / 14.4 | 0.6 / 174.7 | 18.6 | 3.7 | 1.96 / 2.43 | 724 | 11.5 | 96 | 5.19 |
| 8 | 313 | 252.4 / 10.9 | 5.2 / 5.6 | 4.5 / 4.9 | 24.3 | 4.8 | 1.94 / 2.58 | 719 | 11.7 | 101 | 5.52 |
| 9, old | 466 | 0 / 0 | 282.3 / 15.2 | 1.7 / 146.4 | 16.8 | 3.8 | 1.86 / 1.96 | 735 | 11.2 | 112 | 4.83 |
| 10 | 309 | 249.8 / 11.1 | 5.1 / 5.6 | 4.5 / 4.7 | 23.4 | 4.4 | 1.91 / 2.50 | 726 | 11.7 | 102 | 9.13 |
| 11 | 312 | 251.8 / 11.0 | 5.0 / 5.5 | 4.4 / 4.8 | 24.8 | 4.7 | 1.89 / 2.51 | 728 | 11.6 | 98 | 5.35 |
| 12 | 35 | 11.5 / 3.0 | 1.1 / 4.7 | 3.6 / 1.1 | 8.2 | 1.6 | 0.47 / 0.59 | 728 | 1.7 | 101 | 5.41 |
| 13 | 213 | 163.9 / 8.2 | 5.1 / 5.5 | 5.2 / 4.5 | 16.3 | 4.0 | 2.27 / 2.78 | 854 | 10.3 | 97 | 16.56 |
| 14 | 287 | 229.9 / 8.8 | 5.2 / 5.8 | 4.7 / 4.9 | 22.9 | 4.7 | 1.88 / 2.50 | 729 | 11.4 | 103 | 5.84 |
| 15 | 279 | 216.9 / 8.4 | 6.2 / 6.9 | 5.8 / 5.6 | 24.0 | 4.9 | 1.83 / 1.89 | 752 | 11.5 | 119 | 5.40 |
| 16 | 291 | 227.6 / 10.2 | 6.3 / 6.9 | 5.8 / 5.7 | 23.8 | 4.9 | 1.86 / 1.92 | 767 | 11.6 | 119 | 5.08 |
| 17, old | 385 | 0 / 0 | 219.1 / 14.3 | 4.7 / 131.1 | 13.3 | 2.7 | 1.37 / 1.55 | 761 | 8.5 | 102 | 4.56 |
| 18 | 76 | 45.8 / 0.5 | 0.0 / 0.2 | 0.2 / 0.0 | 24.5 | 4.9 | 1.07 / 1.68 | 273 | 3.5 | 277 | 0.45 |
| 19 | 270 | 212.3 / 8.4 | 6.2 / 6.7 | 5.5 / 5.5 | 21.2 | 4.3 | 1.77 / 1.88 | 804 | 11.3 | 121 | 8.94 |
| 20 | 242 | 190.1 / 8.4 | 6.1 / 6.5 | 5.4 / 5.8 | 16.1 | 3.5 | 1.67 / 1.73 | 800 | 9.6 | 104 | 6.96 |
| 21 | 251 | 195.5 / 8.4 | 6.1 / 6.5 | 5.3 / 5.8 | 19.3 | 3.7 | 1.72 / 1.78 | 746 | 10.0 | 104 | 6.79 |
| 22 | 272 | 212.7 / 8.5 | 6.0 / 6.6 | 5.4 / 5.6 | 22.9 | 4.4 | 1.82 / 2.56 | 777 | 11.0 | 104 | 7.00 |
| 23 | 281 | 219.3 / 8.5 | 6.1 / 6.6 | 5.4 / 5.7 | 24.1 | 4.9 | 1.76 / 2.57 | 798 | 11.2 | 104 | 5.28 |
| 24 | 273 | 215.2 / 8.5 | 6.0 / 6.7 | 5.4 / 5.7 | 21.4 | 4.4 | 1.77 / 1.84 | 765 | 11.1 | 104 | 4.96 |
| 25 | 287 | 214.0 / 8.5 | 6.1 / 6.6 | 5.3 / 5.7 | 36.1 | 4.4 | 1.72 / 1.83 | 777 | 10.8 | 103 | 5.38 |

## Violations, false failovers and warnings

No run had a redundant write or a false election. What is not listed here was zero.

- Runs 1, 3, 5, 7 and 9 (old) exited with code 7 and 8,401 to 8,512 `wrong_table` violations. The checker was wrong: it did not check the cluster at that cluster's feature version. `c24e267` fixed it, and run 17 (old) had none.
- Run 7 (old) had 20 false failovers and run 17 (old) had 250, all with the reason `unknown`. Both warned that the agents did not return to their first choice within a minute.
- Run 17 also warned that the load ended after 80 s of the scenario's 142 s. Its packet and CPU figures are therefore probably diluted. Those waits are why it has only two faults.
- Run 12 warned that the profile is not valid: it has only 150 changes from which to measure the fan-out.

## Not measured

Time ran out before `snapshot-storm`, the bulk loads, `--rate 20000`, the old release's second and third steady runs with loss, and ten faults of each degradation.
