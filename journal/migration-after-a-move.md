# A port that migrated right after a move lost its connections

**Found by** an independent tester, a model.

**Symptom.** A port moved without a migration, or returned after being unbound, and got a `migration_target` in the same put or the next. Its download stalled.

**Cause.** An agent installed the connections of a [move](move-without-target.md) only for a port that did not migrate, and discarded its own list for one that did.

**Fix.** The source of a migration installs them too, and its next pass sends them to the target.

A second tester, a model, chose the former hypervisor as the target, whose agent then still discarded its list. It now goes on sending.

**Tests.** `TestPortThatMigratesOnGetsTheConnectionsOfItsMove` and `TestFormerHostSendsTheConnectionsOfAPortThatMigratesBack`. The tester's three orders passed on the userspace datapath. With 3,000 connections and a migration of 5 s that began 0.5 s after a return, 98 of 100 sampled ones continued, instead of 8: those that are not yet installed when the migration ends can still be late or lost.

**Cost.** None beyond that of a move.

**Left open.** The same tester ended migrations with the port unbound, on a third hypervisor, and before the target's agent had them. A source transfers nothing once a migration has ended. It could treat every end as a move, but its view does not say how the migration ended, and by then its zone can have entries from copies, which [reverse connections](restart-during-a-migration.md) on the userspace datapath. That would put ordinary migrations at risk, so no code was tried. `TestDownloadSurvivesAMigrationThatEndsWithoutItsTarget` is an expected failure. A port whose hypervisor becomes its target in one change never departs there, so its new hypervisor gets nothing either.
