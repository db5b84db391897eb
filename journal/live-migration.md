# Live migration and shared networks

## Problem

A migrated guest lost its packets until the API call that changed its hypervisor. Its connections did not move, so one that it had opened and on which it only received stalled for good.

## Traffic

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Switch at the guest's announcement, with a learned flow | Every sender's agent must hear of it. The loss is their latency, and unbounded if one is down. |
| The source forwards to the target | When the migration ends, the source stops forwarding before the slowest sender has its change. |
| **Senders send to both hypervisors** | Chosen. No switch needs to know when the guest moves. It doubles the port's inbound traffic for that time. |

In `TestLiveMigration`, with the leader killed just before the move, a stream of one packet per millisecond to the guest lost 1 of 432 packets and one from it 0 of 1,177 (userspace datapath, a guest that is a namespace with a link to each hypervisor). Two later runs each lost one packet in all. On the kernel datapath, under emulation and with one controller that stayed up, they lost 0 and 8.

A QEMU guest kept a TCP connection through its floating IP during a real migration. The longest exchange took 61, 89 and 103 ms in three runs, which includes the guest's own pause; that was not measured apart.

## Connections

| Option | Why not |
|---|---|
| Mirror the guest's packets into the target's conntrack | It misses idle connections, and doubles the outbound traffic too. |
| Admit a packet in the middle of a connection by the rules of either direction | It weakens the rules, and must stay on for as long as any connection is idle. |
| Insert entries with netlink | The userspace datapath has no such call, and the agents have no channel to each other. |
| **The source's agent sends two packets for each entry, which the target's flows commit** | Chosen. It needs no agent on the target, except to turn off the userspace datapath's sequence check. |

The packets carry the entry's `ct_mark` in their destination MAC, so a connection of a former owner stays dead. The commit is forced, because the copy of a reply may already have created the entry in the wrong direction.

The target's slot is kept when it becomes the port's hypervisor, since the slot is the conntrack zone. A large transaction with a migrating port is not speculated: a plan can allocate only one slot for each port again.

## Provider networks

Copies through Geneve would not fit a provider network's MTU, so there the physical switches follow the guest. That works only if nothing else sends from the guest's MAC: while it migrates, the agents do not announce it, and the switches answer ARP from other source MACs. Passing the requests to the guest instead would have needed a flow for each of its IPs, to check the replies.

## Shared networks

The budgets bound a change's fan-out by its tenant's number of ports, and a speculation conflicts by tenant. Both assumed that no reference crosses tenants. A port in another tenant's network now counts in the usage of both, which restores the two assumptions with no new mechanism. The price is that other tenants' ports use up the quota of the network's tenant.
