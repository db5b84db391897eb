# A diverged voter with the longer log stayed current

**Found by** an independent tester, a model.

**Symptom.** After a false `resume`, the voter that held the lost writes returned. `status` showed it as `current`, it answered reads from the other history, and `--safe-to-stop` counted on it.

**Cause.** Raft answers an append below the commit index without comparing its entries, and the replica compared only the position before them. Every read index was below what the voter had applied.

**Fix.** A leader confirms only an index of its own term. If this log has committed an entry of an earlier term at or after that index, the replica reports that it has diverged, before the read completes. Comparing the appended entries would not be enough, because a repeated probe carries none. It costs nothing. Two histories that reuse a term need [digests](reused-terms.md).

**Test.** `TestDivergedVoterWithTheLongerLogAnswersNoRead`.
