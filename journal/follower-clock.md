# A follower's clock rejected writes

**Found by** an independent tester, a model.

**Symptom.** Through a follower whose clock was 90 s ahead, `Apply` without `issued_at`, `Revoke`, `SetQuota` and `Drain` failed with `out_of_range`.

**Cause.** The receiving controller filled in `issued_at` from its own clock, and the state machine compared it with the leader's.

**Fix.** That time only has to expire a copy that is delayed until its request's outcome is evicted. Eviction follows the elapsed log time, which is replicated. From feature version 4 the command therefore carries the elapsed log time at which it expires, and no wall clock. An expired attempt has an unknown outcome and is not recorded. Maintenance calls need no expiry, because they have a [fence](delayed-maintenance-call.md).

Below version 4 a controller fills in its time only if the last command that it applied shows its clock to be within 30 s of the leader's. Otherwise the request goes without, and is protected for the documented 3 minutes. Sending the leader's time in read rounds was rejected: a request in flight would still fail when the next leader's clock differs.

A later tester, also a model, showed that the first request after a leader change was still stamped on the evidence of the former leader's clock. A new term now discards that evidence (`TestFirstRequestToANewLeaderDependsOnNoClock`). Below version 4, a request that is stamped before the leader changes or its clock steps can still be rejected (`TestRequestInFlightDependsOnNoClockBelowFeatureVersion4`). No fix is possible for a request with a `request_id`, because the replicas must then execute the log as `7c16761` does. That release knows no other expiry than `issued_at`, so never stamping would trade the rejection for a write that a paused controller applies twice. It also records the rejection under the `request_id`, so a second attempt with another stamp gets it again. Only a request without an ID could be repeated under a new one, which was not built.

**Cost.** Up to 7 more bytes in a log entry, in place of a timestamp.

**Test.** `TestRequestWithoutIssuedAtDependsOnNoClock`.
