# An incremental copy passed for a directory that had been run

**Found by** an independent tester, a model.

**Symptom.** A single voter's directory was copied under `7c16761`, and the copy updated with `cp -ru` after a restart. Moved into place and rebooted into this release, it resumed without a later acknowledged write. For a downgraded directory, the [fix for a move](moved-while-downgraded.md) had caused this. For one without a marker, the [rules](copy-without-a-marker.md) had never shown it, because its older files precede the last command.

**Cause.** Such a pass truncates `LOCK` and adds a WAL, as a start does. It skips the format marker and the sync marker, whose rewrite was to expose a second pass.

**Fix.** A start also deletes Pebble's former `OPTIONS-*` file, and the update does not. The evidence of a run now needs exactly one such file. That alone left the directory without a marker undetected, so one with several counts as a copy.

**Cost.** If every voter's last start by an earlier release was killed just before that deletion, a reboot into this release needs one `resume`.

**Limits.** By reading, an update of an earlier release's directory that keeps no times is still missed if it deletes files too, or if the controller was not restarted between the passes. With a marker, it must also write in place and copy `LOCK` before the WAL. That is in the README's row for copies that the file times do not show.

**Tests.** The cases `updated` of `TestLogThatWasMovedAndRunDuringADowngradeIsNoCopy` and `TestCopyOfALogWithoutAMarkerIsRecognized`.
