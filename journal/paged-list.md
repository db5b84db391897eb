# All pages of a listing have one version

**Found** as a documented limit, and shown on a real cluster by an independent tester (a model).

**Symptom.** Across a rolling restart, `get --page-token` printed one IP on two ports, with exit code 0.

**Cause.** A controller that no longer had the token's version read the page at its current one, so that a token would never expire. Below feature version 3 a token had no version at all. `get` had the same fallback within one run, with only a notice.

**Fix.** Every token has a version, and a page of a version that is gone fails with `out_of_range`. `get` collects its pages before it prints, tries the other controllers, and starts again up to twice; with `--page-token` it exits with 3. A restored cluster reuses versions, so from feature version 4 a token also has the `history_id`; the Go client compares that of the pages at every version.

Three related wrong answers were fixed with it:

- A page exceeded 3 MiB, and gRPC's limit, because the statuses were added after it was cut. It is now cut again.
- A controller ignored a binary filter that it did not know, and listed everything. It now rejects the request, and the client rejects a page without the requested labels.
- At feature version 1, `history_id` was 0, which means "do not check", so a watch continued silently in a restored cluster. It is now 1. The previous release rejects that, so the Go client sends 0 to it; another client has to list again when its watch moves there (`TestWatchOfAGeneratedStubResumesOnThePreviousReleaseAtFeatureVersion1`). No value serves both: at feature version 1 `7c16761` accepts only 0, and a restored cluster must accept 0 too, which the API documents as "do not check". Giving out 0 during an upgrade would therefore bring back the wrong mirror, which is worse than one more listing.

**Tests.** `TestPageOfAVersionThatIsGoneFails`, `TestPageTokenOfAnotherHistoryFails`, `TestListFailsIfAControllerIgnoresAFilter`, `TestPageWithStatusStaysWithinItsSizeLimit`, `TestWatchOfAnUnnamedHistoryResumesOnThePreviousRelease`, `TestUnknownFilterIsRejected`, `TestWatchFromAnUnnamedHistoryDoesNotContinueInANamedOne`.

**Cost.** A token now expires, so a program that pages slowly must handle `out_of_range`. `get` holds the listing in memory. Below feature version 4, only the caller can notice a restore between two pages.

**The previous release's client.** A tester (a model) noticed by reading that `Client.List` of `7c16761`, given an expired token, would repeat its request without a pause until its context ends: it starts again after `out_of_range`, with the caller's token. A client of an earlier release now gets `failed_precondition` for a token without a `version`. `TestPageOfAVersionThatIsGoneFails` checks both codes; the loop itself was not run.

## A listing that outlasts the history

**Symptom.** Under load, `get all` took 36 s at five times Nalora, and failed with `out_of_range` at seven and ten times. `get all --watch` never started.

**Cause.** Each page reverted all changes since the listing's version, so its cost grew with the listing's age, and the history covers 17 s at 20,000 changes/s. The watch needs that history too. The command also held every resource in memory, and gave the whole listing of a watch one `--timeout`.

| Option | Why not, or why |
|---|---|
| A longer history while a listing runs | Its memory is the rate times the client's slowness, so it has no bound. |
| A streaming `List` | Programs that page would still fail. |
| Pages of the current state, interleaved with the changes below the cursor | The controller keeps nothing, but the result has one version only after the client has applied those changes, in memory. |
| **The first page's snapshot stays on its controller** | Chosen. The pages' API is unchanged, and another controller can still continue from its history. A snapshot retains at most one copy of the intent. |
| **The watch sends the difference of two snapshots** | Chosen. It is bounded by the number of resources and not of changes, so it converges for any client that can read the distinct changes faster than they occur. It needs a flag, because a plain watch promises each transaction. |

The watch changes to the history only when it needs at most a quarter of it, or after a small difference. A client is still reading the last difference then, and a watcher that is compacted between two snapshots cannot be repaired: a resource that was created before its position and deleted after it is in neither.

