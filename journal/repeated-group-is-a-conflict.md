# A repeated apply failed if a port named a group twice

**Found by** an independent tester, a model.

**Symptom.** The second `apply` of an exported port with `security_groups: [g, g]` exited with 2, although the intent was what the file describes.

**Cause.** The controllers drop a repeated group, and the command's comparison did not.

**Fix.** It now does. **Test.** `TestRepeatedSecurityGroupIsNoDifference`.
