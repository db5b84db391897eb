# Broadcasts that grew with the cloud

**Found by** an independent tester, a model. With 60,000 public addresses, the announcements of one per address in 64 s exceeded the meter of 500/s, and a third to a half of the gateway's moves were missed. A neighbor that was used once was asked by broadcast every 30 s for ever.

## Announcements

They keep a MAC in the tables of physical switches. Without them, traffic to a silent address is flooded.

| Option | Result, by reasoning |
|---|---|
| Stop after the first minute | A router's ARP entry can outlast the MAC tables by hours, so scans of silent addresses reach every hypervisor. |
| A frame to its own MAC | Only the first switch learns from it. |
| Scale the interval by the number of addresses in use | A hypervisor with only floating IPs does not have that number. |
| **Unicast to the next hops every 64 s, and broadcasts at an interval that follows the size of the CIDRs** | Chosen. At most 16 broadcasts/s for any size, and networks up to a /22 are unchanged. |

The agent learns a next hop's MAC from any ARP packet of it, so this adds no request. **Cost:** in a large network, a path from another physical machine to a silent address can age out, and is then flooded until the address answers.

The first announcements of a fleet that starts are still a burst. An agent therefore puts `0e:4a:00:00:00:00` into their target field, and from feature version 5 such frames have a meter of their own. A match on the source MAC would have missed the ports of the network's own tenant.

## Neighbors

An idle timeout in the flow would also expire it while the agent is down. The agent instead reads the packet counters in the dump that it already makes every 5 s. It confirms by unicast, broadcasts only for a silent neighbor in use, and never expires a next hop for being idle. **Cost:** a move without an announcement is found after 31 s instead of 30 s.

A next hop outside the CIDR of every local floating IP is also asked without a sender IP.
