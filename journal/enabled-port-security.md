# Enabling port security did not cut an inbound connection

**Found by** an independent tester, a model. This bug is open.

**Symptom.** A port without port security had an inbound session and a download, and then got a group with only an egress rule. When the guest sent first, the session continued in both directions. The download stalled until the guest sent.

**Cause.** Such a port bypasses conntrack, so nothing records who opened its connections. The guest gains no access that its rules deny: it may open the same connection itself.

**Options.**

- A prototype committed the port's packets, and the test passed. But on the kernel datapath a commit above the zone's limit drops the packet: with a limit of 5, only 5 of 10 new connections passed. Routers and load balancers disable port security to avoid that, so it was not kept.
- Committing a clone of each packet would drop nothing, and was not tried. It needs a new action, copies every packet, and lets such ports fill the table that other tenants share.
- Refusing a TCP connection that does not start with a SYN would cut the session, but also the download, and every connection after a move without a transfer. It does nothing for UDP.

**Test.** `TestEnabledPortSecurityCutsAnInboundConnection` is expected to fail.
