# Guest networking

## Problem

A VM got no address, its gateway answered no ping, and a reused IP was unreachable for 35 s. Flows cannot build a DHCP reply or an ICMP error.

## Decisions

**The agent answers from the view, and keeps no copy.** For each packet it reads the local ports and one small partition. An index that follows each delta would have put work on the main job's path. The options of a network are in a partition of their own, which only the hypervisors of its ports hold, and not those that merely route to it.

**Meters, not a token bucket in the agent.** `ovs-vswitchd` has one short queue for each connection, so a limit behind it would let one VM's flood drop its neighbors' requests. A meter for each port costs one flow and one round trip when the port arrives. Meters shared by a hash of the slot would need no deletion, but two ports would share one on many hosts.

**Router pings need no new entry.** A flow for each interface would have added about 1% to every table. A router's address is a neighbor without an owner, so the existing owner lookup finds it.

**Announcements come from the switch's writes,** not from deltas: a new interface makes the agent synchronize the whole table, and that path has no delta. Announcing every new neighbor would send a new port one packet for each port of its network, so the agent remembers deleted flows and announces only a changed one. In `TestGuestsBoot` the guest had the new MAC 6 ms after the submission (one run, userspace datapath).

**The DHCP flow does not match the source port.** That would unwildcard it for every UDP packet of the network, and give each connection a datapath flow.

**New protocols use a free bit of the rule's key.** A number, or an ICMP type and code, takes the bits of the port range, so a rule is still one 16-byte entry and old entries are unchanged.

## Virtual IPs

The intent cannot say which of two ports holds an address, and there is no broadcast. The options, none of them measured against another:

| Option | Why not |
|---|---|
| The agent reports the holder, and a controller commits it | A move would need a majority. |
| Send each packet to every candidate | A backup that forwards, such as a router, would duplicate or loop it. |
| The `learn` action | The revalidator repeats it for cached flows, in no defined order, so two quick moves could end at the wrong port. |
| The agent relays each VRRP advertisement | Both VMs would become master during an agent's upgrade. |
| **Agents write learned flows into one table** | Chosen. It is an exception to "a table is exactly the compiled view", so these flows only pick a MAC, and the view's flows do the rest. |

In `TestVirtualIPs`, with keepalived and no controller, a client in the network and a routed one both reached the backup 135 to 177 ms after the primary got SIGTERM (seven runs on 2 cores, userspace datapath, clients that retry every 100 ms). One earlier run took 1.03 s, when the clients still waited a second for a reply; it did not recur with the shorter timeout.

## Floating IPs

**The port has a copy of its floating IPs.** As a target of references, ports would have made every port write resolve its references at execution, and copy pages. A floating IP with a copy of its port's slot would have been wrong after a speculation allocates slots again. With the copy in the port, a port without one pays one empty hook.

**Translation has no state.** Conntrack NAT would translate ICMP errors by itself, but it needs a zone that outsiders can fill, and a flush when an address moves. The agent translates the errors instead.

## Failures

- Rewriting a port for its floating IP first went through `refreshResource`, whose resolver is not started in a transaction that has resolved ahead. Replicas could have disagreed. `TestTargetsOfAnyAgeDoNotChangeTheOutcome` caught it.
- A packet that the agent returned with a patch port as its input port was lost. With the controller port it arrives.
- On the kernel datapath, a connection from a port to its own floating IP stalled after the handshake. The packet passes the same zone twice, so the inbound translation now has `ct_clear`.
- The differential test found that the userspace datapath of Open vSwitch 3.1 tracks SCTP without ports.
- `get --output yaml` panicked on the first boolean field of a resource, which no test exported. A seeded test now writes generated resources of every kind and reads them back.
- A packet from a physical network had no meter, so a miss in table 51 dropped it without asking the agent. A virtual IP that its holder had not announced, and a port whose IP was also in another port's pair, were unreachable from outside. Such a packet now has a shared meter. Each agent asks only its own ports, because every hypervisor gets the same ARP request.
- A floating IP or another tenant's port could have the address of a provider network's gateway, and its hypervisor would have announced that to the physical network. That is now refused.
- A meter that another controller had left kept its rate, because an existing one counted as created.
- The checker expected a reply to pass when both ends of a connection were equal, which an address pair permits. Conntrack cannot tell such a reply from the opener's packet.
- Of 56 seeds of the differential test on the userspace datapath, seed 52 sent no packet through a floating IP. A run without one now adds a reachable floating IP at its end.

## Lost fragments

Seed 12 lost a datagram of 7 fragments after one of 47 that a rule denied. In Open vSwitch 3.1, `ipf_send_completed_frags` returns at most 32 fragments from one conntrack action, and gives the rest to the next action of any zone, where table 21 must drop them.

The first guess, that the order of the two datagrams suffices, was wrong. Both must become complete in one action. The experiment stopped `ovs-vswitchd`, wrote the frames to one TAP device, resumed it and then sent a packet from another port. Each cell has three equal runs.

| Fragments of the small datagram that arrive | Handwritten flows | `abd0186` | Feature version 3 |
|---|---|---|---|
| After one of 47 | 7 | 7 | 7 |
| Its first fragment precedes one of 30 | 7 | 7 | 7 |
| Its first fragment precedes one of 47 | 0, with 22 queued | 0, with 22 queued | 0, with 22 queued |

The datapath can produce that order by itself, since it executes a packet that misses its cache before the others of a batch. That step is inferred for seed 12, not observed. The test's windows assume that the order of their packets does not matter, so on this datapath a window now ends after an oversized datagram. The oracle is unchanged.
