# Datagrams and pacing

[send-at-once.md](send-at-once.md) has since replaced the hold, and [egress-budget.md](egress-budget.md) the fixed peak rate and the thresholds on this page. A "follow-up" is a tail loss probe in the code.

## Problem

At `nalora`, 5fe6a7e sent 523,000 packets/s: 321,000 segments to agents and 166,000 acknowledgements from them. With 0.5% loss its steady p99 went from 23 to 222 ms, because a connection with one segment in flight waits for TCP's 200 ms timeout, and a change with 183 deliveries meets a loss 60% of the time.

## Packet roofline

An agent has 91 updates/s. If the first update waits for W and later ones join it, an agent gets 1 / (11 ms + W) packets/s. Fixed rounds of T give (1 − e^(−91 T)) / T, which is more for the same worst wait.

| Worst wait | Rounds | Hold after the first update |
|---|---|---|
| 0 | 366,000 | 366,000 |
| 10 ms | 240,000 | 190,000 |
| 15 ms | 198,000 | 154,000 |
| 20 ms | 168,000 | 129,000 |

A change's latency is that of its slowest delivery, so equal waits are best. But 5% of the changes reach more than 1,000 agents, and one packet to each of a controller's 800 agents takes 14 ms at the 56,000 packets/s that a slow network accepts. The bound is therefore 14 ms, and the usual wait 8: 210,000 packets/s.

| Packets/s, `--underlay` | Floor | 2,000 changes/s | 10 changes/s |
|---|---|---|---|
| Datagrams to agents | 210,000 | 220,000 | 11,500 |
| Their acknowledgements | 8,000 | 9,100 | 3,000 |
| TCP with agents: probes, standbys | | 19,700 | 10,600 |
| Replication, failure detection, API | | 23,100 | 15,300 |
| **All** | | **272,000** | **40,500** |

For a p99, a delivery may be late with a probability of 5e-5. Two losses in a row have 2.5e-5, so one repeat is just enough, and it must come without a round trip. Each datagram repeats two messages. The next message comes within 20 ms for about two thirds of the datagrams; the others need a follow-up. That is why the follow-up is early only while losses are seen.

## Design

- **One stream, two carriers.** A TCP segment starts where the last one ended, or at the acknowledged offset, so TCP never depends on a datagram, and falling back is one write. The agent's frame handling, digests and fencing are unchanged. The stream's state and keys die with the session.
- **Short TCP segments are retained too.** Otherwise a lost answer to a status request would block all later datagrams for 200 ms.
- **The session's goroutine reads the UDP socket itself**, and the TCP reader interrupts it through the deadline. A delta costs one wake-up, as before.
- **QUIC was not built.** It acknowledges every second packet by default, and repairs a tail loss only after a probe timeout that includes the acknowledgement delay.

## Measurements

All are single runs of `holdfast bench --profile nalora`, 10 to 15 s. No quiet machine was available: the shared one had a load of 80 to 480, and the dedicated one waited 21 to 447 s for its host's CPUs per run. **Packet counts and medians are comparable, and most p99 figures are not.** Latencies are p50 / p99 in ms.

### Each change, on the shared machine

| Change | Packets/s | Steady | Acknowledgement p99 |
|---|---|---|---|
| Baseline 5fe6a7e, quiet machine | 523,000 | p99 23 to 24 | 7.3 |
| Datagrams, one writer, rate cut on the lowest decile of the round trips | 199,000 | 43 / 110 | 16 |
| Cut on the second percentile, after four intervals; TCP only | 316,000 | 30 / 103 | 15 |
| The same with datagrams | 248,000 | 27 / 103 | 13 |
| Up to four writers, on a socket outside Go's poller; rare heartbeats | 285,000 | 17 / 35 | 12 |
| Acknowledgements every 500 ms, not 250 | −7,000 | | |
| Peak rate 57,000, not 100,000; a long queue starts early | 272,000 | 17 / 85 | 58 |

A datagram costs 11 to 14 µs in `sendmmsg` here, where the call also forwards, filters and delivers it. One writer could not keep up. Go's poller admits one writer per socket, so the socket is blocking.

### Against TCP, on the dedicated machine

Commit c04fe3d, `--underlay`, the two least disturbed runs:

| | Packets/s | Steady | Acknowledgement | Controller cores | Fleet cores |
|---|---|---|---|---|---|
| Datagrams | 285,000 | 14.9 / 27.1 | 4.1 / 8.5 | 1.81 | 10.8 |
| `--disable-datagrams`, same pacing | 374,000 | 16.2 / 38.2 | 4.5 / 15.3 | 1.83 | 11.4 |

Pacing and rare heartbeats save 150,000 packets/s, and datagrams another 90,000. They save no controller CPU on this machine.

### With 0.5% loss

