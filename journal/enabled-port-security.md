# Enabling port security did not cut an inbound connection

**Found by** an independent tester, a model.

**Symptom.** A port without port security had an inbound session and a download, and then got a group with only an egress rule. When the guest sent first, the session continued in both directions. The download stalled until the guest sent.

**Cause.** Such a port bypassed conntrack, so nothing recorded who opened its connections.

**Options.**

- A prototype committed the port's packets, and the test passed. But on the kernel datapath a commit above the zone's limit drops the packet: with a limit of 5, only 5 of 10 new connections passed. Routers and load balancers disable port security to avoid that.
- Refusing a TCP connection that does not start with a SYN would cut the session, but also the download, and every connection after a move without a transfer. It does nothing for UDP.
- **Chosen, at feature version 5:** `clone(ct(...))` passes a copy through the ordinary tables, with every rule skipped, and drops it after the commit. The entry therefore has owners too, and migrates like any other.

The entries of a busy router must not limit its tenant's other ports. For the shares of the table, all ports without port security count as one further tenant, and none is reported as being at its limit.

**Cost.** One more flow for each such port, and a copy and a lookup for each of its packets. On the userspace datapath of a loaded machine, one TCP echo between two such ports of a hypervisor reached 16, 12 and 18 MiB/s, against 14, 15 and 21 without the copies, run alternately. That is within the noise; the kernel datapath was not measured.

**What remains.** A connection has no entry, and so behaves as before, if it opened above the limit, or has only fragments. Its direction is that of its first packet after the raise.

**Test.** `TestConnectionsKeepTheirDirectionWhenPortSecurityIsEnabled`, on both datapaths. It also opens connections above a limit of 1.
