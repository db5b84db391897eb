# Guests' MACs, broadcasts and ARP at the edge of a network

**Found by** an independent tester, a model. All fixes need feature version 4.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two keepalived guests with `use_vmac` both became the master. | The learned flow addresses an advertisement to each peer's own MAC, which a macvlan device does not receive. | Table 70 restores `01:00:5e:00:00:12`. | `TestAdvertisementReachesAVirtualMAC` |
| A pair with its own MAC exchanged 0 of 20 pings with a physical gateway. | Its frames left with that MAC, for which no switch has a flow. | Table 67 gives every frame the port's MAC. A learned flow returns ARP replies to the pair's MAC. | `TestPairsInAProviderNetwork` |
| An address of a pair wider than /32 was unreachable from its own hypervisor. | The ARP request went only to the physical network, which does not return it. | The switch then treats it as a request from there. | The same |
| A guest's broadcast and multicast, also from the DHCP server port, reached physical machines. | The flow to the physical network matched every destination. | Table 65 drops IPv4 with a multicast destination MAC. | The same |
| A pair for a whole CIDR received 10 of 10 datagrams for another tenant's port. | Its ARP reached the physical network unchecked. | Table 65 drops a wide pair's ARP from an assigned IP. It cannot know another hypervisor's floating IPs, so that part is open. | The same |
| A port's ARP requests for 224.0.0.18 exhausted the meter of other hypervisors. | The learned flow of advertisements tunneled them. | Table 50 drops them. | `TestAdvertisementReachesAVirtualMAC` |

**Not chosen.** A flow for each pair's MAC would not serve `port_security_disabled`, and a VRRP MAC belongs to several ports.

**Cost.** Two flows for each port with pairs, and a second learned flow for each address with its own MAC in a provider network. If a guest uses such an address without having announced it, the reply to its first ARP request can precede that flow, and it asks again. A guest's ARP requests for addresses of wide pairs now share the meter of the physical network's.

**Bugs of these fixes,** found by another tester, a model. The switch answered a guest's probe and announcement for its own address; a third flow for each port with pairs now drops those. The agent still announced a local floating IP for a wide pair (`TestPairTakesNoLocalFloatingIP`).

**What remains.** A /32 pair can announce a bound port's IP or a floating IP to a physical network; only the network's own tenant can list one. A port's own IP does not work from another MAC there.
