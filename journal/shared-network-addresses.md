# A tenant's addresses attracted the traffic and the access of others

**Found by** an independent tester, a model: the gateway's MAC and a router's next hop. The documents admitted two more, `remote_group` and unreserved virtual IPs. DNS servers were a lead from reading.

**Symptoms.** In a shared provider network, a port with the physical gateway's MAC received 40 of 40 packets that another tenant sent to the outside. A port with the next hop of a router's route received 20 of 20.

**Cause.** Validation guarded only `dhcp.gateway` and `dhcp.routes`. Delivery went by MAC alone, and a remote group's members by IP alone, although in a shared network other tenants choose both.

**Fix,** at feature version 4. A foreign port is one in another tenant's network.

| Choice of the tenant | Defense |
|---|---|
| Any MAC or IP | Table 20 delivers to a foreign port only packets for its own IPs. This also covers conflicts that were stored earlier, and routes inside guests. |
| The MAC of a physical machine | The intent cannot know those. A foreign port of a provider network gets an alias from its first IP, and two tables convert between that and the guest's MAC. |
| A next hop, a DNS server, an address of a pair | Refused in either order. At feature version 3 the controller refuses it before it proposes. |
| The IP of a member of another tenant's group | Before the rules, table 31 looks up the tenant of the remote address and loads it into `reg1`, which the members' flows match. |
| A virtual IP as the source of a packet from outside | Table 48 drops any source in the routing domain's CIDRs, which no reply could reach. A first version only kept it from the remote groups; a tester showed that a migration's copy loses that mark. |

**Not chosen.** The destination check alone stops the leak, but the physical switches would still learn the gateway's MAC on the wrong link. Requiring a MAC prefix would refuse programs that work today. Adding the owner to each member's flow would rewrite all of them, and end `remote_group` between provider networks that a physical router connects.

**Tests.** `TestForeignPortWithTheGatewayMACAttractsNothing` and `TestForeignPortGetsNoTrafficOrAccessOfOthers` with real packets, and `TestForeignPortCannotHaveAnAddressThatTheOwnerUses`. The oracles of the differential test and of the checker now forbid those deliveries, so the former's generator removes the routes and pairs that are refused.

**Cost.** Each foreign IP has one more flow on every switch of its routing domain, which the `entries` quota does not count. A packet's first passage has one more lookup for each port; its time was not measured. A port's stored form can have one more field. At feature version 3, a transaction with a router, a pair, DNS servers or a port's `tenant` is executed twice, and large ones of those one at a time.

**What remains.** The network's own tenant is trusted: it controls the router and DHCP, and may disable port security. See also [alias-at-the-raise.md](alias-at-the-raise.md), [outside-source-as-member.md](outside-source-as-member.md) and [floating-ip-owners.md](floating-ip-owners.md).
