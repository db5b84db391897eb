# Damage in a deleted entry set a single voter's intact log aside

**Found by** an independent tester, a model.

**Symptom.** After one flipped bit in the last entry of a table, which had been deleted, a single voter reported a missing entry and continued with an empty directory. With the preceding entry damaged, it rebuilt the log.

**Cause.** Every table ends with the key of the state, so it overlaps all later entries. An iterator seeks in each table that overlaps, and so read the old table's last entry. The load failed before the rebuild was considered.

**Fix.** If the load fails and the check of all tables has found damage, the entries are read again by key, and so are those of the rebuild. Such a read goes from the newest table to the oldest, and ends at the first that has the key. It fails on a damaged block, so it never returns an entry that was overwritten.

That alone failed for small entries, whose block also holds the membership or the place where a later one would be. Each write that deletes entries therefore repeats the membership.

**Cost.** One more key in a write that compacts or truncates the log. An intact log is read as before, and the format is unchanged.

**Limits.** A checksum covers a block of about 4 KiB. If the damaged block also holds a live entry, nothing shows that entry to be intact, and the log is corrupt. So is one whose block holds the membership, until this release has deleted an entry.

**Tests.** `TestDamageInTheLastDeletedEntryOfATableIsRepaired`, which fails without either part, and `TestDamagedEntryIsNotReplacedByTheOneThatItOverwrote`.
