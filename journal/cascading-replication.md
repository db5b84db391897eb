# Cascading replication

## Problem

At ten times Nalora the leader sent 140 MB/s to 44 members ([scaling.md](scaling.md)), and that grows with
the square of the size. When a site returned, it also read and sent every old entry and every checkpoint.

The floor is one copy per follower, 4 × 3.2 = 13 MB/s. Spread over four followers, the 40 non-voters cost
each 32 MB/s. That was the first design, released in `abd0186`. [The second](#the-second-design-a-tree) replaced it.

## Options

| Option | Verdict |
|---|---|
| The leader keeps Raft's progress for each non-voter, and sends a follower "forward entries i to j" | Not built. It is the easiest to prove, but Raft would still build every append, read old entries from the leader's disk, and process every acknowledgement. |
| A non-voter subscribes to a follower's committed entries | Chosen. |
| A tree among the non-voters | Not built. It adds a hop and connections that the failure detector does not probe. I expected to need it at about 60x. That was wrong: it assumed 10 Gbit/s and four live followers. |
| Followers also confirm reads | Not built. Confirmations are 40 small messages a second per member, and are how a non-voter sees that its upstream is late. |

Sending only committed entries costs little: a non-voter could not apply an entry before the commit index
reached it anyway. The follower adds a hop, and holds an append for 2 ms where the leader held it for 4.

## Why it is safe

- A follower serves only once it has committed an entry of the current term. Its committed log is then a prefix
  of that leader's, which a forked disk's is not.
- The non-voter accepts the message only for its own term and leader, and steps it as the leader's append.
- The leader drops its appends and withholds the member's responses from Raft, which stays paused on one probe.
  It keeps the last acknowledgement and steps it when the member falls back. Without that, Raft would resume
  at the index where the subscription began, and send a checkpoint. All of this is loss or delay to Raft.
- A member that awaits promotion does not subscribe, so the leader judges it by its true progress.

## Details that mattered

- Raft ignores the whole of an append that starts before the commit index, so the receiver trims the overlap
  that follows a change of upstream.
- "It makes progress" cannot excuse a late upstream: a link that is slower than the log grows always does.
  The backlog must reach a new minimum every 250 ms.
- A returning non-voter answers a heartbeat before it has a connection to any follower, and the leader would start a checkpoint.
  The leader now waits for the member's first read request, and the member waits 1.2 s for a follower.
- Wrong guess: the simulated faults took 214 ms, and I suspected the timeout. The detector starts at 220 ms
  until it has observed the jitter, and the test had injected the fault in the first second.

## Measurements

Longest lag of a non-voter, simulated, with the detector's timeout at 60 ms
(`go test ./internal/consensus/replica -run UpstreamFaults -v`):

| Fault of the upstream | With verdicts | Without |
|---|---|---|
| Crash, stalled disk | under 1 ms | under 1 ms |
| Pause, power loss, 400 ms behind the leader | 69 to 81 ms | 71 ms |
| Its links to the non-voters are slow, or all followers' drop large packets | 71 to 95 ms | 71 to 95 ms |

`holdfast bench --profile small --rate 10000 --non-voters 20 --voter-weight 0 --agent-fraction 0.2 --scenario steady --duration 8s`,
one run each at raised priority and a load average of 90 to 150. Bytes are all that the process wrote, its log included.

| | Leader | Each follower | Steady p50 / p99 |
|---|---|---|---|
| Before | 45.4 MB/s, 2.44 cores | 6.2 MB/s, 0.90 cores | 9.8 / 90 ms |
| After | 15.2 MB/s, 1.85 cores | 13.8 MB/s, 0.94 cores | 10.7 / 77 ms |

An earlier pair, at a load average near 300, had a p99 of 74 ms before and 149 after. The machine was too busy for either tail to mean much.

With `--rate 5000 --non-voters 10 --scenario site-loss`, no upstream was late, and the p99 during the site's return was 35 ms against a steady 24.
It was not run with 40 non-voters or on separate machines. Voters that return still catch up from the leader.

## The second design: a tree

At 10x, on links of a few hundred Mbit/s, two surviving followers had to send 307 Mbit/s each ([scaling.md](scaling.md#a-site-loss-with-the-egress-budget)).
[docs/internals/replication.md](../docs/internals/replication.md) describes the result.

| Who chooses the upstreams | Verdict |
|---|---|
| Each member, from its rank among the members that are not suspected | Not built. A dead non-voter is known only after a verdict, which takes over 200 ms and covers at most half of them. Members with different views also overload one upstream. |
| Each member asks, and a full upstream refuses | Not built. A repair is a series of attempts, each of which may time out. |
| The leader | Chosen. It already hears from every member every 25 ms, and without a leader there is nothing to send. The plan is a pure function of the last reports, so a new leader needs no state. |

The product does not know sites, so the plan cannot prefer one.

`go test ./internal/consensus/replica -run Tenfold -v` simulates 45 members and a log of 3.2 MB/s, without compression. Each sends through one FIFO queue.
The leader, a follower and 16 non-voters are cut off for 4 s. Longest lag of a surviving non-voter:

| Design | Voters' links | Steady | Loss | Return |
|---|---|---|---|---|
| Followers only | 300 Mbit/s | 4 ms | 167 ms; it needs 307 Mbit/s | Not run |
| Tree, with 150 Mbit/s for non-voters | 250 Mbit/s | 4 ms | 71 to 76 ms | 43 ms |
| And catch-up paced to the end of the log | 250 Mbit/s | 4 ms | 71 to 76 ms | 7 to 8 ms |

With a log of 1.85 MB/s, as after compression, and random pauses of 50 ms on average, the p99 lag of the non-voters that were running was
3, 22 and 61 ms at 2, 10 and 30 pauses a second in the cluster. During a loss of 15 s it was 3, 50 and 84 ms.

Those figures are for a silence timeout of 37.5 ms. It trades the cost of a paused upstream against needless moves. For the second, every non-voter was paused
a third of the time, for 15 ms on average, with round trips of 10 ms, as on the overloaded machines below. One seed each:

| Silence | Lag behind a paused upstream | Busy members: moves per second; most copies sent; p99 lag |
|---|---|---|
| 37.5 ms | 43 to 103 ms | 130; 4.7; 78 ms |
| 62.5 ms, chosen | 72 to 112 ms | 23; 4.2; 75 ms |
| 125 ms | Not run | 0; 4.0; 79 ms |

The simulation has no slow start, so a move costs more than it shows.

### What went wrong on the way

- A subscriber blamed its upstream for a fault further up. After a few faults all avoided each other, and one waited 289 ms. A non-voter now tells its subscribers when it is waiting too.
- The last 250 to 500 ms of a catch-up left in one burst, because only older entries were paced. That is the 43 ms above.
- An upstream sent one of its unsynced writes per message. Its subscriber took the rest for a backlog, and lengthened its timeout to 250 ms.
- One machine cannot show this fault. With 16 non-voters at 24 Mbit/s the old design was overloaded before the fault. With 24 on 8 cores, at a load average of 180, the new one lacked the CPU time to catch up.

### On separate machines

Two rehearsals had the 10x intent and rate, five voters, and 15 and 18 non-voters with 1,000 agents each. The leader's site was cut off for 15 s.

- `1dea3b9`: no violation, and one late upstream in the whole run. A returning non-voter that I traced received 75,000 entries a second, and was current after 15 s; its execution was the limit.
- `9645aa4` collapsed, because the survivors' execution fell behind and their agents' handshakes then took the CPUs. Four of the eleven also lacked 3 to 9 s of the log.
  One received 12,000 entries a second for 15 s and kept its upstream. By reading, the upstream's reports that it waited for the subscriber's sync kept resetting the timeout.
  `TestSubscriberLeavesAnUpstreamThatIsSlowerThanTheLog` reproduces that, and a backlog that grows for a second now ends the subscription.
  That may not have helped there: the receiver had 5% of its CPU time idle, and was probably the bottleneck itself.

### Catch-up

Old entries waited for the egress budget, whose rate could fall below the log's. They are now clocked by their own acknowledgements, one slice at a time, which bounds
the queue that they add without any estimate of the link. That removed three urgencies, the leader's charge for fallbacks and the probes' samples from consensus.

Compaction was deferred for any bulk traffic in the last 10 s. It is now deferred only while a member needs an index that it would delete.

### Compression

20,000 entries from the log of `holdfast bench --scale 0.25 --rate 4000`, 156 bytes each in an append. Bytes and time to compress, per entry, on a busy machine:

| Entries per append | S2 | Zstandard, fastest level |
|---|---|---|
| 8 | 104 B, 0.4 µs | 93 B, 6.0 µs |
| 40, as at 10x | 91 B, 0.3 µs | 69 B, 3.8 µs |
| 400 | 82 B, 0.3 µs | 58 B, 2.1 µs |

S2 costs about as much as encoding the message, so each connection compresses for itself. Zstandard would take 8% of a core per copy, or batches that
are compressed once and forwarded unchanged, which a subscriber that has just moved could not use.
