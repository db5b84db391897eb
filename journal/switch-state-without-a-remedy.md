# Three bugs in state that Open vSwitch keeps or loses

**Found by** reading, by a model. Each was reproduced on the userspace datapath of Open vSwitch 3.1, and is open. The options were rejected by reading its source, not by experiment.

## A reused interface name gets the packets of its former port

While the agent is down, one transaction deletes an interface and adds one of that name with another `iface-id`, as libvirt does with a leftover `vnet0`. An independent tester, a model, found this too. Open vSwitch keeps the OpenFlow port number, so the former port's flows apply to the new VM. An `ofport_request` for a used number has the same effect. Otherwise `alloc_ofp_port` counts upward, and avoids a freed number for an hour.

No flow can match an `iface-id`, and only the agent changes flows. Flows that expire without it would break P4. A number that the agent requests does not help, because the new row inherits it by its name.

`TestReusedInterfaceNameGetsNoPacketOfItsFormerPortWithoutAnAgent` is an expected failure.

## A queued fragment survives the flush of its zone

Both datapaths queue fragments by zone, for 15 s (`netdev`) or 30 s (the kernel's default), and a conntrack flush leaves that queue. A port that changes its tenant keeps its zone. A fragment of the former tenant then completed a datagram of the new one with the same addresses and IP ID, and the guest for which it was meant received both.

Another port rarely gets the zone that soon: slots are allocated in rotation, so it takes about 60,000 bindings on one hypervisor, or an adoption. No command empties the queue, and a write that waits for it would break P1. A new slot for such a port would fix the first case, but changes the replicated state machine, and was not tried.

`TestQueuedFragmentDoesNotFollowAPortToAnotherTenant` is an expected failure.

## A restart of `ovs-vswitchd` loses the connections on `netdev`

Its conntrack table is in that process. Afterwards the sender of a connection's next packet counts as its opener, so a download by a guest with only an egress rule stalls. An independent tester, a model, also showed that a deleted ingress rule then cuts nothing. The agent could install a saved copy as it does after a move, but one listing [takes 3.4 s](zone-flush-delay.md) at 1,000,000 entries on the thread that forwards, and a copy lacks the newest connections.

`TestDownloadSurvivesARestartOfTheUserspaceDatapath` is an expected failure.
