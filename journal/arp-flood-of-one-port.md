# One port's ARP flood hid the moves of other tenants' addresses

**Found by** an independent tester, a model. At 3,600 requests a second from one port of a provider network, another hypervisor missed its gateway's new MAC for over 15 s.

**Cause.** The physical network takes each request to every hypervisor, where all requests shared one meter toward the agent.

**Fix,** at feature version 4. A port's requests to a physical network pass its own meter. Announcements, which only a port with pairs can send, have a meter of their own on the receiving side. The sender's meter is in a flow without an output, because by its source Open vSwitch's slow path applies a meter only to the next output. That still failed on the kernel datapath for a port with an alias: its requests need the slow path, and the mapped bridge floods them to several ports, so 2,276 of 5,000 left. The receiving switches therefore do not pass an alias's ordinary requests to their agents.

The comparison that recognizes an announcement also keeps the switch from answering a wide pair's first one with the former holder's MAC, which two testers had seen. A probe that a pair for all addresses admits gets no answer either. A first version dropped the announcement and left it to the agent; a tester showed that physical machines then missed a move while the agent was down.

**Tests.** `TestARPOfOnePortCannotExhaustTheSharedMeters`, on both datapaths, `TestFirstAnnouncementOfAWidePairIsNotAnswered` and `TestAnnouncementOfAWidePairNeedsNoAgent`.

**Cost.** A guest resolves at most 50 physical neighbors a second. Every switch has 71 more flows and one more meter, and each provider port two more flows.

**What remains.**

- Ten ports with pairs can exhaust the meter for announcements between agents. A meter for each network would need tens of thousands of them on a switch that knows many, and one for each tenant a number that no entry has. The sender could name the tenant in the frame, but one meter for each tenant leaves the sum unbounded before the single thread of `ovs-vswitchd` that passes packets to the agent. No code was tried. `TestAnnouncementsOfTwoTenantsHaveSeparateMeters` is expected to fail. It shows only that the meter is shared: with real packets on a busy machine, one agent passed on 2,138 of the 4,800 announcements of 16 ports, too slowly for the meter to drop any.
- The meters of the kernel datapath were fixed later: [arp-meters-before-the-slow-path.md](arp-meters-before-the-slow-path.md).
