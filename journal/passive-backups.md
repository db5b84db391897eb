# Backups that cost little while their master is in time

Times are in ms, and a / b is p50 / p99. All runs are `nalora`, and single unless a count is given.

## Problem

The [first backups](two-sources.md) raised a quiet cluster's p99 from 16 to 41. I took the cause to be their work under the session server's lock. That was the smaller part: **the duplicates were the cost, and they fed back.**

## Changes

| Change | Why | Its own gain |
|---|---|---|
| A passive subscriber: a change adds its digest, and one word in a shared ring that points into the history | No queue, copy, notification or trimming per agent | The median publication is 0.3 with and without backups. It was 0.7 against 0.2. |
| A goroutine of its own sends; the writers store the sent version, and the reports take no lock | Duplicates counted as their sender's own lag | Not alone. With the first row, the quiet p99 was still 45 and 62. |
| A master is compared with what the backup has sent, not with what it has published. One that still reports gets 10 more. | A wide change delays all controllers at once | With the first two rows, a quiet p99 of 16.9 against 11.5 |
| No tail loss probe for a duplicate; 14,000 packets/s; a twelfth of the time for each master; nothing within 1 s of own congestion | The collapse on sixteen machines, below | The median fleet machine's p99 fell from 508 and 628 to 51. |
| The threshold also follows the 99.5th percentile of the silences | Noisy hosts kept the budget exhausted | Duplicates fell from 9.1% to 7.7% of the deltas' bytes, on other hosts' noise |
| No budget for a single master that lags by 25 | The budget left a starved host uncovered | Not shown: see runs 7 and 8 |
| A `Hello` without partitions, and the subscriber is activated | No list, no inventory and no traversal | With the first three rows and the second standbys' delay, a crash p99 of 21.5 against 28.9 |
| Second standbys are replaced within 10 s, and datagram paths start at 400 a second | 2,400 handshakes fell into the first second after a crash | Not measured alone |

Rejected by reasoning:

- **A second store for the backups.** It needs no shared lock, but doubles the memory, and a failover would need a subscription again.
- **No per-change work at all.** The view's digest would then take a traversal of 0.1 per agent, just when its master is late.

## The first redesign on one machine

32 cores, `crash-leader` and `stalls`, with only the first two rows above. Steal is in cores.

| Backups | Steady | Crash p99 | Last sweep | `stalls` p99; moved | Duplicates, of the deltas' bytes | Packets/s | Steal |
|---|---|---|---|---|---|---|---|
| None | 8.7 / 23 | 32 | 78 | | | 389,000 | 2.2 |
| One | 8.5 / 33 | 39 | 93 | 53; 1 | 17% | 442,000 | 0.7 |
| Two | 8.1 / 62; 7.0 / 45 | 51; 39 | 168; 93 | 54; 1 | 30%; 27% | 472,000; 478,000 | 0.4; 0.3 |

With two backups, 145 of the 173 slowest steady changes met a collection in a fleet, and none did without. The agent now decodes a backup's delta without allocating. The last sweep was late because the verdict on a crash counted as a stall, so agents stayed until the dying process had closed their own connection, after up to 116.

I kept two backups. A passive subscription costs little, the second sends only while the first is late too, and without it a quarter of a lost site's agents have no source until the verdict.

## The result on one machine

32 cores, one run each, all of one build, with 0.06 to 0.8 stolen cores. None had a violation, a redundant write, a false election or a false failover.

| Figure | Target | Backups | None |
|---|---|---|---|
| Steady | No slower | 5.7 / 16.5 | 5.4 / 18.6 |
| Duplicates, of the deltas' bytes; cores per controller; packets/s | | 1.0%; 2.29; 413,000 | 0; 2.17; 403,000 |
| p99 after the leader's crash | 12 | 18.2 | 20.8 |
| Its first commit; the last grant; the last sweep | 25 for the sweep | 18; 28; 31 | 19; 46; 52 |
| `site-loss --outage 2s`: fault p99 | 40 | 33 | |
| `stalls`: p99; acknowledgement p99; agents moved | 25; 0 moved | 74; 12.7; 0 | |
| `snapshot-storm`: last sweep | 1,500 | 1,455; 1,464 | |

- **A takeover now costs one commit,** and the slowest changes no longer gather on one survivor: 22 to 28 of 100 on each, against up to 68. What remains is the election, 16 of the 31.
- **In `stalls` the slowest changes had no backup:** they waited 64 for their master to learn of the commit. By reading the code, a backup's own stall raised its send delay, which stopped it for a second, while its second backup saw it in time. That hold-down is removed. At `--scale 0.03 --rate 500` on six busy cores the p99 was 36 and 23 before, and 14 and 24 after, when the tail was in the client's calls. **It has not been measured at full size.**
- **`--fairness` is compared only at a tenth of the size,** with 200 agents and 400 changes/s on six busy cores; at full size both runs exceeded my time limit. With a budget of 16 MiB/s for large deltas, the backups sent four times the masters' large deltas, because they do not pack them, and the p99 was 1,391 and 1,568 against 793 and 1,513. With 512 KiB/s they send a quarter, and it was 1,132 and 1,292 against 1,135 and 1,489. The table above precedes that change.
- Neither pause was run, and `--backup-policy fixed` was not run again.

