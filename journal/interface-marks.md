# An interface got the flows of a former port

**Problem.** Open vSwitch keeps an OpenFlow port for a name. While the agent was down, a new VM whose interface had the name of a leftover one sent and received as the former port. The [first experiments](switch-state-without-a-remedy.md) showed that a flow can depend on a row of the database through the port's liveness, but a guest then got a BFD packet each second.

The state must be one that a new row lacks, so the flows forward only while the port is *not* live. Tried on Open vSwitch 3.1, userspace datapath, with `ofproto/trace` of a `bundle_load`:

| Mark | Frames to the guest | After the row is replaced |
|---|---|---|
| `lacp=passive` | 0 in 8 s | **Still not live.** Removing LACP causes no new evaluation of the port. I had expected this to be the best. |
| BFD with its defaults | 10 to 12 in 10 s | Live |
| **BFD with `min_tx` of 67 minutes and `bfd_remote_dst_mac`** | 1 in 4 s, the first | Live, also with a new device. Chosen. |

With that MAC, Open vSwitch consumes only packets to it. A guest that answers there cuts off only itself.

A new interface is marked before its binding is published, so that a port with flows forwards. If its OpenFlow port still has another port's flows, the mark waits until those are gone. An adoption marks before its bundle. The agent marks at every feature version, so the raise to 5 loses no packet.

**Cost.** One flow for each local port and three static ones, two lookups for the first packet of a datapath flow, and one more transaction and reconfiguration of `ovs-vswitchd` for each new interface, which also logs the session's state. A row that a tool replaces for the same port forwards only once the agent is back.

**Open.** An existing row whose `iface-id` changes keeps its mark. `ovs-vswitchd` does not read that key, so nothing that a flow can test differs: its monitor request names no `external_ids` of an interface. Its JSON-RPC log had neither of two IDs that an interface got, but had a value in `other_config`. Cached datapath flows last until the next revalidation, which the change starts.
