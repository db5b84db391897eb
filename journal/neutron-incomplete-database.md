# An empty or half-loaded Neutron database deleted the intent

**Found by** an independent tester (a model).

**How it showed.** Neutron's database was created again while one server kept running. Its worker deleted 8 of 8 resources in Holdfast within seconds, and the guests lost their traffic.

**Cause.** A worker read the deployment ID once, at its start, and compared that ID's resources with whatever database answered. More generally, the driver took a missing row for a deletion. A dump is loaded in the order of the tables' names, so `holdfast_variables`, with the right ID, arrives before `networks` and `ports`. Checking the ID alone would not have covered that.

## Options

| Option | Why not, or why |
|---|---|
| Delete only with a tombstone that a request wrote | A half-loaded database also yields wrong puts, such as a network without subnets. `repair` after a restore must delete without tombstones. Not built. |
| Refuse above a share of deletions | Any threshold loses what is below it, and blocks a real restore above it. Not built. |
| Notice recreated tables by their creation time | A migration or `OPTIMIZE TABLE` would stop the cloud. Not built. |
| **A changing marker in the first table, the last table and the variables** | Chosen. It costs one statement in each transaction and a write twice a second. It shows the start and the end of a load, so the workers resume by themselves. |
| **Foreign keys and `standardattributes`, before a comparison writes** | Chosen as well, because it does not depend on the order. It scans the tables, so it runs only when a comparison has found something to write. |

`Deployment` now opens each of the workers' connections, and checks the markers, the ID and the lease in one statement. A worker takes the ID anew for each term of its lease.

## What a second tester found

An independent tester (a model) then got three databases past both checks.

| How it showed | Cause | Fix |
|---|---|---|
| The load of a stopped Neutron's dump was interrupted, and a running VM's port lost its addresses or groups | No worker had replaced the marker, so the three tables agreed throughout | A comparison writes nothing while the first table is newer than the last. It does not stop queued writes, because a copy of the server's files can give the same times. |
| Neutron's tables were truncated, one request created a default group, and all intent was deleted | Any row in `standardattributes` passed the check | The driver keeps a row of its own there. |
| The database's address moved to a stale replica for 15 s, and two running VMs' ports were deleted | A consistent older database passes every check of completeness | Each batch raises a counter in the database and writes it to the fence. A database whose counter is behind gets no automatic repair until `repair` runs or nothing differs. The fence's version could not serve, because it is also ahead after a crash between a write and its record. |

**Cost.** Four more statements per batch, one of them a commit. After a failover that has lost commits, the hourly comparison waits for the operator. Stopping the queue too would have made each such failover an outage.

## What remains

- A dump of the previous release has no marker. Loaded over a newer database it looks like an interrupted load, and needs `repair --assume-complete`.
- A change that is queued in a stale replica, or in a half-loaded dump of a stopped Neutron, is written from that database.
- Rows that vanish without a trace in other tables, while the markers stay, look like deletions.

## Tests

`tests/system/test_incomplete_database.py` and `test_job_follows_the_deployment_id_of_a_new_database`. By hand, a real `mariadb-dump` was loaded over the running database, and into a recreated one on which another server had started. `repair` exited with 2 at each of 14 pauses, and no resource changed its version.
