# `import` failed with many changes and a few joint ones

**Found by** an independent tester, a model.

**Symptom.** A valid file with 24,000 changes failed each time with "the element count exceeds the limit".

**Cause.** After a conflict, each batch with one rejected operation joined a single transaction. The creations that the changes needed came last, so that could be every batch.

**Fix.** The creations come first, and the batches shrink until the rest fits one transaction. **Test.** `TestImportFindsJointChangesInEveryBatch`.
