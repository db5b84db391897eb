# Repairing a loss on TCP

## Problem

With 0.5% of all packets dropped, the steady p99 was 160 to 220 ms at any rate. Linux 6.1 arms its tail loss probe at two round trips plus the minimum timeout of 200 ms if one packet is in flight (`tcp_schedule_loss_probe`), and our connections rarely have two. A later segment changes that: its selective acknowledgement lets RACK mark the earlier one as lost after a quarter of the minimum round trip (`tcp_rack_reo_wnd`). I read these in Debian's 6.1.197 source.

The roofline is one round trip plus the time that it takes to suspect the loss.

## What to send as the follow-up

| Option | Why not |
|---|---|
| A no-op frame in each protocol | Three mechanisms. `net/http` offers no way to insert an HTTP/2 frame, and an agent of `263e271` rejects unknown frames. |
| A TLS `change_cipher_spec` record | RFC 8446 forbids it after the handshake. |
| TCP urgent data | A second urgent byte can turn the first into stream data. |
| A keepalive probe | The kernel sends none while data is in flight. |
| Only `TCP_RTO_MIN_US` | It needs Linux 6.15. It is set in addition. |
| **The first bytes of the next TLS record** | Chosen. |

I built only the last two. Every encrypted TLS 1.3 record starts with `17 03 03`. `lossrepair.Conn` lies below TLS, sends those bytes early and leaves them out of the next write. The stream is byte for byte the same, so there is nothing to negotiate, and one mechanism serves three protocols. The limit is three follow-ups per write. HTTP/1 connections get none, because connection pools take a readable idle socket for a closed one.

A follow-up is sent only if `TCP_INFO` shows unacknowledged data. Delayed acknowledgements make that true without a loss, so our receivers on the API and the bulk lane acknowledge at once.

`go test -bench RandomLoss -benchtime 3000x ./internal/transport/lossrepair`: 3,000 exchanges, 2% loss, a 200 ms timeout, load average 100.

| Congestion control | Repair | Timeouts | p99 (ms) |
|---|---|---|---|
| CUBIC | off | 127 | 214 |
| CUBIC | on | 1 | 2.7 |
| BBR | off | 116 | 211 |
| BBR | on | 0 | 2.8 |

## The second loss

In recovery the kernel sends one segment per acknowledged one (`tcp_cwnd_reduction`). After one follow-up the window is 1, and holds the retransmission. If that or its acknowledgement is lost, nothing more can be sent until the timeout. I first took 1 in 20,000 packets for negligible. But a follower that stalls for 200 ms delays all of its agents, and the leader sends thousands of appends per second, so it decides the p99.

1. **Pairs.** A follow-up, and a write after an unacknowledged one, go as two segments in one transmission (`MSG_MORE|MSG_EOR`), which leaves room for one more. This passes the deterministic tests and the benchmark above, and I expected it to be enough. In the cluster it was not: see row 3. Under steady loss CUBIC's window decays to 2 or 3 on a connection that never fills it, and a pair no longer fits. The API keeps the pairs, and has hedging behind them.
2. **Mirroring** (`transport/mirror.go`). While a lane is in recovery and holds back bytes, its appends and acknowledgements are also sent on the padded lane, up to 128 KiB per stall. Raft accepts duplicates, and the lane itself stays complete. The control lane was the other candidate; an MTU black hole would then block heartbeats too, and hide its cause. In an instrumented run of 25 s the leader's bulk lanes stalled eight times for over 200 ms each, and no follower went without an append for more than 61 ms. The bulk lane no longer splits writes, which also saves packets.
3. **Prompt acknowledgements of appends.** That run still had eight gaps of 44 to 48 ms, which is the length of a delayed acknowledgement behind a full window of 2 or 3.
4. **Holding frames during a stall.** Three of the next run's seven long stalls still ended in a gap of 90 ms, each after about 46 KB of copies. I inferred that the socket's buffer was full and the blocked write stopped the copies. The sender now holds frames itself while its lane is stalled.

