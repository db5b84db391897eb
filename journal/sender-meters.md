# Guests reached shared meters before their own

**Found by** an independent tester (a model), and then by the trace of all frames.

- One guest's 1,000 datagrams a second to an unused address of the provider network cut its gateway off for all tenants, because the physical router's ARP passed the same meter of 50.
- A provider port's unicast neighbor advertisements, flooded by the physical switch, emptied the meter for ARP replies on every other hypervisor.

**Cause.** Each feature added its own requests to the agent, and nothing checked who pays for them. IPv6 had no counterpart of the meters for ARP.

**The check.** `TestGuestFramesPassTheirPortsMeterFirst` traces each kind of frame, from each kind of port, to each kind of MAC and address, across all switches. A path to an agent, the metadata proxy or a physical multicast must pass a meter of the sender with at most a tenth of the shared rate. At feature version 5 it also found solicitations, the ARP of one provider port for a gateway, ICMP errors to a floating IP, and the RARP of a migrating port.

**Fix,** at feature version 6.

- In table 10, those packets of a provider port pass its meter for the agent. Any port's neighbor messages then pass its meter of 1,000 for ARP.
- An agent gets a unicast advertisement only if it is addressed to an agent. The others need no meter. With one, another tenant's solicitations could make a guest spend its own limit on the answers.
- A gateway has three meters: for its own address, for unresolved next hops, and for the rest. Other tenants' ports resolve gateways through a fourth, which the hypervisor has once.

The first version of the fix used the meter for ARP to a physical network. A tester (a model) broke it: another tenant's 48 solicitations a second, from 200 silent addresses, made a guest send three of its own for each, and 3 or 4 of 20 ARP requests for the router succeeded. With the meter for the agent all 20 do. A message passes that meter only once, because above its rate a second pass would admit none.

At every feature version, a candidate's agent now resolves the default next hops in advance, so a stream cannot delay them after a failover. The rest needs flows.

**Open.** Only the holder knows that a next hop is unresolved, and only the receiver's switch that a packet exceeds its MTU. One guest can therefore still exhaust the gateway's other two meters, and that for oversized packets to floating IPs. These designs were rejected without code:

| Design | Objection |
|---|---|
| Meters at the holder by the source's low bits | Shared between gateways, they let any tenant starve every router. For each gateway, they soon reach the [defect of Open vSwitch 3.1](refused-and-changed-meters.md). |
| A learned drop flow for each unanswered address | A scan defeats it, and each flow is a revalidation. |
| A meter for the sender's unanswered packets | It would limit one-way UDP and the rate of connections. |
| The sender adds a metered copy, and only copies may reach the agent | Every packet through a gateway pays for a clone and a meter. |

That tester found two more cases, which are also in feature version 5. No fix was tried in code.

- The induced solicitations still displace the guest's others: 6 of 20 for the router succeeded. Dropping solicitations without a source option would violate RFC 4861, and a guest also probes the addresses that have one.
- Another tenant's advertisements need no rule, and use up the receiver's `ingress_kbps`. An exemption would let any payload escape the limit in such messages, and a meter of the sender in packets would still admit 11 Mbit/s.

**Tests.** `TestInducedSolicitationsCannotExhaustTheMeterOfOtherSolicitations` and `TestAdvertisementsOfAnotherTenantCannotExhaustAnIngressLimit` are expected to fail. The fix has the check, `TestInducedPacketsCannotExhaustTheMetersOfARP`, `TestPacketsForAGatewaysAgentPassTheirPortsMeterFirst`, which is expected to fail, `TestFramesShowTheMetersThatFeatureVersion5Lacks`, `TestCandidateResolvesTheDefaultNextHopsWithoutAPacket`, and on both datapaths `TestStreamToAnUnusedAddressUsesNoOtherMeterOfItsGateway` and `TestNeighborMessagesOfOnePortCannotExhaustTheSharedMeters`.

**Cost.** 12 static flows, one for each local port with IPv6, two for each in a provider network, and three for each local gateway. No data packet gains a lookup or a pass. A solicitation gains a pass, and a provider port sends at most 50 a second, together with its DHCP. A gateway has three meters instead of one, so a hypervisor reaches that defect with about 310 gateways instead of 940.
