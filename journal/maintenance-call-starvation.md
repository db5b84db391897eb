# Maintenance commands starved beside unrelated ones

**Found by** an independent tester, a model, in the fix of [delayed-maintenance-call.md](delayed-maintenance-call.md).

**Symptom.** Beside one `SetQuota` a second, `adopt` and `member add` never succeeded. An operator's loop of `SetMaintenance` delayed `quota set` by 16 s and more.

**Cause.** Every maintenance call conflicted with every other. One whose checks take 2 s always lost, and the client, which needs more round trips, lost against callers without the header.

**Fix.** A fence has keys: the object that the call writes, and its caller's identity, which it only reads. The leader keeps the last index of each key, for up to 65,536. Taking a new fence after the slow checks was rejected, because a paused controller would take it too.

**Cost.** A call with an unknown outcome can now take effect after a later call on another object, which it cannot undo.

**Test.** `TestMaintenanceCallOnAnotherObjectIsNoConflict`. `TestDelayedMaintenanceCallIsRefusedAfterALaterOne` now makes a later call on each object.
