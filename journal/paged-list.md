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
