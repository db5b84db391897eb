# An upgrade rejected an acknowledged transaction

**Found by** an independent tester, a model. It was a regression of the fix in [shared-network-addresses.md](shared-network-addresses.md), and was never released.

**Symptom.** `7c16761` acknowledged that a shared network with 21,000 ports of another tenant passed to that tenant. An upgraded controller rejected the same log entry, at feature version 3, so the write was lost there and the replicas differed.

**Cause.** The budget `transaction_view_changes` counted the entries of a port that stops or starts being foreign to its network, at every feature version. Those entries differ only from version 4.

**Fix.** The term needs feature version 4. The tester and the fixer each read the other changes of package `intent` since `7c16761`, and found no second case.

**Cost.** None.

**Test.** `TestPortsThatStopBeingForeignAreViewChangesOnlyFromFeatureVersion4`.
