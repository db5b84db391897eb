# A backup replaced a symbolic link without a target

**Found by** an independent tester, a model.

**Symptom.** `backup LINK` exited with 0, and the backup was a file in place of the link.

**Cause.** A link was resolved only if its target existed.

**Fix.** The command fails with exit code 2, as `cp` does. Creating the target would fill the mount point of a volume that is not mounted. **Test.** `TestScripts/restore`.
