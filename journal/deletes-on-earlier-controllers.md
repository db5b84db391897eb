# A delete has one outcome on controllers of an earlier release

**Found** by an independent tester (a model), and left by [the earlier fix](repeated-command-outcomes.md).

**Symptoms,** while every controller ran `7c16761` or `abd0186`:

- Concurrent `delete KIND ID` commands for one resource could all exit with 0.
- With a member down only one did, but its repetition with `--request-id` exited with 5.
- A repeated `delete -f --request-id` that had skipped missing resources exited with 5 once one of them existed again.

**Cause.** Those controllers tell a request ID's outcome only to a request with the same operations. The operations of a correct delete depend on what the command has read, which a repetition did not know. So the command either omitted its preconditions, or lost its outcome.

**Fix.** If the controller that answers runs such a release, the command reads each target with a probe, under a request ID that derives from the command's. The rejection names the target's version, and the cluster records it, so a repetition gets the same versions and builds the same transaction. After a conflict, `delete KIND ID` takes the new version from that rejection, which is recorded too. Reading all targets again costs one log entry for each, so it does that only at attempts 4, 16, 64 and so on. The first version never did, and a tester (a model) showed that one put of 10,000 targets then made the command time out after 438 attempts (`TestOnePutOfManyTargetsCostsFewAttemptsOnAnEarlierController`). A command that gives up records a last probe, because its repetition would otherwise rebuild every attempt and then go on to delete.

Rejected without an implementation: a marker after the success misses the command that is interrupted, which is the one that gets repeated. Markers for only the skipped resources would be mixed with those of the repetition.

**Tests.** `TestOneOfConcurrentDeletesSucceedsBeforeAnUpgrade`, `TestRepeatedDeleteGetsItsOutcomeWhileAnEarlierControllerIsDown` and `TestCommandsKeepTheirOutcomesOnEarlierControllers` run the released controllers, and failed without the fix. `TestRepeatedDeleteRebuildsItsAttemptsOnAnEarlierController` and `TestDeleteThatTimedOutStaysFailedOnAnEarlierController` cover conflicts, on a fake.

**Cost,** only on such a controller: one rejected write, with its audit record, for each target and read. On three local voters of `7c16761`, on three shared cores, a delete of 10,000 groups took 4.2, 4.8 and 4.9 s, alternately with 2.2, 2.5 and 2.5 s before. One of a single group took 27 to 37 ms against 29 to 41 ms. One of 3,000 beside a loop of commands that put them again took 3.9 to 4.6 s, before the repeated reads were added. As on today's controllers, a delete now fails if its targets keep changing for all of `--timeout`.
