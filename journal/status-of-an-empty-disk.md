# `status` hid the surviving disk

**Found by** an independent tester, a model.

**Symptom.** After two of three disks were replaced, `status` said that the survivor did not answer, and showed version 0 and no hypervisor. That reads as "all disks lost".

**Cause.** A controller with an empty disk compared reports with its own, empty cluster ID, and described the cluster from its empty replica.

**Fix.** It compares with the cluster in which it has found the members, and passes `status` on to the member with the latest intent. The advice to force a quorum names the best surviving log.

**Cost.** Two more calls for a status through such a controller.

**Test.** `TestStatusOfAnEmptyDiskNamesTheSurvivingLog`.
