# A guest with its own IP at a pair's MAC was unreachable after a move

**Found by** an independent tester, a model. After a move without `migration_target`, a silent guest answered no ping for 70 s.

**Cause.** Only a migration passes the delivery flow on. The new agent asks for the addresses that have a learned flow, and a port's own IP has none.

**Fix,** at feature version 4. The agent asks for each own IP that a pair covers and that has no delivery flow, on the schedule of announcements: at once, with doubling intervals, and then every 64 s. The request is from 169.254.0.67. A probe from 0.0.0.0 was not chosen, because a guest that checks its new lease takes one for an address conflict.

**Failed attempt.** A first version took the answer for one to a probe. An answer from the port's MAC then delayed a change of that MAC by 2 s, which `TestPortUsesItsOwnIPFromAnotherMACInAProviderNetwork` showed. An answer from another MAC now only causes the usual probe.

**A regression.** Another tester, a model, showed that a guest with 8 IPs and 6 devices answered with 288 packets at once. The port's meter dropped some, and the agent installed a wrong MAC. The agent now asks for one IP in each tick, and probes it once, only if the port's MAC has not answered. `TestOwnIPsAreAskedInTurnAndProbedOnce` failed without that.

**Test.** `TestOwnIPAtAnotherMACFollowsAMoveWithoutATarget` failed without the fix.

**Cost.** One ARP request every 64 s for each such port, which includes every port without port security. A guest that ignores senders outside its subnet still has to send ARP first.

A tester, a model, measured 39 s for the highest of 40 IPs, because those without a pair took their turns too. They no longer do: `TestOwnIPWaitsForNoIPThatLacksAPair`.
