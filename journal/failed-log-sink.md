# A failed log sink stops no daemon

**Found** by independent testers (models).

**Symptoms.** Once the reader of standard error had exited, the next log line killed a controller or an agent. So did SIGHUP. systemd restarted neither. An agent whose standard error was a full pipe stopped writing to its switch, so a deleted rule kept admitting traffic.

**Causes.**

- The Go runtime raises SIGPIPE for `EPIPE` on descriptors 1 and 2, unless the program handles that signal.
- `Restart=on-failure` takes SIGHUP and SIGPIPE for a clean exit.
- Only the controller logged through `logbuffer`. The agent wrote directly, partly under its mutexes.

**Fix.** `addDaemonFlags` gives every daemon the buffered writer and discards both signals. The units have `Restart=always`, and still leave exit code 78 alone. The agent exports the controller's counter of dropped records.

Two more of the kind: the error with which a daemon exits was written directly, so with a blocked sink the process never exited and was never restarted. It now goes through the buffer. And `Flush` waited 500 ms for a stalled sink, not the documented 250 ms. It now gives up when one write has lasted 250 ms.

**Tests.** `TestDaemonsSurviveAFailedLogSinkAndSIGHUP`, `TestFailedDaemonExitsDespiteABlockedLogSink`, `TestUnitsRestartAPanicButNoUsageError`, `TestStalledSinkDelaysFlushOnce`.

**Cost.** A killed agent can lose its last 20 ms of log lines. A daemon that was started in a terminal outlives it.

## A crash

The Go runtime writes a crash report directly to descriptor 2, so a daemon that crashed while its sink was blocked exited only when that was read again.

**Fix.** The log uses a duplicate of the descriptor. While one of its writes has lasted 250 ms, or if the sink is full at the start, descriptor 2 refers to the null device. `TestCrashedDaemonExitsDespiteABlockedLogSink` and `TestLogSinkGetsACrashReportAfterItHasBlocked` show both directions.

**Cost.** The report of such a crash is lost.

[A later fix](crash-report-fills-sink.md) covers a report that itself fills the sink.
