# Instance metadata

## Problem

A stock cloud image gets its key and user data by HTTP from a link-local address. Nova's API believes the headers `X-Instance-ID` and `X-Tenant-ID` if the first is signed, so something on the hypervisor must know which port asked. Tenants' addresses overlap, and the request must work before any router or rule exists.

## Options for the path

| Option | Why not, or why |
|---|---|
| A namespace and a proxy for each network, as Neutron's OVN agent has | The setup follows the port's binding, which is the cause of the boot race in Neutron's bug 2036118. A host would have dozens of namespaces. Not built. |
| Conntrack NAT to one interface | The entries count toward the port's limit, and outlive the port. Not built. |
| A TCP stack in the agent, behind packet-in messages | Every segment passes the main thread of `ovs-vswitchd`. Not built. |
| **Stateless translation to one veth pair** | Two flows for each IP and three for each port, written in the port's own batch. Nothing is set up per port or network. |

The flows are in tables 0 and 10, and match the slot or the input port. So no other packet gets a lookup, and a network without metadata has no flow for it, not even a static one.

## Who asked

The translated source is `240.0.0.0/4`, the slot, and 12 bits of a hash of the port's owner, its instance and the IP's index. With the slot alone, the proxy's table and the switch would have to change at the same instant. With the hash, an answer for a former port matches no flow. For the one successor in 4,096 with the same hash, the proxy gets its table before the batch, and resets each connection whose address has changed hands.

A closed socket goes on retransmitting. The proxy therefore keeps a connection until the guest has acknowledged everything, and resets it after 10 s. That also keeps unread responses within the port's limit of connections.

The names travel in the view, 11 bytes to an entry, and only to the port's own hypervisors: 7 entries for a UUID and a Keystone project. The interface's `external_ids` were no alternative, because they lack the tenant. The port holds a copy of its network's setting, so changing that rewrites the network's ports.

Nova looks at `X-Metadata-Provider` before the instance's headers, so the proxy copies three of the guest's headers and removes the rest.

## IPv6

The address is `fe80::` followed by the IPv4 one, as in Neutron, so it needs no field. A guest uses a link-local source, which need not follow from its MAC. A flow for the EUI-64 address alone would have failed with NetworkManager's default, so the switch replaces only the prefix, by one that holds the slot and the hash. That takes four flows for a port with IPv6. The agent answers the solicitation, which no flow can on the kernel datapath.

## What failed

- **A killed agent's guest got "connection refused".** The kernel removes a namespace some milliseconds after its last process, and answers each SYN with a reset meanwhile. An nftables rule that dropped those resets still failed on a loaded machine, probably because the kernel removes a namespace's hooks before its devices. Now only the packets of the listener's sockets, which have a mark, have a usable route. The guest's retransmission then reaches the next agent, after 1 s in the test. Of 2,500 connection attempts in the 50 ms after 25 kills, the rule let 12 be refused, and the mark none.
- **The migration test lost one request for 30 s.** I suspected the flood. It was the test guest's own Linux bridge, which had learned the service's MAC on its former link.

## Limits

A connection does not move with the guest, and so the proxy closes each after one request.

## A device that outlives the agent

The first veth pair ended with the agent. On the userspace datapath that cost tunnel packets, because `ovs-vswitchd` empties and reloads its route table after any link event. A stream of about 1,000 packets per second lost 49 to 63 in 40 restarts, none without `--metadata-url`, and 13 when an unrelated veth pair was created and deleted 40 times. A static route from `ovs/route/add` did not help.

| Option | Result |
|---|---|
| A permanent pair with an ipvlan or macvlan child in the proxy's namespace | Not built. The test kernel has no ipvlan, and I expect an event for the lower device whenever a child comes or goes. |
| A namespace that a bind mount keeps | Not built. The service has private mounts, which end with it. |
| **A permanent pair, and the agent copies frames to a tap device in the namespace** | Chosen. A restart changes no device of the host, and eight of them lost no packet. |

The copying ends with the process, so a dying namespace can refuse no connection, and the listener's mark is gone. The price is that a request which is open when the agent is killed gets no reset, and waits for the guest's timeout.

The next agent now sends that reset:

| Option | Result |
|---|---|
| Withhold the ACK of a request until its response, so that the guest retransmits it | Not built. A request above the initial window would stall, and an interrupted response is not covered. |
| A kernel path from the namespace to the pair, for the resets of the closing sockets | Not built. The dying namespace would refuse connections again. |
| **An empty file for each open connection in the runtime directory. The next agent connects to each from port 80.** | Chosen. The guest answers the SYN with an ACK, and the kernel resets the connection with that sequence number. |

`TestNextAgentResetsTheOpenMetadataRequests` covers both families. A connection that the kernel has established and the proxy has not yet accepted has no file.
