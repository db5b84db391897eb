# Intermittent failures of the tests with real controllers

**Problem.** CI failed `TestResumedLeaderDoesNotUndoALaterMaintenanceCall` and `TestTwoOldDisksRefuseUntilTheIntactCopyReturns`, which had passed elsewhere. Its host stalls processes and has a slow disk.

**Method.** Prebuilt test binaries ran one test per process, 8 to 15 at once on six cores, and the tests of deadlines three at once.

| Injection | How |
|---|---|
| Stalls | One process, all processes, or a fifth of the threads of a test stopped for 30 ms to 1.5 s, in the last series to 2.5 s, on average every 0.4 to 3 s. For the tests of deadlines the longest was 0.4 or 0.7 s. `PTRACE_INTERRUPT` did this, because SIGCONT would also resume a controller that the test has paused. |
| Slow disk | A `go build -overlay` of package `syscall` added 2 to 15 ms to each `fsync` and `fdatasync`, and 50 to 700 ms to one in 64. |

## Causes

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestResumedLeaderDoesNotUndoALaterMaintenanceCall` | 3 of 158 | Product: [a call took its fence after a pause](fence-read-across-a-pause.md). | Fixed. 202 runs then passed. |
| `TestTwoOldDisksRefuseUntilTheIntactCopyReturns` | 1 of 128 | Test: the power cut came before the heartbeat with the first receipt for the lost write. The controllers refused correctly, with the warning for a cluster without that evidence. CI's output was lost, so that its failure was this one is an inference. | It waits for the receipt. So does `TestFormerSingleVoterCatchesUpAfterARestore`, which assumed one too. |
| `TestUnreadableDirectoryIsKeptAfterAQuickRestart` | 2 of 4 with the race detector | Product: [a stalled leader passed for a quorum](read-error-after-a-quick-restart.md). | Fixed |
| `TestVoterOfALostHistoryWithAReusedTermWithdraws` | Once, on the slow disk | Product: the status advised a restart before the mark of divergence was synced. That restart kept the directory, and the controller diverged again. Two more tests follow the same advice. | The advice waits for the sync. |
| `TestScenarios/chaos` | Once | Testbed: a peer's proxy acknowledges what the underlay then drops, so TCP's default backoff replaced the controller's timeout of 2 s. A partition of 4.4 s stopped commits for 6.8, 6.9 and 8.0 s. | The proxies dial as peers do: 4.8 and 5.3 s. |
| `TestConcurrentListingsAreWholeOrRefused` | Twice | Test: a stall of over 1 s moved the agent, which rightly ended the listings in progress. | A round with another error, and another term or epoch at its end, is repeated. My first version also repeated rounds without an error, and once used up the timeout. Every returned table is still compared. |
| `TestTableOf60000PortsIsListedWithinOneSession` | Once | Test: it exceeded the fixture's 60 s, which only guards against a hang. | It has 3 minutes. |
| `TestNoSwitchFollowsAClusterOfRestoredDisks` | Once | Test: a stall of 2.4 s took the majority, and a command was rightly refused. | It repeats a command after that refusal only. |
| `TestSilentControllerLeavesTimeForTheHolderOfAListing` | Once, in real time | Test: a stall outlasted the timeout of the page. | It and its sibling run only in virtual time. |
| `TestAuditRecordsOfAStalledDiskComeFromACheckpoint` | Once | Product: a controller with a stalled disk proposed a maintenance call's audit record only once. A stall of the voter then lost the record of an acknowledged call. An aimed stall reproduced it in 5 of 6 runs. | The proposal is repeated for 5 s. `TestAuditRecordOfAStalledDiskOutlastsAStallOfTheMajority` fails without that. |
| `TestUploadIsCommittedAfterItsCallerHasLeft` | Once | Test: it polled for a state that lasts about 200 ms, during a stall of 1.1 s. | The caller repeats its upload until the test has seen one. |
| `TestVerdictMovesEveryCallOnceAndNeedsNoHedge` | Once, in real time | Test: after stalls of 1.7 and 1.2 s it waited without a timeout for a call to reach the leader. The client had probably chosen another controller. | It runs only in virtual time, and so no longer with the race detector. |
| Any test that pauses a process | Never | By reading: the kernel gives SIGSTOP to one thread, and the others run on while that one waits for a CPU or a disk. | `Process.Pause` waits for the stop. |

## Failures that led to no change

| Test | Conditions |
|---|---|
| `TestCallsDoNotWaitForAStuckController` | Three failures, each with an injected stall of 1.3 to 2.1 s during its own fault. Two calls exceeded the limit of 2.5 s, and one was refused for lack of a majority. |
| `TestWaitForVersionAcrossControllers` | Once, a call was refused for lack of a majority during a stall of 1.8 s. |
| `TestLoadAboveCapacityIsRefusedAndAcknowledgedWritesSurvive` | Once, a stored write returned `internal` in a run with two stalls of 2 s. The error's text was not kept. It may be the reset of a stream whose client did not read, which is an unknown outcome. |
| The audit's `TestPromises` | Its own process did not run for 33 of 120 s, beside five benchmark clusters and seven other tests on six cores. |

A host that leaves so little still fails these tests.
