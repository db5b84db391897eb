# A large delete expired before it was sent

**Found by** an independent tester, a model.

**Symptom.** `delete port` with 12,000 IDs and a round trip of 250 ms exited with 5 after 198 s, and deleted nothing.

**Cause.** The command set `issued_at` at its start, and then read every target. After 3 minutes the cluster rejects such a request.

**Fix.** With a generated request ID, each attempt has the time at which it is sent. With `--request-id` the start still counts: the outcome of an earlier command can expire during the reads, and `out_of_range` is then the right answer. `--ignore-not-found` needs no reads.

**Test.** `TestOnlyAChosenRequestIDIsDatedBeforeTheReads`.

**With `--request-id`** the command therefore still expired, because it made one `Get` for each ID, 16 at a time: 750 round trips for 12,000. It now sends `BatchGet` with 1,000 IDs, which takes one round trip for those. The previous release lacks that call, and still gets single reads. `TestThousandsOfTargetsAreReadInFewCalls` counts the calls.
