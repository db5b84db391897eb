# Two bugs in state that Open vSwitch keeps or loses

**Found by** reading, by a model. Each was reproduced on the userspace datapath of Open vSwitch 3.1, and the second is open. A third one, [queued fragments](queued-fragment.md), is partly fixed.

## A reused interface name gets the packets of its former port

While the agent is down, one transaction deletes an interface and adds one of that name with another `iface-id`, as libvirt does with a leftover `vnet0`. An independent tester, a model, found this too. Open vSwitch keeps the OpenFlow port number, so the former port's flows apply to the new VM. An `ofport_request` for a used number has the same effect. Otherwise `alloc_ofp_port` counts upward, and avoids a freed number for an hour.

No flow can match an `iface-id`, and only the agent changes flows. Flows that expire without it would break P4. Two options were tried on the userspace datapath, with real packets and the agent killed, by `ovs-vsctl` and `ovs-ofctl`:

| Option | Result |
|---|---|
| The agent sets `ofport_request` | Failed. The new row has no request, but kept number 100 by its name. |
| The agent sets `bfd:enable` on each bound interface. Without a peer the port is then not live, although it forwards. Flows test that with `bundle_load`, and drop if it is live, as a new row is. | It blocked the packets to the new row in 3 of 3 replacements, and passed those to the marked one. But the guest received 10 to 12 frames in each 10 s without traffic. |

The second shows that a flow can depend on a row, so a fix is possible in principle. It was not built. Every guest would get a BFD packet each second, and by the source Open vSwitch would consume the guest's own BFD unless that is configured too. Each port's first packet would wait for a database write, any tool that rewrites the row would cut off its guest while the agent is down, and so would a guest that answers BFD. Cached flows also outlive the replacement until they are revalidated.

It was [built later](interface-marks.md), without most of those costs.

## A restart of `ovs-vswitchd` loses the connections on `netdev`

Its conntrack table is in that process. Afterwards the sender of a connection's next packet counts as its opener, so a download by a guest with only an egress rule stalls. An independent tester, a model, also showed that a deleted ingress rule then cuts nothing. No code was tried. The agent could install a saved copy as it does after a move, but one listing [takes 3.4 s](zone-flush-delay.md) at 1,000,000 entries on the thread that forwards, and a copy lacks the newest connections.

`TestDownloadSurvivesARestartOfTheUserspaceDatapath` is an expected failure.
