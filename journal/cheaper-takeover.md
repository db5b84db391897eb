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
