# Resume admitted an admin whom another member knew to be revoked

**Found** as a documented limit.

**Symptom.** A controller that had missed a revocation accepted `Resume` from that identity while it waited for a quorum.

**Cause.** `Resume` must work without a quorum, and checked only the local replica.

**Fix.** It now asks the members, as `GetStatus` does. If no running member has caught up since its start, nothing can prove a revocation, and the caller is admitted.

**Cost.** `Resume` takes up to 250 ms longer, and waits until 2 s after the controller's start.

**Test.** `TestResumeAsksTheMembersForARevocation`.
