# One tenant's announcements could hide the move of another's virtual IP

**Found** while [one port's ARP flood](arp-flood-of-one-port.md) was fixed, and listed as a known issue.

**Cause.** All messages between agents passed one meter of 500 a second, which ten ports with pairs can exhaust.

**Fix,** at feature version 6. The entry of a virtual prefix names its network's tenant, and has a flow that passes the probes and announcements for that prefix through a meter of that tenant. A meter for each network needed no new entry, but one tenant could then create thousands on a switch. A fixed set, chosen by a hash, would only make collisions rarer. No slot releases such a meter, so the agent deletes it once the switch counts no flow for it.

**Tests.** `TestAnnouncementsOfTwoTenantsHaveSeparateMeters`, which now uses real views and both families, and `TestMeterOfATenantIsDeletedAfterItsLastFlow`. No flood of real packets was measured.

**Cost.** Two static flows, one for each virtual prefix in a view, and a meter for each tenant that has one. The sum of these messages to `ovs-vswitchd` is now bounded by 500 a second for each tenant, and by 50 for each sending port.
