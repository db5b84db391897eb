# The convoy at the session server's lock

Times are in ms, and a / b is p50 / p99. Runs are at `nalora` on a 32-core virtual machine, unless they say otherwise.

## Problem

Two figures were worse than those of `b605e35`, and nobody knew why: `snapshot-storm` took 1,581 to the last sweep against 957, and a busy host raised the steady p99 to 50 or more, mostly in the phase `hold`.

CPU profiles of the two builds in a storm were alike, and the survivor used 2.4 of its 8 threads. So I timed each step of a transfer's turn, and each holder of the lock, with temporary code.

| In one storm, summed over 825 snapshots | Time |
|---|---|
| Waiting for the lock | 3,459 |
| Taking the view under it | 473 |
| Compacting | 642 |
| Writing; waiting for a thread | 162; 26 |

In a smaller storm of 1,100, all holders together had the lock for 540, in 2,500 acquisitions, while transfers queued for it throughout. **The lock was free half of the time, about 0.2 for each acquisition.**

The cause was its strict order. The next caller slept while it held the turn, so nobody could take the free lock until that goroutine had a thread, and that thread a core. `b605e35` has the same order, but took the lock once per round of 14. [Sending at once](send-at-once.md) takes it once per 32 packets. A busy host lengthens each wake-up, which is why it hurt this build more.

## Options

To compare options under the same noise, a temporary switch changed them during one run: after each fault, or every 1 to 2 s. Each cell is therefore one fault, or the pooled changes of three periods.

| Option | Last sweep, first series | Second series, with [images of large partitions](region.md) |
|---|---|---|
| The strict order | 1,713 | |
| **A caller takes the lock whenever it is free** | 1,279 | 931 |
| The strict order, with twelve turns instead of four | 1,578 | |
| The strict order, with wide changes held for 10 | 1,582 | |
| A free lock is taken, and a transfer gives up its turn while it waits | | 1,100 |
| The same, with rounds of up to 128 packets after a wait | | 1,263 |
| `b605e35` | 982 | |

The fifth row is the commit "session: wait for the server's lock outside of a transfer's turn". Its waits share the batches of the ordinary priority, which get fewer acquisitions. I did not measure it with large deltas on separate machines, where turns are scarcer.

`sync.Mutex` passes the lock in order once a waiter has lost for 1, so nobody starves. The level for the connections' goroutines stays.

## A busy host

A real-time thread on each core took 30% of it, in random bursts of 1.5 on average. The host took 2 more cores. Three controllers served all agents, as after the loss of a site.

| Option | Steady | Thousands of packets/s |
|---|---|---|
| The strict order | 19.2 / 57.1 | 259 |
| **A free lock is taken** | 18.1 / 41.5 | 264 |
| Also no CPU throttle | 18.3 / 37.5 | 268 |
| Also rounds of up to 128, without the throttle | 16.9 / 38.0 | 289 |
| A free lock; the throttle leaves the threshold of a heavy tenant alone | 18.1 / 39.1 | 269 |
| The same, with half of the throttle's interval | 17.9 / 46.0 | 274 |
| `b605e35`, in a run of its own in which the host took 0.4 | 24.5 / 43.5 | 215 |

With five controllers and 25% taken, the throttle never acted, and even the strict order had 15.5 / 38.8 against the release's 25.6 / 45.0.

## Wrong guesses

- **The CPU throttle.** It acted for a quarter of a run with 11 stolen cores, but its variants differ by no more than the noise. It stays, because at 20,000 changes/s it keeps a master below the packet rate of its link.
- **More turns.** They only lengthened the queue: the waits rose from 3,459 to 8,651.
- **That spinning had refuted the convoy.** [That experiment](tail-latency.md#what-failed) ran on a quiet host in steady state, where this change gains little too: 5.72 / 16.3 against 5.70 / 16.1.
