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

A request that sets any field of version 3 shows that its client knows them, and is not guarded. A put that moves a port to its `migration_target` completes the migration, and may omit that field. Below feature version 4 only puts with a `version` are guarded, so that an upgrade of the controllers alone changes nothing for a program that writes its own intent.

**Tests.** `TestCommandLineOfAnEarlierReleaseErasesNoField`, `TestEarlierClientErasesNoField`, `TestCommandOfAnEarlierClientErasesNoFieldInLogOrder`, `TestFieldCanBeClearedOnPurpose`, `TestGetRefusesToOmitWhatItDoesNotKnow`.

**Cost.** A client of `7c16761` cannot clear a resource's last field of version 3, for example to cancel a migration, unless the request has another such field. It needs an upgrade. Each guarded put exports its old form, and below feature version 4 waits for one read barrier; neither was measured.

**Remaining.** Below feature version 4, an earlier client's put without a `version` is not guarded, and its `--force` or `import` can replace a field that is set while it is being committed. `get all` of `abd0186` still omits floating IPs: it asks for each kind that it knows, and applying its output deletes none. `TestEarlierPutWithoutAVersionErasesNoFieldBeforeTheRaise` and `TestExportOfAnEarlierCommandLineIsCompleteOrFails` are expected to fail.
