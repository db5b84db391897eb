# Port status when a master cannot be asked directly

**Found** by independent testers (models).

**Symptoms.** With the link between two followers down, a status watch reported a third of the ports as "unknown: no agent is connected", and `WaitForVersion` listed their switches as lagging, while the leader knew better. During an upgrade from `abd0186`, so did the ports of every master that had not been upgraded.

**Cause.** A controller asked each master directly, and took any failure, `unimplemented` included, for the absence of agents.

**Fix.** After a direct `ListSwitchStates` or `WaitForSwitches` has failed, those two calls go through the leader, which a current controller always reaches. A probe in the background ends that. The response confirms the relay, because a leader of the previous release would ignore the field and answer for itself. `GetReport` stays direct, so `status` still shows the broken link. For a master without `ListSwitchStates`, the states are assembled from its report and its switches' conditions.

If the leader's release cannot relay, the other members are tried in turn (`TestAnotherMemberRelaysForALeaderOfThePreviousRelease`). If all of them run `7c16761`, no fix is possible: that release passes on nothing about another master's switches that a controller may ask for, apart from the counts in `GetStatus` (`TestWaitCrossesACutLinkWithoutAnUpgradedRelay`).

Ending the watch so that the client moves was the alternative. It would not help a unary call, or a client with one endpoint.

**Tests.** `TestFollowerKnowsThePortsOfAFollowerThatItCannotReach`, `TestPortIsActiveOnAMasterWhoseReleaseHasNoPortStatus`.

**Cost.** The first round after a link fails still takes its timeout of 500 to 750 ms. The leader forwards these calls for a member that is dead too. `verify`, `trace` and `flows` are not relayed, and report the unreachable master.
