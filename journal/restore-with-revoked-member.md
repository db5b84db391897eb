# `restore` made a revoked identity a voter

**Found by** an independent tester, a model.

**Symptom.** Restored with the founding member list, a removed and revoked controller voted and served agents, while the others denied its API calls.

**Cause.** `member add` checks the revocations, and `restore` did not.

**Fix.** `restore` refuses any member that the backup has revoked, before it writes the directory. It costs nothing.

**Test.** `TestRestoreRefusesARevokedMember`.
