# A request that was rejected for its time was applied later

**Found by** an independent tester, a model, from a documented limit.

**Symptom.** A request whose `issued_at` was 14 minutes ahead was rejected. A copy that arrived 17 minutes later was applied.

**Cause.** The record of such a rejection was dropped after 15 minutes, to bound the memory that a wrong clock can take.

**Fix.** From feature version 4 the record stays until its `issued_at` is too old, if that was at most 30 minutes ahead. No bounded memory can do so for every lead, and an evicted range in the future would reject other clients. Above a lead of 10 minutes the message therefore says that the rejection is not final, at every feature version. The Go client already reports it as an unknown outcome.

**Cost.** Such records are kept for up to 33 minutes instead of 15.

**Test.** `TestRejectionForAFutureTimeIsFinalUnlessItSaysOtherwise`.
