# A backup replaced a symbolic link

**Found by** an independent tester, a model.

**Symptom.** `backup LINK` exited with 0, and the link's target kept its old content.

**Cause.** The complete backup was renamed to the link's own name.

**Fix.** A link to an existing file is resolved first. **Test.** `TestScripts/restore`.
