# Clock skew ended a request's retention early

**Found by** an independent tester, a model. It was a regression of the fix in [follower-clock.md](follower-clock.md), and was never released.

**Symptom.** With one controller's clock 6 s ahead and about 40 leader changes, a request without `issued_at` was applied a second time after 16 s, and undid a deletion.

**Cause.** The elapsed log time counts forward steps and ignores backward ones, so each change to that leader aged every record by 5 s. From feature version 4 no `issued_at` is filled in, which had also required the wall clock to advance.

**Fix.** From feature version 4, the step to the first command of a term counts as 0. Subtracting backward steps from later ones would still let the first move count, and needs a field in checkpoints.

**Cost.** Each election keeps the records up to 5 s longer.

**Test.** `TestLeadersWithSkewedClocksDoNotShortenTheRetention`.
