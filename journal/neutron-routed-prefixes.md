# Routed prefixes under Neutron

## Problem

The driver gives every network `trusted_tenants: ["*"]`, because Neutron's policy decides who may have address pairs there. That also lifted [both checks of routed CIDRs](routed-cidrs.md). With the former controller, a guest with the pair `::/0` or `0.0.0.0/0` and an extra route pinged the external network from another project's prefix, and got the reply. A subnet with that prefix was accepted too.

## What Holdfast checks

| Option | Why not, or why |
|---|---|
| External networks trust nobody | No port of another project could have pairs or disabled port security there, which a load balancer or a VRRP pair in a shared external network needs. Not built. |
| They list the projects that have such ports | Those projects would be exempt again, and a list holds 64. Not built. |
| A new field turns the checks on | `*` would stay unsafe by default. Not built. |
| **`*` covers the network's addresses, and only a name covers routed sources** | Chosen. `*` is new in feature version 5, so no release changes its behavior. |

The owner of the external network stays exempt, and an administrator can attach any project's network to that owner's router. A gateway therefore checks its sources unless the tenants of all its networks are exempt too.

## What Neutron's API checks

The driver's rule is stricter than Holdfast's, in order to hold in every later state that needs no request:

- It counts disabled routers and interfaces, and gateways without a hypervisor, none of which Holdfast knows.
- A prefix's owner is the pair of the router's and the network's project. Holdfast compares only routers, so two projects behind routers of one administrator could have taken each other's prefixes.
- After it has committed a subnet of an external network, Neutron gives each gateway an address in it, one transaction each. A refusal there would leave the subnet and half of the addresses, so the subnet's own transaction checks as if all gateways had one.
- Neutron removes a former gateway in a transaction of its own. The plugin checks the planned gateway first, so a conflict leaves the former one.

Extra routes and pairs are not refused: a default route through a firewall guest covers every prefix, and is legitimate. They claim nothing, and the gateway drops the source.

One lock for each external network would have serialized all router changes of a dual-stack cloud. Each /64, or /24, maps to one of 61 locks, and a wider prefix takes those of all its blocks.

Neutron stores a prefix as unindexed text, so the query selects the exact supernets and the subnets with the same leading groups. Seconds for one check, with 20,000 gateways in the network and 60,000 subnets, on 2 contended cores. The prefixes were IPv4; each range is of three runs.

| Case | MariaDB's join order | Subnets first (chosen) |
|---|---|---|
| All prefixes are distinct and routed, as is usual for IPv6 | 0.91 to 1.12 | 0.045 to 0.063 |
| A router without source NAT has the prefixes that all others translate | 0.94 to 1.00 | 1.36 to 1.45 |
| A new external subnet: nothing is routed; everything is | 0.02; 2.6 | 1.3; 3.5 |

A router that translates everything runs no such query.

## Cost

Projects can no longer route equal prefixes, such as `fd00::/64`, through one dual-stack external network. The first one keeps a prefix, so a project can occupy one that was meant for another. Address scopes would say who owns it, and remain unsupported.

`tests/system/test_prefix_isolation.py` has each order of calls, two concurrent ones, and packets of both IP versions. Against the former controller, both packet tests and the check of Holdfast's own refusal fail.
