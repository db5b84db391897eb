# An import never completed on a slow link

**Found by** an independent tester, a model.

**Symptom.** At 4 Mbit/s, `import` of 8,000 ports (3.2 MB) sent 15 MB and exited with 5. Its count of applied operations was too low.

**Cause.** Without hedging, the Go client ended each attempt after 2 s and 0.2 ms per operation, whatever its size, and uploaded it again with the same timeout. The count left out the batches with an unknown outcome.

**Fix.** The timeout allows for an upload at 25 kB/s, up to 15 s, and that part doubles after each timeout. The first fix allowed for 100 kB/s, which another tester, a model, showed to fail at 1 Mbit/s, because four batches share the link. The upload's progress is no usable signal, because the socket buffers a whole batch. After an unknown outcome the message says "at least", and names `--timeout` and `--batch-size`.

**Cost.** A batch of 1 MiB waits 15 s longer for a controller that answers pings, is not suspected, and does not answer the call. With the default `--timeout`, four batches must cross the link in about 17 s.

**Test.** `TestUnhedgedAttemptHasTimeForItsUpload` and `TestUploadDelayAllowsForASharedLinkAndARetry`. The tester's case now ends in 7 s, with 3.2 MB sent.

**Still open.** At 1 Mbit/s, `import` exited with 5 in 4 of 10 runs of a later tester, a model, on two busy cores. `--batch-size=200` passed its one run. The cause was not traced; the four uploads probably share the link unevenly.
