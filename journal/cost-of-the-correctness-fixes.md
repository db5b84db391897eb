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
