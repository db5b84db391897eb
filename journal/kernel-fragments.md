# Fragments on the kernel datapath

**Found by** an independent tester, a model. Both bugs are open, and no code was tried.

**One queue for all tenants.** 4,000 first fragments from one port stopped another tenant's fragmented pings for 20 s. Conntrack reassembles in one queue for the whole host: 4 MiB for 30 s in the kernel, and 1,000 fragments in the userspace datapath. About 60 packets a second keep it full, so no meter tells an attack from ordinary traffic. A larger queue or a shorter timeout would change the host's own settings, and only raise that rate. Without reassembly, rules could not see the ports of later fragments. `TestIncompleteDatagramsOfOneTenantDropNoFragmentOfAnother` is expected to fail.

**A reassembled datagram that leaves through `ovs-vswitchd`.** A router's echo reply needs the slow path, and a datagram that waits for its next hop returns from the agent. The size of the fragments is lost there: in Open vSwitch 3.1.0, `dpif_execute_helper_cb` sets `execute.mtu` to 0, and a packet-in has no such field. So the kernel then drops the oversized packet. The agent could fragment both itself, but knows no MTU unless the network's `dhcp` has one, and small fragments would let each port cause thousands of packet-outs a second on the main thread of `ovs-vswitchd`. `TestKernelDatapathAnswersAFragmentedPingOfARouter` is expected to fail.
