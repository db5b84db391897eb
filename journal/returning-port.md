# A port that returned to its hypervisor lost the direction of its connections

**Found by** an independent tester, a model.

**Symptom.** A port was unbound for 2 s, or its move was rolled back. Its download then stalled, and an inbound session survived the deletion of its rule.

**Cause.** The port has a new slot, and so an empty zone. The agent had listed the former zone for a [transfer](move-without-target.md), and discarded that list when the port was local again.

**Fix.** It installs the connections that no other hypervisor has acknowledged in the new zone, through the same [filter](late-transfer.md). It does so also if it never saw the port absent.

**Test.** `TestPortThatReturnsGetsItsConnectionsBack`.

**Cost.** On `netdev` such a return turns the [sequence check](tcp-sequence-check.md) off like a move. After 48 s the list is gone, and the direction is lost.
The list [survives a restart](restart-while-a-port-is-unbound.md) of the agent.

**Two defects of the first version,** found by a second tester, a model:

- It installed the whole list in one pass, and turned the sequence check off only in the next. With 9,000 connections, probes failed for 30 s. A pass now installs 224 and completes them itself (`TestEachPassCompletesTheEntriesOfAReturnedPort`).
- A second departure replaced a list that was not yet installed, and only 6 and 8 of 24 downloads continued. The two are now merged, or the first zone is kept if it is not yet listed (`TestPortThatReturnsTwiceGetsItsConnectionsBack`).
