# A tenant took addresses through its MAC or its gateway

**Found by** an independent tester, a model.

**Symptoms.** By choosing its MAC, an untrusted tenant's port got the link-local address of a physical router, of a VRRP router or of the agent. A gateway took the address of the provider network's DNS server. A port's wide pair took a gateway's address. A tenant called `*` counted as trusted by name.

**Cause.** Validation knew only the `ips` of ports. The views added link-local addresses, and knew a gateway's address only on its candidates.

**Fix.** `intent.ListClaims` has the stated and the derived addresses of each resource. From feature version 6 the rules of shared networks apply to all of them, in both orders of creation, and a gateway's addresses are in the provider network's public partition. At version 5 a controller refuses such a request before it proposes it, and an agent announces no link-local address that a tenant has chosen on a physical network.

**A physical network's link-local addresses** are not in the intent, so no rule can protect them.

| Option | Why not |
|---|---|
| Refuse MACs that look physical | Virtual routers have local MACs too |
| Derive the address from the alias MAC, and drop the guest's own | The guest would lose unicast advertisements, reachability probes and all link-local traffic |
| Stop announcing it | A solicitation from that address still replaces the neighbors' entries |
| **Translate it at the port** | Chosen. It costs four flows on the port's own switch. An ICMPv6 error about a link-local packet quotes the other address, so its receiver ignores it. |

The alias has `ff:fd` where an EUI-64 address has `ff:fe`, so no choice of a MAC produces it.

**Stored conflicts.** A raise cannot fail, and must not delete intent. A conflicting port gets the same alias. A conflicting gateway is suspended: it keeps its stored form but has no candidates in any view, and `verify` and waits name it. A conflict between a port's stated IPs and the owner's from before version 4 stays valid, as before.

**Tests.** `TestEachNeighborHasOneClaimantAndNoneTakesAnAddressOfTheOwner` generates collisions, finds them at version 5, and finds none after the raise. Also `TestDerivedAddressOrGatewayCannotBeOneThatTheOwnerUses`, `TestTenantNamedAfterTheWildcardRoutesNoOtherSource`, `TestNewClusterAcceptsTheClaimsThatARaiseHasWithdrawn`, and `TestLinkLocalAlias` on both datapaths.
