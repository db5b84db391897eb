# Damage in the log silently dropped acknowledged writes

**Found by** two independent testers, both models.

**Symptom.** After one damaged byte and a reboot, a single voter was healthy without its last writes. With large transactions, a flipped bit at 40% of the WAL lost 18 of 150.

**Cause.** Pebble takes damage for a torn, unsynced tail unless a later block says that the offset was synced. Nothing follows the last block, and the stored offset falls behind with writes above 32 KiB. The runtime record shows the loss, but not after a reboot.

**Fix.** `log/00-sync-marker` holds the number of the last synced write. It is written only after that sync, so a torn tail never contradicts it. A log that ends earlier counts as an old disk: it rejoins a leader, and takes no part in a recovery, even with `resume`. Its intact part stays available to `force-quorum`.

**Cost.** A single voter syncs the marker before it acknowledges, so each write takes two syncs instead of one. No single sync can tell a damaged last write from a torn one. With more voters it was first synced in the background, which [left a gap](damage-before-the-marker-sync.md). Earlier releases ignore the file.

**Tests.** `TestDamagedLogTailIsDetected`, `TestDamagedLogTailDoesNotCountForResume`, `TestTornWriteRecoversUnaided`.
