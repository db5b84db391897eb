# A guest's kernel fault in the migration test

**Found by** CI. An independent tester, a model, found the cause and measured the remedy.

**Symptom.** `TestVirtualMachineKeepsItsTransferThroughAControllerCrashAndAMigration` failed now and then, with a kernel panic in the migrated guest.

**Cause.** It is not in Holdfast. If the size of a RAM block is a multiple of 256 KiB, QEMU 7.2 clears the dirty bitmap a word at a time, and that path does not reset the TLB of its
emulator. A page that the guest writes again is then not copied again.

| Migrations without Holdfast | 256 MiB | 256 MiB + 8 KiB |
|---|---|---|
| Plain | 3 of 627 failed | 0 of 555 |
| With a forced fourth pass over the bitmap | 17 of 33 | 0 of 133 |

**Fix.** `qemutest` gives the guest 8 KiB more. No timeout or assertion has changed. The test is the one above.
