# A paused watch ended without trying to reconnect

**Found by** an independent tester, a model.

**Symptom.** Of 60 `get --watch` commands that were paused for 75 s beside a healthy cluster, 20 exited when they continued.

**Cause.** The Go client gives up after 30 s without a response, and the pause counted towards those.

**Fix.** Each round of attempts counts for at most 10 s, so at least four precede the end.

**Cost.** If rounds take longer than that, a watch reports an outage later.

**Test.** `TestWatchReconnectsAfterALongSilence` failed before.
