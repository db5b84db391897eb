# Audit records come from the log

## Problem

With `--audit-log`, an answer waited for a sync of that file after the commit: one more sync, and the one in progress. A controller with a stalled disk could not wait, so a power cut [lost its last records](lost-audit-records.md).

## Options

| Option | Verdict |
|---|---|
| Write the missing records while the log is replayed | Not enough. A checkpoint can pass an entry before its record is synced, and a controller that was down for long returns through another's checkpoint. |
| Every controller writes every record | Five to fifty times the volume. |
| Confirm synced records by a command of its own | It would add a log entry, and so a version, to a cluster that has become idle. |
| **Every replica keeps the records that are not known to be synced** | Chosen. |

A command names the controller that was called, the caller's address, a summary, and the index up to which that controller's audit log is synced. So each command releases earlier ones. The remaining records are in the checkpoint's trailer, which no command depends on.

The controller writes its own records from that queue, in log order, before it answers. The same code therefore runs in normal operation and after a power cut. I first planned to keep writing in each call's callback, but uploads and maintenance calls finish out of order, so no index would have said what was synced.

The `write` call before the answer stays. It is documented, it costs no sync, and it keeps a record from depending on the return of a killed controller.

A maintenance call still waits for its sync, because membership changes carry no command and a removed member can commit nothing. If the sync does not come, the call commits a command that holds only its record.

## Cost

- About 75 bytes more in each entry, and one small allocation on each replica.
- A record appears twice after a power cut, after a kill within 100 ms of it, and if a proposal was repeated after a lost leader. The file `audit-position` avoids other duplicates.
- The record of a failed call is no longer synced before its answer.
- Before feature version 5 nothing changes, so the old waits remain in the code, and so does the known issue.

**Tests.** `TestAuditRecordComesFromTheLogAfterAPowerCut` and `TestAuditRecordsOfAStalledDiskComeFromACheckpoint`.
