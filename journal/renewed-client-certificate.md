# The warning about a client's certificate outlasted its renewal

**Found by** an independent tester, a model.

**Symptom.** A client called one controller, renewed its certificate, and called another. `status` and the alert kept announcing the old one, for up to 31 days.

**Cause.** Each controller knew only its own last handshake with the client.

**Fix.** A controller that announces a client's certificate asks the other members about that identity. It forgets the certificate if one of them has had a later handshake with one that does not expire soon. The answer has an age, so no clocks are compared.

**Cost.** While it announces any, a controller makes up to four calls a second to each member. A member of an earlier release reports no renewal.

**Test.** `TestRenewalAtAnotherControllerEndsTheWarning`.
