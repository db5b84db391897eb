# A transfer packet at the end of a migration made resets invalid

**Found by** a CI run: in `TestKernelDatapath/YoungConnectionsMigrate`, one aborted connection got no reset for 30 s. The [earlier fix](young-connections-in-a-migration.md#resets-were-dropped-after-a-migration) was incomplete.

**Cause.** A transfer packet sets its entry's highest acknowledgment to 1, and Linux then finds half of all resets invalid. The target's agent cleared that state for the last time when its view ended the migration. But the source sends until it has that change too, and the target's datapath commits those packets until the write is done and `ovs-vswitchd` has revalidated its cached flows. Real segments are outside such an entry's window, so they never correct it.

**Fix.** The target's agent clears the state again after 1, 2, 4 and so on up to 64 s. It skips entries that have seen a SYN with the window scale option.

A transfer packet outside the window would set no such state. By the kernel's source, it would also leave the entry with the timeout of 300 s, so that was not tried.

| In QEMU, with Linux 6.1 | Connections without a reset, before | After |
|---|---|---|
| No fault, 30 to 300 connections in each of 16 migrations | 0 of 2,520 | Not run |
| The revalidator threads have `SCHED_IDLE`, 8 migrations | 238 of 1,800 | 0 of 1,800 |
| The target's `ovs-vswitchd` stops for 0.7 s at the end, 6 migrations | 292 of 1,800 | 0 of 1,800 |

Each of those connections had `IP_CT_TCP_FLAG_MAXACK_SET` in the target's entry. The CI run left no such dump.

**Tests.** `TestKernelDatapath/YoungConnectionsMigrate` now passes a transfer packet of each connection through the target's zone after the migration, and fails without the fix. `TestZoneIsRepairedAtDoublingIntervalsAfterItsLastTransfer` covers the schedule.

**Cost.** Seven more walks of the kernel's conntrack table after a port has arrived, and at most one a second while it arrives, with at most a fifth of a core.

**Limits.** A reset between a late packet and the next repair is dropped; the other end gets a new one when it next sends. A restarted agent begins the schedule again, for the zones in `repairs-BRIDGE.json` in its runtime directory. The userspace datapath has no such state.
