# A takeover with less work

Times are in ms, and a / b is p50 / p99. Runs are `crash-leader` at `nalora` on a 32-core virtual machine.

## Problem

The election was over after 6, and the last agent had moved after 44. Nearly every change reaches one of the 800 moving agents, so those 44 put about 70 changes above 12. A p99 over 5 s allows 100.

A profile with kernel stacks, at a fifth of the size on six cores, showed no idle core during the takeover. It is bound by CPU time, about 0.35 per agent there. Much of that was not needed for the move.

| Work in the first 20 | Samples, of 475 in the fleet and the survivors | Change |
|---|---|---|
| The agents close their sockets: two of each moving agent, and one of each that has lost a standby | 47 | They interrupt the calls by a deadline, and close after 50 to 550. A link that ends by itself starts no goroutine. |
| Both backups send the verdict | 23 | The second waits 40, if the first is in time and has no verdict itself. |
| Tail loss probes for the verdict, the `Hello` and the snapshot. The peer delays its acknowledgement, so each is sent without a loss. | 21, and their reads | They wait 20 instead of 2, if recent datagrams show no loss. An idle or lossy cluster keeps 2. |
| A fleet's log, one write at a time | 12 | It has the controller's buffer. |

The first and the last row matter only where many agents share a machine.

## Result

A temporary switch changed the variant after each of six crashes in one run, so each cell has two crashes. All have the buffered log and [the new lock](lock-convoy.md). The host took 0.1 to 0.4 cores, and the steady latency was 5.3 / 14.5.

| Variant | Last sweep | Changes above 12 in the first 60 | In the rest of the 5 s | p99 |
|---|---|---|---|---|
| Before | 40; 55 | 65; 108 | 252; 174 | 14.6; 17.6 |
| Late closes and a late second verdict | 32; 30 | 59; 76 | 354; 229 | 16.3; 15.2 |
| Also late tail loss probes | 31; 29 | 43; 32 | 170; 107 | 13.7; 12.6 |

The first two changes were not run apart. The p99 mostly follows the fourth column, which these changes do not touch.

## Rejected by reasoning

**Letting the backup serve the old epoch until the grant.** That closes the gap in which a moving agent gets no change. But the gap is long because the cores are busy, and the duplicates would add to that. [Spreading the moves](passive-backups.md#staying-after-a-crash-the-loser) had lost for the same reason.

## The verdict no longer waits

It [had waited](tail-latency.md#fewer-batches-and-a-quiet-election) for the new leader's first commit, because the moves delayed the election. Another run of six crashes, with 0.2 to 0.6 stolen cores and a steady latency of 5.5 / 14.1:

| Variant | Last sweep | Changes above 12 in the first 60 | In the rest of the 5 s | p99 |
|---|---|---|---|---|
| The verdict waits | 26; 29 | 42; 64 | 350; 329 | 15.4; 15.4 |
| **It is sent at once** | 25; 21 | 41; 38 | 276; 321 | 14.6; 16.1 |
| It waits; three writers, and backups send nothing | 32; 24 | 34; 42 | 184; 234 | 14.6; 15.6 |

In the traced crash of each, the last survivor knew the first commit after 11 instead of 6, and the last `Hello` arrived after 14 instead of 21. The gain is within the noise of two crashes, and the code is shorter.

## The rest of the window

Most slow changes after a crash have nothing to do with the takeover: four controllers then do the sending of five. The variants changed every 0.7 to 0.8 s within a steady run. Each row pools six to eight periods, and wide is the median of the changes to more than 1,000 switches.

| Four controllers | p50 / p99 | Wide | Thousands of packets/s | Stolen cores |
|---|---|---|---|---|
| Two writers, and one more for each 512 queued sessions | 6.2 / 15.9 | 10.7 | 391 | 1.9 |
| **Three writers** | 5.9 / 13.4 | 9.6 | 400 | 1.7 |
| Four writers | 6.0 / 14.3 | 9.8 | 398 | 1.7 |
| Two, and one more for each 128 | 6.0 / 13.3 | 10.0 | 395 | 1.7 |
| Rounds of up to 64 behind a queue | 6.1 / 15.0 | 10.1 | 396 | 1.5 |
| Three writers, those rounds, and no heavy tenant | 5.6 / 12.1 | 9.0 | 404 | 1.0 |
| A batch of the log waits at most 1, not 2 | 5.8 / 16.8 | 10.4 | 396 | 1.5 |
| A wide change waits 2 for others of its tenant | 5.7 / 15.7 | 11.7 | 372 | 1.3 |

Two writers [had won](tail-latency.md#what-failed) while each further one lengthened the convoy. The sixth row is the best, but it lost fewer cores, and it gives up the protection from heavy tenants. Its parts are worth another series.

With five controllers and the old lock, at 0.3 to 0.6 stolen cores, nothing gained more than the noise:

| Variant | p50 / p99 | Busy cores | Thousands of packets/s |
|---|---|---|---|
| None | 5.7 / 16.3 | 21.2 | 413 |
| A wide change waits 1.5; 3 | 5.6 / 17.7; 5.4 / 20.1 | 21.1; 20.7 | 403; 385 |
| No heavy tenant | 5.6 / 15.7 | 21.0 | 417 |
| A writer for each 128 queued sessions | 5.6 / 16.5 | 21.3 | 419 |
| Rounds of 64 | 5.7 / 17.5 | 21.0 | 423 |
| `sendmmsg` without telling the Go scheduler | 5.9 / 17.2 | 21.6 | 412 |
| Backups send nothing | 6.0 / 19.6 | 21.2 | 410 |
| Progress reports every 4, not 2 | 5.7 / 18.1 | 21.1 | 411 |
| Six threads per fleet; five per controller | 5.9 / 19.4; 6.6 / 20.1 | 20.5; 21.2 | 414; 406 |
| Narrow changes overtake for a quarter as long | 6.6 / 19.0 | 21.1 | 414 |

**Holding wide changes would meet the target for packets,** at 2 to 3. But they are 5% of the changes and make the p99, so it stays off. These variants changed one constant each, and are not committed.

With `--scale 0.05 --rate 2000 --round-trip 2ms --sync-delay 2ms`, a batch that waits at most 1, 0.5 or 0 gave 9.1 / 12.8, 9.1 / 12.9 and 8.8 / 12.3, beside a floor of 6.5 / 8.8. None reaches 8. The medians of `append`, `sync` and `commit` are 6.1 for a nominal 4, and that of `propose` is 0.2.
