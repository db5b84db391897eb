# Speed work that was left out

After `7c16761`, a series of changes shortened failovers, restarts and the agent's staging. It never passed CI, because of [a defect in QEMU](qemu-dirty-pages.md), and the work since is only for correctness. It also had a regression of unknown cause: after a partition of 20 s, the acknowledgement's p99 rose from 71 to 115 ms to 108 to 184 ms.

| Change | Measured | Kept |
|---|---|---|
| Overlapping `Acquire` batches, small snapshots in the sender's round, concurrent subscriptions | No gain in the fault p99; the last sweep after 47 ms instead of 65 | No |
| Views built on all cores at a restart, larger replay tasks | At ten times Nalora, 5 to 8 s instead of 12 after a stop, and 13 to 21 s instead of 21 to 26 after a crash | No |
| Cheaper staging in the agent | Half the CPU per write in a microbenchmark, and no gain in a whole run | No |
| No verdict while most links are overloaded; paced handshakes | [Late changes and false failovers on limited links](congestion-collapse.md#verdicts-and-handshakes-on-overloaded-links) | Yes, because they broke the 5 s bound |

Its runs recorded these failures, which are not explained or not fixed:

- A site loss at 13,000 packets/s per controller: 2,353 late changes.
- A load that starts at once on a packet-limited link causes a verdict within 150 ms.
- `lagging-master` on four low-priority cores: 25 false failovers, 8 to 13 s after the last fault. A run on all cores had none.
