# What the correctness fixes cost the main job

`holdfast bench --profile nalora --scenario crash-leader`, alternately, on 32 idle cores. `dccd0ff` runs at feature version 4. Times are in ms.

| | `7c16761` | `dccd0ff` |
|---|---|---|
| p99 in the 5 s after the crash | 26.6; 25.3; 22.0 | 24.4; 19.6; 22.1 |
| Steady p99 | 23.7; 19.4; 20.9 | 19.6; 18.0; 20.3 |
| p99 in the recovery | 27.3; 20.6; 21.1 | 20.8; 23.8; 22.6 |
| p99 to the acknowledgement | 9.2; 8.0; 7.2 | 7.3; 7.8; 7.6 |
| Controllers' cores, mean | 1.74; 1.70; 1.70 | 1.70; 1.71; 1.69 |
| Controllers' memory, MiB at most | 793; 801; 792 | 794; 794; 796 |
| Violations; redundant writes | 0; 0 | 0; 0 |

No cost exceeds the spread between runs. The run has in-memory switches and five voters, so it does not time the added flows on Open vSwitch, or a single voter's second sync.

## With the marker's sync in every commit

The same command, for [that fix](damage-before-the-marker-sync.md). The host took CPU time from both commits, most in the first pair of runs and least in the third.

| | `7c16761` | `d64c2ad` |
|---|---|---|
| Median to the acknowledgement | 6.9; 4.9; 3.6 | 8.1; 6.1; 5.6 |
| p99 to the acknowledgement | 23.6; 13.8; 7.5 | 22.4; 15.0; 10.7 |
| Steady p99 | 40.9; 25.1; 20.2 | 29.2; 28.4; 26.5 |
| p99 in the 5 s after the crash | 53.0; 37.8; 22.5 | 52.6; 25.7; 23.0 |
| Controllers' cores, mean | 1.64; 1.67; 1.71 | 1.62; 1.65; 1.70 |
| Violations; redundant writes | 0; 0 | 0; 0 |

An acknowledgement took 1.2 to 2.0 ms longer in each pair. On a slower disk the cost is one more of its syncs.

## With the audit, pacing and meter fixes

The same command.

| | `7c16761` | `ec36038` |
|---|---|---|
| Median to the acknowledgement | 3.8; 3.5; 3.7 | 6.1; 6.2; 5.8 |
| p99 to the acknowledgement | 11.1; 7.2; 7.7 | 12.4; 12.2; 11.6 |
| Steady p99 | 33.4; 23.6; 20.2 | 30.5; 23.5; 25.8 |
| p99 in the 5 s after the crash | 27.0; 20.2; 27.8 | 32.8; 36.9; 26.6 |
| Controllers' cores, mean | 1.70; 1.70; 1.75 | 1.76; 1.78; 1.75 |
| Violations; redundant writes | 0; 0 | 0; 0 |

The median acknowledgement took 2.1 to 2.7 ms longer. `--scenario chaos` at `nalora` exited with 0 in three runs of each commit.

## With all fixes

The same command.

| | `7c16761` | `77902a5` |
|---|---|---|
| Median to the acknowledgement | 3.7; 3.7; 4.5 | 5.8; 5.6; 5.5 |
| p99 to the acknowledgement | 7.8; 7.7; 9.9 | 10.6; 11.6; 10.4 |
| Steady p99 | 20.6; 22.0; 24.1 | 24.0; 27.2; 25.1 |
| p99 in the 5 s after the crash | 21.1; 19.2; 33.0 | 29.3; 27.1; 25.7 |
| Controllers' cores, mean | 1.71; 1.71; 1.66 | 1.70; 1.73; 1.70 |
| Violations; redundant writes | 0; 0 | 0; 0 |

`--scenario chaos` had no violation and no redundant write in three runs of each commit. It ran without root, and so without the faults of links.
