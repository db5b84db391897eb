# A revoked identity wrote through a follower that lagged

**Found by** an independent tester, a model.

**Symptom.** A follower was paused, `pki revoke` succeeded, and the identity then sent an `Apply` on an open connection to that follower. After the pause it was committed, in 13 of 15 rounds.

**Cause.** A call was authorized against the local replica, `Apply` has no read barrier, and the command did not name its caller.

**Fix.** From feature version 4 the command names its caller, and the state machine denies it, also as an upload or a rejection marker (`TestRejectionMarkerKeepsTheCallerAndTheExpiry`; a second reader found the marker without it). The denial is not recorded under the request ID, so another identity can still submit that request. Maintenance calls check the caller after their read barrier, under their [fence](delayed-maintenance-call.md).

Before the raise the log cannot carry the caller. A replica then trusts its revocations only while its staleness is below 500 ms, and otherwise passes a read barrier first. `Revoke` returns 550 ms after its commit. It also waits until 550 ms after the raise: a second tester, a model, wrote through a follower that still lacked the raise (`TestRevocationOutlastsTheLeasesFromBeforeARaise`). A barrier for every write would have cost each a round trip.

**Cost.** Each transaction's log entry grows by its caller's name and 2 bytes. Below feature version 4, `pki revoke` takes 550 ms longer.

**Tests.** `TestRevokedIdentityCannotWriteThroughALaggingFollower` at feature versions 3 and 4, and `TestTransactionOfARevokedCallerIsDenied`.
