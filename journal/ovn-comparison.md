# Measuring against OVN

**Problem.** The comparison is fair only on equal work, and Holdfast compiles the topology to about 3,000 flows per switch where OVN has 28,000.

| Choice | Reason |
|---|---|
| The port-to-network assignment is a data file | The generator that OVN's runs used is Python's; a Go generator would give another sample. |
| Both a padded and an unpadded run | Padding with 25,600 neighbor flows changed little: p99 at 1,000 changes/s was 29–67 ms against 26–30 ms, and the 67 came from a disturbed round. |
| One transaction in flight | OVN's client works that way. Holdfast's client could do better with several. |
| Monitor timestamps are rounded up | They are truncated to 1 ms, which is a fifth of Holdfast's median. |

**What failed.** The first runs shared a development machine. At load average 100, Holdfast on 8 contended cores had a p99 of 13.7 s at 1,000 changes/s. On 14 partly contended cores it had 20 ms at 4 changes/s and 52 ms at 1,000. OVN's p99 at 4 changes/s was 375 ms there, against 140–174 ms on an idle machine. None of those figures is used; the runs on the idle machine are below, the disturbed third round included.

**Not explored.** The rate at which Holdfast misses 5 s, and where its 5 ms median goes. The switch's bundle accounts for 0.3 ms of it.

## Against OVN 23.03

The first comparison, with Debian 12's `ovn-central` and `ovn-host` on Open vSwitch 3.1.0, and Holdfast `1cb5cf6` with 25,600 padding flows, on 14 cores of an otherwise idle 32-core AMD EPYC virtual machine. OVN made 3.9 flow writes per change and switch. The rest of the [method](../docs/ovn-comparison.md#method) was the present one. Each round ran OVN, padded Holdfast and Holdfast. OVN 23.03 predates incremental processing in `ovn-northd`, so its ratio at low rates is three times that against OVN 26.09.

Each cell lists three runs, in the order in which they ran. Times are in milliseconds. The ratio compares the medians of OVN and of padded Holdfast.

| | OVN 23.03.1 | Holdfast, padded | Holdfast | Ratio |
|---|---|---|---|---|
| Flows per switch | 25,334–31,527 | 28,299–28,921 | 2,699–3,321 | |
| p50 at 4 changes/s | 105, 110, 117 | 5.2, 5.5, 6.5 | 5.1, 5.9, 5.5 | 20 |
| **p99 at 4 changes/s** | 142, 140, 174 | 9.2, 9.5, 17.5 | 11.1, 9.9, 9.5 | **15** |
| p50 at 1,000 changes/s | 1,138, 908, 4,458 | 12, 11, 17 | 10, 11, 11 | 94 |
| **p99 at 1,000 changes/s** | 2,209, 1,416, 8,190 | 33, 29, 67 | 26, 28, 30 | **67** |
| p99 at 1,500 changes/s | 6,119, 3,789, not run | not run | not run | |
| p99 at 2,000 changes/s | not run, 12,129, not run | not run | not run | |
| p99 at 10,000 changes/s | not run | 57, 54, 133 | 58, 63, 58 | |
| p99 at 20,000 changes/s | not run | 88, 90, 91 | not run | |
| **Worst change after SIGKILL** | 1,288, 1,325, 1,288 | 15, 12, 39 | 9, 10, 12 | **84** |
| **Worst change after a 10 s pause** | 3,375, 3,361, 3,350 | 275, 269, 272 | 266, 258, 180 | **12** |
| **Highest tried rate with every change under 5 s** | 1,000, 1,500, below 1,000 | 20,000 in each run | 10,000 in each run | **over 10** |

- OVN's rates stop after the first that misses 5 s. It missed at 2,000 changes/s or below in every run. Holdfast's limit was not reached.
- Other tenants of the host disturbed the third round: its CPUs waited 88 s for the host during OVN's run and 32 s during Holdfast's, against about 1 s in the other rounds. Within that round the p99 ratio at 4 changes/s is 9.9.
- A trial at 4 changes/s has 80 changes, so its p99 is its maximum.
- Both systems delivered every change, and neither wrote to an unchanged flow in any trial.

## The first release against OVN 26.09

Holdfast `263e271` with 29,967 padding flows and OVN 26.09.1, both on Open vSwitch 4.0.1, on 14 cores of a shared AMD EPYC machine. Seeds 1, 2 and 3; times in milliseconds.

