# A floating IP altered fragmented datagrams

**Found by** an independent tester, a model, on the userspace datapath of Open vSwitch 3.1.0.

**Symptom.** Of 20 UDP datagrams of two fragments, none arrived with a checksum. Without one, all arrived with two payload bytes changed.

**Cause.** `packet_set_ipv4_addr` updates the TCP or UDP checksum without checking for a later fragment, where those bytes are payload. It reads the same in 3.7.2. The differential test missed it because its payloads were zero, which UDP takes for an absent checksum.

**Fix,** at feature version 4. Table 46 translates such fragments with `ct(nat)`, which reassembles first. Each translation has a zone for each direction, from its two addresses, so a changed one finds no outdated entry. Every flow after a conntrack action checks the zone and the floating MAC, because the userspace datapath can return another packet's fragments. A packet that may be on the kernel datapath first passes conntrack without a commit; there it returns whole and takes the stateless path.

Two floating IPs that are congruent modulo 2,767 and whose ports have the same IP share a zone. If they also have the same connection, conntrack would change a source port, so the table compares it and drops such a UDP datagram. A TCP segment is not compared.

**Failed and rejected attempts.** The comparison first matched `tp_src`, which is 0 in the lookup of any fragment, and so dropped everything inbound; it now moves the port to a register. Requiring a valid packet after the translation stalled a stream of fragmented TCP, which leaves the window of an entry that sees no acknowledgment; the translated address is now the only proof. Reassembling before every translation would exceed the six recirculations of Open vSwitch 3.1 between two local floating IPs. Translating in the agent would limit a port to 50 fragments per second.

**Tests.** `TestFloatingIPKeepsFragments` on both datapaths. The differential test has nonzero payloads, and fragments to and from floating IPs.

**Cost.** Eight more flows for each floating IP and about 40 static ones. The userspace datapath holds an entry for each direction of a connection with fragments, outside the ports' limits, and creates the inbound one before the rules apply. Other packets take the same path as before. Nothing protects a cluster before the raise.

**What remains.** On the kernel datapath, a reassembled datagram that waits in the agent for its next hop's MAC returns without its fragment size, and is dropped. The extended differential test showed that; it was so before.

## The zones joined the fragments of two tenants

**Found by** an independent tester, a model, as a regression of this fix. With the same floating IP and port IP in two VLANs, a guest read a datagram with the other tenant's first fragment in 6 of 6 tries, on both datapaths.

**Cause.** The zone of a translation is a hash of its addresses, and reassembly knows only the zone and the IP header.

**Fix.** The pass that reassembles on the kernel datapath uses the port's own zone. On the userspace datapath each fragment keeps its frame, whose two MACs now name the floating IP and the network, and the flows after conntrack match both. `TestFloatingIPsJoinNoFragmentsOfTwoTenants` runs on both datapaths. The cost is a lookup of the receiver for inbound fragments.

**What remains.** The userspace datapath still translates in a shared zone. If two ports there have the same IP and the same connection, the second one's fragments are dropped. The port's own zone already has that connection without NAT, and 60,000 slots leave 5,535 other zones, so a unique one would have to be allocated for each binding. `TestFloatingIPsThatShareAZoneKeepTheirFragments` is expected to fail.

A prototype derived the zone from the port alone, as one from its slot would be. That test then passed. But after a port's floating IP had changed, its connection found the former translation, and 0 of 5 fragmented datagrams arrived. That follows every such change, while the collision needs one pair of addresses in 2,767 with the same port IP and connection, so it was not kept. It would also need a flush that no flow can order with the write.
