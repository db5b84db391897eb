# Addresses that moved without being announced

**Found by** an independent tester, a model. Each fix is in the agent, and works from feature version 3.

**Common cause.** An address was announced only when an agent first saw it, or first saw it with another MAC. `responder/announcements.go` now has one announcer for each of three audiences. A port's *placement* is new when the agent starts, the port arrives, its migration ends in either way, or its network changes its physical segment.

| Audience | Announcer | When |
|---|---|---|
| Guests | Their own agent | Its switch resolves an address in another way than they may have learned |
| A physical network | The port's agent | The placement is new |
| Other agents | The agent of a port with pairs | The placement is new. They then probe it for each address that its guests may hold. |

| Symptom | Cause | Now | Test |
|---|---|---|---|
| A floating IP was unreachable for 12 to 27 s after a cancelled or completed migration. | Both hypervisors already knew the address. | The end makes the placement new. The target is silent until then. | `TestFloatingIPIsAnnouncedWhenAMigrationEnds` |
| A pair with its own MAC was unreachable for 29 s after a migration. | Only the source had learned the MAC. | The source sends those MACs to the target, on its request and every second. | `TestPairWithItsOwnMACMigrates` |
| A virtual IP's move was reversed for 29 s in a provider network. | The former holder's switch answered the announcement, and the new holder's agent believed that. | A reply from a candidate's MAC does not replace a known holder, and agents are told before the physical network. | `TestVirtualIPMovesInAProviderNetwork` |
| A move during an agent's restart took 28 s. | The agent asked only for the addresses that it had learned. | The other agents name theirs. A flow that was read back answers no probe. | `TestRestartedAgentFindsTheAddressesThatItsGuestHasTaken` |
| A port with a deleted floating IP's address was unreachable for 47 s. | Other hypervisors never had the floating IP, so they saw a new address. | A new address is announced in a provider network, if it was a learned one, and for 10 minutes after a guest has migrated in. | `TestPortWithTheAddressOfAFloatingIPIsAnnounced` |
| A recreated reservation announced the unbound port's MAC. | Every changed neighbor flow was announced, also one that a pair overrides. | It is announced when the port is bound. | `TestReservationOfAVirtualIPIsAnnouncedOnlyOnceItIsBound` |

**Not chosen.** Announcing every new address everywhere would cost a frame for each local port and each created port. Defending an address against announcements from the physical network would let a disconnected hypervisor fight the new one every second.

**Cost.** Two more messages between agents, which an agent of the previous release ignores. A new port in a provider network causes a gratuitous ARP request to each of that network's ports. No flow of a view is written.

**What remains.** A restarted agent learns of its guest's move only from an agent that has the address. If none has it, it is found when a packet needs it.

**Bugs of this fix,** found by another tester, a model. Ignoring every reply of a candidate kept a floating IP from a virtual IP whose agent was down; such a reply now counts while no holder is known (`TestReplyOfAnotherSwitchCountsOnlyWithoutAHolder`). The source's repeated MACs replaced one that the moved guest had announced; the target now ignores them once the guest has sent ARP there (`TestArrivedGuestOverridesTheDeliveriesOfItsSource`).
