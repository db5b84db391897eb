# A member that an earlier release initialized again stopped the cluster

**Found by** an independent tester, a model.

**Symptom.** A member was initialized again with the cluster's ID and itself as the only voter. It elected itself, and the other voters reported their logs as diverged. A seed with a later founding index did the same after a power cut.

**Cause.** A replica that saw the leader's log contradict its own always blamed itself. [The origin](non-member-leader.md) prevents that only if both sides have one, and earlier releases write none.

**Fix.** The replica ignores that leader and asks for its report, which every release answers. It keeps its log, and goes on ignoring that controller, if the reported membership:

- is not later than its own, and has fewer voters or lacks a majority of its voters;
- is later, and has both of those defects; or
- has a founder's member IDs at an index where this log has committed something else.

Otherwise it has diverged, as before. A refused checkpoint follows the same rule, and the report of such a leader is no evidence in a recovery. The rules judge only a leader that has already contradicted the log, or a membership that cannot follow it, so they cannot keep a healthy member out.

| Rejected | Why |
|---|---|
| Assign an origin at the raise | Tried before and undone: an older disk took its own cluster for another founding. |
| Verify each peer's membership before following it | A lagging member looks like another founding until it leads, so it would add a round trip to some failovers of every cluster. |
| Refuse a connection whose founding membership has this voter as a non-voter | It was there, and is removed. It needed the sender to run this release. By reading, it also refused a founder that had been down while a founding non-voter was promoted. |

**Second fix.** A second tester, a model, gave the foreign log the voters' term at the end of theirs. An earlier release sends [no digests](reused-terms.md), so nothing contradicted, and the voters appended its entries to their own. A replica now drops an append without a digest until the leader's report has shown its membership, unless that leader asked for its vote. A leader of this history has the applied membership at least in its log. A voter's failover is unchanged; a non-voter, or a member that starts, waits for one probe and the next heartbeat if the leader runs an earlier release.

**Cost.** The foreign controller's term can cause an election. A diverged replica reports that one round trip later.

**Limits.** Another founding whose voters include a majority of this cluster's and are no fewer cannot elect a leader without them, unless it has as many voters outside the cluster.

**Tests.** `TestMemberThatAnEarlierReleaseInitializedAgainDoesNotLead` (12 variants, all of which failed), `TestSeedThatAnEarlierReleaseInitializedIsNoEvidence`, `TestOtherFoundingOfAnEarlierReleaseWithTheSameTermIsIgnored`. `TestLeaderWithoutDigestsIsFollowedThroughRestartsAndMemberChanges` guards against too strict a rule.