### The snapshot storm

`b605e35` took 957. I guessed that deltas sent at once take the lock and the threads from the snapshots, and limited a session to one delta in 40 while 64 snapshots wait. At three tenths of the size on six cores, the last sweep fell from 1,089 and 1,116 to 708 and 871, but only the slower runs had killed the leader. At full size it was 1,455 with the limit and 1,464 without, so I dropped it. The cause is still unknown. The survivor grants the last epoch at 209, and then encodes a snapshot each 1.5. Under 8 to 11 stolen cores the gap was wider, 4,088 against 1,549, and no controller used over two cores, which suggests waits within a transfer's turn.

## Sixteen machines

The question was whether backups bring the median fleet machine within three times the floor of the same run. Five controllers had 8 vCPUs each, ten fleets 5, and the driver 8, on shared hosts whose network is a tunnel on each machine's own cores. A controller sends about 75,000 packets/s there, and drops packets from about 100,000. Each run had 80 s of load, two crashes and one pause of the leader.

| Run | Backups | Median fleet: steady | Its floor's p99 | Its p99 after the faults | False failovers | Dropped packets | Most stolen cores of a controller |
|---|---|---|---|---|---|---|---|
| 1 | Unbounded | 71 / 628 | 52 | 426 | 3,854 | 401,000 | 4.6 |
| 2 | None | 13.0 / 36 | 10.6 | 36 | 0 | 0 | 3.6 |
| 3 | Unbounded | 23 / 508 | 38 | 683 | 3,954 | 474,000 | 3.8 |
| 4 | Paced, with a budget | 13.4 / 51 | 13.9 | 110 | 0 | 870 | 2.4 |
| 5 | Also the silences | 20 / 144 | 17.9 | 144 | 0 | 790 | 3.6, for 40 s |
| 6 | None | 11.5 / 32 | 9.8 | 44 | 0 | 0 | 1.6 |
| 7 | Also a single slow master; other hosts | 30 / 1,127 | 37 | 2,939 | 15 | 5,000 | 3.4 to 4.7, on four of five |
| 8 | None; the hosts of run 7 | 22 / 3,035 | 27 | 1,259 | 1,196 | 1,900 | 5.3, on one |

No run had a redundant write. **Run 7 had one late change,** of 6.9 s, and the others no violation. In runs 1, 3, 4 and 5 the agents stayed after a crash, as described below.

**The target is missed, and these runs show no gain from backups.** The best are 2 and 6, at 3.4 and 3.3 times the floor. Run 4 has 3.7 times. The hosts changed more between two runs than the builds did. In runs 7 and 8 a starved master lowered its rate up to 65-fold and its backlog reached seconds, mostly without a verdict, because its own load explains the delay. In run 7 most other controllers had lowered their rates too, which stops a backup. A lower weight for such a controller is not built.

**Unbounded backups are a congestion collapse.** A master was late because its link had a queue. Its backups added a quarter of its packets each, over TCP, with acknowledgements and tail loss probes. Their links overflowed, so they were late too. One machine never showed this, because loopback drops nothing.

In run 5 one controller was starved and lowered its own rate, and 102 of the 118 slowest changes ended on it. That is the case that backups are for, and the budget forbade it.

## Staying after a crash: the loser

A move takes about 1 ms of CPU time, nearly all in system calls: three closed connections, two verdicts, the `Hello`, the snapshot, their tail loss probes, and a UDP socket. No function has more than 8% of it. So I let agents keep the dead master's epoch, take the backups' deltas, and spread their moves over 400. The commit "agent: stay on the backups after a crash, and spread the moves" has that, and the next one removes it.

The p99 of each 100 from the crash on:

| Policy | One machine | Sixteen machines | Last sweep |
|---|---|---|---|
| Spread, with backups | 40, 34, 74, 60, 68, 61, 44, then about 22 (7.4 stolen cores) | 49, 51, 49, 55, 30, then about 35 (run 4) | 647; 461 |
| At once, without | 13, 12, 16, 17, 10, then about 11 (3.3 stolen cores) | 32, 23, 19, 20, 20, then about 20 (run 6) | 56; 64 |

The 100 that contain the crash are left out: they had 54 to 69 with both. The runs are not alike, but the shape is: a p99 over 5 s forgives 50 of any latency, and not 500 of a slower path. Spreading also delays port status.