Relayed proposals are delivered at most once, so they are not mirrored.

## Measurements

`bench --profile small --scenario steady --packet-loss 0.5 --rate R`, 10 to 20 s, one run per cell, at a high priority on a shared 32-core machine with a load average of 90 to 400. "As on 6.1" is a build on this machine's later kernel that does not set `TCP_RTO_MIN_US`, and selects CUBIC as Debian does; the machine's default is BBR. No run used a real 6.1 kernel. Rows 2 and later also have datagram sessions, so the difference from row 1 is not this change alone.

| | Version | p99 at 200/s | p99 at 2,000/s | Replication packets/s at 2,000/s |
|---|---|---|---|---|
| 1 | Before (`6ef10b1`, no health probes) | 158 | 201 | 21,100 |
| 2 | Follow-ups and pairs on both lanes, 20 ms timeout | 24 | 15 | 33,500 |
| 3 | The same, as on 6.1 | 173 | 214 | 31,500 |
| 4 | Mirroring instead of pairs, no follow-ups on the control lane, as on 6.1 | 26 | 72, 43 | 23,000 |
| 5 | And prompt acknowledgements, as on 6.1 | 38 | 105, 49 | 20,800, 24,300 |
| 6 | And held frames, as on 6.1 | 24 | 121, with 13 false failovers | 26,300 |

`--profile nalora --scenario crash-leader --fault-count 2 --packet-loss 0.5`, one run each, with no false failover. The targets are 50 and 75 ms.

| Version | Steady p99 | Fault p99 | Recovery p99 | Replication packets/s |
|---|---|---|---|---|
| Row 5, as on 6.1 | 66 | 125, 160 | 41 | 21,000 |
| Row 5, BBR and a 20 ms timeout on the bulk lane and the API | 70 | 66, 65 | 178 | 17,200 |
| Row 6, as on 6.1 | 56 | 57, 61 | 56 | 20,500 |

Single runs on this machine differ by more than rows 4 to 6 do, so these do not show the separate gains of steps 3 and 4. After row 6 the control lane got the 20 ms timeout back, which it had in row 2; I did not measure that.

## Deletions

Each mechanism without a gain of its own above was measured by removing it. The follow-up is now called a tail loss probe.

`bench --scenario steady --packet-loss 0.5 --rate 2000`, 15 s, as on 6.1, on 8 cores of a shared machine. The first two rows alternated.

| Build | Steady p99 of each run, ms | Decision |
|---|---|---|
| Mirror and held frames | 27, 29, 19; later 14, 21, 20 | |
| No mirror | 222, 188, 214, with 16, 0 and 24 false failovers | The mirror stays |
| Mirror, no held frames | 127, 117, 98, 145 | Held frames stay |

I had expected to delete both. Debian 12 and 13 have kernels before 6.15, so these rows are the usual case.

- **Pairs of segments are deleted.** `BenchmarkRandomLoss` with CUBIC had 5 timeouts in 10,000 exchanges with them and 7 without, and the same p99 of 2.7 ms. A lost retransmission on the API now waits for the timeout or the hedge.
- **`batchconn` is deleted.** API packets per second with and without it, two runs each: 4,320 and 4,354 against 4,381 and 4,185 at 2,000 changes/s; 8,107 and 6,536 against 7,867 and 7,245 at 10,000. CPU time was the same.

## Left open

- The control lane stalls for 200 ms about once in three seconds, summed over five controllers, and only its acknowledgements are mirrored. Two such stalls in a row would make a follower stale enough for its agents to leave. That is my guess at the false failovers of row 6; I did not record their reason. Mirroring heartbeats and read requests is the next step, after a check that their duplicates are safe.
- The health probes add about 5,000 packets/s to replication. A third of the rest are appends that only raise the commit index, with their TCP acknowledgements. Holding one for the next append would save packets and delay the followers; I did not try it.
- A lost ClientHello waits for the kernel's timeout. A failover uses connections that are already open.
- A lost reset or FIN of a crashed controller is noticed at the next write, or through the verdict.
