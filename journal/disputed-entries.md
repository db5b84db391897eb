# An upgrade dropped transactions that release 4 had acknowledged

**Found by** an independent tester (a model).

**Symptom.** Release 4 bound 4,500 ports with address pairs in a provider network. Each controller that was upgraded to release 5 replayed that entry, rejected it for `transaction_view_changes`, and stayed `current`. After the third upgrade no controller had it.

**Cause.** Release 5 changed two charges without a test of the feature version: a pair counts when a provider port is bound, and a port's first pair changes its dependencies. Both releases are in use, so feature version 4 has two meanings, and reverting the lines would apply what release 5 has rejected. Release 5 never charges less, so an entry is disputed exactly if it exceeds a budget there and not in release 4.

**Evidence.** The commands, the entry headers, the peer messages and Pebble's options of both releases are alike. The trailer of a checkpoint differs, but a directory need not have one. Two traces tell which release ran last:

- Release 5 formats the ring at every start, so a marker file of 20 bytes has never seen it.
- The ring stays after a downgrade. The runtime record then decides: release 4 stamps it in nanoseconds, and release 5 in microseconds. One such record in 1,000 passes for release 5's, and a reboot removes it.

**Fix.** The first start stores the conclusion in `previous-release`, before it overwrites those traces. The nonces of earlier releases are odd and this release's are even, so each entry shows whether this release proposed it. An earlier release's entry is charged as the previous release charged it, so an upgrade changes no replica's state. This release's own entries get the same charges on every replica, and while members may run release 4, it commits a rejection in place of a transaction that exceeds a budget. If the previous release is unknown, a replica executes a rejected entry both ways, and stops if the outcomes differ.

Stopping at every disputed entry would have been simpler, but any tenant of a mixed cluster could then have stopped all upgraded controllers. Giving an entry back after release 5 has dropped it was rejected too: later transactions were acknowledged on the state without it.

**Stale plans.** Releases 4 and 5 may also have acknowledged an upload [through a stale plan](speculation-read-sets.md). A replica keeps the state at the last slice of such a release's upload, and the changes since. If the commit then fails in the meter of the view changes, it passed at that state, and no change was one that the proposer would have noticed, the replica applies it as the proposer did. If the provider network has changed and the rest cannot be shown, it stops. Before feature version 6, this release proposes a transaction that could mislead those replicas as one entry.

A second tester (a model) broke four things in that fix:

- The upgrade revived an upload that release 5 had dropped at a restart, and so rejected a later write that had been acknowledged without it, on all replicas alike. The log shows the proposer's first outcome, and not the state on which later entries were answered. A replica now executes the rest of its stored log on both states first, and stops if an outcome differs (`TestStalePlanIsAppliedOnlyIfNoLaterEntryDependsOnIt`). Entries that it receives after its start are not compared.
- `force-quorum` replayed the log without the previous release and without the flag, and so could not pass such an entry (`TestForcedQuorumKeepsTheOutcomeOfAnEarlierRelease`).
- The check for members of release 4 precedes the proposal. Concurrent writes took a transaction above a budget afterwards, release 4 applied what this release rejected, and a write that depended on it was lost at the upgrade. A proposer that follows release 4 now says so in its nonce, and every replica charges its entries as release 4 does (`TestMembersOfRelease4AndThisReleaseAgreeWhileTheBudgetChanges`).
- With writes of the upload's own tenant, the witness cannot decide, and an upgraded majority stops at once. That is open: the earlier release records neither the base of its speculation nor its answer.

A third tester (a model) ran release 4, this release, release 4, release 5 and this release. `previous-release` still said 4, so the upgrade applied what release 5 had rejected, and lost a later write. A ring that was formatted without its mirror now shows such a run. An interrupted start looks the same, so the release then counts as unknown (`TestRunOfRelease5AfterADowngradeToRelease4IsNoticed`). The same tester returned followers of release 5 to release 4 in an idle cluster. They kept release 5's runtime record, and dropped the entry at the upgrade. A record that is older than Pebble's last start now proves nothing (`TestIdleRunOfRelease4AfterRelease5IsNotTakenForRelease5`).

**Tests.** `TestEachReleaseComputesTheSameCostsOutcomesAndState` builds the state machine of releases 2 to 5 from the history, and probes generated transactions at the edge of each budget. `TestUpgradeKeepsTheOutcomeOnWhichReleases4And5Disagree`, `TestMembersOfRelease4AndThisReleaseAgreeWhicheverProposes` and `TestControllerThatCannotTellTheReleaseStopsUntilTheOperatorDecides` run the released binaries. `TestCommitThatAnEarlierReleaseHasAcknowledgedThroughAStalePlanIsApplied` covers the plans.

**Cost.** At feature version 4, a cluster with provider networks and address pairs that does not come from release 5 executes each transaction twice, and large ones one at a time. A proposer that does not know its previous release has only that check, which a concurrent write can defeat.
