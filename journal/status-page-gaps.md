# The status page says what it knows

**Found** by an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A controller that was restarted in an outage said "No event" for a period with elections. | The first quorum, the first leader, a reelection and a member's first answer had no event. | Each has one, and so has a record that starts without a quorum. |
| One that was paused dated failovers at its return, and drew lines across the pause. | Rounds were taken to be a second apart, and the calls that the pause interrupted counted as failures. | More than 3 s between two rounds is a gap, with an event. Later events name the period in which they happened. An interrupted round is discarded, and the charts skip unknown samples. |
| SIGTERM showed as a fault, and SIGKILL of a drained controller as a planned stop. | A stop was judged by the last sample. A handover is mostly shorter than the interval, and `draining` also means drained. | A controller announces its exit after the handover. Only that is planned. After a quick restart, the verdict on the stopped process is no fault of the new one. |
| A controller that is no member recorded a lost quorum, and named another as the source of its history. | Its calls are denied. | It records nothing, and the page names the controller that serves it. Its status comes from a member. |

**Tests.** `TestHistoryThatStartsInAnOutageHasItsElections`, `TestPauseIsAGapThatDatesNoEvent`, `TestPageDrawsNothingAcrossAGap`, `TestVerdictOnAStoppedProcessIsNoFaultOfItsSuccessor`, `TestCrashOfADrainedControllerIsAFault`, `TestStatusPageTellsAStopFromACrash`, `TestStatusPageOfARemovedControllerSaysSo`. `TestEventsOfTheQuorumVerdictsAndPlannedStops` had asserted that a drained controller's silence is planned; it now announces the stop.

**Cost.** A stop takes one more round trip, or up to 2 s if a member is silent and not suspected. A controller of the previous release announces nothing, so its stop shows as a fault.
