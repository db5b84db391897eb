# One packet budget

This continues [congestion-collapse.md](congestion-collapse.md).

## Problem

After a site loss on links that limit packets, changes were late until the site returned. The limiter governed only deltas, and I expected that charging all other packets to it would be the fix.

A count of packets by cause in `TestSiteLossOnSimulatedPacketLimitedLinksDelaysNoChange` showed otherwise. **The link collapsed while no delta was sent at all.** Each survivor was offered 5,400 packets a second on a link for 1,600:

1. The election paused the deltas for over 100 ms, so every agent asked for a `Status`, probed its standbys 40 ms later, and dialed. Each of those segments, and each tail loss probe for one, costs the controller an acknowledgement that it cannot withhold.
2. The limiter learns only from the acknowledgements of deltas, so it got no sample for 750 ms.
3. Meanwhile the datagram paths seemed broken and fell back to TCP, whose retransmissions no budget limits.
4. The voters' connections lost 70% of their segments and backed off. No leader was elected for 7 s, so the agents kept searching.

Most of what a controller sends in that state is caused by its agents. Priority for the voters on a FIFO link therefore means that the agents must be told to be quiet, before their reaction has filled the link.

## Steps

The figure is the greatest age of a change that some switch lacked, in seconds, for 12 s after the cut. The bound is 5. Each number is one run of that test's cluster, and each row includes those above.

| Change | Age |
|---|---|
| None | 10; 11 |
| A master announces a pause (`is_idle`) and an overload (`is_congested`). During an overload, a path falls back after 2 s, and a `Status` is a datagram. | 8.5; 11; 12.3 |
| Six acknowledgements can show an overflow. The first request for a `Status` gets a datagram, which is a sample. Agents probe a congested controller once a second. | 6.8; 7; 8.5 |
| **One budget:** heartbeats, answers, acknowledgements, retransmissions, handshakes and bulk are charged to the deltas' bucket. Heartbeats give samples. | 6; 6.8; 8.5; 9 |
| The overflow needs a queue in most samples, not in all. An agent takes its master's overload for that of a standby that does not answer, probes those every 2 s, and defers dials. An overloaded leader appends every 40 ms. | 3.3; 3.3; 3.5; 6.5 |
| Two signs of an overflow suspend the fallback to TCP. A silent master starts no search for 500 ms if a standby is connected. A client without a leader sends every 50 ms. | 3; 3; 3.3; 3.3; 4 |
| No frequent heartbeats after those signs | 3; 3.5; 3.5; 3.5; 3.5; 4 |
| The client waits only after refusals, because the rule above also held a caller whose calls were merely slow. One batch at a time. | 3.5; 3.5; 3.5; 4; 4.3 |
| The detector does not probe five times as often after losses on its own overloaded link | 3.3; 3.3; 3.3; 3.5; 3.5; 4 |

At 1,400 packets a second, one run of the sixth row had 4.5.

## Wrong guesses

- **The budget alone gained nothing that these runs can show.** It stays because it lowers the deltas at once when other traffic rises, and not a round of feedback later. Charged packets take at most half of it, so that agents cannot starve their own changes.
- **An overflowing queue does not always stand.** The scan sends its heartbeats in bursts, between which the queue drains. A rule that wanted every sample to be late lost the race against the fallback to TCP in half of the runs.
- **A standby cannot say that it is congested.** Its answer is on TCP, behind a lost segment. Only the master's datagrams arrive in time.
- **Doubling the interval of unanswered probes** was not needed, and was removed.

## What is left

- Nothing has priority in the link's queue. The voters lose segments in the first half second, and their election takes about 1.5 s, with the retransmission timeout of kernels before 6.15.
- Bulk keeps its window, and handshakes their rate, which follows the budget. They are charged to the budget, but do not wait for its tokens: the window is what keeps bulk's queue short on a link that limits bytes.
- Agents of protocol 3 ignore both announcements.
- A blocked UDP path delays changes by 100 ms more, because only the second request gets its answer on TCP.

## At full size

`TestSiteLossOnPacketLimitedLinksDelaysNoChange` is `--profile nalora --non-voters 5 --voter-weight 0 --scenario site-partition --link-rate 300 --packet-rate 13000 --seed 2`. One run on 32 cores, before the last two rows, had **no late change**, where three of `6331de7` had 454 to 1,324. The fault's p99 was 959 ms, and the worst change took 1,653.

It still had 1,493 false failovers. Five seconds into the load, before the fault, two non-voters had lost nearly all of their agents. I take that for the verdict at a sudden start that [congestion-collapse.md](congestion-collapse.md#verdicts-and-handshakes-on-overloaded-links) describes, and did not read the logs.

## Priority in the host's queue

The streams of votes, heartbeats and probes have `SO_PRIORITY` 6, which needs no capability. In a network namespace with `tbf` at 10 Mbit/s over `pfifo_fast`, a datagram behind 400 others took 106 ms with priority 0 and 0.02 ms with 6 (medians of 10). No cluster was measured with it: the benchmark's links are FIFO on purpose, as a bottleneck outside the host is.

| Option | Result |
|---|---|
| Priority for appends too | Rejected. A catch-up is paced by the queue's delay, and would not see the deltas that it displaces. |
| A DSCP mark | Rejected as a default. Its meaning and its policing belong to the operator's network. |
| Charge replication, progress reports and backups' deltas to the pacer | Not built. The limiter already follows the delay that they cause, and charging gained nothing measurable above. Backups keep a fixed rate of their own, and stop on a congested link. |
