# Adopt just after a restore left most agents held

**Found by** an independent tester, a model.

**Symptom.** `adopt --yes`, as soon as the restored controllers were ready, exited with 0 and left 159 to 328 of 400 agents held. For the first half second those agents were also `current`.

**Cause.** A query was repeated only for a hypervisor with a master, which none has after a restore or a forced quorum, and `adopt` dropped the errors. A session counted as current until its agent reported its hold.

**Fix.** A query is repeated for every hypervisor that [may have had an agent](restore-forgets-agents.md), and `adopt` names those that it could not ask. A switch that has a version before its hypervisor's first epoch is `stale` until it reports one of this cluster, or its hold. After a forced quorum, which keeps the epochs, it can still be `current` until the agent's next probe.

**Cost.** A query for such a hypervisor whose agent is down fails after 2 s, not at once.

**Tests.** `TestAdoptWaitsForAgentsThatHaveNoMasterYet` and `TestSwitchOfAnEarlierIncarnationIsNeverCurrent`.
