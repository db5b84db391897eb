# A read missed an acknowledged write while a voter rejoined

**Found by** an independent tester, a model.

**Symptom.** With distant voters, a `Get` on a non-voter returned `not_found` for an acknowledged write. One of the two followers that had committed it among themselves lost its disk and rejoined, while the other's heartbeats were delayed.

**Cause.** The leader compared the read index from the start of a confirmation with the answers of the present voters, by name. The rejoined member answered that it had announced nothing.

**Fix.** An answer counts only for the ID that has given it, and a change of the membership restarts the confirmation. The test still failed with only the first, because the new ID soon was a voter. A read during such a change takes one more round trip.

**Test.** `TestReadIncludesASharedCommitAcrossAChangeOfVoters`.
