# An import never completed on a slow link

**Found by** an independent tester, a model.

**Symptom.** At 4 Mbit/s, `import` of 8,000 ports (3.2 MB) sent 15 MB and exited with 5. Its count of applied operations was too low.

**Cause.** Without hedging, the Go client ended each attempt after 2 s and 0.2 ms per operation, whatever its size, and uploaded it again with the same timeout. The count left out the batches with an unknown outcome.

**Fix.** The timeout allows for an upload at 25 kB/s, up to 15 s, and that part doubles after each timeout. The first fix allowed for 100 kB/s, which another tester, a model, showed to fail at 1 Mbit/s, because four batches share the link. The upload's progress is no usable signal, because the socket buffers a whole batch. After an unknown outcome the message says "at least", and names `--timeout` and `--batch-size`.

**Cost.** A batch of 1 MiB waits 15 s longer for a controller that answers pings, is not suspected, and does not answer the call. With the default `--timeout`, one batch must cross the link in about 17 s.

**Test.** `TestUnhedgedAttemptHasTimeForItsUpload` and `TestUploadDelayAllowsForASharedLinkAndARetry`. The tester's case now ends in 7 s, with 3.2 MB sent.

**Two more causes.** At 1 Mbit/s, `import` still exited with 5 in 4 of 10 runs of a later tester, a model. `TestImportCompletesOnASlowLink` reproduces that at 400 kbit/s, and fails without either of these changes:

- Four batches shared the link, and none ended within its attempt. The bytes in flight now follow the rate of the last transaction.
- After one lost packet and 1 s of silence, net/http sent a PING, which was queued behind seconds of upload. It closes the connection unless that very PING is answered, although window updates kept arriving. This hit any large `Apply`. The client now closes a connection only if it receives no byte at all, after the same 3 s. `TCP_NOTSENT_LOWAT` would have shortened only the socket's part of that queue.

The test's 2.4 MB cross the link once, in 51 s.
