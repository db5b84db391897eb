# The outcomes of delete, and of an apply without changes

**Found** by independent testers (models).

| Symptom | Cause |
|---|---|
| Concurrent `delete KIND ID` commands all exited with 0. | The existence was checked by `Get`, and the deletes had no precondition. |
| `delete -f`, repeated with its `--request-id`, exited with 2 although it had taken effect. | Its second request had operations that depend on the state, so the repetition had another payload. |
| `apply` said "already has the result" of a state that never existed. | It read each resource at its own version. |
| With a put and a delete of one resource, the order of the files decided. | Only two puts were compared. |

**Fix.** `delete` sends the versions that it has read as preconditions, and reads again after a conflict. Each attempt has a request ID that derives from the command's. A repetition cannot rebuild the first payload, so the rejection of a reused ID now says whether the first request was applied, and at which version. That text is not replicated state. After such a rejection the repetition sends only probes: the first version of the fix went on with real operations, and a tester showed that a failed delete then removed a resource that was created later. With `--request-id`, a probe under the ID itself still detects its use for other operations.

A precondition "must exist" in the API would be simpler, but needs a new feature version, and would not help `delete -f`.

`apply` reads the resources, and then applies the changes since the start of its reads from a watch, which gives their state at one version. It rejects a put together with a delete.

A tester found three more defects in the first version. `apply` confirmed its reads with a dry run, which any identical put failed. `delete` read 3,000 targets again after each conflict, and never finished beside 20 puts per second; its retries now use the watch too, and it took 3.4 s. And a repetition did not recognize a rejection whose cause the cluster had not kept; it now looks for its attempts with probes.

**Tests.** `TestOneOfConcurrentDeletesSucceeds`, `TestRepeatedDeleteReturnsItsFirstOutcome`, `TestFailedDeleteStaysFailedWhenItIsRepeated`, `TestCommandsSucceedWhileTheirTargetsArePutAgain`, `TestRepeatedDeleteFindsItsOutcomeBehindARejectionWithoutACause`, `TestApplyReportsOnlyAStateThatExisted`, `TestApplyRejectsAPutAndADeleteOfOneResource`.

**Cost.** `delete KIND ID --request-id` leaves one rejected probe in the audit log, and the ID of its transaction has a suffix. It fails if, for all of `--timeout`, some target changes during each attempt. [Later fixes](repeated-command-outcomes.md) cover a command with nothing to apply, and earlier controllers.
