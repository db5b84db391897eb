# A former holder kept a virtual IP in a provider network

**Found by** an independent tester, a model. In each case the former holder's switch went on answering the physical network's ARP requests.

| Event | Symptom | Cause | Fix |
|---|---|---|---|
| The address becomes another tenant's floating IP | The pair's port got 10 of 10 of its datagrams. With an unused /32 pair, nobody answered for it. | A /32 pair outranked the floating IP's neighbor flow, and the agent took only ports and routers for fixed holders. | At feature version 4 the neighbor outranks the pair, and a floating IP is a fixed holder on every hypervisor that has the network's ports. |
| The pair is removed, while another port still has one | The port got 10 of 10 after 68 s. | The agent took any MAC in a provider network for a physical machine's, and its switch's own replies confirmed the flow. | The MAC of a bound port that is no candidate is neither learned nor kept. Before feature version 4 that covers only local ports, because another tenant's remote port can have the gateway's MAC. |
| A physical machine announces the address | Two replies after 69 s, and the former holder could not reach it. | The switch answered the announcement, which also replaced it in the agent's copy. | At feature version 4 an announcement from a physical network goes only to the agent. |

**Tests.** `TestFloatingIPDisplacesTheHolderOfAVirtualIP`, `TestRemovedPairIsNotAnsweredInAProviderNetwork` and `TestVirtualIPPassesToAPhysicalMachine` each failed without the fixes.

**The takeover was incomplete.** Another tester, a model, showed that a hypervisor that had missed the announcement kept the former holder, and that one without a learned flow could not resolve the address at all. The agent asked the physical network only from a floating IP. It now also asks from a local port's IP, if it has no flow or the holder has missed a probe. Those repetitions end after a minute, because every hypervisor of the network would otherwise broadcast for a virtual IP that nobody holds. `TestRestartedAgentFindsAVirtualIPAtAPhysicalMachine` and the extended `TestVirtualIPPassesToAPhysicalMachine` failed without that. A hypervisor whose only ports there are migrating does not ask. The port may be another tenant's, whose guest then gets a reply that it could have asked for. A hypervisor that has missed a port's move can still ask from its MAC, as it still announces it.

**A regression.** That tester also showed that the learned flow of a deleted floating IP hid a virtual IP with its address for up to 30 s. The next tick now deletes it. `TestDeletedFloatingIPReleasesItsAddress` failed without that.

**Cost.** Each hypervisor that knows a physical holder asks for it every 31 s. A switch no longer answers a physical machine that announces a port's IP; it still answers a probe. The raise replaces the neighbor flow of each floating IP. A learned flow ends at the agent's next tick, up to a second after the write.
