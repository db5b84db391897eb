# `verify` and `flows` held up changes and failovers

**Found by** an independent tester (a model).

**Symptom.** On a switch with 300,000 to 950,000 flows, a small tenant's change took 6 to 9 s in three cases: a `verify` or a foreign flow while slices were pending, the loss of the master during a `verify`, and a listing.

**Cause.** A read-back between the writes could only compare with the whole view, so with pending slices the agent wrote all of them and read the table under the write lock. A session waited for its `verify` before the next could begin. A listing held the switch's mutex across all of its dumps.

**Fix.** The scheduler tells which records the switch has so far, and a read-back expects those. `verify` first waits up to 10 s for the slices, without a lock, and writes none itself. A table counts as large by its flows too, because a view that leaves is no longer in the input. A `verify` also writes a changed interface's flows first, which would otherwise have sent it down the blocking path. Only an adoption now delays the end of a session. A listing dumps one shard at a time, and applies the bundles that were committed meanwhile, so it still shows the table of one version.

**Tests.** `TestChangesPassAReadBackWhileSlicesArePending`, `TestSessionEndsWithoutWaitingForAVerify` and `TestWritesPassAListingOfALargeTable`.

**What remains.** A write can wait for the dump of one shard, a sixteenth of the table, and for the compilation of the expected table. A switch that lacks flows is still read and repaired under the lock.
