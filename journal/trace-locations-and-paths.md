# `trace` assumed one location, a tunnel and a router

**Found by** an independent tester, a model, who compared `trace` with pings between all pairs of ports.

| State | Ping | `trace` | Cause | Fix |
|---|---|---|---|---|
| A guest has migrated, and its source's interface is gone | Passes | Dropped | Only the port's `hypervisor` was asked. | Each location with a usable interface counts. If their verdicts differ, the answer is `unknown`. A drop needs the target's confirmation too. |
| The path is the physical network, and a tunnel is broken | Passes | Dropped | Two hypervisors implied a tunnel. | The trace reports the provider network that it used. |
| The mapped bridge is missing | Dropped | Delivered, and the port `active` | The agent's report was only text. | `Health.unmapped_networks` names the networks. Their ports are `down`. |
| A floating IP sends to a virtual IP of the provider network | Depends on the holder | `external` | The next hop was not examined. | `unknown`, as from a port. |
| The guest's gateway is a port | Passes | Dropped, "no router" | `dhcp.gateway` and `dhcp.routes` were ignored. | The longest matching prefix decides. |

**Cost.** One field in the agent's health, which earlier releases ignore or omit.

**Not changed.** The mapped bridge is the operator's, like the underlay: its uplink, flows and VLAN tags are not checked. Removing a tag from its patch port was considered and rejected, because an upgrade would then move a flat network's traffic to another VLAN.

**Tests.** `TestTraceFollowsAMigratingGuest`, `TestTraceAndStatusFollowThePhysicalNetwork`, `TestTraceConfirmsNoDropOnASwitchThatLacksTheIntent` and `TestVerdictsAndErrors`. Each case failed without its fix.

**The reason named one location.** During a migration it said that the port's `hypervisor` receives the packet, also after the guest had left. The intent cannot say where the guest is, so the reason now names both hypervisors. `TestTraceFollowsAMigratingGuest` checks the text.
