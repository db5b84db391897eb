# A paused leader undid an acknowledged revocation

**Found by** an independent tester, a model.

**Symptom.** The leader was paused during `pki unrevoke`. The client sent the call to another controller, and a later `pki revoke` succeeded. When the leader resumed, the identity was admitted again. Quotas went back in the same way.

**Cause.** The client repeated a call whose outcome was unknown, each attempt got a new request ID, and the resumed replica relayed its old proposals to the new leader. Nothing tied a proposal to the state in which its call was made.

**Options.** A request ID from the client removes the second application, but not a first one that arrives after the operator has given up and made another call. A compare-and-swap in the state machine needs a feature version, and does not cover membership changes, which the leader plans.

**Fix.** A relayed proposal can have a fence, a log index. The leader appends it only if the fence is at or after the last entry that wrote one of its keys, and the last entry of earlier leaders. One interceptor gives every maintenance call a fence, and commits an empty change for a call that had nothing to do, so that it excludes earlier calls too. `Adopt` commits one before it adopts. The Go client reads the fence before it sends the call, which also covers a request that waits in a socket, and repeats a call only after a refusal. So does the `Apply` of its stub, which sets no request ID.

A caller without the header cannot prove when it sent its request. Its fence is the read barrier's index, and the controller repeats its call after a conflict only while it is connected and the attempt was short.

**Cost.** A command whose controller fails during the call now exits with 5, where it used to be repeated silently. Calls on one object commit one at a time, and the client adds a round trip. The peer protocol has three more optional fields, which a leader of an earlier release ignores. The log's format is unchanged. `Resume` has no fence, because it runs without a leader.

**Tests.** `TestDelayedMaintenanceCallIsRefusedAfterALaterOne`, `TestResumedLeaderDoesNotUndoALaterMaintenanceCall`, `TestMaintenanceCallIsRepeatedOnlyAfterARefusal`, and `TestConcurrentMaintenanceCallsAllSucceed` against spurious conflicts.
