# Guest networking

## Problem

A VM got no address, its gateway answered no ping, and a reused IP was unreachable for 35 s. Flows cannot build a DHCP reply or an ICMP error.

## Decisions

**The agent answers from the view, and keeps no copy.** For each packet it reads the local ports and one small partition. An index that follows each delta would have put work on the main job's path. The options of a network are in a partition of their own, which only the hypervisors of its ports hold, and not those that merely route to it.

**Meters, not a token bucket in the agent.** `ovs-vswitchd` has one short queue for each connection, so a limit behind it would let one VM's flood drop its neighbors' requests. A meter for each port costs one flow and one round trip when the port arrives. Meters shared by a hash of the slot would need no deletion, but two ports would share one on many hosts.

**Router pings need no new entry.** A flow for each interface would have added about 1% to every table. A router's address is a neighbor without an owner, so the existing owner lookup finds it.

**Announcements come from the switch's writes,** not from deltas: a new interface makes the agent synchronize the whole table, and that path has no delta. Announcing every new neighbor would send a new port one packet for each port of its network, so the agent remembers deleted flows and announces only a changed one. In `TestGuestsBoot` the guest had the new MAC 6 ms after the submission (one run, userspace datapath).

**The DHCP flow does not match the source port.** That would unwildcard it for every UDP packet of the network, and give each connection a datapath flow.

**New protocols use a free bit of the rule's key.** A number, or an ICMP type and code, takes the bits of the port range, so a rule is still one 16-byte entry and old entries are unchanged.
