# A stop or a crash during a change of voters ended the quorum

**Found by** an independent tester, a model.

**Symptom.** `member remove` or `replace`, then the documented stop, left the remaining voters without a leader until `force-quorum`. So did a crash during the change, although every controller returned.

**Cause.** A voter needs the former majority until it knows that the end of the joint membership is committed. The command waited only until the serving controller knew, and `replace` not at all. The transport had no address for an outgoing voter. And without a leader, nothing told a voter of that commit, even if a peer's report showed it.

**Fix.** Outgoing voters keep their addresses. A leaderless replica applies the end of its joint membership when a peer reports it as committed. The commands ask the remaining voters, and return once a majority has that membership on disk: every later majority then includes one that tells the rest. Meanwhile `status` names the former voters and calls no voter safe to stop.

Using the new voters alone as soon as the entry is in the log was rejected on paper. etcd's Raft changes its configuration when an entry is applied, so former voters that have not applied the joint entry could elect a second leader.

**Cost.** A removal takes one more sync and a poll of 20 ms.

**Tests.** `TestCrashAtEachStepOfAMemberChange` crashes each node, all nodes, and the power after every write, sync and commit of a removal, replacement and promotion, with one to five voters. It found a nil dereference in the first version of this fix. Also `TestStopOnceTheRemovalIsConfirmed`, `TestVoterLearnsTheEndOfAJointMembershipFromAReport`, and with the real transport `TestRemovedLeaderCanBeStoppedAtOnce` and `TestOutgoingVoterIsReachableAfterARestart`.
