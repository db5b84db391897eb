# Unread watches ran a controller out of memory

**Found by** an independent tester, a model. The agents' frames were a known gap of [bounded-reads.md](bounded-reads.md).

**Symptom.** With 220,000 ports, 398 `WatchPortStatus` streams that a reader did not read ended a controller at 3.8 GiB. So did 590 `Watch` streams on a router with 16,384 routes.

**Cause.** Only unary responses were counted. A status watcher held its whole first batch, and a watcher three buffers of its largest change. An agent's connections could each hold a frame of 64 MiB.

**Fix.** A watch reserves its current message and its first batch among the unsent responses, and returns them as it proceeds. The pool's existing rule then ends stalled streams when others need their memory. A watcher keeps no large buffer between reads. The hub counts the bytes of incomplete frames as they arrive, for each agent and in all, and limits the size of a probe, which it retains.

The first version also charged the later batches, which all watchers share. A second tester, a model, ended 200 of 500 filtered watches with one large transaction. A watcher now ends instead once the table has dropped the events that it has yet to read (`TestWatcherIsNotChargedForTheTablesEvents`).

It also reserved a first batch only after building it, and a refused watcher kept its batch while it waited for the table's mutex. On 4 cores that tester still ran a controller out of memory. The batch is now counted, reserved and allocated once, in that order (`TestFirstBatchIsAllocatedOnlyAfterItsReservation`).

With 1,000 unread status streams, the controller's peak went from 403 to 1,041 MiB.

**Cost.** At 220,000 ports, about 15 unfiltered status watches can be in their first batch at once on one controller. Another is refused as `overloaded`. A watcher that catches up allocates its buffers for each message.

**Tests.** `TestUnreadWatchesAreBounded`, `TestUnreadPortStatusWatchesAreBounded` and `TestAgentFramesAreBounded`.
