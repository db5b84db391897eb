# The egress budget

After an outage of the agents, unpaced snapshots shared a link with Raft, and the resulting elections caused more
snapshots. `internal/transport/egress` limits deltas and bulk. Replication is not limited. [docs/internals/datagrams.md](../docs/internals/datagrams.md#the-egress-budget)
describes the result.

Unless stated, figures are single runs of `bench --scale 0.25` on 8 cores of a machine whose load average was 25 to 110.
"Model" is the package's tests, and "simulation" is [convergence.md](convergence.md).

## First design: two adaptive rates (`d5ec27d`)

Deltas and bulk each had a token bucket whose rate fell on queueing delay or loss. It ended the collapse of `abd0186`,
and added its own: delays of 3 to 4.5 s after leader crashes on 16 machines, and 186 late changes in `chaos`.

- In its model, on an idle link, it sent 3.5% of the offered deltas with host stalls of 20 ms, and 6.4% with 10% random loss.
- An instrumented `agent-partition --outage 10s --link-rate 100` showed that the **deltas** were the cause there, not bulk
  as I had assumed. No transfer waited, and the bulk rate stayed at its initial value. The delta rate fell to one packet per
  session in 140 to 220 ms, and took 9 s or more to return. Heartbeats, due after 80 ms, were charged to it and did not take
  the changes along. The runs on 16 machines were not traced.
- Handshakes were limited by the bulk rate, down to 100 a second.

| Attempt to repair it | Result |
|---|---|
| Send a delta after 80 ms regardless, and use the least delay of raw samples | `agent-partition` converged in 1.8 s. The two shares rose only to 23%, and the constants came from a sweep. |
| Longer intervals, and loss as congestion only beside a queue | Passes `abd0186`'s noise tests, and reacts too slowly to a slower link. |
| Tolerate a signal that the minimum rate does not end | Passes them, and leaves a queue of 50 ms to 1 s on a link that limits packets. |

## Bulk: a window

A rate that falls on a signal must tell congestion from noise, and every mistake multiplies. A window of unacknowledged
bytes stops by itself while acknowledgements stall and resumes with them. Its size follows a maximum, which noise cannot lower.

The kernel does not signal acknowledgements, so the scheduler reads `TCP_INFO` of the few active transfers every millisecond.
Each path's bytes are divided by its own flight time, so one window serves near and far sites.

| Change | Without | With |
|---|---|---|
| The window and the delta limiter below, together: `agent-partition --outage 10s --link-rate 100` | 13.9 and 15.4 s; 228 late changes in the first | 2.7 s, none |
| The same: `chaos` | 186 late changes | None |
| The same, 16 machines at `nalora`: p99 of the worst leader crash | 3,993 ms of ten | 267 ms of six |
| The final design: `cold-start --link-rate 250` | 10.1 s, 504 late changes | 3.9 s, none; the fleet's CPU is the limit, and the machine was less loaded |
| The window alone: simulation of `hypervisor_reboot` | 16.8 s, slowest acknowledgement 6.0 s | 12 to 22 s, 1.4 to 4.2 s |
| A target of 10 ms and a half-life of 16 samples, not 8 and 8: use of the link with 20 ms of jitter, model | 62% | 88% |
| The stall timeout follows a sample's least delay, up to 100 ms: half of the receivers pause for 2 s, model | 33% | 90% |
| Headroom while there is no standing queue: bytes wait 20 ms in their sockets, model | 9% | 94% |
| Late acknowledgements count for half a window: p99 of the queue with stalls of 100 ms, model | 69 ms | 20 ms |

In the model, 24 random links of 100 to 2,000 Mbit/s, up to 80% used, with round trips up to 30 ms and up to 2% loss, are
over 90% full with a median queue near 10 ms.

### Failures and wrong guesses

- **One slow receiver stopped all transfers for 3 s.** The stall timeout followed the last measured delay, which was that receiver's.
- **Bytes stayed in flight for ever.** A poll between a turn's write and its end took the slice's acknowledgement for other
  traffic. 8 of 4,000 agents got no snapshot in 68 s. It looked like starvation by smaller transfers. The model had missed it because its turns took no time.
- **I took the time until an acknowledgement for time in the network.** On 16 machines a slice took 15 ms where probes took 3 to 7:
  it also waits for a core and for slow start. Two controllers stayed at 15 to 20 MB/s where the others sent 30 to 50.
- **Doubling a sample that saw no queue** compounded with bursts of acknowledgements, to a queue of 92 ms. Headroom as a factor
  gave 119 ms on a long path. As a time, it adds at most 30 ms.
- **Ignoring late acknowledgements** left 52 to 75% of the link used beside slow receivers.
- **A stalled transfer never wrote again,** so a checkpoint to a dead peer could not fail. Found by reading.

## Deltas: the packet rate of `abd0186`

I did not build a window for deltas. One unacknowledged message per session needs an acknowledgement for each, which doubles the
packets, and still allows a queue of 53 ms for 800 sessions at 15,000 packets/s. A shared window, clocked by the sampled
acknowledgements, sees no queue behind a shallow buffer, and `abd0186`'s test requires under 2% of drops behind 20 packets.
Its limiter is restored with those tests. Its floor is one packet per session in 80 ms, which heartbeats cannot use up.

| Change to it | Without | With |
|---|---|---|
| Bulk's queue does not lower the rate | Not measured by itself | |
| No redundancy while the link has a queue, with the stall timeout above and others' changes to detection and catch-up: simulation of `link_stalls`, `rolling_restart` | Neither converged | Both at once |
| 1,600 samples a second in any fleet, a floor of 400 packets/s for 2,000, and a first decrease to twice the used rate: simulation of `agents_hear_nothing` | No convergence; 9 elections | 1.5 s; none |

With `--packet-rate 9000`, of which replication takes over half on the leader, `crash-leader` has no false failover, and a p99 of 153 to 190 ms.
It is 446 ms in the steady window, which includes the first seconds of the load, before the rate has fallen.
With `SIGSTOP` of a random process for 20 to 100 ms four times a second, 0.5% loss and 250 Mbit/s, three leader crashes had a p99 of 112 to 125 ms.
That does not separate the designs: `d5ec27d` had 113 to 136.

## Heartbeats of a stale controller

At ten times `nalora`, a stale non-voter sent 8.5 MB/s of heartbeats: 20 a second per session, each with the names of 18 suspects.
They are now frequent only for 500 ms after the controller's health changes, and leave out an unchanged list.
A test requires 2 a second of at most 40 bytes. An agent with an open `Hello` still gets 20 a second.

## Size

Lines without tests, and named constants that are not strings or enumerations:

| Package | `abd0186` | `d5ec27d` | `1a3332f` |
|---|---|---|---|
| `session` | 2,527; 61 | 2,676; 38 | 2,524; 33 |
| `egress` | | 568; 20 | 707; 34 |
| `lossrepair` | 409; 10 | 350; 7 | 288; 7 |
| `batchconn` | 114; 5 | 114; 5 | |

The sum has 74 constants for 76, and 3,519 lines for 3,050: `abd0186` had no limit for bulk, no admission and no sketches. About 250 lines that left `session` are in `egress`. The priority mutex and the adaptive hold then made it 2,543; 33 and 726; 35.

## Left open

- The window reacts to delay only. Behind a buffer much shorter than 10 ms, only each connection's TCP limits the loss. Neither the model nor a run covers that.
- A link that becomes ten times slower during a transfer has a queue of 360 ms for a moment.
- Where the least window fills the link, at 2 Mbit/s to spare, the queue is 175 ms.
- Handshakes are limited by CPU only. On the simulation's 7 Mbit/s links, a fleet's return often causes an election.
- A session's small deltas wait behind its large one, so a transaction that reaches all agents delays other tenants by its transfer.
