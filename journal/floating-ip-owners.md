# A pair could take a floating IP, and a floating IP had no owner

**Found by** independent testers, models. A guest with a pair in a provider network announced another hypervisor's floating IP, or with a /32 pair a bound port's IP, and got 10 of 10 of its datagrams. A floating IP's next port got 10 of 10 datagrams through a provider port's old connection.

**Cause.** Only a floating IP's own hypervisor knew of it. A /32 pair outranked every neighbor, because the flows could not tell a reservation from a bound port.

**Fix,** at feature version 4. The partition of a provider network has an entry for each floating IP with its port's owner. Table 52 serves the lookup of owners and the check of a pair's ARP. The neighbor of a bound port in a provider network outranks a /32 pair. A connection whose mark has no owner for the address keeps none, so the raise cuts nothing.

**Tests.** `TestWidePairCannotAnnounceAFloatingIPOfAnotherHypervisor`, `TestSinglePairCannotAnnounceAnAddressThatIsInUse`, `TestConnectionToAFloatingIPEndsWithItsPort` and `TestConnectionsOfAProviderNetworkSurviveTheRaise`.

**Cost.** Each hypervisor with a port in a provider network has a flow for each of its floating IPs, and gets their changes. Binding such a port replaces its neighbor flows. Every owner lookup has a second step in the slow path; its time was not measured.

**What remains.** A client behind its own floating IP still passes its connection to the address's next port, as it does for any address on the Internet. Its hypervisor would need every floating IP of the network, which with one public network puts all of them, and all their changes, on nearly every switch. `TestConnectionBetweenFloatingIPsEndsWithItsPort` is expected to fail. An independent tester, a model, showed the same for the next owner of a provider port's address: `TestConnectionOfAFloatingIPEndsWithAProviderPort`.

**An attempt that was not kept.** A prototype gave each hypervisor with a floating IP the partition of its provider network, and continued the lookup of owners there. Both tests then passed. Each such switch gets one flow for every floating IP of the network and at least two for every bound port there, and receives all their changes. By calculation, floating IPs for a fifth of 220,000 VMs add 44,000 flows to switches of 30,000, and send each of those changes to nearly all 4,000 hypervisors. That would put the 5 s bound at risk for existing intent at a raise, which cannot be undone, and it was not measured. A fix that scales would have the agent learn the owners of only those addresses that its guests use.
