# Connections of a removed CA kept writing

**Found by** an independent tester, a model.

**Symptom.** 20 s after a CA had been removed from `ca.crt`, an open connection with its certificate could still apply transactions. By reading, the connections of agents and peers lasted too.

**Cause.** TLS verifies a certificate only during the handshake.

**Fix.** The API server, the agent listener, both ends of a peer connection and the agent register each peer with their credentials. Those examine the CA file once a second. After a change they verify every peer again, as of the time it connected so that an expired agent keeps its session, and close one connection per millisecond of those that fail. A first version covered only the API.

Another tester, also a model, showed that this closed every connection when the CA was renewed with the same key, because the renewed certificate was not yet valid when they were made. A peer that fails is now verified a second time, as of now and without its own expiry (`TestRenewalOfTheCAWithTheSameKeyDistrustsNoPeer`).

**Cost.** Removing a CA ends every connection that predates the new certificates, so it can cause an election and moves agents. Once the file has changed, each new connection is verified twice until the process restarts.

**Tests.** `TestRemovalOfACAClosesItsAPIConnections`, `TestRemovalOfACAClosesItsAgentConnections`, `TestPeerOfARemovedCAIsDisconnected` and `TestChangeOfTheCAEndsOldSessionsAndKeepsTheCluster`.
