# `member remove` skipped its check in a star

**Found by** an independent tester, a model.

**Symptom.** Five voters committed through the leader, while two had stalled disks and the other two followers had no link. Removing one of those two was accepted, and ended the quorum.

**Cause.** Without a healthy, fully connected majority the check was skipped, because a removal may then be the repair. The leader's own check counts any voter that answers heartbeats.

**Fix.** In that state, suspicions are ignored, but the remaining majority must still answer, sync, and be connected to the leader, or to each other if the leader is the one removed.

**Cost.** A voter cannot be removed while the controllers cannot reach each other's API.

**Test.** The case "only a reaches the others" of `TestMemberHealthOfFiveVoters`.
