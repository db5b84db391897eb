# A repeated command keeps its first outcome

**Found** by an independent tester (a model). The second and third rows are regressions of [the earlier fix](delete-outcomes.md).

| Symptom | Cause |
|---|---|
| `delete -f --request-id` had nothing to apply. Its repetition deleted a resource that was created meanwhile. | The command returned without an outcome for its next attempt's request ID, so the repetition made that attempt. A stale `apply`, and a `delete -f` that failed after its first attempt, recorded none either. |
| Against controllers of `7c16761`, a repeated `delete KIND ID --request-id` exited with 5 every time. | Its transaction had the versions that it had read. A repetition cannot rebuild those, and that release tells the outcome only for the same operations. |
| Against controllers of `abd0186`, a stale `apply` or `delete -f` exited with 1. | Reading the targets at one version needs `Watch`, which that release lacks. |

**Fix.**

- With a request ID, each path that ends without a transaction records a last attempt that is rejected and changes nothing: a probe for a failure, and a marker with another impossible version for "nothing to apply". A repetition that meets a rejected attempt sends the marker under the same ID, and so learns which it was. A transaction without effect would have given a version too, but no put is without effect: it raises the resource's version.
- If a controller omits the outcome, the client asks an upgraded one. If there is none, the command tries the payloads that it can rebuild. For that, `delete KIND ID` sends no versions while every controller is known to run an earlier release. The first version asked only one controller, and a tester showed that concurrent deletes then all succeeded during an upgrade.
- Without `Watch`, a dry run with the versions that were read confirms "nothing to apply".

Only `apply` and `delete` take a request ID. Their other returns come before any request, are the recorded outcome of one, or are a failure of the connection, which is not final.

**Tests.** `TestCommandWithNothingToApplyKeepsThatOutcome`, `TestStaleApplyStaysFailedWhenItIsRepeated`, `TestCommandsKeepTheirOutcomesOnEarlierControllers`, `TestStaleFilesApplyOnBusyControllersWithoutAWatch`, `TestRepeatedDeleteGetsItsOutcomeFromAnUpgradedFollower`, `TestOneOfConcurrentDeletesSucceedsDuringAnUpgrade`.

**Cost.** One more rejection in the audit log for such a command, and one `GetLocalStatus` for `delete KIND ID`. Until the first controller was upgraded, concurrent deletes could still all succeed, and some repetitions exited with 5. [A later fix](deletes-on-earlier-controllers.md) ends both, and always sends the versions.
