# A wait lasts until its timeout

**Found** by independent testers (models). The non-voters were a lead from reading.

**Symptoms.** `holdfast wait` exited with 1 when all controllers restarted at once, and in an upgrade when it reached a controller without `WaitForPort`. `apply --wait` gave up during a rolling restart although a majority was healthy. A client that reached no voter never tried a non-voter.

**Causes.** Connect gives a reset connection the code `canceled`, which the wait took for final. A stub's call had one round, so a controller that it had left once was never used again. Only `unavailable` moved a call. Only voters became endpoints.

**Fix.** A stub reports a failed connection as `unavailable`. `WaitForVersion` starts further rounds until its `timeout_ms`. A repeated wait also checks that its answer comes from the same incarnation: a tester showed that it otherwise reported a version as live that a restored cluster had reused. `unimplemented` moves a call or a watch to another controller, also to one that is still connecting. Non-voters become endpoints once every other has failed to connect; using them always would move reads to replicas that lag more.

**Tests.** `TestConnectionResetIsUnavailableAndEndsNoWait`, `TestWaitForVersionLastsUntilItsTimeout`, `TestWaitForVersionDoesNotContinueInARestoredCluster`, `TestCallLeavesAControllerThatLacksItsProcedure`, `TestClientUsesANonVoterOnceItReachesNoVoter`.

**Cost.** Without a majority, a wait fails at its timeout instead of at once.
