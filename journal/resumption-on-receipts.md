# Four of five voters resumed on two old disks

**Found by** an independent tester, a model. [recovery-evidence.md](recovery-evidence.md) had accepted the risk.

**Symptom.** Three voters acknowledged a write while the agents were cut off. After a power cut, two of them were restored and the third stayed down. The other four resumed by themselves, and the write was lost.

**Cause.** Most agents' receipts stood in for the absent voter. A receipt proves that an index was committed, never that a later one was not.

**Fix.** Receipts now only refute. Without a trusted disk in every majority, a recovery waits for every member and seed, and `status` names `holdfast resume`. These are the two conditions that the Promela model checks without receipts. A voter that answers with an empty disk now counts as absent too: in the simulation, two old disks and an intact one that was not mounted lost a write in the same way. Counting a disk that is known to be old as absent too failed `TestFormerSingleVoterCatchesUpAfterARestore`. The former rule remains as `--resume-on-receipts`, for sites that never restore a controller's disk.

**Cost.** A power cut after which a member or a seed stays down, even a non-voter, or a voter has lost its disk, needs an operator. Until then writes are refused, and hypervisors that lost power too have no flows. A controller of `7c16761` applies the former rule until it is upgraded.

**Tests.** `TestReceiptsThatMissAWriteDoNotResumeOldDisks`, `TestPowerCutThatLosesOneControllerWaitsForResume`, `TestTwoOldDisksWaitForAnUnmountedIntactDisk`. The wiped disk of `TestPowerCutIsUnattended` moved to `TestPowerCutThatLosesADiskWaitsForAConfirmation`. The tests of the former rule now set the switch, and are otherwise unchanged.
