# A renewed certificate loads after a read error

**Found** by an independent tester (a model).

**Symptom.** If the first handshake after a renewal had no free file descriptor, the daemon kept the previous certificate until it expired.

**Cause.** The files' stamps were recorded after every error but a denied permission, so `EMFILE` and `EIO` counted as invalid content.

**Fix.** After any error of the file system, the next handshake tries again. The warning is logged once a minute.

**Test.** `TestRenewedCertificateLoadsAfterAReadError`. The cost is one attempt to read per handshake while the error lasts.
