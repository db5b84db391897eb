# A call waits for the first reconnection

**Found** by a full CI run, in which `TestBlockedCallDoesNotDelayOthersOnItsStream` failed. An independent tester (a model) reproduced it against a real cluster, with the client on one busy CPU, and wrote the first version of the fix.

**Symptom.** A client without CPU time got `ErrRefused` ("no controller is reachable") from a healthy cluster.

**Cause.** The HTTP/2 ping timeout of 2 s also expires when the client itself is late. That closes a healthy connection, and a call that found no connected endpoint was refused at once, although no attempt to connect had failed.

**Fix.** `connectError` is now the result of the last attempt to connect. A call that has sent nothing waits while some endpoint has lost its connection and has not yet failed to reconnect. A controller's refusal, or a refused connection, ends the call as promptly as before.

The test had a second cause. Its package also uses `synctest`, so `scripts/test.sh` ran it with `-race -cpu 1` beside the computations, which use every core. With a seventh of a CPU its 5,000 calls overrun their 20 s even with the fix (2 of 2 runs). The packages that use both sockets and virtual time now run with the other socket tests. No count or timeout has changed.

**Test.** `TestCallIsRefusedOnlyAfterReconnectionFails`.

**Cost.** If every controller goes silent, calls wait for one attempt to reconnect, at most 10 s, before they are refused at once again.