**Cost.** Four snapshots, each with the pages that were written since. A fifth concurrent listing has only the history, and starts again if that is too short. The Go client holds one coalesced transaction in memory, because a part of one cannot be resumed.

**Tests.** `TestListingAndItsWatchOutlastTheHistory`, `TestCatchUpLeadsFromACompactedVersionToTheHistory`, `TestPinsAreBoundedAndExpire`.

**Measurement.** One run at `--scale 10 --rate 12000 --controllers 1 --agent-fraction 0.002`, with the controller, the load and the command on four cores of a busy machine. The history then covers about 28 s.

| Command | Result | Its memory |
|---|---|---|
| `get all -o json` | 5.4 million resources, 1.1 GB, in 47 s | 252 MiB |
| `get all --watch -o json` | The listing after 57 s, one coalesced transaction of 541,000 changes after 66 s, and 10 s later within 732 versions of the log | 1,143 MiB, for that transaction |

The controller's peak grew from 7.8 to 12.7 GB during both. That includes three minutes of outcomes and the collector's headroom; the snapshots' part was not separated.

At `--scale 10 --rate 20000 --controllers 3` on 16 cores, `get all -o json` took 72 s and 230 MiB for 5.4 million resources. The run ended before its watch had listed.

## At 20,000 changes a second

In one run at `nalora-10x` with 20,000 changes/s offered, on 16 cores, `get all --watch -o json` printed its listing of 1,658 MB after 66 s. Differences of 296, 46 and 52 MB followed within 18 s. The run was stopped 5 s later, so it does not show that the watch then stays current.

## With three controllers on a busy host

`TestListingsAndTheirWatchesKeepUpWithTheLoad` has not passed at `nalora-10x` with 20,000 changes/s.

| Run | Result |
|---|---|
| One controller, with the load and the command on 4 cores | The cores were saturated, and the load fell to 16,000 to 18,000 changes/s, so the test failed. `List` took 33 s. `get all` printed 1,358 MB in 148 s, with 266 MiB. `get all --watch` took 2,634 MiB for a coalesced transaction. |
| Three controllers on 32 cores at `35cbd08a`, with 3.4 stolen | The load kept its rate. `List` from one controller took 38 s. `get all` failed with `out_of_range` three times in 68 s, which ended the test. |

**The watch's memory.** The command now formats each part of a transaction into its spool, through `Client.WatchParts`. Its memory at that size has not been measured since.

**The failure.** Only the controller of the first page has the snapshot. A read leaves a controller whose probe is 50 ms late, another one answers `out_of_range` once the listing has outlasted the history, and the client's search for the version skipped the controllers that are not responsive. A test with a paused controller reproduces that error. That this was the cause in the run is inferred, not traced. Since `dc88d91b` the search asks those controllers too: last, and for 2 s in all (`TestListingWaitsBrieflyForTheOnlyControllerThatHasItsVersion`).

**After that fix** the test passed at `764c2ca3`, in one run with the whole intent of `nalora-10x`, three controllers and 5,000 changes/s. All processes shared 4 cores, which they saturated, so controllers stalled often: the slowest acknowledgement took 4 s. `GOGC=50` kept them within 30 GB. At that rate the history covers about 70 s, so each listing outlasted it, as at 20,000 changes/s.

| Step | Time | Its memory |
|---|---|---|
| `List` from one controller, 5.6 million resources | 108 s | |
| `get all -o json`, 1,343 MB | 223 s, beside builds and tests | 244 MiB |
| `get all --watch -o json`, until it is current | 159 s; then at most 979 ms behind for 15 s | 265 MiB, against 2,634 before |
| The Go client's listing and watch | 80 s; then at most 577 ms behind | |

The load kept its rate, the watch's mirror equaled a final listing, and a controller peaked at 7,644 MiB. Four fifths of the command's CPU time is the formatting of JSON. No run has yet passed at 20,000 changes/s, which needs about 12 cores.
