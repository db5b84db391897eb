# An outside destination or a physical machine passed for a member of a remote group

**Found by** the author of the [fix for outside sources](outside-source-as-member.md), a model, by reading. Real packets confirmed both cases.

**Symptom.** A group had a member with 203.0.113.1 in a network that nothing connects. An egress rule for that group let a port reach the outside machine with that IP through its floating IP. A port of a provider network's own tenant exchanged datagrams with physical machines that had such IPs, in both directions.

**Cause.** Members match by tenant and IP. Only the source of a connection to a floating IP, and the peers of another tenant's port, were marked as outside.

**Fix,** at feature version 4.

- The sender's rules run before routing, so table 31 first passes the packet through the router's tables as a subroutine, which restores every header. If it reaches a floating IP's translation, the remote address is outside. Replies are marked in both directions too, so an open connection is cut.
- For a port in a provider network, an address that no port there has is outside, unless the peer's MAC is that of a port with pairs. Table 53 has those MACs.

**Not chosen.** Marking every address that no port of the routing domain has needs no lookup, but cuts off the members behind a gateway VM. Both tests have such a member.

**Tests.** `TestOutsideDestinationIsNoMemberOfAnotherRoutingDomain` and `TestPhysicalMachineIsNoMemberOfAPrivateNetwork` failed without the fix.

**Cost.** In the slow path, one more lookup for a sender's switched packet and four for a routed one; the time was not measured. Two flows for each port with pairs in a provider network, on each hypervisor with a port there, and one for each local provider port. A member in a private network that a physical router connects to a provider port, without NAT, needs a `remote_cidr`.

**What no flow can tell.** A gateway VM can forward any packet that its pairs admit, and a physical machine can forge a provider member's IP or a gateway's MAC. The physical network has to prevent that.
