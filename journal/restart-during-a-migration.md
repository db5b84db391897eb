# A restart of a migration's source agent reversed a UDP connection

**Found by** an independent tester, a model, on the kernel datapath. It was a regression of the [transfer of unanswered UDP](young-connections-in-a-migration.md).

**Symptom.** A guest opened a UDP connection on its target, and the source's agent restarted before the migration ended. The target then had the peer as the opener, and 10 of 10 datagrams passed after the deletion of the egress rule.

**Cause.** The copy of a reply creates an unanswered inbound entry on the source. The agent sends such entries only in its first pass, when they are older than the migration. After a restart, or a new connection to the switch, it took its next pass for the first.

**Fix.** A pass counts as the first only if the agent's previous reading of the view, which can be the retained one, had that port without a migration.

**Test.** `TestUnansweredInboundConnectionIsSentOnlyAtTheStartOfAMigration`.

**Cost.** After such a restart, an unanswered inbound entry from before the migration is not sent again.

## A source that missed the start

**Found by** a second tester, a model, on the kernel datapath. It stopped the source's agent before the migration began, and moved the guest although `--wait` had failed. The previous release passed.

**Cause.** The agent's next pass was truly its first, but the migration was old. A view does not say when a migration began, and the target's flows always commit with `force`.

**Fix.** If the migration has ended when the agent returns, it [transfers](move-without-target.md) as after any move, and that transfer omits unanswered inbound entries. If it is still open, a pass counts as the first only if the previous reading has the same epoch, because a snapshot can be of any age, and if the guest still has a live interface on the source. The second condition covers deltas that are late within one session.

The userspace datapath does not report whether UDP was answered, so there the bug needed no stopped agent. A source whose interface is down or gone now sends no inbound UDP entry that has appeared since its previous pass. The target has its own from the copy.

A third tester, a model, found a regression of that: after a change of the target, every entry counted as new, so the new target of a saved guest got no inbound UDP. An entry's age no longer depends on the target (`TestChangedTargetGetsTheInboundUDPOfAGuestThatHasLeft`). Inbound UDP that an earlier move installs on a source without a live interface is still not passed on.

**Tests.** `TestUnansweredInboundConnectionIsNotInstalled`, `TestInboundUDPIsNotSentIfItMayPostdateTheMove`, `TestStationarySlotsEndWithTheirEpoch`, and with real packets `TestSourceWithoutItsGuestSendsNoNewInboundUDP`. The tester's steps passed in one run on the kernel datapath, where the source's interface stayed up.

**Cost.** An unanswered inbound request from before the migration is not transferred if the source's agent changed its session in the second before the start. The previous release never transferred one.

**Left open.** On the userspace datapath, the first pass of an agent cannot tell a reply's copy from an old, answered connection, which it must send. Nor can a later pass while the source's interface is up. `TestUDPThatOpensOnAMigrationTargetKeepsItsDirection` is an expected failure. On the kernel datapath it would take a delta that is late by the whole migration within one session, and an interface that stays up.
