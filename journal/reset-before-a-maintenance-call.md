# A connection reset before a maintenance call gave exit code 1

**Found** by an independent tester (a model): 6 of 60 `pki revoke` commands under connection resets printed `canceled` and exited with 1, although none had been sent.

**Cause.** Connect gives a reset the code `canceled`. The client converted only errors without a code, and that of the read of the fence has one.

**Fix.** A stub's call that has sent nothing ends with `unavailable`, and so with exit code 4, unless a controller gave the code, the certificate has expired or the caller has left. That covers a wait's check of the incarnation too.

**Test.** `TestMaintenanceCallIsUnavailableAfterAConnectionReset`. **Cost.** None.
