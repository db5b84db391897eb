# Denied calls erased the audit log, or were not logged

**Found by** an independent tester, a model.

**Symptoms.** A revoked identity repeated any call until both audit files had been replaced: 14,000 calls at a limit of 1 MiB. With `--log-level error` and no `--audit-log`, a denied call had no record. By reading, neither had an `Adopt` that failed early, previewed or selected no switch.

**Causes.** Each denied call wrote one record, at any rate. It went through `slog.Logger`, which checks the level.

**Fix.** `denialLog` writes to the handler. A caller gets 10 records a minute, and one more with the counts of the rest. That is about 3 MB a day, against a default limit of 4 GiB. A second file for denials would have bounded them too, but collectors that read the one file would have lost them, and it does not help in the system journal. Every `Adopt` now has a record.

**Cost.** Beyond the tenth in a minute, a denied call has no time and address of its own, and a crash loses the count.

**Tests.** `TestDeniedCallsAreCountedAndDisplaceNoAuditRecord` and `TestDeniedCallsAndEveryAdoptAreLoggedAtAnyLevel`. Both fail on `7c16761`.
