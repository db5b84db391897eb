# Conntrack flushes delayed changes

**Found by** an independent tester, a model.

**Symptom.** With 1,000,000 entries on `netdev`, 200 new ports took 8 to 11 s, and other tenants' traffic paused for up to 2.8 s.

**Cause.** The agent flushed each zone that got or lost a port, within the write. Open vSwitch walks the whole table for each zone, on the thread that forwards.

**Fix.** While the walks of a write visit at most 100,000 entries, nothing has changed. Above that:

- A zone without a recorded owner is not flushed. Only another program can have used it, and its entries lack the ports' `ct_mark`.
- On `netdev`, a zone whose count is 0 is not flushed. The datapath counts only under a limit, so the agent now sets one before the zone's first flow.
- Zones of deleted ports are flushed in the background, one walk every 500 ms, or before their reuse. The file of owners remembers them.
- On the kernel datapath, the agent deletes the entries of all zones in one netlink dump.

The 200 ports then took 0.1 s, and the longest gap was 0.07 s, in one run.

**Tests.** `TestEmptyZonesCostNoWalkOfALargeTable`, `TestZonesOfDeletedPortsAreFlushedLaterButBeforeTheirReuse`, and `TestLargeKernelTableIsFlushedInOneWalk`.

**Cost.** A few more commands on the control socket for a write that changes ports. A deleted port's entries occupy a large table for longer.

**Left open.** On `netdev`, a write that gives many zones with entries to new owners still waits for a walk per zone, 40 to 55 ms at 1,000,000 entries.
The switch now forwards between them. Skipping those flushes would rest a change of tenant on the 16-bit owner hash alone, and writing the ports
later would report a version that the table lacks. One listing of the table, followed by deletions of single entries, was measured and rejected: at 1,000,000 entries on the dummy datapath
it took 3.4 s, on the thread that forwards, against 0.08 s for a flush. Version 3.1 has no other command that covers several zones in one walk, and an address without an owner has no hash at all. A fix needs the zone's tenant in each entry's `ct_label`, compared in table 21. `TestReuseOfManyBusyZonesCostsFewWalks` is an expected failure.
