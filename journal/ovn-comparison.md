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

The first comparison, with Debian 12's `ovn-central` and `ovn-host` on Open vSwitch 3.1.0, by the [method](../docs/ovn-comparison.md#method) of the later one. Each round ran OVN, padded Holdfast and Holdfast. OVN 23.03 predates incremental processing in `ovn-northd`, so its ratio at low rates is three times that against OVN 26.09.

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
