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

**Fix,** at feature version 4. A group may have 256 rules with a remote group that include one direction, protocol and port. A first version limited its distinct remote groups, which also refused the harmless shape with a port for each. A group that has more keeps them and can change, but not grow. `TestRemoteGroupsOfOneGroupAreLimited` shows that.

The limit comes from one run each of 150,000 such rules, about the `entries` quota, on a busy shared machine. The times are the CPU time of the main thread of `ovs-vswitchd`.

| Rules with one match | Put | Delete | Another tenant's change after the delete |
|---|---|---|---|
| 3 | 1.2 s | 1.2 s | 2.8 s |
| 100 | 1.7 s | 2.5 s | 4.0 s |
| 250 | 2.6 s | 3.9 s | 6.2 s |
| 1,000, the first choice | 4.4 s | 12.0 s | 17.5 s |

A limit of 100 would be within what a database's group can need. With 256, a port's 32 groups admit 8,192 remote groups on one port number.

**Not chosen.** An always-true match with another mask for each block of groups would shorten the lists, but every mask is one more subtable in each lookup of all tenants. One flow with all conjunctions would need state for each flow in the pipeline.

**What remains.** A tenant that fills its whole quota with lists at the limit can still exceed 5 s, as the table shows, and port ranges can double its flows. One IP in many remote groups has the same shape, and a limit would need an index of all memberships by address. `TestOneAddressInManyRemoteGroupsHasFewFlowsWithOneMatch` is expected to fail. It counts the flows; their time in Open vSwitch was not measured.
