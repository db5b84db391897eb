# IPv6 lacked guards that IPv4 has

**Found by** an independent tester (a model), and then by the mirror test.

- An outside host passed a rule with `remote_group` in both directions, by using a member's /128 pair that is outside the router's CIDRs.
- A port with the pair `::/0` took a bound port's address with an advertisement that had its link-layer option twice.

**Cause.** IPv6 has its own copies of the lookups, and its oracle restated them, omissions included. It chose the remote tenant by the address alone. Open vSwitch reports the target `::` for a message with a repeated option, and the claim's check looked that up.

**The check.** `TestBothFamiliesReachTheSameReceivers` sends the same packets through a world and its IPv6 mirror, on the traced switches, and needs no oracle. Of 50,000 first packets and their replies at feature version 5, 120 passed only in IPv6. Besides the tester's case:

- In a provider network, a physical machine or another tenant's port passed for a member of another provider network with the same CIDR.
- There a physical machine passed for a private member whose address is some port's /128 pair.
- For a port in another tenant's network, any /128 pair passed for a member of that tenant.

Reading `flow.c` and `packets.c` of Open vSwitch for the second kind found two more:

- It leaves all fields of an ARP packet at 0 unless the hardware type is Ethernet, while Linux accepts IEEE 802 too. A pair for all addresses could so announce any port's IPv4 address to a physical network.
- It sets only the first link-layer option of a neighbor message. With the other type in front, any port could give its own address another machine's MAC.

**Fix,** at feature version 6. Table 93 corrects the tenant after the lookup, as tables 31, 53 and 54 do for IPv4: a packet from a gateway keeps the outside MAC until its output, a sender looks up its route if the address is in no prefix of the router, and members in provider networks have IPv4's two entries. Tables 10 and 73 drop what has no parsed address, and table 94 reads an option that it has changed again after a recirculation. A cluster that has not been raised keeps the holes, because only flows see these packets.

A first version recirculated every message. `TestKernelDatapath/IPv6PortSecurity` then lost an advertisement: after `pop_mpls`, Open vSwitch leaves the target and the option out of the kernel's flow, so the flow of one message took all others. A changed option takes the slow path, where each packet is translated.

Dropping the gateway's packets from a pair's address would have been shorter, but rules for a CIDR admit them in IPv4.

**Left.** IPv6 stays stricter for a member whose address the routing domain does not have. The mirror also found an ICMP error that IPv4 drops beside a detached CIDR, because the second lookup of owners starts in the network of the first. Correcting that changes the marks of open connections, so `TestICMPErrorPassesBesideADetachedCIDR` is expected to fail.

**Tests.** The mirror, `TestMirrorFindsTheGuardsThatFeatureVersion5Lacks`, and on both datapaths `TestOutsideIPv6AddressIsNoMemberByAPair` and `TestMessagesThatTheSwitchCannotParseAreDropped`. The oracle of the differential test no longer counts a /128 pair for a port in another tenant's network.

**Cost.** 26 static flows, one for each local port in a provider network or in another tenant's, one for each IPv6 CIDR and two for each port with IPv6 pairs of a provider network, and a second entry for each IPv6 member there. IPv4 gains no lookup. A tracked IPv6 packet takes one more for each local port, and up to five more if its remote address is a pair outside the router's CIDRs. A neighbor message whose option changes passes the datapath once more.
