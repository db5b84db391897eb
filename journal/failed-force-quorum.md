# A `force-quorum` that failed had forced the quorum

**Found by** an independent tester, a model.

**Symptom.** With an injected error in a sync, the command printed only "input/output error". The controller then started in the new incarnation and acknowledged a write alone. The manual said that any failure leaves the data directory as it was, so an operator could have forced a second quorum elsewhere.

**Cause.** The sync of the WAL, the sync marker and the close can all fail after the write is in the file.

**Fix.** From the write on, an error says that the change may have been stored, and what to do in either case. `init` and `restore` say to empty the directory. Undoing the write was rejected: that is another write to the disk that has just failed, and its outcome would be as unknown. So was accepting the same cluster ID again, because a directory that has run since would then start a second history under that ID.

**Cost.** None.

**Test.** `TestFailedRewriteSaysWhetherItMayHaveBeenStored`.
