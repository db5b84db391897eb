# An I/O error while the log was opened caused a panic

**Found by** a test of the project, written by a model; see [storage faults](storage-faults.md).

**Symptom.** With EIO at one of the writes of `pebble.Open`, the process panicked in a goroutine of Pebble instead of naming the error. The test first met the panic that a failed sync of the directory causes in the flush.

**Cause.** Only ENOSPC was kept from returning into `Open`.

**Fix.** Any error of a create, write, sync, close, rename or listing during an `Open` for writing is reported, and parks the goroutine that met it.

**Cost.** The parked `Open` keeps Pebble's lock, so the process exits and its supervisor starts it again. A second reader found that the controller first took such an error for an unreadable directory, set that aside, and then took the held lock for corruption. The log has been read whole by then, so nothing is set aside (`TestWriteErrorAtAStartSetsNothingAside`). Once the store is open, Pebble still panics if the sync of its directory fails. That stops the controller, as any failed write does.

**Test.** `TestIOErrorInOpenCausesNoPanic` fails each such operation in turn.
