# Subnets and the MTU of a network

**Problem.** A network had one gateway for all its CIDRs, so a provider network's second prefix left through the first one's router. And with default settings no packet above 1,450 bytes reached a floating IP, and no ICMP error said so.

**Subnets** are a field of the network, not a kind. They have no life of their own, and `cidrs` stays the list that every other check reads. A subnet's `dhcp` replaces the network's whole, because merging could not express "no gateway". A network without subnets keeps its entries and flows.

**MTU.** `check_pkt_larger` runs when a packet has been routed, and not between networks of equal MTU, so the common datapath flow has no second branch. The agent sends the error or the fragments, because no flow can quote or split a packet. The offered MTU counts where `mtu` is not set; otherwise the default configuration would have stayed broken.

**Failed attempt.** One check in table 55 lost every fragmented UDP datagram for a floating IP on the userspace datapath. Its reassembly key includes the recirculation ID. The last fragment fits and has passed table 46, while those from the agent have ID 0. Table 56 therefore checks a fragment before any conntrack action. Between two local ports the sender's conntrack precedes the route, so that case remains (`TestUserspaceDatapathFragmentsAgainBetweenLocalPorts`).

**Rejected:** passing all fragments to the agent, which would limit those that fit to 50 per second.
