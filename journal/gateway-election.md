# Who holds a gateway

## Problem

A gateway's next hypervisor must take over within 1 s without a controller, and one that is cut off with an outdated list must not take the address back. An agent's restart must cause no failover. [Gateways](../docs/internals/gateways.md) has the result.

## Detection

| Option | Result |
|---|---|
| BFD on tunnel ports, with a `bundle` action, as in OVN | Not built. It needs a port for each pair of a gateway's and a guest's hypervisor, where Holdfast has one port in all. Each switch also decides alone, so nothing stops two from holding the address. |
| Heartbeats between the agents | Not built. An agent's restart would look like its host's failure. |
| **The agent sends a probe, and the peer's switch returns it** | Chosen. It takes one flow, and one packet for each peer in 100 ms, however many gateways they share. |

The holder is a learned flow, so a failover changes no compiled flow. A guest's hypervisor sends no probes: the new holder tells it. At first it therefore followed no failover while its own agent was down.

| Option for a switch without an agent | Result |
|---|---|
| Every claim is a packet that a `learn` action handles | Not built. A message has 66 claims, so a failover of 2,000 gateways would take 66 times as many packets and upcalls on every hypervisor. |
| One packet says "use me instead of the dead holder" | Not built. The routers of one holder can have different successors. |
| **Such a packet only for a hypervisor whose agent has not answered** | Chosen. It costs one question for each hypervisor and round of claims, and that switch follows one tick later. |

A switch that holds the gateway ignores the packet, because it cannot compare terms. `learn` encodes its flow's action otherwise than the agent does, so the agent accepts both forms.

A wait used to end when the switches had the flows, up to a second before the handover, so an operator who then stopped the former holder lost its connections. The agent's health now names the gateways that are not settled for the generation that it has written.

## ARP and connections

| Question | Decision |
|---|---|
| Who answers ARP | With several candidates, the agent. A paused switch answers its queued requests when it resumes, before any timeout can remove a flow, and so would take the MAC back. |
| Connections in a planned move | The agent sends them once. Fixed port ranges for each guest would need no transfer, but divide 64,000 port numbers among all guests of a router. |
| Connections in a failover | They are lost, unless the guest sends next from an untranslated port number. Continuous replication would cost a message for each new connection and candidate, and the userspace datapath has no events for it. |

## Measurements

Three hypervisors, their agents and three controllers shared 2 cores. The time runs from the fault until a guest has a new TCP connection, in ms.

| Fault, with one gateway | Userspace datapath | Kernel datapath in QEMU |
|---|---|---|
| The holder is paused, without controllers | 544, 615 | 527, 608 |
| It dies, without controllers | 549, 573 | 624, 584 |
| It loses its underlay, without controllers | 548, 551 | 574, 589 |
| It loses its uplink | 486 | 187 |

| 2,001 gateways on two candidates, 62,679 flows, userspace datapath | Time in s |
|---|---|
| One transaction adds 2,000, until all switches have their flows | 1.9, 2.4, 2.2, 2.0 |
| Until the first candidate holds all | 2.3, 3.3, 2.6, 2.4 |
| The holder dies, until a guest has a new connection | 0.87, 0.93, 0.79, 0.89 |
| Until `ovs-ofctl` shows all new holders on the guests' hypervisor | 1.1, 1.2, 1.0, 1.0 |
| It returns with an empty switch, until that has its flows | 1.4, 1.6, 1.5 |
| Until it has taken all gateways back, after its hold-down of 3 s | 5.3, 5.6, 5.4 |

With an emulator and another test on the same cores, the first candidate once held all gateways only after 7.0 s. During the large transaction, a stream through the existing gateway lost 11, 61, 102 and 0 packets. In the run whose logs were read, no gateway changed its holder. The probable cause is that the userspace datapath forwards in the thread that commits the flows.

## Failures

| Found by | Defect |
|---|---|
| Review | A gateway's packets named no owner, so its guests inherited the connections that other ports had opened to a floating IP with that address. |
| The differential test | The fix for that named the owner to every destination, so the physical router saw only the second source MAC. |
| The differential test | Without source NAT, a default route took a packet for the gateway's own address to a guest. |
| The simulation | New candidates never replaced an unreachable holder of an earlier list, because it still answered their ARP probes. A later list now suffices, if other hypervisors answer. |
| The simulation, in 18 of 2,000 seeds | A candidate never asked a holder whose agent had been silent. That agent sends nothing by itself once it is no candidate, and its switch still returns the probes. |
| The kernel datapath, in 10 of 10 runs | A holder that resumed claimed again within 40 ms. It took its successor's queued question for an answer, and the probes of its earlier claim for new ones. |
| [Stalls of random processes](stalls-in-packet-tests.md) | A holder that stalled for 400 ms during a move repeated its claim under the new list. The next holder took that for a failover, so the wait ended before the handover, which then waited for a hold-down. Such a claim now keeps the earlier list's version. `TestStallDuringAMoveNeitherSettlesNorDelaysIt` has it, and 6,000 seeds of random faults with stalls pass before and after. |
| The kernel datapath | It leaves the rewrite of an ICMP type to `ovs-vswitchd`, where a later conntrack action has no effect. A gateway's echo reply now recirculates first. |
| Open vSwitch 3.1 | Its userspace datapath does not translate the packet that an ICMP error quotes, so the lengths are checked before the translation. |

**Tests.** `TestGateway`, `TestGatewayMovesWithItsConnections`, `TestGatewayFailsOverWithoutControllers` and `TestHypervisorHolds2000Gateways` have real packets. The tests of `internal/vswitch/gateway` run the election in virtual time.
