# A call that took effect in part had no audit record

**Found by** an independent tester, a model.

**Symptom.** `member replace` added its new member, even as a voter, and then met an election or another call. It exited with 5, and no controller had a record of it.

**Cause.** An attempt that ends in a conflict was never audited, because it is repeated. That holds only if none of its steps has been committed.

**Fix.** A failed attempt whose fence has advanced is audited, with `has_effect`. If the controller repeats it, the call has two records.

**Test.** `TestReplacementThatTakesEffectInPartIsAudited`.
