# Sharing between tenants

## Problem

Neutron accepts a router on another project's network, another project's group on a port or as a remote, and address pairs in another project's network. Octavia needs the last two. Holdfast rejected all of them, because three mechanisms assumed that a group and a routing domain have one tenant: the priorities of conjunctions, the tenant of a remote address, and the bounds on a transaction's cost.

## Groups

A conjunction's priority comes from its group's index in the tenant. A port in two tenants' groups with equal indexes would have two flows with one match and priority.

| Option | Outcome |
|---|---|
| The driver copies a shared group into each project | The copies' members would not admit each other. Not built. |
| A shared group's members match any tenant, as in Neutron | Any port with a member's IP in another tenant's network would pass for it. Not built. |
| **Shared groups take the indexes above 60,000, and each member keeps its port's tenant** | No flow changes its form. It limits a cluster to 5,535 shared groups. Changing `shared` rewrites the group's ports and rules. |

Members in a provider network are the exception, and match any tenant. A switch has no entry for another tenant's public address, so it cannot tell whose it is.

## The tenant of a remote address

An IPv4 neighbor names its tenant only if that is not its network's. The lookup otherwise left the port's own tenant, or 0 for a foreign port. With a router across tenants, the first would let a port pass for a member that has its IP in an unrelated network. With a shared group, the second would match no member.

A flow for each neighbor would add one for each port of the cloud, and a flow for each network one for each of those. Instead, a foreign port has one flow with its network's tenant, and only a router across tenants has one for each network. IPv6 neighbors already name their tenant.

## Cost

The usage of a tenant bounds what its transaction can do to the views, and the tenants of a speculation bound what it reads. Neither holds for a tenant that shares a group or a routing domain, which its usage now counts. Each transaction of such a tenant is measured exactly, by scanning the ports of the networks and groups that it changes, and a large one executes in the apply loop. Other tenants pay nothing.

A shared group at first had no bound at all, because each member counted only for its own tenant. Its members now count for its owner too, as the ports of a shared network do, so a reference to it stores that tenant. One quota for all shared groups of the cluster would bound a view more tightly, but any tenant could then exhaust it for all others. A router across tenants is bounded by the sum of their quotas, and each has agreed to it.

## An overlapping CIDR without an interface

Leaving such a CIDR out of the routes is not enough: its ports could still send to the router from addresses that belong to the other network, and the lookup of owners would find that network's ports for them. It therefore has five flows, which confine its addresses to it and look their owners up in its own network. Letting it reach the network's other CIDRs too would need the lookup to know whether a packet was routed, but the destination MAC is overwritten by then. That would cost a flag and a lookup for every packet. A CIDR that overlaps none stays connected, as in earlier releases.

## Not built

Two routers on one network, an interface in a provider network and two next hops for one destination are also still rejected.
