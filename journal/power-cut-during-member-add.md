# After a power cut during `member add`, the cluster waited for a running member

**Found by** an independent tester, a model.

**Symptom.** All four controllers ran again, but the voters waited for the new one "which may hold later writes" until `resume`.

**Cause.** A recovery awaits the members of the best log's unapplied memberships, but the transport had only the addresses of committed ones. The new member's empty disk names no address of its own, so its probes could not be answered either.

**Fix.** A replica without a leader gives the transport the members that unapplied memberships add, from its own log and from its peers' reports, and probes them. The rules of a recovery are unchanged. The simulation had missed it, because its network needs no addresses.

**Cost.** None.

**Limits.** A second tester, a model, added a former member that still had its data directory. A voter whose own log lacks the entry drops that member's report, because it does not list the member and the reported membership is an earlier one. `TestPowerCutWhileAFormerMemberIsAddedRecoversUnaided` is expected to fail.

**Test.** `TestPowerCutWhileAMemberIsAddedRecoversUnaided`.
