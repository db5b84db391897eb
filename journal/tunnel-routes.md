# Checking that tunnel packets leave the host

## Problem

The agent listed known mistakes: a `tunnel_ip` that is absent, down, or on no bridge. With the uplink on the integration bridge, or a multipath route on Open vSwitch 3.1, no tunnel packet left, while `verify` passed and `trace` said delivered. A list always lacks the next mistake.

## Options

| Option | Result |
|---|---|
| Two more entries in the list | The multipath entry would be wrong on 3.6.4, where the same route carries traffic |
| BFD or pings to the peers | Covers the underlay too, but needs new flows and 4,000 sessions on each host, and a peer that is down becomes everyone's problem |
| A trace for each peer | 4,000 commands on the thread that forwards packets |
| **A trace for each kind of route** | Chosen |

`ofproto/trace-packet-out` runs the switch's own translation of an output to the Geneve port. The userspace datapath routes in that step. If the next hop's MAC is unknown, the translation ends early, so the agent traces the ARP request instead: a silent next hop is not this host's defect, but a bridge that drops the request is. The kernel datapath leaves routing to the kernel, so the agent asks that, and follows the same request if the route ends on a bridge.

Peers are grouped by all the routes that cover them, not by the best one, because Open vSwitch skips routes that it does not understand and uses a wider one. Gateways are left out of the key, so a host route for each peer still gives few groups.

One hypervisor with an unroutable address would give every host a `tunnel` problem, and fail every `--wait`. Hence the scope `peer`, which becomes `tunnel` only if no group is left.

`trace` used to say delivered, with a warning, when no agent confirmed a switch. Nothing had been checked then, so it now says unknown.

## Before a raise

A view of feature version 1 lacks `tunnel_ip`, so the controller sends it with its query. The agent runs the checks of the next version with it, and subtracts the problems that the present version has too. `featureChecks` has one list for each version, and a test fails if a supported version has none.
