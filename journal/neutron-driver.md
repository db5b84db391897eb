# The Neutron driver

## Problem

Neutron commits to SQL in many processes, and a driver must bring a second store to the same state. ML2/OVN writes from each API worker after the commit, and has needed revision numbers, a table of written revisions and a periodic repair to cope with reordered, lost and late writes. Two of its races carry over to Holdfast, because a deletion leaves no tombstone: a creation that arrives after its deletion, and an update that arrives after its reversal.

## Who writes

| Option | Why not, or why |
|---|---|
| Write in `postcommit`, with Neutron's `revision_number` in a label | It adds a Holdfast round trip to each request, fails or hangs without a majority, loses the write of a killed worker until a repair, and cannot refuse a late creation. Not built. |
| Poll the whole database | A pass takes 51 to 57 s at 500,000 resources. It remains as the hourly comparison. |
| **Queue the key in the request's transaction; a worker writes the current state** | Chosen. Nothing is lost or ordered wrongly, requests never call Holdfast, and one transaction carries up to 500 resources. It costs a poll every 50 ms. |

A lease alone does not make the single worker safe: one that has lost it, or a write that timed out, can still arrive. So each transaction also puts one empty security group, the fence, with the version that was read before the SQL snapshot. The fence is put even if a round finds no difference. Without that, both races above succeed, because the resource's own version has not changed; `test_delayed_writes_are_refused` replays them.

The fence makes every transaction one of several tenants, so Holdfast admits all of Neutron as one tenant. That is 10,000 units of work a second, against about 5 ports a second from one Neutron worker.

The workers' own writes to SQL are single statements. The first version renewed the lease inside a transaction, so a process that was paused there would have kept the row locked against its successor.

## Finding the changes

Neutron's callbacks miss writes: the `routerports` row is committed without one, and so are the rules that a deleted remote group takes along. The driver therefore listens to the ORM's flushes, maps each row to its resource, and runs the translation on the result before the commit. One function thus rejects a request and computes the intent. One write bypasses the ORM, the disassociation of floating IPs, and has a callback.

## What is rejected

| Question | Decision |
|---|---|
| The IPv6 rules that Neutron adds to a new group | Kept in Neutron and not written. A rule only admits, so omitting one widens nothing. Removing them would leave every old group without IPv6 egress once IPv6 exists. A rule that a caller asks for is rejected. |
| The hypervisors of an external gateway | Those that report the bridge mapping, by rendezvous hashing, so the choice needs no state and `diff` can check it. A least-loaded scheduler would need a table of assignments and a rebalancing step. An unconnected agent keeps its rows, because liveness must not change the intent. |
| Address groups | Meant to be hidden, but Neutron 21 then fails every rule creation with a `KeyError`. They are visible, and a rule that uses one is rejected. |
| A request without a majority | Saved and queued, because refusing all would also block Nova's deletions and the cleanup of Neutron's own multi-step calls. Changes of rules and memberships get 503, because they have no status, and a success would suggest that access has been cut. |
| A hypervisor's tunnel IP | The source address of the agent's connection is wrong wherever management and tunnels have separate networks. The agent reports `--tunnel-ip`, and the driver registers it, so an agent still cannot write intent. |

The translation repeats Holdfast's rules for values, because a dry run in the request would need a majority. It first missed two: a host route for 0.0.0.0/0 beside a gateway, and a zero MAC in a pair. `test_random_records.py` now sends every record that the translation accepts to Holdfast. [Tempest's results](neutron-tempest.md) show which rejections its tests meet.

## Status

Neutron sets a port `DOWN` at each change of its binding, including `migrating_to`, and sends Nova's event at the next change to `ACTIVE`. Letting the status follow `target_state` during a migration gives exactly one event, and needs no state besides the status.

The first version read each queued port with `include_status`. With ports on hosts without an agent it updated about 10 statuses a second while almost idle, so each such read took about 100 ms. The worker now keeps the watch's last report for each port, and reads only the resource, and only if the status would change.

`history_id` looked like a way to notice a restore, but it changes at every election: the driver ran a full comparison after each failover, which also hid any lost change from the fault test. It now compares the fence's version with the last one recorded in SQL, and the test asserts that no comparison ran.

## Measurements

Everything shared 2 cores of a machine with a load average of 30 to 100 on 32 cores. The networks did not have `subnets` and `mtu` yet.

Creating an unbound port, medians of 60 in ms, alternately. The baseline has no mechanism driver and the `router` plugin. The driver adds six indexed statements.

| Round | 1 | 2 | 3 | 4 | 5 | All: median, mean |
|---|---|---|---|---|---|---|
| Driver | 190 | 235 | 261 | 203 | 208 | 212, 224 |
| None | 193 | 245 | 214 | 194 | 217 | 214, 218 |

A second series, with `subnets` and `mtu` and on a busier machine, was stopped after four rounds: 337, 304, 268 and 279 ms with the driver, against 304, 288, 277 and 264. That is 11, 6, -3 and 6% more, and 5% in all. The true cost is probably between the two series.

A full comparison of 60,000 networks, 220,000 ports, 40,000 groups, 160,000 rules and 20,000 routers with 60,000 interfaces, one run each unless there are three figures:

| Variant | Seconds | Note |
|---|---|---|
| First run | 148 | Memberships 64 s, addresses 26 s, garbage collection 15 s |
| At most 900 IDs in a statement | Aborted at 100 | A wrong guess: that MariaDB's conversion of a long `IN` to a subquery caused the scans |
| `ANALYZE TABLE` after the benchmark's bulk load; `gc.freeze` and a higher threshold | 53 | The cause was stale statistics. SQL 32 s, `List` 7.5 s, translation and comparison about 9 s, collection 0.2 s |
| The same with two pages at once | 50 | Not worth the threads. The commit "neutron: compare one page at a time" removes them. |
| The command, with its start | 57, 57, 51 | Two thirds of the SQL time is PyMySQL's decoding. |

## Limits

- The queue is written at roughly 700 resources a second (10,000 in 18.7 s, including 5 s of comparison), because each needs a `Get`. A first load of 500,000 would take about 12 minutes. A `List` by several IDs would remove that.
- One process updates all statuses, through Neutron's `update_port_status`. Its rate was not measured; the time to the plugged event suggests 10 to 20 a second. A region that boots more VMs than that needs the status queue divided among processes.
- A batch with n rejected resources takes n + 1 transactions.
- Nova, PostgreSQL, Galera and releases after Neutron 21 were not run.
