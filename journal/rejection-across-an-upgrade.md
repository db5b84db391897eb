# A rejected request could apply on another release

**Found by** reading; [one-outcome-per-request.md](one-outcome-per-request.md) had listed it.

**Symptom.** A request with an unknown field was rejected as `invalid_argument`, which is final. A delayed copy could still be applied by a later release that knows the field. Likewise, `7c16761` applies a JSON rule with two blank remotes that this release has rejected.

**Cause.** These rejections depend on the release, but were not recorded in the log.

**Fix.** If the request has a `request_id` and an `issued_at`, the controller commits a rejection marker, and then answers with the original error. The payload cannot be hashed, so the marker has the hash of an empty one. Every release then answers a copy with "different payload, which was rejected". If a copy was applied first, the answer names its version.

A request without `issued_at` is still not recorded. Its protection ends after 3 minutes anyway, and a misspelled field in a `curl` command would use up a `request_id` that its author typed.

**Cost.** Such a rejection takes a commit, needs a majority, and uses up its `request_id`. Earlier releases still record nothing, but this release has no field that `7c16761` lacks.

**Test.** `TestRejectionOfAnUnsupportedFieldIsFinalForEveryRelease`.
