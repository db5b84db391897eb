# Cascading replication

## Problem

At ten times Nalora the leader sent 140 MB/s to 44 members ([scaling.md](scaling.md)), and that grows with
the square of the size. When a site returned, it also read and sent every old entry and every checkpoint.

The floor is one copy per follower, 4 × 3.2 = 13 MB/s. Spread over four followers, the 40 non-voters cost
each 32 MB/s. [docs/replication.md](../docs/replication.md) describes the result.

## Options

| Option | Verdict |
|---|---|
| The leader keeps Raft's progress for each non-voter, and sends a follower "forward entries i to j" | Not built. It is the easiest to prove, but Raft would still build every append, read old entries from the leader's disk, and process every acknowledgement. |
| A non-voter subscribes to a follower's committed entries | Chosen. |
| A tree among the non-voters | Not built. It adds a hop and connections that the failure detector does not probe. It is the next step when a quarter of the non-voters fills a follower's link, at about 60x. |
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
