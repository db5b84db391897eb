# Measuring against OVN

**Problem.** The comparison is fair only on equal work, and Holdfast compiles the topology to about 3,000 flows per switch where OVN has 28,000.

| Choice | Reason |
|---|---|
| The port-to-network assignment is a data file | The generator that OVN's runs used is Python's; a Go generator would give another sample. |
| Both a padded and an unpadded run | Padding with 25,600 neighbor flows changed little: p99 at 1,000 changes/s was 29–67 ms against 26–30 ms, and the 67 came from a disturbed round. |
| One transaction in flight | OVN's client works that way. Holdfast's client could do better with several. |
| Monitor timestamps are rounded up | They are truncated to 1 ms, which is a fifth of Holdfast's median. |

**What failed.** The first runs shared a development machine. At load average 100, Holdfast on 8 contended cores had a p99 of 13.7 s at 1,000 changes/s. On 14 partly contended cores it had 20 ms at 4 changes/s and 52 ms at 1,000. OVN's p99 at 4 changes/s was 375 ms there, against 140–174 ms on an idle machine. None of those figures is used; docs/ovn-comparison.md has the runs on the idle machine, the disturbed third round included.

**Not explored.** The rate at which Holdfast misses 5 s, and where its 5 ms median goes. The switch's bundle accounts for 0.3 ms of it.
