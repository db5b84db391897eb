# The raise cut off a port of a held switch

**Found by** an independent tester, a model. After a restore, one switch was adopted and one still held. `feature-version raise 4` succeeded, and another tenant's provider port on the held switch answered no ping until that switch was adopted.

**Cause.** The [refusal](alias-at-the-raise.md) covered only hosts whose agents could not be asked. A held agent answers the check, but its switch does not get the raise. Neither does a `stale` one.

**Fix.** The refusal covers both, and `status` shows it, which it did not before. An agent's answer says whether its table is of feature version 4 already. Such a switch does not block the raise: after the restore of a backup from before the raise, raising first is what keeps these ports reachable during a staged adoption. The same tester had shown that adopting only some switches without that raise cuts them off, as any other change that the backup lacks would. The manual's restore steps now name the raise, and its way back to the earlier release downgrades the agents last, because only this release's agents announce a changed MAC.

Another tester, also a model, showed that this refused a raise right after `adopt`, because the switch is listed as `stale` for up to 0.5 s. A raise that finds a stale agent now lists them again after 1 s, as it does for an unconnected one (`TestRaiseSucceedsRightAfterAnAdoption`).

**Test.** `TestRaiseCutsOffNoPortOfAHeldSwitch`, which failed at the missing refusal. No test covers the `stale` case.

**Cost.** One field in the agent's reply. An agent that has restarted without its runtime directory does not know its held table, and blocks the raise until it is adopted.
