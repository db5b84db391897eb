# An independent check of the pipelined apply loop and the shared queues

A tester, a model that wrote none of the code, read the changes since `c9f21d48` and ran the programs under faults. It found two defects by reading, and none by the runs.

## Defects

| Defect | Proof | Fix |
|---|---|---|
| The early restore decoded a checkpoint before its verification. The intent's blocks have checksums, but the gob trailer has none, and gob sizes a map by the count in its input. The controller would exhaust its memory at each start instead of quarantining the directory. | One changed byte in a checkpoint of 522 bytes took `PrepareRestore` to 10 GB, the test's limit. `TestCorruptCheckpointIsNotPassedToTheStateMachine`. | The restore starts after the verification. Both still overlap the opening of the log. The cost in restart time was not measured. Delaying only the trailer would keep more overlap, and was not tried. |
| A wait read a switch's health after it had ended. If the backup got a Hello or the session ended meanwhile, the switch was reached without its health, which means that all its ports are active. | `TestWaitReturnsNoVersionWithoutItsHealth`, for both cases. | The version and the health come from one probe. |

## Runs

All had three cores. `wide` is `--scale 0.13 --controllers 3 --rate 60 --bulk-load churn --bulk-ports 2500 --bulk-rate 100`, which has 173 agents per controller. No run had a wrong table, a lost write or a redundant write.

| Run | Seed | Cores | Changes | Violations |
|---|---|---|---|---|
| `chaos`, `--rate 100` | 7301 | Shared with two runs and a build | 10,707 | 0 |
| `zone-loss`, `region` at 0.02 | 7302 | Shared | 19,692 | 399 late changes |
| `pause-leader`, `wide` | 7303 | Shared | 9,400 | 505 late changes |
| `agent-partition`, `wide` | 7304 | Shared | 5,955 | 3 late changes |
| `crash-leader` with `-race`, 320 agents, 1,200 ports in churn | 7305 | Shared | 2,737 | 320 late changes; no data race |
| `zone-loss` again, after the fixes | 7302 | Its own | 16,227 | 0 |
| `pause-leader` again, after the fixes | 7303 | Its own | 3,770 | 0 |
| `rolling-restart`, `wide`, after the fixes | 7306 | Its own | 5,927 | 0 |

The two repetitions indicate that the overload caused the late changes. No run measured whether a shared queue was open. The model test of `internal/view` forces them, and passed 24 new seeds with shrunken queues.

## Changed tests

These checks became less strict since `6dcffd04`. None hides a known failure.

| Test | Change |
|---|---|
| `TestLeaderWithoutAgentsDelaysAHeavyTenantOnlyIfMostMastersLag` | It is newer than that commit. Its wait for the lag grew from 1.5 s to 3 s when the limiter's threshold was raised. |
| `TestWideChangesNotifyASubscriberOncePerSharedQueue` | It no longer requires that all shared queues are released, because they now persist. |
| `TestFirstConnectionOfAHeldPortKeepsItsDirection` | The reply's timeout is 30 s instead of 500 ms. It was an expected failure, and now covers both directions. |
| `TestDeltasOfAHeavyTenantAreSpreadOverItsInterval` | Deleted with its mechanism. |
| The differential test | It ignores ARP frames from its new provider and virtual IP steps on. |
