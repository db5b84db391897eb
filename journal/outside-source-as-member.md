# A source from outside passed for a member of a remote group

**Found by** an independent tester, a model. Another tenant's port with the IP that a member had in an unrelated network got 10 of 10 datagrams through a floating IP. An outside source equal to a member's /32 pair passed too.

**Cause.** Members match by tenant and IP. Those in provider networks legitimately arrive at a floating IP, and nothing told them from the others.

**Fix,** at feature version 4. A port records that it is in a provider network, and so does its member entry. For a connection that opens through a floating IP, table 31 sets a bit in the tenant register, which only those members ignore. The packet is marked by its source MAC, because no register is free, and none would reach a migration's target.

Another tester, also a model, then showed that a pair or a floating IP passed the remote group of another tenant's port in a shared network. The same bit is now set for a floating IP of the port's own network, and for a foreign port for every address that no port of its routing domain has.

**Tests.** `TestOutsideSourceIsNoMemberOfAnotherRoutingDomain`, on both datapaths and during a migration, and `TestPairOrFloatingIPIsNoMemberInAPrivateNetwork`.

**Cost.** Such a packet takes three more lookups in the slow path. A member in a private network that reaches a floating IP or a foreign port through a gateway VM without NAT no longer passes, nor does one that lists its floating IP as a pair.

Destinations, and the peers of a provider network's own ports, were fixed later: [outside-destination-as-member.md](outside-destination-as-member.md).
