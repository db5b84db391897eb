# An audit record for every acknowledged write

## Problem

Audit records waited in a buffer for up to 20 ms, so a killed controller lost some of acknowledged writes: 69 of about 900 over four kills in `TestAcknowledgedWritesAreAuditedAfterAKill`, on the first release. The same test now finds none missing.

## Options

| Option | For | Against |
|---|---|---|
| Put the caller into the log entry, and let replicas write the record | Survives the loss of the machine | Does nothing at feature version 1. Either all replicas log, five times the volume and again at each replay, or they must agree on who did. The log is compacted, so it is no archive. Not built. |
| Write a record before proposing | Covers writes that commit and are never answered | Two records per write, and the first has no version. Not built. |
| **Write the record before the answer** | Works at every feature version, with no new format | One `write` call before each batch of answers. |

`logbuffer.Writer.Flush` wakes the writer and waits. Concurrent calls share one write, and a stream flushes once per message of results. The committer's goroutine still never blocks. A write that committed, was not answered and is retried gets its record from the controller that answers the retry.

## What is left

- A blocked sink and a power cut: see [lost-audit-records.md](lost-audit-records.md).
- A write that commits while its controller dies, and that is never retried, has no record. It was not acknowledged.
