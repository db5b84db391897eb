# Send at once

This replaces the hold in [datagrams.md](datagrams.md). Times are in ms, and a / b is p50 / p99.

## Problem

At `nalora` a change took 15 / 27, and 9.6 / 20 of that was the pacer's hold: above 20,000 deltas a second, a controller kept every delta for up to 14 so that others could join it. Nothing was scarce meanwhile. A round also waited for all its writers, so a change to one switch queued behind one to 2,400.

Without any coalescing, a controller with 800 sessions sends 73,000 deltas a second. Half of them belong to the 5% of changes that reach more than 1,000 switches.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who writes? | Four independent writers. Each encodes 32 packets under the lock, and writes them without it. | One round for all writers ends with its slowest, and a new change waits for that. |
| In what order? | By deadline: the publication, plus the time that the change's packets need, at most 20 | Shortest first starves wide changes on a full link. Two classes need a threshold, and leave a queue within each. |
| What is queued? | One job per change, with the sessions that no earlier deadline covers | A heap of sessions costs a cache miss per level for each delta. |
| When is a delta held? | When the token bucket is empty. The link's feedback and the duration of the log's batches set its rate. | |
| What is a heavy tenant? | One above 50,000 deliveries a second on this controller, as a mean over 250 | A token bucket per tenant integrates any excess, so 1% too much gets the longest hold. |
| What does it wait for? | An interval that grows with its load to 40. Changes to fewer than 32 sessions only yield. | Holding all of its changes would delay a deployment with a single tenant, for no saving. |

The largest tenant of `nalora` causes about 25,000 deliveries a second per controller, and decides the p99. The threshold is twice that.

The store now notifies a subscriber of every change and not only of the first, because a session in a wide job must move to a narrow one. `BenchmarkStore` went from 6.9 to 8.7 µs per change, to 7.9 to 9.7.

## At full size

`holdfast bench --profile nalora --duration 11s --controller-flag=--hold-down=1s` on a 32-core virtual machine, without backups. These are single runs, and **not alternated with the release**, whose figures are from other days: 15 / 25, a crash p99 of 26, 270,000 packets/s and 1.75 cores. Wait is the core-seconds for which the machine's CPUs waited for their host.

| Build | Variant | Steady | Crash p99 | Last sweep | Packets/s | Controller cores | Wait |
|---|---|---|---|---|---|---|---|
| Two syncs per commit; a goroutine per snapshot | Default | 11.4 / 29 | 186 | 284 | 372,000 | 2.13 | 59 |
| | Default, with CPU profiles | 8.0 / 23 | 41 | 116 | 397,000 | 2.13 | 7 |
| | Seven writers | 8.3 / 23 | 113 | 222 | 394,000 | 2.18 | 17 |
| | Two writers; five threads per fleet | 6.7 / 35 | 58 | 131 | 398,000 | 2.07 | 2 |
| One sync; [snapshots in the round](concurrent-subscriptions.md) | Default | 6.0 / 19.8 | 27.5 | 65 | 409,000 | 2.20 | 5 |
| | Two writers; short time slices | 7.0 / 20.9 | 86 | 156 | 388,000 | 2.14 | 28 |

The hold fell from 9.6 / 20 to 0.2 / 5. That costs 50% more packets and 0.4 cores per controller, slightly above the budget of 400,000 and 2. The number of writers made no difference beyond the noise.

One controller with its 800 agents on 8 cores (`--controllers 1 --agent-fraction 0.2 --scenario steady`), one run each. The log and the client differ from the release's too.

| Link | `b605e35` | Now | Packets/s, before and after |
|---|---|---|---|
| `--packet-loss 0.5` | 15.5 / 66 | 1.6 / 23 | 55,000; 97,000 |
| `--packet-rate 30000` | 34 / 348 | 25 / 74 | 31,000; 33,000 |

With `--bulk-load churn`, one controller and 160 agents on a busy machine, the tenant of 10,000 ports had a p99 of 53, 47 and 78, against a target of 100. The other tenants had 18, 23 and 55, and without it 8, 29 and 9. The noise leaves their target, 1.5 times, unverified.

## What stands in the way of 4 / 12

The phases of the run with 6.0 / 19.8. A bare probe beside that load took 1.7 / 5.8.

| Phase | Time | Mean in the slowest 1% |
|---|---|---|
| The driver's timer and the client | 0.14 / 2.6; 0.24 / 2.7 | 1.5 |
| Proposal, append, sync, commit | 0.27 / 2.1; 0.26 / 1.6; 0.66 / 2.5; 0.21 / 2.0 | 2.4 |
| The master learns of the commit | 0.30 / 4.2 | 0.7 |
| Waiting to be applied; execution; publication | 0.03 / 5.3; 0.13 / 1.2; 0.20 / 3.1 | 6.2 |
| Waiting for a writer; sending | 0.19 / 5.1; 0.33 / 2.5 | 5.2 |
| The agent receives; it writes | 0.57 / 10.6; 0.01 / 2.4 | 9.0 |

- **The machine is full in bursts.** It is 75% busy on average, and a wide change makes 20 writers and 32 threads of the fleets runnable at once. Even the driver's timer, which does no work, is 2.6 late at the p99. [fleet-cost.md](fleet-cost.md) has the largest consumer.
- **Collections.** 80 of the 166 slowest changes met a controller's collection. One takes about 33, and the five controllers collect at different times. `goruntime` already aligns the collections of large heaps; doing that at this size is the next thing to try.

## Wrong guesses

- **That a slow batch should also end the burst.** The first version lowered the rate from a mean batch of 0.8, and allowed a burst only at the peak rate. A collection of 33 crossed that threshold, and after an import the mean stayed high for as long as the log was idle. With 1,000 sessions the hold's p99 was then 26. The threshold is 1.4 again, and only a congested link ends the burst.
- **That a queue made by reslicing is free.** The queue of tail loss probes gets an entry per packet, and was 30% of a controller's garbage. It now reuses its array.
- **That short kernel time slices would remove the wait for a core.** `sched_setattr` with 0.3 for the controllers and the driver lowered the p99 of the timer from 2.6 to 2.2, and moved the delay to the fleets. On 8 cores the steady p99 was 8.8 without, 10.2 with, and 15.6 with the fleets at nice 10 as well. It was not kept.
- **That every sample of a round trip measures the link.** On TCP it includes the agent's write. A cold start thus lowered the rate from 74,000 to 9,000, and at 2% per adjustment it needed 3 s of load to recover; the release had the same slow first second. A session now gives such samples only after half a second of streaming, and after 20 clear intervals the rate rises by 15% each.
- **That coalescing bounds a heavy tenant's cost.** It bounds the headers and the wake-ups, but not the bytes. With `--bulk-load churn` on one controller with 800 sessions, while the rate was still lowered as above, a delta had several packets and all tenants waited 310.
