# A restart of a migration's source agent reversed a UDP connection

**Found by** an independent tester, a model, on the kernel datapath. It was a regression of the [transfer of unanswered UDP](young-connections-in-a-migration.md).

**Symptom.** A guest opened a UDP connection on its target, and the source's agent restarted before the migration ended. The target then had the peer as the opener, and 10 of 10 datagrams passed after the deletion of the egress rule.

**Cause.** The copy of a reply creates an unanswered inbound entry on the source. The agent sends such entries only in its first pass, when they are older than the migration. After a restart, or a new connection to the switch, it took its next pass for the first.

**Fix.** A pass counts as the first only if the agent's previous reading of the view, which can be the retained one, had that port without a migration.

**Test.** `TestUnansweredInboundConnectionIsSentOnlyAtTheStartOfAMigration`.

**Cost.** After such a restart, an unanswered inbound entry from before the migration is not sent again.

**Left open.** A second tester, a model, stopped the source's agent before the migration began, and moved the guest although `--wait` had failed. If the migration has ended when the agent returns, it [transfers](move-without-target.md) as after any move, and that transfer now omits unanswered inbound entries (`TestUnansweredInboundConnectionIsNotInstalled`). If the migration is still open, its next pass is truly the first. A view does not say when a migration began, and the target's flows always commit with `force`. The userspace datapath does not report whether UDP was answered, so there it needs no stopped agent. `TestUDPThatOpensOnAMigrationTargetKeepsItsDirection` is an expected failure.
