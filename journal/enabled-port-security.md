# Enabling port security did not cut an inbound connection

**Found by** an independent tester, a model. This bug is open, and no code was tried.

**Symptom.** A port without port security had an inbound session and a download, and then got a group with only an egress rule. When the guest sent first, the session continued in both directions. The download stalled until the guest sent.

**Cause.** Such a port bypasses conntrack, so nothing records who opened its connections. The guest gains no access that its rules deny: it may open the same connection itself.

**Options.**

- Tracking the port's packets records the direction, but a commit that exceeds the zone's limit drops the packet, and conntrack reassembles fragments. Routers and load balancers disable port security to avoid both.
- Committing a clone of each packet would drop nothing. It needs a new action, copies every packet, and lets such ports fill the table that other tenants share.
- Refusing a TCP connection that does not start with a SYN would cut the session, but also the download, and every connection after a move without a transfer. It does nothing for UDP.

**Test.** `TestEnabledPortSecurityCutsAnInboundConnection` is expected to fail.
