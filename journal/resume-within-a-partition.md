# A snapshot could not resume within a partition

**Found by** reading: [staging.md](staging.md) listed it as a limit.

**Symptom.** In the simulation, an agent whose connections each carried 110 KB never got a snapshot with a network of about 250 KB.

**Cause.** The agent dropped a partition whose replacement was incomplete, because no controller could patch it: a sketch pays only for a small difference.

**Fix.** A packed partition is sorted by key, so its beginning is all its entries up to some key. The agent keeps that beginning, from 1,024 entries on, and its `Hello` has the highest key of each large staged partition. The controller reconciles only the entries up to that key by a sketch, which corrects what has changed meanwhile, and sends the others. That is right for any content, since the key is only a bound, and the end marker verifies the result.

**Test.** `TestSnapshotCompletesAlthoughNoConnectionCarriesItsLargestPartition`, which finishes on the third controller.

**Cost.** Two optional fields in `Hello`. The controller packs the remainder for each agent instead of sharing it. A controller of an earlier release sends the whole partition again, even if it could have patched the agent's old content. A connection must still carry one frame of 64 KiB.
