# A port was active while it could not forward

**Found by** an independent tester, a model, in three forms.

| Symptom | Cause | Fix |
|---|---|---|
| `holdfast wait` returned up to 244 ms before the flows of a newly plugged interface existed, and 3 s before at 300,000 flows | The health came from the database, and the flows followed separately | A port is unusable until the agent has written the table with its present interface, and again after `ovs-vswitchd` has lost the table |
| Without `ovsdb-server`, `netdev` forwarded nothing, but `wait` or `trace` succeeded for 34 s; `status` then named `ovs-vswitchd` | `ovs-vswitchd` skips its main loop without its database lock, and still answers `version`. The maintenance pass then blocked in an OpenFlow request. | The database's follower reports the outage itself, with scope `switch` for `netdev`. It lasts until `ovs-vswitchd` has reconnected. The maintenance pass sends no OpenFlow request meanwhile. |
| After a restart of `ovsdb-server`, a down port was active, and another was bound to its stale interface and back | `link_state` is ephemeral, and an empty value counted as up | The last known state stands in. Without one, the bindings are incomplete and the port is unusable. |

A paused `ovsdb-server` blocked the agent's probe for ever. It is now reported after 5 s. A second tester showed that a link that went down
meanwhile stayed active, so the agent then reads the link states over OpenFlow.

**Tests.** `port_state_test.go` in `internal/vswitch/ovs` and in `internal/testbed/ovscluster`, and `TestBindingsCountAsInstalledOnlyAfterTheirWrite`.

**Cost.** A port becomes active one write later. [link-state-without-the-database.md](link-state-without-the-database.md) covers the kernel datapath, which forwards during the outage.
