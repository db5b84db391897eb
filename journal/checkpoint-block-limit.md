# Large settings made every checkpoint and backup unreadable

**Found by** an independent tester, a model.

**Symptom.** With long names, 50,000 hypervisors in maintenance and 16,000 revocations, no controller started again, and a backup that had succeeded could not be restored.

**Cause.** The reader refused a block above 16 MiB, and the writer had no such limit. The limit was sized before maintenance was added to the header.

**Fix.** The reader has no limit. It existed only to keep a damaged length from allocating 4 GiB, so the buffer now grows with the bytes that arrive. A larger constant would have failed again with the next setting. The format is unchanged, so the files that were already written open.

**Test.** `TestCheckpointWithSettingsAtTheirLimitsIsReadable`, with a header of 25.8 MB.