| | OVN 26.09 | Holdfast, padded | Ratio of medians |
|---|---|---|---|
| p99 at 4 changes/s | 55; 76; 77 | 19; 9; 15 | 5 |
| p99 at 1,000 changes/s | 2,743; 14,268; 2,310 | 22; 70; 94 | 39 |
| p99 at 10,000 changes/s | not run | 123; 88; 218 | |
| Worst change after SIGKILL | 1,388; 1,273; 1,089 | 13; 10; 27 | 96 |
| Worst change after a 10 s pause | 3,214; 3,262; 3,103 | 221; 181; 277 | 14 |

## Against the first release

**Problem.** The [comparison of `a384edc`](../docs/ovn-comparison.md) ran on another machine, so its difference from the table above could be the machine's. Each of its rounds therefore also ran `263e271`, padded to the same table size, before or after `a384edc` in turn.

Three rounds were planned. The first had 4.4 cores of steal time in the SIGKILL trial of `a384edc`, so three more followed, and all six count. OVN's fourth run failed twice before it started a daemon: its driver's ports lie in that machine's ephemeral range, and one was in use right after a Holdfast run.

| Milliseconds, or cores | `263e271`, six rounds | Median | Median of `a384edc` |
|---|---|---|---|
| p50 at 4 changes/s | 4.8; 5.2; 5.5; 10.4; 4.9; 5.0 | 5.1 | 6.2 |
| p99 at 4 changes/s | 14; 9; 11; 23; 15; 18 | 14 | 14 |
| p50 at 1,000 changes/s | 17; 12; 25; 24; 16; 13 | 17 | 22 |
| p99 at 1,000 changes/s | 112; 39; 87; 85; 69; 55 | 77 | **43** |
| p50 at 10,000 changes/s | 31; 24; 44; 42; 34; 24 | **32** | 48 |
| p99 at 10,000 changes/s | 125; 92; 167; 123; 129; 98 | 124 | 120 |
| p50 at 20,000 changes/s (three alternating runs, no steal time) | 30; 24; 27 | **27** | 53 |
| p99 in those runs | 78; 66; 73 | **73** | 157 |
| Worst change after SIGKILL | 40; 13; 17; 13; 17; 43 | 17 | 17 |
| Worst change after a 10 s pause | 216; 178; 250; 232; 279; 288 | 241 | **58** |
| CPU at 4 changes/s: 5 controllers | 0.89; 0.71; 1.13; 1.30; 0.94; 0.77 | **0.9** | 1.7 |
| The same for 30 agents | 0.29; 0.26; 0.34; 0.41; 0.29; 0.25 | **0.3** | 0.6 |
| The same for 30 `ovs-vswitchd` | 0.08; 0.08; 0.09; 0.09; 0.09; 0.07 | **0.1** | 0.4 |
| Mean steal time of the run | 0.5; 0.0; 0.0; 1.2; 0.1; 1.0 | | |

The p99 ratio against OVN at 4 changes/s fell from 5 to 3.4 because OVN was faster in these runs; Holdfast's p99 is the same.

### Where the two regressions start

Trials of 6 s at intermediate commits, with a temporary change to `ovsbench` that timed each `Commit`. Each pair is a commit and its parent, run alternately with the seeds 1, 2 and 3.

| At 10,000 changes/s | `3d6a845` | `bf1a0b9`, which charges the executed cost in admission |
|---|---|---|
| Median commit latency, ms | 7.2; 6.7; 7.0 | 11.8; 11.6; 15.8 |
| p50, ms | 30; 27; 29 | 33; 37; 59 |
| p99, ms | 79; 65; 67 | 92; 213; 612 |
| Cores of the controllers | 2.1; 2.2; 2.1 | 2.6; 2.6; 2.5 |

The mechanism was not isolated. The benchmark's transactions span tenants, so admission charges them to one caller, whose least allowance is 10,000 operations a second. `a384edc` had no p99 above 137 ms at this rate.

| Cores at 4 changes/s | `3de160c` | `52d8433`, which shares the conntrack table by use |
|---|---|---|
| 30 agents | 0.19; 0.19; 0.18 | 0.53; 0.58; 0.58 |
| 30 `ovs-vswitchd` | 0.10; 0.09; 0.10 | 0.35; 0.36; 0.36 |

That is 2% of a core per hypervisor. The probable cause is the poll of the conntrack usage every 100 ms, which takes two control commands on a userspace datapath. On the kernel datapath it reads two files instead, which was not measured. In single runs, the controllers' CPU use at this rate rose from 0.9 to 1.4 cores between `ef1dd9a` and `3a387ee`.
