# Backups: more than one source for each delta

## Problem

Each agent heard only its master, so a wide change waited for the slowest of all controllers. At ten times Nalora the median master was 52 ms behind and the worst 207, with half of their cores idle. On one machine, stopping each controller for 3% of the time raised the p99 from 26 to 117 ms, and moved 2,860 agents. Faster detection cannot help, because a move costs more than most stalls.

[Architecture](../docs/internals/architecture.md#backups) describes the result, and [leader-timeout.md](leader-timeout.md) the part that replaces the leader. This entry has the first design, which made a quiet cluster slower. [passive-backups.md](passive-backups.md) has the one that replaced its queues and its policy.

## What a prototype showed

One or two runs each, `nalora`, p99 in ms:

| Variant | Stalls | No stalls |
|---|---|---|
| One source | 114, 120 | 26, 27 |
| A second controller always sends | 84 | Not run; 18 against 13 with 1,200 agents |
| It sends once the master is 5 ms behind | 44, 50 | 32; the backups sent 12% of the deltas |

Always sending doubles the packets, which are the cost. The prototype also raised the p99 beside large transactions from 563 to 752 ms, checked neither history nor cluster, and used a third connection.

## Design choices

| Question | Choice | Why |
|---|---|---|
| How does a backup learn that a master is late? | Each controller sends its sent version to all others, over the agents' UDP port, with an HMAC under the receipts' key | Non-voters have no peer connections to each other, and a message through the Raft loop would wait for it. A hint from the agent would cost a packet per change. |
| How does that scale? | The interval grows by 0.2 ms per controller | 45 controllers report every 9 ms. The threshold follows, since the wait for a report is part of the usual lag. |
| Which transport? | The standby's TLS connection, one frame per delta | It stays a standby, so a `Hello` can follow. The agent needs no second stage or socket, and the master's large delta still resumes. |
| What does the backup store? | The subscriber's encoded blocks, moved to a queue by the 2 ms check | No timer per connection, and the copy is off the path of the change. |
| What if the master has reported a change that never arrived? | The backup keeps 60 ms more, and sends all of it with the first change that is due | Overlap is free. The report can then be approximate. |
| What about a gap? | The digest decides. A delta that fails waits, and is tried again only after one of the master's. | The master does not advance an unchanged view, so a version cannot show a gap. |
| What about large changes? | Kept up to 768 KiB and 16 MiB/s | A port that brings a large domain to one switch is common, and would block all later changes of that switch. A large transaction to all switches exceeds the budget at once. |
| Who checks the history? | The agent, on each delta of either source | A leader's stall is exactly when the history ID changes, and a check at the subscription says nothing about later. Each delta therefore lists the IDs back to the agent's version. |
| Who checks the epoch? | Both | Only the backup sees a duplicate agent's grant, and only the agent knows that it has sent a `Hello`. |
| How is the input saved? | With the base version at which the agent applied the delta | The file stays a plain sequence. |
| When does the agent stay? | Only for `silent` and `starved`, and only if a backup has confirmed that it receives the master's reports | A lossy master reports in time, so no backup would send. |

A master's delta used to omit a large partition that entered and left the view within it. The agent may have that partition from a backup, so the delta now drops it, for up to 256 of them. Beyond that, the agent rejects the delta and reconnects, without a full snapshot.

The benchmark's checker catches a planted backup of a superseded epoch and one on a forked log (`TestEachDefectIsCaught`). `TestBackupOfASupersededEpoch` and `TestBackupOnAForkedLog` run both in virtual time, with and without the defect in the controller.

## Measurements

All on one 32-core virtual machine, `holdfast bench --profile nalora`, in ms. Steal is in core-seconds.

### One backup

`--scenario stalls`, alternately, at "session: let a standby send what a late master has not". Both have the leader timeout.

| `--backup-policy` | p50 | p99 | Acknowledgement p99 | Agents moved | Controller cores | Steal |
|---|---|---|---|---|---|---|
| `off` | 18.1, 8.0, 7.4 | 308, 143, 183 | 56, 24, 41 | 3,175 each | 2.05, 2.27, 2.25 | 133, 5, 3 |
| `adaptive` | 9.9, 8.6, 8.5 | 49, 42, 44 | 28, 26, 30 | 3, 0, 0 | 2.39, 2.41, 2.41 | 15, 9, 3 |

Of the slowest 1%, 26 to 45% had waited longest for a replica to learn of the commit, and 15 to 37% between its publication and its encoding. Two inferences followed, and neither was measured alone:

- *Two controllers are late together more often than the stalls suggest.* A controller that resumes needs time to catch up. If each is late for 4.5% of the time, two are for 2%, and most changes reach an agent of that pair. So the second standby became a backup too.
- *The threshold was too high.* It was the 98th percentile of the lag, and the reports during a catch-up are about that many. It is now 1.5 times the 90th.

A first version also ended a subscription with its epoch. With two backups, each moved agent would then have cost a survivor one traversal of the view, in the middle of the failover. A subscription now waits for the next epoch.

### What one backup costs

`--scenario crash-leader`, with one backup, half an hour of other changes later:

| `--backup-policy` | Steady p50 / p99 | Fault p99 | Last sweep | Steal |
|---|---|---|---|---|
| `off` | 6.0 / 19.8; 7.0 / 20.9 | 28; 86 | 65; 156 | 5; 28 |
| `adaptive` | 10.3 / 31.9; 11.4 / 33.2; 10.0 / 29.8 | 47 to 61 | 110 | 39 to 45 |

The steal differs, but the phases name a cause. The median change took 0.7 instead of 0.2 to be published, waited 1.0 instead of 0.2 to be encoded, and 0.7 to 1.3 instead of 0.03 to be applied: all wait for the session server's lock. `snapshot-storm` took 4.5 s, against a limit of 1.5.

### Two backups

One run each, with every change collected by the next 2 ms check. "Duplicates" is the bytes of the backups over those of the masters' small deltas. They include the 60 ms of overlap, and large changes unpacked.

| Scenario | Policy | p50 / p99 | Acknowledgement p99 | Duplicates | Agents moved | Controller cores | Steal |
|---|---|---|---|---|---|---|---|
| `steady` | `off` | **5.7 / 15.7** | 8.7 | | 0 | 2.24 | 6 |
| `steady` | `adaptive` | **9.5 / 41.3** | 19.8 | 25% | 0 | 2.45 | 1 |
| `stalls` | `adaptive` | 13.9 / 65.0 | 30.4 | 31% | 80 | 2.34 | 21 |
| `stalls` | `fixed` | 27.1 / 76.3 | 37.2 | 256% | 0 | 2.40 | 4 |
| `site-loss --outage 3s`, its fault window | `adaptive` | 20.0 / 62.9 | 28.7 | 42% | 1,598 | 2.38 | 1 |
| `steady --fairness --agent-fraction 0.3` | `off` | 3.7 / 1,128 | 32.2 | | 0 | 1.72 | 14 for both |
| The same | `adaptive` | 3.7 / 601 | 27.2 | 59% | 0 | 1.89 | |

No run had a violation, a redundant write, a false election or a false failover. In both runs with `--fairness`, the slowest changes waited in the fleets, and one run each does not rank them.

**The second backup was a wrong guess at this load.** `stalls` went from about 44 to 65, and a quiet cluster from about 31 to 41. Other code changed between those runs too. The controllers are not short of cores, but of one lock, and each subscription adds its work under it.

**The fixed threshold loses clearly,** and shows a feedback loop: duplicates make their sender late, so its own backups send. The adaptive one damps that, and does not end it. A quiet cluster should send almost none.

Later, the queues were collected every 30 ms or so instead of after each change. That has not been measured at full size.

## Why it stayed off

The targets were a p99 of 25 ms in `stalls` with no agent moved, and a quiet cluster no slower. The best was 42 with none moved, and the quiet p99 at least half as high again.
