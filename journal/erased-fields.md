# A client erases no field that it does not know

**Found** by an independent tester (a model).

**Symptom.** `get | apply` with the command line of `abd0186` erased DHCP, provider settings, address pairs, labels and `icmp_type`, with exit code 0. The last of these widened a rule.

**Cause.** A put replaces a resource whole, `get` printed only the fields that it knew, and a request did not say which those were.

**Fix.**

- `get` fails if its output would omit a field or a kind. It lists all kinds in one call, so it sees a kind that it does not know.
- The Go client states its schema version in a header. A controller rejects a put that would erase a field of a later schema version. From feature version 4 the command carries the schema version, and the state machine checks it in log order. Before that, the controller checks after a read barrier and commits the rejection, so a `request_id` keeps one outcome. The first version of the fix did that at every feature version, which missed a field that a concurrent write had set. `TestEveryResourceFieldHasASchemaVersion` fails for a new field until it has a version.

The released clients send no header, and the requests of `abd0186` and `7c16761` are the same bytes. Options for them:

| Option | Result |
|---|---|
| Trust them | The bug. |
| Guard every request without the header | JSON and gRPC programs could no longer clear a field by omitting it, which the API documents. They pass unknown fields on, so they lose none. |
| Keep the omitted fields | A client of `7c16761` would get success for a field that it has not cleared. |
| **Guard Connect's binary encoding without the header** | Chosen. Only Holdfast's own clients and Connect's generated stubs send it. |

A request that sets any field of version 3 shows that its client knows them, and is not guarded. A put that moves a port to its `migration_target` completes the migration, and may omit that field. At first, only puts with a `version` were guarded below feature version 4, so that an upgrade of the controllers alone changed nothing for a program that writes its own intent. That left the loss open on every cluster without the raise, so now all are.

**The export.** `get all` of `abd0186` asks for each kind that it knows, so it omitted floating IPs, and the later fields, with exit code 0. Its first request for a kind is the same bytes as that of `7c16761`, but only `7c16761` sets `version` in the following ones. A listing of the routers in that form therefore gets a token after its last page. `7c16761` follows it with a version, and gets an empty page. `abd0186` follows it without one, and each further page then checks 10,000 resources of all kinds, and fails at the first that it would not print whole. Recognizing the sequence of kinds on a connection would spare its `get routers`, but would miss a command that changes controllers.

**Tests.** `TestEarlierPutWithoutAVersionErasesNoFieldBeforeTheRaise`, `TestExportOfAnEarlierCommandLineIsCompleteOrFails`, `TestCommandLineOfAnEarlierReleaseErasesNoField`, `TestEarlierClientErasesNoField`, `TestCommandOfAnEarlierClientErasesNoFieldInLogOrder`, `TestFieldCanBeClearedOnPurpose`, `TestGetRefusesToOmitWhatItDoesNotKnow`.

**Cost.** A client of `7c16761` cannot clear a resource's last field of version 3, for example to cancel a migration, unless the request has another such field. It needs an upgrade. Each guarded put exports its old form, and at feature version 3 waits for one read barrier. At 2,000 puts per second on three local voters, the median was 2.6 to 3.7 ms against 1.8 to 2.6 ms with the header, and the p99 8 to 22 ms against 4 to 8 ms (three runs each). The floods `earlier-calls`, `earlier-streams` and `earlier-large` of `internal/testbed/overload` send such puts. In one run each, at feature version 4 with three voters on 3 cores, they caused no election and no failed change, and another tenant's slowest change took 174 to 857 ms, against 116 to 541 ms with the header. `get routers` of `abd0186` fails like its `get all`. So does a program that pages the routers by 10,000 with a binary Connect stub, unless it sets `version` or the header.

**The concurrent put.** At feature version 3, an earlier client's put without `expected_version` could replace a field that was set between its check and its commit. Only a check in log order closes that, and it stayed open while replicas could run `7c16761`, whose only condition is `expected_version`. The controller could not add that itself: it is part of the payload that a `request_id` identifies. But releases 4 and 5 execute the command's schema version at every feature version, and no earlier controller runs beside this release. The command now always carries it, and the check before the commit is deleted, with its read barrier. `TestConcurrentPutOfAnEarlierClientErasesNoFieldBeforeTheRaise` was an expected failure, and passes.

`get KIND` of `abd0186` still prints only the fields that it knows: `TestGetOfAnEarlierCommandLineOmitsNoField` is expected to fail. Applying that output erases nothing, for any kind (`TestGetAndApplyOfAnEarlierCommandLineEraseNoFieldOfAnyKind`). But a resource that is created from it, after a deletion or in another cluster, lacks those fields. The released program drops them after it has received them, so a controller could only fail the call. For `get KIND ID` its request equals that of `7c16761`, which is supported and prints them all. A listing could be failed like that of the routers, but its request equals that for a table. Every listing of that release would then fail once it selected a label, and so would a generated stub's with that page size.
