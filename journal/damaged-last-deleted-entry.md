# Damage in a deleted entry set a single voter's intact log aside

**Found by** an independent tester, a model. It is open, and no fix has been tried.

**Symptom.** After one flipped bit in the last entry of a table, which had been deleted, a single voter reported a missing entry and continued with an empty directory. With the preceding entry damaged, it rebuilt the log.

**Cause,** by the tester's reading. Every table ends with the keys of the membership and the state, so it overlaps all later entries. A seek to a live entry reads that table's block at the boundary, and the load fails before the rebuild is considered.

**Test.** `TestDamageInTheLastDeletedEntryOfATableIsRepaired` is expected to fail.
