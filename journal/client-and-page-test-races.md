# Two tests depended on the machine's speed

**Found by** a developer (a model), who looped the tests while their processes were stopped for 300 ms every few seconds.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestUpdatesKeepWhatTheUserHasDone` | Failed in 4 of 4 runs: the page said "no earlier or later record". | Its history ends when the test starts, but the page got the real time. So the text changed once the browser had needed a few seconds. | The test's server reports the time of the start. |
| Any test of the client with streams, once `TestDenialWaitsForThePendingHedge` | A nil pointer in the tests' `StartStreaming`. | The tests began once every endpoint was healthy. That is a moment before the pool has its status, and so before the leader is known. | They wait for the statuses. |

The product was right in both, and no assertion has changed.
