# A migration lost its connections if the target's switch was late

**Found by** an independent tester, a model. The previous release has the bug too.

**Symptom.** The target's agent was down for 3.4 s when `migration_target` was set, or had to write a network of 45,000 ports. `--wait` succeeded, and the migration ended within a second. A download then stalled, and an inbound connection survived the deletion of its rule.

**Cause.** The source repeats each connection at doubling intervals of up to 3.2 s from its own write, without an acknowledgment. The target dropped the early packets, and the migration ended before the next.

**Fix.** Once its switch has the port's flows, the target's agent asks the source four times within 0.2 s, and the source starts its repetitions again. The request is a [relocation message](move-without-target.md) without an owner, which earlier releases ignore, so both agents must be upgraded. It needs no new flow.

An acknowledged transfer at the end of each migration would also cover a shorter one. It was rejected by reasoning: by then the source has entries from copies, which would [reverse connections](restart-during-a-migration.md) on the userspace datapath.

**Test.** `TestLateTargetGetsTheConnectionsInTheNextPass`. The tester's steps passed on the userspace datapath with both triggers.

**Cost.** Four frames for each migration, and up to four more repetitions of each connection.

**Limit.** The migration must still last for one pass of each agent after both switches have it, which is about 0.1 s with small conntrack tables.
