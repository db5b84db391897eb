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
| The hypervisors of an external gateway | Those that report the bridge mapping, by a hash, so the choice needs no state and `diff` can check it. A least-loaded scheduler would need a table of assignments and a rebalancing step. An unconnected agent keeps its rows, because liveness must not change the intent. |
| Address groups | Meant to be hidden, but Neutron 21 then fails every rule creation with a `KeyError`. They are visible, and a rule that uses one is rejected. |
| A request without a majority | Saved and queued, because refusing all would also block Nova's deletions and the cleanup of Neutron's own multi-step calls. Changes of rules, memberships and pairs get 503, because they have no status, and a success would suggest that access has been cut. |
| A hypervisor's tunnel IP | The source address of the agent's connection is wrong wherever management and tunnels have separate networks. The agent reports `--tunnel-ip`, and the driver registers it, so an agent still cannot write intent. |

The translation repeats Holdfast's rules for values, because a dry run in the request would need a majority. It first missed two: a host route for 0.0.0.0/0 beside a gateway, and a zero MAC in a pair. `test_random_records.py` now sends every record that the translation accepts to Holdfast. [Tempest's results](neutron-tempest.md) show which rejections its tests meet.

### Every writable attribute

A second pass compared each writable attribute of the visible extensions with the translation, and each of Holdfast's conflicts with the validation.

| Finding | Now |
|---|---|
| `qos_policy_id` on the port of a router or floating IP was ignored | Rejected |
| `admin_state_up` of an external network, or of a floating IP's own port, did not stop the floating IP | It is written without its port |
| The IPv6 protocol `hopopt` has the number 0, and so admitted everything | Rejected |
| A service plugin that was named by its class, or unknown, passed the list of refused ones; `qos` without its extension driver discarded policies | A list of accepted plugins; the start fails |
| Only Holdfast rejected: a floating IP on a router's port, or on a next hop of its network; two on one fixed IP; routes within 169.254.0.0/16 or through the router's own address; subnets that contain 127.0.0.0/8 | Rejected before the commit |

### Concurrent requests

Two requests could each pass on their own snapshot, and together attach two routers to one network. Holdfast then rejected one for ever, which is drift.

| Option | Why not, or why |
|---|---|
| Raise Neutron's `revision_number` of what was validated | Callers see it: a response would be outdated at once, and `If-Match` would fail. Not built. |
| Validate with `SELECT ... FOR UPDATE` | Every statement of the reader would need a second form, and would lock gaps. Not built. |
| **Compare and raise a version in one of 4,096 rows, chosen by a hash of the ID** | Chosen. The loser gets Neutron's own retry. An ordinary port takes no lock unless it has a floating IP, and an external network is locked by address, so its floating IPs do not serialize. |

`tests/stress` sends random requests from five clients about some 50 resources. Each round has one fault: a killed or paused leader, a lost majority, killed or paused workers, or delayed and lost writes. It then requires no rejected write, no drift and the right statuses. STRESS_RESULT The responses with status 500 came from Neutron itself: a bulk creation in a SLAAC subnet, and bindings that raced with other changes of their port.

## Status

Neutron sets a port `DOWN` at each change of its binding, including `migrating_to`, and sends Nova's event at the next change to `ACTIVE`. Letting the status follow `target_state` during a migration gives exactly one event, and needs no state besides the status.

The first version read each queued port with `include_status`. With ports on hosts without an agent it updated about 10 statuses a second while almost idle, so each such read took about 100 ms. The worker now keeps the watch's last report for each port, and reads only the resource, and only if the status would change.

Statuses then went through Neutron's `update_port_status`, at 13.5 a second. It loads the port and its network through the ORM, and its callbacks load the port again for agents that do not exist here. The driver now writes 500 statuses in one transaction, on the condition that each `revision_number` is unchanged, and checks their reports with one `BatchGet`, a method that was added for this. Dividing the queue among processes was the other option, and would have needed 140 cores for the same rate. The two changes were measured only together; with one `Get` each, the rate could not exceed the 700 a second of the earlier queue.

Bypassing the ORM also bypasses Neutron's notifier, which kept its events in memory and gave up after 1 s. They are now a third queue, written in the status's transaction.

Locking the binding during a status write had left one race, which a test with a held lock reproduced: a request that changes the host reads `DOWN`, waits for the write of `ACTIVE`, and then does not write `DOWN`, because the ORM sees no change. The port stayed `ACTIVE` on a host that lacked it, and Nova never got that host's event. Such a request now ends with an explicit `UPDATE`.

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
