# Guests that are not one device on the bridge, and health from the switch

**Found by** independent testers, models. `adopt` cut off a guest behind a patch port and exited with 0. `flow-restore-wait` and `egress_pkt_mark` gave wrong verdicts in both directions.

## Attachments

The plugging code of os-vif has these forms. Each was tried on Open vSwitch 3.1.

| Form | What the database shows | Was wrong | Now |
|---|---|---|---|
| Bridge for each port, trunk | A patch port with the `iface-id`, always up | Adoption ignored it; `active` without a guest; the guest's device reached the host's stack; a packet that the agent had held was lost in conntrack | The agent follows the patch ports to their endpoints |
| Hybrid (veth and Linux bridge) | A veth that is always up | `active` without a guest; the Linux bridge reached the host's stack, on both datapaths | The agent asks the kernel for the peer's bridge |
| `internal` port in another namespace | `link_state=down` on `netdev`, whatever its state | `down` while it forwarded | The agent lists the devices of each namespace that has an ID in that of `ovs-vswitchd` |

The rules for a Linux bridge use the hooks input, output and forward. Prerouting, as for other devices, would by the kernel's source drop bridged traffic under `br_netfilter`, which hybrid plugging exists for. A Linux bridge with an IPv4 address stays open, because deployments connect their own services that way.

A patch port without an `iface-id` cannot be told from an uplink. It blocks an adoption unless its bridge is mapped or has only tunnels, since its traffic ends either way.

Each listing of a bridge copied two tables of the replica, which is quadratic with a bridge for each port. One pass now lists all bridges.

**Not covered.** The flows of a guest's own bridge: a trace for each port would run on the thread that forwards. A moved `internal` port that has also been renamed.

## Health

| Check | Options | Chosen |
|---|---|---|
| `flow-restore-wait` | Parse the key as the switch does, and remember whether it was set at the start: an agent that starts later cannot know. Send a packet: a packet-out works without upcalls. | `upcall/show` lists no revalidator thread exactly while the wait has an effect. |
| Tunnel route | Read `egress_pkt_mark` from the database: the next option would be missed again. | The mark and the TOS come from the datapath actions of the trace. The lookup also has the protocol and port, and policy rules divide the groups of peers. |

The kernel datapath no longer gets a problem for a `tunnel_ip` on a device that is down. The route's outgoing device counts instead.
