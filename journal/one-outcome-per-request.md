# One outcome per request

## Problem

A client takes `invalid_argument`, `failed_precondition` and `resource_exhausted` as the outcome of every attempt with that `request_id`. Two paths returned them without consulting or writing the deduplication record:

- The work budget was checked before deduplication. A request of 419,000 units was applied, the budget was lowered to 300,000, and its retry was reported as having no effect. A follower that lagged behind a higher budget rejected what the leader accepted, and so did its dry run.
- At feature version 1 the controller's preflight check rejected a request for its quota and recorded nothing. After a deletion, a late copy of the same request was applied.

## Every path that answers Apply outside the log

| Path | Depends on | Now |
|---|---|---|
| Request size, element counts, compression, headers, malformed encodings, blank JSON fields | The request's bytes | Final: a fixed limit |
| Parsing: names, values, list lengths, operation count | The request | Final: a fixed limit |
| `dry_run` in a stream; a call without a request | The request | Final: a fixed limit |
| The log's limit of 32 MiB | The request | Unreachable behind the API's 16 MiB |
| An unknown field | The request and the release | **Recorded**: see [rejection-across-an-upgrade.md](rejection-across-an-upgrade.md). |
| The work budget | Settings | **Recorded.** The local settings only decide whether a preflight check runs, and that check follows a read barrier. |
| Quotas, budgets and address rules at feature version 1 | The state | **Recorded** |
| An upload's failed speculation | The state | Already recorded, by `CommitUpload.rejection` |
| Fair admission, call pools, gates, no majority, not ready, shutdown | The moment | Not final: a `Refused` detail. The client ignored that detail on `resource_exhausted`; it could not receive one, because it always sends a `request_id`, and now it does not rely on that. |
| Role, revocation, expiry | The caller and the moment | Not final for other attempts. The client waits for those. |
| A stream message above its limits | The message | Ends the stream, so each outcome is unknown |
| A dry run | The state | Has no outcome. It now uses only the settings after its read barrier. |

## Options

| Option | Result |
|---|---|
| Look the `request_id` up before rejecting | It needs a read barrier, and still leaves no record for a copy that arrives later. The preflight check did exactly this. |
| Report such rejections as refusals | Released clients treat `resource_exhausted` as final with any detail, and retry `unavailable`. A quota would look like an outage. |
| Propose the request, and let the state machine reject it | Right from feature version 2, but up to 16 MiB enter the log for nothing. At version 1 the state machine would apply it. |
| A new command that records a rejection | It needs feature version 3, so it cannot serve version 1. |
| An ordinary transaction that always fails, under the same `request_id` (chosen) | Every release records it alike, in a few hundred bytes. |

The marker deletes a port with an `expected_version` that no resource has. The port's ID holds the hash of the rejected payload and the rejection, because the recorded error keeps that ID. The replicated state treats it as any failed transaction. Only the result for the proposer, which each controller computes itself, decodes it. So a marker gets the outcome of an attempt that was applied first, a later attempt gets the marker's rejection, and other operations under that `request_id` still get "different payload".

The cost is one read barrier and one small commit per rejection. An error longer than about 180 bytes is shortened, first in its resource ID.

## What remains

- A controller of an earlier release still has both defects. If it receives the retry of a marked request that its own check admits, it reports "different payload", which is also a rejection.
- A new field that this release knows, but the active feature version does not, must be rejected through a marker too.

## Checks

`TestChangedWorkBudgetChangesNoOutcome` and `TestBudgetsAndQuotasHoldAtEveryFeatureVersion` fail on `abd0186`. The audit switches a quota and a budget after and during the first attempts of a request, sends each attempt to two controllers at once, and compares every answer with the final intent.

`import` splits a batch on the code `resource_exhausted`, not on the error's text or a detail, so it also works against controllers of the previous release.
