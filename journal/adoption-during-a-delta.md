# An adoption during a delta corrupted the saved input

**Found by** an independent tester, a model.

**Symptom.** After such an adoption, a restarted agent ignored its saved input, and a restarted switch stayed empty until a controller answered.

**Cause.** The delta's first frames had gone to the preview, which keeps none. The agent appended only the rest to the file.

**Fix.** The first change after an adoption rewrites the file. That costs one more write of it.

**Test.** `TestAdoptionDuringADeltaRetainsTheInput`.
