# The Neutron driver

## Problem

Neutron commits to SQL in many processes, and a driver must bring a second store to the same state. ML2/OVN writes from each API worker after the commit, and has needed revision numbers, a table of written revisions and a periodic repair to cope with reordered, lost and late writes. Two of its races carry over to Holdfast, because a deletion leaves no tombstone: a creation that arrives after its deletion, and an update that arrives after its reversal.

## Who writes

| Option | Why not, or why |
|---|---|
| Write in `postcommit`, with Neutron's `revision_number` in a label | It adds a Holdfast round trip to each request, fails or hangs without a majority, loses the write of a killed worker until a repair, and cannot refuse a late creation. Not built. |
| Poll the whole database | A pass takes a minute or more at 500,000 resources. It remains as the hourly comparison. |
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

`tests/stress` sends random requests from five clients about some 50 resources. Each round has one fault: a killed or paused leader, a lost majority, killed or paused workers, or delayed and lost writes. It then requires no rejected write, no drift and the right statuses. Three seeds passed, with 27 rounds and about 1,750 operations in all, which is what 2 cores allowed. The few responses with status 500 had Neutron's own exceptions: a `TypeError` for a SLAAC address in a port creation, and constraint violations of binding and router rows in concurrent requests.

A later run (seed 6, with a dual-stack external network) ended its 16th round, after about 500 operations, with a difference, an empty queue and no rejected write. The assertion did not print the difference, so its cause is unknown. Reading found one that fits: a request that disables a network or changes a QoS policy queued only the dependents in its own snapshot, so one that was committed and written meanwhile kept the former values. `tests/stress/test_concurrent_dependents.py` reproduces that for a policy. These dependents are now found with locking reads. The lookups from a port to its router and floating IPs still use the snapshot. Neither this run nor one of seed 5, which passed, drew a conflict of routed prefixes.

### A slow machine

The system tests passed three times on 2 cores that they shared with busy loops and other test runs, in 14 to 28 minutes. In one run the controllers, agents and MariaDB were also stopped 161 times for 0.2 to 1.5 s. The longest wait took 47 s of its 90. Reading the tests found three causes of rare failures, which are removed: calls of the tests and of the command that one election ended; two fixed addresses that Neutron could allocate at random, about once in 250 runs each; and a pause of a worker that had already been killed.

## Status

Neutron sets a port `DOWN` at each change of its binding, including `migrating_to`, and sends Nova's event at the next change to `ACTIVE`. Letting the status follow `target_state` during a migration gives exactly one event, and needs no state besides the status.

The first version read each queued port with `include_status`. With ports on hosts without an agent it updated about 10 statuses a second while almost idle, so each such read took about 100 ms. The worker now keeps the watch's last report for each port, and reads only the resource, and only if the status would change.

Statuses then went through Neutron's `update_port_status`, at 13.5 a second. It loads the port and its network through the ORM, and its callbacks load the port again for agents that do not exist here. The driver now writes 500 statuses in one transaction, on the condition that each `revision_number` is unchanged, and checks their reports with one `BatchGet`, a method that was added for this. Dividing the queue among processes was the other option, and would have needed over 100 cores for the same rate. The two changes were measured only together; with one `Get` each, the rate could not exceed the 700 a second of the earlier queue.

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

### With gateways, metadata and batched statuses

These again shared 2 cores, at a load average of 35 to 70. Creating ports, medians in ms. The two servers now take turns with each request, so that the machine's load affects both alike; that removed the rounds of -3 and 11%.

| Request | Server | 1 | 2 | 3 | 4 | 5 | All |
|---|---|---|---|---|---|---|---|
| One port, 30 in a round | Driver | 267 | 263 | 290 | 295 | 275 | 278 |
| | None | 258 | 250 | 275 | 278 | 263 | 264 |
| 20 ports, 3 in a round | Driver | 4,006 | 3,701 | 3,816 | 3,750 | 4,343 | 3,816 |
| | None | 3,788 | 3,649 | 3,659 | 3,773 | 4,272 | 3,773 |

Seconds until Nova has the events of the ports of one network and one group, on two in-memory switches. The old driver ran once, with fewer ports, because 20,000 would have taken it 25 minutes.

| Driver | Ports | Phase | 50% | 90% | All | Per second |
|---|---|---|---|---|---|---|
| `update_port_status` | 400 | From the queue to Holdfast to Nova | 17.4 | 31.2 | 35.6 | 11 |
| | | Statuses alone | 15.2 | 26.8 | 29.6 | 13.5 |
| Batches, beside a run of Tempest | 20,000 | From the queue to Holdfast to Nova | 24.8 | 35.3 | 37.1 | 540 |
| | | Statuses alone | 6.9 | 9.9 | 10.6 | 1,900 |
| Batches | 20,000 | From the queue to Holdfast to Nova | 12.3 | 18.7 | 19.9 | 1,000 |
| | | Statuses alone | 4.5 | 7.7 | 8.6 | 2,300 |
| | | Disabling the network | 11.7 | 17.9 | 19.2 | 1,000 |

There is no tail. Neutron itself creates about 5 ports a second in each API worker, so the driver keeps up with some 200 of them.

The full comparison's data now also have a gateway and a floating IP for each of the 20,000 routers, on 4,000 eligible hosts: 520,000 resources. That exposed two costs.

| Change | Before | After |
|---|---|---|
| MariaDB looked up a floating IP's allocation by the fixed IP, which a third of the projects had. It now goes by the port. | 30 s for 5,000, on contended cores; the first `repair` took 170 s | 0.4 s for 5,000 |
| Rendezvous hashing scored every host for every router. Multi-probe consistent hashing keeps the order of the other hosts as well. | 2,100 µs for a router, or 42 s | 91 µs |
| Not loading the 100,000 ports of routers and floating IPs; a cache of parsed prefixes (measured together) | `diff` 113 s | 90 s |

Where the time of that last run went, without the command's start:

| Phase | Seconds | Of which in the command's process |
|---|---|---|
| Reading Neutron's database, of which ports are 30 s | 60 | 36 |
| Holdfast's `List` | 12 | 2.5 |
| Translation and comparison, of which networks are 8 s | 14 | 13 |

The benchmark then measured 82, 100 and 88 s, and 51.5 s for the reads alone, with Tempest on the same cores. Two pages at once had not helped on 2 cores, and the largest part is still PyMySQL's decoding.

### The whole duration of `diff`

The benchmark subtracted those 51.5 s before it compared with the target of a minute. But they are the driver's own statements and decoding, and the operator waits for them. It now judges the command's whole duration. Both series had 2 cores of a machine with a load average of 100 to 200, and ran one after the other, not alternately, because each takes 10 minutes.

| Variant | `diff`, seconds | `repair` of 10,000 | The reads alone, in one process |
|---|---|---|---|
| One process | 66.5, 70.1, 69.2 | 76.5 | 43.3 |
| The ports in a second process | 54.0, 52.0, 49.7 | 54.0 | 47.1 |

Threads had gained little, because decoding holds the interpreter's lock. The hourly comparison stays in one process: nobody waits for it, and Neutron's workers should not fork.

## Limits

- Each queue is first in, first out. A request that changes 20,000 ports, such as disabling their network, delays the next VM's event by up to 20 s.
- A batch with n newly rejected resources takes n + 1 transactions, or up to 2n if the cause is a quota. A batch retries at most 25 that were rejected before.
- A watch that reconnects starts again with every port, which was not timed at 220,000.
- Nova, PostgreSQL, Galera and releases after Neutron 21 were not run.
