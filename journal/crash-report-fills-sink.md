# A crashed daemon exits although its report fills the log sink

**Found** by the developer (a model) of [the fix for a blocked sink](failed-log-sink.md), as what that fix left.

**Symptom.** The reader of standard error had stopped, but no log line had blocked yet. The daemon crashed, wrote a part of its report, and stayed, so systemd did not restart it.

**Cause.** The Go runtime stops all goroutines, writes the report with blocking calls, and exits only then.

| Option | Why not |
|---|---|
| A nonblocking descriptor | It cuts the report whenever a healthy reader is slower than the runtime, and a socket shares the mode with other processes. |
| A kernel timer, or systemd's watchdog | It also kills a process that is only paused. |
| Only a timeout that `debug.SetCrashOutput` starts | The runtime writes there after descriptor 2, so it misses a sink that is full at the first byte. |
| Only a timeout of 2 s without a heartbeat | Built first. It ended live controllers during their start, with the race detector on overloaded cores: `TestDaemonsSurviveAFailedLogSinkAndSIGHUP` failed in three of six loops. |
| A monitoring process | It adds a process to every daemon, and could not give the exit code of a crash. |

**Fix.** One thread stays outside the scheduler: it calls `runtime.entersyscall` once, and then only raw system calls, with all signals blocked. Every 250 ms it checks whether a goroutine has sent a heartbeat, and whether the sink is writable. It exits with 2 after 2 s with neither if the runtime has copied a part of a report to the pipe of `debug.SetCrashOutput`, and otherwise after 20 s. It counts its own checks, so a pause of the process adds at most one.

A tester (a model) found that with `GOTRACEBACK=crash` the exit then took 10 s, because the runtime waits for every thread to take a SIGQUIT. The thread now unblocks that signal once a report has begun: `TestCrashWatchdogDoesNotDelayACoreDump`. It does so only while the sink is writable, because another tester (a model) showed that repeated signals otherwise stop this thread too: `TestCrashedDaemonExitsDespiteRepeatedSignalsAndAFullLogSink`. It blocks the signal again at once, because a reader (a model) noticed that the sink can fill just after a check. That race was not reproduced.

**Tests.** `TestCrashedDaemonExitsIfItsReportFillsTheLogSink`, with a pipe and a socket; both failed without the fix. `TestCrashedDaemonExitsIfAnotherProcessHasFilledTheLogSink` needs the longer timeout. `TestDaemonWithABlockedLogSinkSurvivesAPause` shows that neither a blocked sink nor a pause ends a live daemon.

**Cost.** One thread, and eight wakeups a second. A report that keeps the sink full for 2 s is cut. A live daemon exits too if no goroutine runs for 20 s while that thread does and the sink is full. Only a build with the race detector has come near that: its advice for the heap took 28 to 31 s at the start, with six processes on three cores, against 0.2 s without the detector. One of 48 such starts with a blocked sink ended, probably for that reason. The code depends on `runtime.entersyscall`, which Go keeps linkable for other projects.
