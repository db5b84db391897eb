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

`apply` confirms its reads with one dry run that expects all their versions, and rejects a put together with a delete.

**Tests.** `TestOneOfConcurrentDeletesSucceeds`, `TestRepeatedDeleteReturnsItsFirstOutcome`, `TestFailedDeleteStaysFailedWhenItIsRepeated`, `TestApplyReportsOnlyAStateThatExisted`, `TestApplyRejectsAPutAndADeleteOfOneResource`.

**Cost.** `delete KIND ID --request-id` leaves one rejected probe in the audit log, and the ID of its transaction has a suffix. It fails if a target keeps changing for all of `--timeout`. Against a controller of the previous release, a repetition may exit with 5 instead of the first outcome.
