# Verify and adopt could not finish at 4,000 hypervisors

**Found by** an independent tester, a model, by reading. It was not run on 4,000 real switches.

**Symptom.** A master asked 4 agents at a time. At a second per table, its 800 agents take 200 s for `verify`, and twice that for `adopt`. Both commands time out after 2 minutes.

**Cause.** The limit was chosen for fleets whose agents share one machine.

**Fix.** A master asks 32 at a time. Each agent still answers one query at a time.

**Cost.** An in-process fleet gets eight times as many queries at once.

**Test.** `TestMasterAsksManyAgentsAtOnce`.
