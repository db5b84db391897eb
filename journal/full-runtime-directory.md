# A full runtime directory stopped all writes

**Found by** an independent tester, a model.

**Symptom.** With `/run` full, one new port blocked every later change, and the table stayed empty after a restart of `ovs-vswitchd`.
A removed runtime directory had the same effect.

**Cause.** The write failed if the file of zone owners, or the state file, could not be saved.

**Fix.** Both are kept in memory, their failure is a problem of scope `setup`, and they are saved again later. The directory is created again.
A failed save removes the file of owners. I first kept it, and a second tester showed that a restarted agent then flushed the zones of
running ports (`TestRestartAfterAFailedSaveOfTheOwnersFlushesNoZoneInUse`). Without a current state file, the bridge's pin and the role
generation still fence, as after a reboot.

**Tests.** `TestUnwritableRuntimeFilesFailNoWrite` and `TestRemovedRuntimeDirectoryIsCreatedAgain`.

**Cost.** An agent that restarts while these files are unsaved does not flush a zone that changed its port meanwhile. The owners in `ct_mark` still apply.
