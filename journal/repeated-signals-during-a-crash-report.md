# Repeated signals stopped the crash watchdog during a report

**Found by** an independent tester, a model.

**Symptom.** A controller got SIGQUIT 30 times in a second, and the reader of its standard error stopped during the report. The process never exited.

**Cause.** The [watchdog](crash-report-fills-sink.md) took a pending SIGQUIT whenever the sink was writable. Its handler never returns, so nothing watched the rest of the report.

**Fix.** The watchdog dequeues the signal, and runs the handler only if its own process has sent it. The runtime does so only with `GOTRACEBACK=crash`, and after the goroutines' traces. Taking the signal only with that setting would have left the hang there.

**Cost.** With that setting, an outside signal that is pending can absorb the runtime's, which then waits 10 s before its core dump. A sink that fills during the threads' own traces can, by reading, still keep such a process from exiting.

**Test.** `TestCrashedDaemonExitsDespiteRepeatedSignalsAndASinkThatFillsLater` failed before. The tester's case ends after 3 s, also with that setting. The tests of the exit now count only the time in which all threads sleep, because a stall of the machine could exceed their 5 s.
