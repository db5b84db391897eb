# A controller that was no member became the leader

**Found by** an independent tester, a model.

**Symptom.** A spare, initialized with the cluster's ID and itself as the only voter, led three voters. With a longer log its checkpoint replaced the intent (0 of 30 writes left). With a shorter one all voters marked themselves diverged. Its certificate could also list flows and adopt a switch through the peer service, without an audit record.

**Cause.** The transport and the peer service checked only the certificate's role. A replica accepted any name, because a member that lags must accept a leader that it has never heard of. A checkpoint was never compared with the log that it replaces.

**Fix.**

- A name that no known membership lists gets reports and nothing else. Its probes neither fence nor confirm.
- A replica learns a later membership from a listed controller or a seed. That alone strands a member if all that it knows were replaced and `peers` is stale. So each membership carries the digests of its last 512 predecessors, and one that descends from the known membership is accepted from anyone. A later one that nothing confirms only blocks a recovery.
- The founders' digest is the *origin*. Connections between different origins are refused, which also covers a member that was initialized again with another member list. The first version included the founding index, and so split founders at different feature versions, which `TestFoundersAtDifferentFeatureVersionsDoNotDiverge` caught.
- A checkpoint is compared with the committed terms and membership before its file is stored. If a current leader with at least as many voters contradicts them, the replica reports that it has diverged.
- The peer service denies and audits other callers. A controller that is no member therefore passes `status` on to a member. A second tester found that it did so for revoked identities too, so it checks the caller against the revocations in that answer.

**Cost.** Up to 4 KiB more in each membership entry and report. The fields need no feature version, because no decision of the state machine depends on them. A leader of `7c16761` adds no digests. A second reader noted that a lagging member with stale `peers` then stayed out, so after 1.5 s without a leader it also accepts a membership that follows its committed log and keeps its ID and its vote (`TestLaggingMemberAcceptsLaterMembersWithoutRecordedAncestors`). A cluster that an earlier release founded has no origin. Assigning one at the raise to feature version 4 was tried and undone: a tester showed that a disk from before the upgrade then took its own cluster for another founding, and stayed out or forked (`TestDiskFromBeforeAnUpgradeRejoinsAfterTheRaise`). Such a cluster instead ignores a later membership that has an origin and does not descend from its own, unless that origin names its own founders (`TestFounderWithoutAnOriginRecognizesItsCluster`). A second tester found that gap: a seed that was initialized at a later feature version made every voter diverge after a power cut. A controller that an earlier release initializes has no origin, and needs [other rules](initialized-again-by-an-earlier-release.md). The digests are no signatures, so the assumption that no certificate holder lies remains.

**Tests.** `TestNonMemberIsIgnored`, `TestNonMemberNeitherFencesNorConfirmsNorTransfers`, `TestCheckpointThatContradictsTheCommittedLogIsRefused`, `TestControllerOfAnotherFoundingIsIgnored`, `TestSeedOfAnotherFoundingIsNoEvidence`, `TestPeerServiceAdmitsOnlyMembers`. `TestLaggingMemberAcceptsALeaderThatJoinedLater` guards against too strict a rule.
