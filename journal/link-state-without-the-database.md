# A port stayed active when its link went down without ovsdb-server

**Found by** reading, as the remainder of [port-active-without-flows.md](port-active-without-flows.md).

**Symptom.** The kernel datapath forwards without `ovsdb-server`. A port whose guest stopped meanwhile stayed `active` until the database returned.

**Cause.** The agent had the link state only from the database or through OpenFlow, and neither answers then.

**Fix.** During an outage the agent reads the states of the ports' devices from the kernel, once a second. An absent device is down. Interfaces that are no kernel devices, such as those of DPDK, keep their last state; the userspace datapath is reported as down anyway.

**Test.** `TestLinkThatGoesDownWithoutTheDatabaseIsNoticed`. As an expected failure it used the dummy datapath, which has no devices; it now uses a veth pair on both real datapaths.
