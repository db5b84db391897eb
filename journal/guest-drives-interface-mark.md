# A guest drove the BFD session of its interface mark

**Found by** an independent tester (a model). The guest of a disabled port sent BFD packets to `02:48:46:00:00:42`. 5,000 a second added 1.5 GB an hour to the log of `ovs-vswitchd`, and each change of state started a revalidation of the whole cache.

**Cause.** The [mark](interface-marks.md) is a real session, and its `bfd_remote_dst_mac` was a constant. Open vSwitch gives a session its packets before table 0, so no flow or meter applied.

**Fix,** in the agent and so at every feature version. The MAC is 46 bits of a hash of the row's UUID. The switch never sends it, and a wrong guess is an ordinary packet. The agent replaces the former mark on every interface that has it. The session stays down meanwhile, so no packet is lost. `check_tnl_key` was no option, because a guest's packets have the tunnel ID 0 that it requires.

By the source of `process_special`, Open vSwitch takes CFM, LACP and LLDP frames only from a port on which the operator has configured them, and STP only on a bridge that enables it, which the agent undoes.

**Tests.** `TestNoFrameOfAGuestIsHandledBeforeTable0` and `TestPublicMarkIsReplacedAlsoWithoutAnInterfaceID`. The tester's 10 s of packets now add 315 bytes to the log instead of 4.35 MB, and start no revalidation instead of 2,000.

**Cost.** One transaction of the database when an upgraded agent starts.
