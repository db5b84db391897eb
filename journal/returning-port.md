# A port that returned to its hypervisor lost the direction of its connections

**Found by** an independent tester, a model.

**Symptom.** A port was unbound for 2 s, or its move was rolled back. Its download then stalled, and an inbound session survived the deletion of its rule.

**Cause.** The port has a new slot, and so an empty zone. The agent had listed the former zone for a [transfer](move-without-target.md), and discarded that list when the port was local again.

**Fix.** It installs the connections that no other hypervisor has acknowledged in the new zone, through the same [filter](late-transfer.md). It does so also if it never saw the port absent.

**Test.** `TestPortThatReturnsGetsItsConnectionsBack`.

**Cost.** On `netdev` such a return turns the [sequence check](tcp-sequence-check.md) off like a move. After 48 s the list is gone, and the direction is lost.
