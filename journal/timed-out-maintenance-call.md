# A maintenance command that timed out said that it had no effect

**Found by** an independent tester, a model, in the fix of [delayed-maintenance-call.md](delayed-maintenance-call.md).

**Symptom.** `member replace --timeout 1s` exited with 4, "never takes effect", in 8 of 8 runs, and had added the member.

**Cause.** The transport returned `ErrOutcomeUnknown`, but Connect replaces any result by the context's error once that has ended.

**Fix.** The transport records its result in the call's context, and an interceptor puts it back. That also restores the text of the last refusal.

**Cost.** None.

**Test.** `TestInterruptedMaintenanceCallSaysWhetherItCanTakeEffect`.
