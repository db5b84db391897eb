# A guest with thousands of connections lost the idle ones after a migration

**Found by** an independent tester, a model. Of 5,000 idle TCP connections, all stalled 35 s after a migration of 5 s on the userspace datapath, as did 500 of 500 after 310 s on the kernel's, in QEMU.

**Cause.** One packet in each direction leaves an entry with the short timeout in both trackers. Only the next pass gave it the long one, and that began after four times the duration of the first, when the migration had ended.

| Step, each with those above it | Stalled, of 5,000, on the userspace datapath |
|---|---|
| A third packet, in the original direction | 636 |
| The pause counts only the table's walks, not the sending | 300; 334 |
| Three rounds over all connections, because the datapath regroups a batch by flow. The migration ended before the last round. | 5,000; 2,882 |
| Instead, three rounds for each group of 64. The last group was smaller than a batch. | 8; 1; 0 |
| Groups of equal size, at least 64 | 0; 0; 0 |

**Cost.** Half as many packets again, and the source's agent sends without a pause while connections are due. The kernel datapath's case was not repeated.

**Test.** `TestOnePassEstablishesConnectionsAndDelaysNoRepetition`.
