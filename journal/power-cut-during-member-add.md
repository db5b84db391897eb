# After a power cut during `member add`, the cluster waited for a running member

**Found by** an independent tester, a model.

**Symptom.** All four controllers ran again, but the voters waited for the new one "which may hold later writes" until `resume`.

**Cause.** A recovery awaits the members of the best log's unapplied memberships, but the transport had only the addresses of committed ones. The new member's empty disk names no address of its own, so its probes could not be answered either.

**Fix.** A replica without a leader gives the transport the members that unapplied memberships add, from its own log and from its peers' reports, and probes them. The rules of a recovery are unchanged. The simulation had missed it, because its network needs no addresses.

**Cost.** None.

**Second fix.** A second tester, a model, added a former member that still had its data directory. A voter whose own log lacks the entry dropped that member's report, because it does not list the member and the reported membership is an earlier one. Such a report now counts like that of an empty disk, if it shows no leader, no other founding, and neither a log nor a commit index beyond this log. A log that is at least as up to date has every committed entry of that member's, and the report counts for no voter, so it only ends the wait for that name. Its commit index still blocks a recovery on a shorter log.

**Tests.** `TestPowerCutWhileAMemberIsAddedRecoversUnaided`, `TestPowerCutWhileAFormerMemberIsAddedRecoversUnaided`, `TestFormerMemberThatShowsALaterWriteDoesNotCountAsAnswered`.
