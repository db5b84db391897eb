# A large view enters a switch in slices

## Problem

The first port of a tenant with 50,000 ports gives its switch 150,000 flows or more. They were one batch, which took Open vSwitch about 2 s, and every other tenant's change waited behind it. So did the removal after the last port.

## Design

No packet can reach a partition that no active port depends on, so its flows need no atomic write. The agent's input stays exact and verified. Package `slicing` sits between that input and the writer.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who slices | The agent | The controller: each slice would need a digest of a partial view, which the backups would have to share, and a version that is partly sent. It would also take the transfer off the path, which the agent's slices do not. |
| What keeps a new port inactive | It lacks its flow in table 15, which every packet from or to it passes. That write also flushes its conntrack zone, so a migration's transfer waits for it as before. | Its input and output flows: a migration's copies would pass the partial tables, and a missing owner would end the transferred connections. |
| What is unreachable | The agent derives each port's partitions from the entries. A partition that no port explains is never deferred. | Everything that enters a view: a rule that names a large group for an active port must arrive together with the removal of the rule that it replaces. |
| Changes during the slices | The records are in buckets by address, and a bucket is netted when it is written | An index of the unwritten records costs as much as their write on a simulated switch. |
| Two large views | The smallest one that a port waits for goes first | One queue: a leaving view would delay an entering one. |
| The switch's version | Advances at once. The agent reports the inactive slots beside it. | Holding the version back would delay every tenant's waits, and look like a lagging switch to admission. |
| A failover | The slices pause until the next sweep, because an agent writes nothing in an epoch that it has left | Finishing them first would delay the failover by seconds. |

Flows of two partitions can have one key: the members of two groups that succeed each other at one index, and a local public address and a neighbor of its network. Such partitions are written at once. The random test found the second case.

## What the checker verifies

The agent declares which partitions are pending, and which batches are slices. The checker trusts nothing else:

- Its own model says which ports reach those partitions. These must be inactive, and none may have been active before.
- After every other batch, the table must equal the expected one but for those ports and the pending partitions' changes.
- The slices of a view together may write no more than those changes, and no port's flow.
- The batch that closes a view must leave it exact. Its changes arrive only then, also for latencies and waits.

`TestSlicedViewsAreExact` runs random intents with slices of one to three records. `TestDefectsOfSlicesAreFound` plants six defects. `TestLargeViewDelaysOnlyItsOwnPort` covers status, waits and a failover in a cluster.

## The transfer

Slices take the write off other tenants' path, but not the transfer. Two changes reduce it:

- **Images with a tail.** A busy tenant's view enters some switch all the time, and each of its changes invalidated the packed image. The image now stays, with its later changes appended, until these are 1/32 of it.
- **Staggered deltas.** A heavy tenant's deltas left for all its switches at once, and other tenants' deltas waited behind that burst. The sessions now take turns in eight phases of its interval.

## Measurements

Single runs on 32 cores at `f4519a6`, before the staggering, with at most 0.42 cores stolen: `holdfast bench --profile nalora --agent-fraction 0.2 --scenario steady --duration 12s`. None had a violation or a redundant write.

| Beside | Others' p50 / p99, ms | Their p99 before | The heavy tenant's p99 |
|---|---|---|---|
| Nothing | 3.1 / 5.9 | 7.4 | |
| `--bulk-load churn`, twice | 3.8 / 12.4; 3.7 / 9.7 | 19 | 49; 46 |
| `launch`, for 20 s | 3.7 / 15.5 | 54 | 50 |
| `both` | 2.9 / 333 | 702 | |
| `flood` | 4.2 / 75 | 103 | |
| 40 tenants of 1,000 ports, each with 100 changes/s | 5.7 / 12.2 | | |
| 5,000 migrations of one tenant, released at once | 3.0 / 14.3 | | |
| A tenant of 20,000 ports that deletes them singly in 11 s | 4.2 / 75, with stalls of the disk | | |

The earlier figures are from other machines, so only large differences count.

On one real Open vSwitch and three busy cores, a tenant of 50,000 ports entered beside other tenants' changes. Their worst delay was 156 ms and their p99 85, against 1,706 and 1,622 for `887f071`, in one run each.

On 32 cores, with three real switches and `--agent-fraction 0.02`, other tenants' worst delay on Open vSwitch was 88 ms in one run, and their p99 23. That tenant started 10,000 ports in transactions of 100.

**The staggering has no measured gain.** The one run of `churn` with it had 5.1 / 36, mostly in `receive` and `write`. That build also had backups, and the host took 1.9 cores, so the cause is unknown. Raising `minStaggeredInterval` turns it off for a comparison.

## What stands in the way

- **A view is still transferred and decoded in order** with other tenants' deltas: about 3 ms for 30,000 entries and 15 ms for 150,000, and the link's time. Slices in the protocol would need digests of partial views.
- **`both` misses 30 ms.** Its one transaction reaches 740 simulated switches and costs each about 10 ms of CPU, at least half of it before the next delta. They share 32 cores, which real hypervisors do not. Its commit takes 40 ms too.
- **A gateway is always active,** so a large routing domain enters it in one batch.
