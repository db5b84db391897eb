# Connections of a removed CA kept writing

**Found by** an independent tester, a model.

**Symptom.** 20 s after a CA had been removed from `ca.crt`, an open connection with its certificate could still apply transactions.

**Cause.** TLS verifies a certificate only during the handshake.

**Fix.** Once a second, the API server verifies each connection that it has not yet verified against the current CAs, and closes those that fail.

**Cost.** One more verification of each API connection's chain. The connections of agents and peers are not closed: a rotation would end those of the whole fleet at once. Restart the controllers in turn after a CA has leaked.

**Test.** `TestRemovalOfACAClosesItsAPIConnections`.