| Run | Packets/s | Steady | Fault p99 | Recovery | Acknowledgement | False failovers |
|---|---|---|---|---|---|---|
| Baseline 5fe6a7e, quiet machine | | p99 222 to 226 | | | | 21 to 33 |
| c04fe3d, leader crash, dedicated machine disturbed | 264,000 | 28 / 118 | 141 | 27 / 134 | 8 / 49 | 0 |
| 0b1cd10, leader crash, load 480, with a stall of 1.5 s | 289,000 | 18 / 916 | 100 | 18 / 66 | 5 / 708 | 0 |
| **5af6e12, datagrams**, load 57 | 312,000 | **14.4 / 38.3** | | | 3.6 / 7.0 | 0 |
| 5af6e12, `--disable-datagrams`: TCP with a follow-up segment, load 152 | 424,000 | 18.0 / 245 | | | 4.9 / 12.6 | 0 |

The last two ran one after the other. Changes with a fan-out above 1,000 always meet a loss: their median is 34 ms with datagrams and 105 with TCP. Datagrams are the default.

Two runs at `--scale 0.25`, one per transport, ran at normal priority beside those. Their driver stalled for 0.7 s and acknowledgements took up to 7 s. They had 552 and 48 violations; the ten listed of each were late changes.

### A limited link

Commit c04fe3d, before the thresholds below were raised, except for the first row. No run had a false failover or a violation.

| `--packet-rate` | Datagrams/s | Steady | Acknowledgement |
|---|---|---|---|
| 60,000 (5af6e12, shared machine, load 227) | 219,000 | 22 / 58 | 7 / 15 |
| 60,000 | 186,000 | 35 / 125 | 12 / 48 |
| 30,000 | 100,000 | 57 / 129 | 11 / 41 |
| 25,000 (shared machine) | 75,000 | 78 / 131 | 11 / 37 |

### Separate machines

Five controllers with 8 vCPUs, ten fleets with 4, and an idle round trip of about 3 ms. Speeds differ between nodes and runs.

| Build | Steady | Acknowledgement | False failovers | Longest queue, ms |
|---|---|---|---|---|
| Cut above 2 ms of delay; one node had 3.6 cores stolen | 61 / 137 | 16 / 28 | 801, from that node | 90 on a healthy node |
| Cut above 5 ms; same node | 63 / 151 | 13 / 27 | 800 | 31 on healthy nodes, 179 on that one |
| Jitter at the lowest rate is tolerated; same node | 34 / 174 | 16 / 35 | 1,950 | 51 |
| Peak rate fixed at 56,000; node replaced | 30 / 64 | 14 / 25 | 0 | 27 |
| The same with a hold of 24 ms and a peak of 36,000 | 33 / 63 | 12 / 22 | 0 | 26 |
| Large deltas are not held; one leader crash | 32 / 64; fault p99 82; recovery p99 69 | 16 / 37 | 0 | |

The queues are samples, except in the fourth row.

## Wrong guesses

- **That a low percentile of the round trips shows only a standing queue.** On a busy or virtual host it moves by 2 to 5 ms whatever we send. Each false cut costs far more than the queue that it removes, because the rate is already near the demand. The threshold is now 4 ms plus a sixteenth of the wait that the cut causes, and what the lowest rate does not cure is tolerated.
- **That the peak rate should grow with the sessions.** With two controllers suspected, the others sent 95,000 packets/s in bursts.
- **That the hold time sets the p99 on separate machines.** 10 ms more changed nothing, and the worst change was 122 ms in both runs of one seed. That points to the largest deltas, which start TCP from its initial window. Sending them without a hold showed no gain in one noisy run, so the cause is not established.

## What remains

| Target | Measured | Remaining cost |
|---|---|---|
| Steady p99 20 ms | 27, before the peak rate was lowered | The commit's p99 of 8 and the hold of 14 exceed it. A slow commit now counts towards the hold; its gain was not measurable in the noise. |
| 40 ms on separate machines | 64 | The commit takes 25, the queue 15, and the rest is unexplained. |
| 1.2 controller cores | 1.5 to 1.8 | A follower's profile has 37% in `sendmmsg`, 11% in applying (5% views), 5% in the sender under the hub's lock, and 3% in acknowledgements. Only fewer packets lower the first. |

A smaller share of agents for the leader was not tried. It should gain on links below 40,000 packets/s, where replication takes a third of the leader's rate.

## The cap and the hold do not explain the slower steady state

Without loss, the final code's steady p99 is 29 to 36 ms against the release's 20 to 28 ([one-machine-series.md](one-machine-series.md)). I expected the pacer's constants to be the cause. One run each of 12 s with `--underlay`, on an idle machine:

| Peak rate; hold | Packets/s | Steady p50 / p99 | Acknowledgement p99 |
|---|---|---|---|
| 56,000; 14 ms (the default) | 288,000 | 14.9 / 37.8 | 9.4 |
| 100,000; 14 ms | 267,000 | 16.7 / 32.6 | 10.1 |
| 100,000; 11 ms | 287,000 | 14.2 / 35.5 | 10.2 |

Neither returns to the release's figure, and the differences are within the noise of single runs. The cause is not established. No run has yet separated the cost of the agents saving their input from that of the transport.
