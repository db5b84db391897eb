# Verdicts on the limits and contradictions of the clients

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| The pages of a `List` or `get` could have different versions | fixed | [paged-list.md](paged-list.md); `TestPageOfAVersionThatIsGoneFails` |
| `import` is not atomic | no broken promise | It exists for intent above the limit of a transaction. Its help and the manual say so, it reports how much it has applied, and it can be repeated. `apply` is the atomic command. |
| At feature version 1, concurrent transactions can exceed a quota | inherent | The state machine must accept there what the first release accepts, or the replicas would diverge, so only a check before the proposal is possible. The raise ends it, and no new cluster starts at that version by default. |
| Controllers and agents upgrade "in either order", against "then the agents" | fixed | Both orders work, and the manual now says so. `TestRollingUpgradeUnderLoad` runs both. |
| All pages have the first one's version, against a later version once that is gone | fixed | The stronger statement holds: such a page fails. [paged-list.md](paged-list.md) |
| `permission_denied` and `out_of_range` of `Apply` as an unknown outcome, against a rejection; retry, against read the resources | fixed | Each rejects its own attempt and says nothing about others. The API's comment, the manual and the Go client now say so. The command line no longer advises a repetition that cannot succeed: `TestExpiredRequestAdvisesNoRepetition`. |
| A refusal exits with 4, against 5 with a request ID | fixed | The help omitted the exception, and now has it. Exit code 4 would deny an earlier attempt with that ID. |
| `wait --timeout` as the whole wait, against that of each call | fixed | It is the whole wait. The flag's help had the text of the other commands. |
| A long `get` has one version only for each kind, against `Client.List`, which starts again | fixed | `get` lists all kinds at one version, prints after the last page, and starts again. [paged-list.md](paged-list.md) |
| A repeated or concurrent `delete` on controllers of an earlier release | fixed | [deletes-on-earlier-controllers.md](deletes-on-earlier-controllers.md) |
| A crashed daemon stayed if its report filled the log sink | fixed | [crash-report-fills-sink.md](crash-report-fills-sink.md) |
| `get KIND` of `abd0186` omits later fields | open | Applying its output erases nothing. [erased-fields.md](erased-fields.md); `TestGetOfAnEarlierCommandLineOmitsNoField` |
