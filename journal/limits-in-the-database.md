# A zone limit in the database disabled the agent's limits

**Found by** reading: [connection-limits.md](connection-limits.md) listed it as a limit.

**Symptom.** From Open vSwitch 3.3, one `ovs-vsctl set-zone-limit`, for any zone, left every tenant unlimited. The agent only reported it.

**Cause.** `ovs-vswitchd` refuses `dpctl/ct-set-limits` while the database has any limit (`ct_zones_reconfigure`).

**Fix.** After that refusal, the agent writes its limits as rows of `CT_Zone`, marked in `external_ids`. It removes the rows of departed ports with each write, and all but the fixed limits when it stops. A row with a timeout policy loses only its limit. A new zone then gets its limit up to 100 ms after its flows, so the userspace datapath's counts no longer show that a zone is empty, and such zones are flushed.

**Tests.** `TestZoneLimitInDatabaseDisablesNoLimitOfTheAgent` needs Open vSwitch 3.3, and passed on a build of 3.6.4 with the dummy datapath; CI has 3.1 and skips it. `TestLimitsInTheDatabaseLeaveTheOperatorsRows` runs everywhere, on a converted schema. It replaces `TestZoneLimitInDatabaseIsNamed`, which expected the report.

**Cost.** Only on such hosts: a database transaction and a reconfiguration of all bridges for each change of limits, up to ten a second during a flood. That was not timed. After a crash the rows outlast a reboot, until the agent runs again.
