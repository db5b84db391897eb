# A former holder kept a virtual IP in a provider network

**Found by** an independent tester, a model. In each case the former holder's switch went on answering the physical network's ARP requests.

| Event | Symptom | Cause | Fix |
|---|---|---|---|
| The address becomes another tenant's floating IP | The pair's port got 10 of 10 of its datagrams. With an unused /32 pair, nobody answered for it. | A /32 pair outranked the floating IP's neighbor flow, and the agent took only ports and routers for fixed holders. | At feature version 4 the neighbor outranks the pair, and a floating IP is a fixed holder on every hypervisor that has the network's ports. |
| The pair is removed, while another port still has one | The port got 10 of 10 after 68 s. | The agent took any MAC in a provider network for a physical machine's, and its switch's own replies confirmed the flow. | The MAC of a bound port that is no candidate is neither learned nor kept. Before feature version 4 that covers only local ports, because another tenant's remote port can have the gateway's MAC. |
| A physical machine announces the address | Two replies after 69 s, and the former holder could not reach it. | The switch answered the announcement, which also replaced it in the agent's copy. | At feature version 4 an announcement from a physical network goes only to the agent. |

**Tests.** `TestFloatingIPDisplacesTheHolderOfAVirtualIP`, `TestRemovedPairIsNotAnsweredInAProviderNetwork` and `TestVirtualIPPassesToAPhysicalMachine` each failed without the fixes.

**The takeover was incomplete.** Another tester, a model, showed that a hypervisor that had missed the announcement kept the former holder, and that one without a learned flow could not resolve the address at all. The agent asked the physical network only from a floating IP.

**A fix that was undone.** The agent asked from the nearest local port's IP and MAC, which passed both cases. A third tester, a model, showed two regressions. One tenant's packets made a cut-off hypervisor send from the MAC of another tenant's moved guest, which then answered 0 of 40 pings. And a gateway's proxy ARP displaced a live holder for 28 s.

**The fix.** The agent now asks only after the candidates were silent, and as a gateway's candidate does: from a MAC of its hypervisor, and without a sender IP, for which Linux does no proxy ARP. `TestUnannouncedPhysicalHolderOfAVirtualIPIsFound` has real packets.

**A regression.** That tester also showed that the learned flow of a deleted floating IP hid a virtual IP with its address for up to 30 s. The next tick now deletes it. `TestDeletedFloatingIPReleasesItsAddress` failed without that.

**Cost.** A switch no longer answers a physical machine that announces a port's IP; it still answers a probe. The raise replaces the neighbor flow of each floating IP. A learned flow ends at the agent's next tick, up to a second after the write.
