# What the agent maintains besides flows, and how it reports the rest

## Problem

The first release treated a switch as a flow table. Everything else that forwarding depends on was set once, or left at its default. The tests of this work, run against the binary of `263e271` on Open vSwitch 3.1.0, showed:

| Test | Result with `263e271` |
|---|---|
| A guest on `netdev` sends UDP to its hypervisor's address | A host socket receives it |
| One tenant opens connections, with a conntrack table of 256 entries | It fills all 256, on both datapaths. Now it stops at 4 per port, and the other tenant connects. |
| A 3,000-byte datagram at MTU 1000 | Never arrives in 60 s |
| A held agent on a bridge with `NORMAL` | Adds its Geneve port |
| `adopt --yes` for an unregistered hypervisor | Replaces the table |
| A `tunnel_ip` that the host lacks | `apply --wait` prints "live on 2 affected switches" |
| A stale interface with the same `iface-id` | `verify` prints "2 of 2 switches match" |

## Ownership

The switch code does not know why an agent is held, and should not. It uses one fact: a write has been accepted in this process. Before that it only reads. Adoption, the takeover of an empty bridge and a restart with retained input all begin with such a write.

- The Geneve port follows the flows. In the other order, a `NORMAL` flow floods tunnel packets meanwhile.
- `fail_mode` and the controller precede them, because their change flushes the table. Repairing them always would give bridges that the first release adopted an outage at the upgrade. So they are changed at adoption, or when the table has no flow of ours, and reported otherwise. Whoever changes `fail_mode` has flushed the table, so that drift is repaired.
- A bridge whose `protocols` lacks OpenFlow 1.4 cannot be read without a change. Its flows are counted with `bridge/dump-flows` on the control socket instead.
- One exception: the host filter is also set on a bridge that is merely pinned. Otherwise guests would reach the host after a reboot for as long as no controller answers.

Two wrong guesses. I expected `ofport_request=65000` to take that number from an interface without a request. For a new interface it does not: the port got number 2. A second reconfiguration moves it. And I expected that any column can be rewritten. A transaction that replaced a Geneve port by a `system` port of the same name aborted ovs-vswitchd (`assertion cfg failed in tnl_port_add__`), so a wrong type is now repaired by a deletion and an insertion in two transactions.

## The host's stack

| Option | Why not |
|---|---|
| Sysctls per device (`rp_filter`, `arp_ignore`, `disable_ipv6`) | Several settings, each lost when the device is created again |
| A `tc` ingress filter | Open vSwitch manages the ingress qdisc for policing |
| nftables `netdev` family | Covers every EtherType, but a chain is bound to one device, not to a name |
| **nftables `inet` and `arp`, with a set of names** | Chosen: two atomic tables for any number of devices |

Only the last was built; the others were rejected by reading. Drift is detected by the ruleset's generation number, one netlink request per second, instead of by parsing rules back. Any foreign transaction causes one rewrite. The first version lacked the set's byte order; it filtered correctly, but the test could not find the names in `nft list ruleset`.

The filter and the address check run in the network namespace of ovs-vswitchd, found by `SO_PEERCRED`. A test agent outside that namespace would otherwise write the test machine's ruleset.

## Connection limits

The second release gave each port a fixed part of the table. [connection-limits.md](connection-limits.md) has that design, why it failed, and its replacement.

## Reporting

Health rides on the probe, and is absent when there is nothing to say. A query per `trace` would have put load from readers on agents. Ports without a usable interface are a bitmap of slots, 7.5 KB at worst. The agent hands its requirements to the switch before it writes a change, and they are judged against the last observation without I/O. So the probe that confirms a version already carries the problem that this version causes; an asynchronous check would let the first `apply --wait` with a wrong `tunnel_ip` pass.

Problems have scopes because a single flag would make `--wait` useless: one VM with its link down would fail every tenant's write on that hypervisor.
