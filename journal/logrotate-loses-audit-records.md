# Each rotation under load lost audit records

**Found by** an independent tester, a model.

**Symptom.** With the package's logrotate configuration and about 300 writes/s, three rotations lost 3 to 7 records of a small log, and 46 of one of 300 MiB. No metric counted them.

**Cause.** `copytruncate` discards what is appended between its copy and the truncation. The controller never reopened the file, so nothing else worked.

**Fix.** Before each batch the controller checks that the path still names its file, and opens it again otherwise. The configuration renames the file. It has `delaycompress`, because a batch can follow its check after the rename, and `nocreate`, because logrotate and the controller would race to create the file.

**Cost.** Two more `stat` calls per batch. A configuration that an operator has changed is not replaced by the package, and keeps losing records. A controller of an earlier release appends to the renamed file until it restarts, and logrotate skips the missing file meanwhile.

**Test.** `TestFileFollowsARotationByRenaming`. The tester's case with the real logrotate lost no record, with this release and with `7c16761`.
