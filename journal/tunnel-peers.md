# Flows that depend on the feature version, and tunnel input

## Problem

Table 0 admitted any IPv4 packet from the Geneve port. Anything that could reach UDP port 6081 on any address of a host could inject packets with a forged inner source into any network. The fix changes flows, and a running cluster must keep the tables of the first release until its feature version rises.

## How flows follow the feature version

| Option | Why not |
|---|---|
| Send the version in `SnapshotBegin` and `Delta`, and give `Compile` a mode | A second input beside the entries: the digest does not cover it, the retained input needs a new format, and `Diff` cannot express a change of mode. |
| Only add flows that outrank the old ones | Every table would keep six dead flows for ever. |
| **The version selects the entries** | Chosen. |

At version 2 a view has five more entry kinds, and a neighbor has an owner. The agent knows no version, so restarts, patches, digests and `verify` needed no change. The one exception to "an entry only adds flows" is that an `entry.Host` removes six static flows.

The state machine reports a raise as a change of every hypervisor, router and port to itself, with two feature versions. Views and the checker derive it like any transaction. At Nalora's size that took 1.6 s, of which 1.26 s was deriving and sorting: a raise changes both ends of a port's records, so cancelling equal ends removed nothing. Cancelling equal pairs brings the whole raise to 0.52 s, with 0.12 s under the hub's lock. These were separate runs on a busy machine.

Only three of the 16 four-bit entry kinds were free, so kind 15 now introduces 16 more. `Diff` of three added entries took 39 to 41 ns before and 40 to 43 ns after, and of three replaced entries 137 to 143 ns and 129 to 151 ns, in three alternating runs.

## Who may send

Flows per switch, counted on generated addresses, for 4,000 and 40,000 hypervisors:

| Design | Consecutive | Racks of 40 in a /24 | With 5% unused | No two adjacent |
|---|---|---|---|---|
| A flow per hypervisor | 4,000 / 40,000 | the same | the same | the same |
| A flow per occupied /27 that loads a bitmap, and 32 flows that test a bit | 158 / 1,283 | 232 / 2,032 | 242 / 2,139 | 282 / 2,532 |
| **A flow per maximal prefix** | 17 / 20 | 500 / 5,000 | 938 / 9,589 | 4,000 / 40,000 |

- A flow per hypervisor adds 1.6 billion flows to a simulated fleet of 40,000, or 61 GB at 38 B each, before the agents' entries.
- Admitting only the hypervisors in a switch's own view saves little: 40 sampled switches of Nalora had 3,344 peers each. It also needs a reference count on the path of every port change.
- A reverse-path check of the inner source needs no flow per peer and is stricter. It would drop a migrated port's packets until each receiver has the update, and needs a reverse route lookup for routed packets.
- Bitmaps are smaller than prefixes for racks, by a factor of 2 to 4. I chose prefixes because an operator can read `tun_src=10.1.2.16/28`, and 900 flows are 3% of a table. **Bitmaps are the next step if a fleet's addresses are scattered.** The benchmark's addresses are consecutive, which is the best case, so its figures do not show this cost.

The prefixes are one partition that every view has. The Store merges and splits them like a buddy allocator; `Compute` and the checker each cover the sorted addresses in another way. A port change touches none of it. A change of a hypervisor reaches every switch.

## The destination and the source

`options:local_ip=ADDRESS` would put intent into OVSDB, outside the atomic batch. A match on `tun_dst` does not. Checking sources also makes the sender's choice of source matter, since a host with two addresses may prefer the other one. So flows set `tun_src`, and the port has the constant `local_ip=flow`. The userspace datapath refuses a source without a local route, which broke the tests on the dummy datapath; they leave the option out, and tests on `netdev` and on the kernel cover it.
