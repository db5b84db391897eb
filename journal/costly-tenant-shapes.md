# One tenant could stall a hypervisor within its quota

**Found by** an independent tester, a model.

## Address pairs starved DHCP

**Symptom.** With 400 ports of 255 pairs each, four VRRP packets stopped DHCP for all tenants, also after a restart, and the agent grew to 2.9 GiB. ARP below the meter's rate did the same.

**Cause.** The meters bound packets, not their cost. Each packet scanned its network's partition twice, the VRRP peers were the product of two lists of pairs, and one queue served all ports in order.

**Fix,** at every feature version. A network's partition becomes a sorted index, in which the peers are found by prefix and the search stops at 32. Once a tick has read 100,000 records, large indexes are reused until the next one. The queue serves the source that has used the least time, and a frame for many ports is one message.

**Tests.** `TestWorkOfATickDoesNotGrowWithItsPackets`, `TestVRRPPeersNeedNoProductOfPairs` and `TestFloodOfOneSourceDelaysNoOther`.

**Cost.** Under such a load, answers about a partition of 256 or more entries can be up to 1 s old. With more than 32 peers, others may be chosen than before.

## Remote groups blocked ovs-vswitchd

**Symptom.** 30,000 rules of one group that differed only in `remote_group` stopped `ovs-vswitchd` for 7 s, and 59,000 for over 60 s.

**Cause.** They are flows with one match and many priorities. Open vSwitch keeps those in a linked list.

One IP in many remote groups has the same shape.

**First fix, removed.** A limit of 256 such rules in a group did not cover the members, refused the export of an upgraded cluster, and still delayed another tenant by 6.2 s when a whole quota was at the limit.

**Fix,** at feature version 4. The clauses of each block of 64 group indexes match another mask of register bits that are always 0, so no list is longer than 64. All blocks use the same 64 priorities: the lookup of a conjunction visits every matching list once for each priority, which would otherwise be quadratic too.

Each figure is one run on a busy shared machine: another tenant's change after the put or the delete of the port, whichever was slower.

| Flows | Block of 32 | 64 | 128 |
|---|---|---|---|
| 117,000 rules in three lists, about the `entries` quota | 2.7 s | 2.7 s | 3.3 s, and 5.9 s on two cores |
| 59,000 rules in one list | | | 2.3 s; 1.4 s with a port for each |
| 40,000 rules and 40,000 members with one IP | | | 2.2 s |

**Tests.** `TestOneAddressInManyRemoteGroupsHasFewFlowsWithOneMatch`, `TestRemoteGroupsOfAllBlocksAdmitOnlyTheirMembers` with real packets across the raise, and `TestNewClusterAcceptsTheRulesOfAnUpgradedOne`.

**Cost.** Each mask is a subtable in the rule lookups of all tenants on that switch. With a tenant that had made about 9,000 of them, `ofproto/trace` of another tenant's packet took 0.40 ms of CPU instead of 0.35 ms. The raise replaces the flows of groups with an index from 64 on, and derives every rule's entries. Nothing protects a cluster before the raise.

**Not chosen.** One flow with all conjunctions would need state for each flow in the pipeline.
