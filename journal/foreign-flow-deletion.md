# A foreign flow survived its deletion

**Found by** an independent tester, a model.

**Symptom.** A flow with `vlan_tci=0,actions=NORMAL` stayed after an adoption and after a repair. Both reported it deleted, and two tenants reached each other.

**Cause.** The agent deleted a flow by the match of its OpenFlow 1.4 dump. That encoding omits the PCP mask of an untagged match
(`lib/nx-match.c`), so the strict deletion selected nothing, which is no error. Nothing checked the result.

**Fix.** Foreign flows are deleted by table and cookie, in the same bundle, which needs no match. After a repair the agent counts the table.
If the count is wrong it reads the table, deletes the leftovers by cookie even if that is its own, and adds its flows of that cookie again in
the same bundle. A flow that is still there is a write error, which `status` shows.

At first that error also undid the agent's side of a committed adoption, whose repetition then counted no adds; a second tester found that.

**Tests.** `TestForeignFlowWhoseMatchOpenFlowCannotExpressIsDeleted` and `TestFailureAfterTheCommitCompletesAnAdoption`.

**Cost.** One aggregate request after each read-back that changed something. A foreign flow that copies the agent's cookie and has such a match
makes it rewrite a sixteenth of one table, atomically.
