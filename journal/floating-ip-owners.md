# A pair could take a floating IP, and a floating IP had no owner

**Found by** independent testers, models. A guest with a pair in a provider network announced another hypervisor's floating IP, or with a /32 pair a bound port's IP, and got 10 of 10 of its datagrams. A floating IP's next port got 10 of 10 datagrams through a provider port's old connection.

**Cause.** Only a floating IP's own hypervisor knew of it. A /32 pair outranked every neighbor, because the flows could not tell a reservation from a bound port.

**Fix,** at feature version 4. The partition of a provider network has an entry for each floating IP with its port's owner. Table 52 serves the lookup of owners and the check of a pair's ARP. The neighbor of a bound port in a provider network outranks a /32 pair. A connection whose mark has no owner for the address keeps none, so the raise cuts nothing.

**Tests.** `TestWidePairCannotAnnounceAFloatingIPOfAnotherHypervisor`, `TestSinglePairCannotAnnounceAnAddressThatIsInUse`, `TestConnectionToAFloatingIPEndsWithItsPort` and `TestConnectionsOfAProviderNetworkSurviveTheRaise`.

**Cost.** Each hypervisor with a port in a provider network has a flow for each of its floating IPs, and gets their changes. Binding such a port replaces its neighbor flows. Every owner lookup has a second step in the slow path; its time was not measured.

## A client behind its own floating IP

Its connection still passed to the next owner of a floating IP or of a provider port's address, because its hypervisor knows no owner in that network.

| Option | Result |
|---|---|
| Give that hypervisor the partition of the provider network | A prototype passed both tests. By calculation, floating IPs for a fifth of 220,000 VMs add 44,000 flows to switches of 30,000, and send each of those changes to nearly all 4,000 hypervisors. |
| The agent learns owners from ARP | Not built. The new owner can send before its announcement is processed, an announcement can be lost, and an agent can be down. |
| One bit in each packet: its sender has opened the connection | Not built. Two ports with only egress rules could no longer open a UDP connection simultaneously, as peer-to-peer software does. |
| **The packet names its sender's owner** | Chosen, at feature version 5. |

The source MAC is the only field that crosses a physical network and that no guest sees, because a floating IP replaces it. It has the owner and the low 16 bits of the source IP, so that two hypervisors rarely send from the same one.

The owner goes into the half of `ct_mark` that was 0 for an outside address, and not into `ct_label`, so migrations carry it without a new format. The ordinary comparison then fails for such an entry, and table 26 corrects the expected value and repeats it. Other connections pass no further flow. Only connections that the port has opened store an owner: a new owner gains nothing from an inbound one, whose every packet passes the ingress rules.

**Cost.** 13 static flows and one for each local floating IP. The physical switches learn a second MAC for each address that sends to a floating IP. If a client keeps sending while the address changes its owner, the new owner's first reply is lost.

**What remains.** A connection has no owner until its first reply, or if a gateway routes it and so replaces the MAC. A migration's copy through the tunnel is not checked.

**Tests.** `TestConnectionOfAFloatingIPEndsWithTheOtherOwner`, on both datapaths, and `TestOwnerOfAFloatingIPsPeerSurvivesTheRaiseAndAMigration`.
