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

The store now notifies a subscriber of every change and not only of the first, because a session in a wide job must move to a narrow one. `BenchmarkStore` went from 8.0 to 8.5 or 9.1 µs per change, which is within its noise.

## Wrong guesses

- **That a slow batch should also end the burst.** The first version lowered the rate from a mean batch of 0.8, and allowed a burst only at the peak rate. A collection of 33 crossed that threshold, and after an import the mean stayed high for as long as the log was idle. With 1,000 sessions the hold's p99 was then 26. The threshold is 1.4 again, and only a congested link ends the burst.
- **That a queue made by reslicing is free.** The queue of tail loss probes gets an entry per packet, and was 30% of a controller's garbage. It now reuses its array.
