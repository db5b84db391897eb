# A renewed certificate with the same size and modification time was never loaded

**Found by** an independent tester, a model, by reading. The test below reproduced it.

**Cause.** A process compared only each file's size and modification time. A renewed certificate usually has the same size, and some deployment tools give all files one time. The process then served the former certificate until it expired.

**Fix.** It compares a hash of the content.

A first version read every file, which emptied a pipe before the key was loaded from it; another tester, also a model, found that. Only regular files are hashed now (`TestKeyLoadsFromAPipe`).

**Test.** `TestRenewedCertificateLoadsDespiteItsSizeAndModificationTime`, which failed before the fix.

**Cost.** Each check reads the three files instead of their attributes. That was not timed.
