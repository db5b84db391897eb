# An overlong agent name flooded the log

**Found by** an independent tester, a model.

**Symptom.** An agent with a 600-byte name caused 6,266 log entries in 10 s, and logged nothing.

**Cause.** The state machine denies an `Acquire` whose name it cannot store. The controller reported that as a wrong epoch, which the agent retries at once.

**Fix.** An agent whose name exceeds a hypervisor ID's 255 bytes does not start. A controller refuses such a `Hello` as invalid, before any proposal.

**Test.** `TestOverlongHypervisorNameIsRefusedWithoutALogEntry`.
