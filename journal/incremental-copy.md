# An incremental copy passed for a directory that had been run

**Found by** an independent tester, a model.

**Symptom.** A single voter's directory was copied under `7c16761`, and the copy updated with `cp -ru` after a restart. Moved into place and rebooted into this release, it resumed without a later acknowledged write.

**Cause.** Such a pass truncates `LOCK` and adds a WAL, as a start does, and skips the sync marker. For a downgraded directory, an [attempted fix for a move](moved-while-downgraded.md) took that for a run. For one without a marker, the [file times](copy-without-a-marker.md) had never shown it, because its older files precede the last command.

**Fix.** That attempt is removed, so a copied marker always shows a copy. A log without a marker is a copy if it has several `OPTIONS-*` files: Pebble deletes the former one at each start, and the update does not.

**Cost.** If every voter's last start by an earlier release, or its first by this one, was killed just before that deletion, a reboot into this release needs one `resume`. A second tester, a model, showed that on a single voter in 6 of 6 runs; the interval lasted 4 to 17 ms. The rule stays, because a lost write is worse. `TestLogWhoseLastStartWasKilledIsNoCopy` is an expected failure.

**Limits.** By reading, without a marker, an update that keeps no times is still missed if it deletes files too, or if the controller was not restarted between the passes. That is in the README's row for copies that the file times do not show.

**Tests.** The cases `updated` of `TestCopyOfALogThatIsAheadOfItsMarkerIsRecognized` and `TestCopyOfALogWithoutAMarkerIsRecognized`.
