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
- **Staggered deltas.** A heavy tenant's deltas left for all its switches at once, and other tenants' deltas waited behind that burst. The sessions took turns in eight phases of its interval, which [lost](#the-staggering-lost) and was removed.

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

### The staggering lost

The same command with `--bulk-load churn` shortly before `9adbc5f6`, alternately with a build whose `minStaggeredInterval` turned it off. Figures are the other tenants' p50 / p99, with the stolen cores in parentheses.

| Variant | Runs |
|---|---|
| No bulk load | 4.0 / 8.2 (0.27); 3.6 / 6.7 (0.05) |
| With the phases | 4.4 / 13.0 (0.52); 4.0 / 8.7 (0.22); 4.0 / 8.8 (0.11) |
| Without them | 5.3 / 11.9 (2.4); 3.8 / 7.8 (0.04); 3.9 / 8.4 (0.13) |

The guess was that 740 deltas at once occupy the fleet's cores for 4 ms of every 40. But a narrow change already overtakes them in the sender, and the phases cost the fleet 0.4 cores more. The commit "session: send a heavy tenant's deltas without phases" removes them.

An earlier series at `dac694e8`, on a busier host, had 125 (5.8 stolen) and 1,333 (15) with the phases, and 55 (4.8) and 11.6 (0.36) without. Nearly all of those delays were in `receive` and `write`: the simulated switches lacked cores.

At `35cbd08a`, on a host that took 9.5 to 11 cores, one run of `crash-leader` each had a p99 of 22.7 ms in the fault window with `churn` and 15.7 without. The steady windows had 119 and 16.7: one stall of 240 ms in `receive`, beside a collection in the fleet, set the former.

### With all 4,000 agents, the slices starved

All runs above had a fifth of the agents. `--profile nalora --scenario steady --fairness --duration 12s` with all of them broke the 5 s bound, which `b605e35` keeps. Each row is one run on 32 cores, with the stolen cores in parentheses.

| Build | Others' p50 / p99, ms | Slowest transaction, ms | Switches with a late change | Fleet bytes per flow |
|---|---|---|---|---|
| `b605e35` | 20 / 1,972 (1.4); 18 / 1,825 (0.3) | 2,597; 2,424 | 0; 0 | 107; 105 |
| `764c2ca3` | 3,042 / 10,107 (2.9); 3,045 / 9,750 (1.2) | 15,618; 15,016 | 3,983; 3,983 | 183; 175 |
| It, without backups | 1,336 / 7,510 (0.9) | 12,899 | 3,974 | 187 |
| It, without slices | 7.2 / 1,885 (0.3) | 2,561 | 0 | 124 |
| It, with a turn per core | 280 / 3,139 (0.05) | 4,733 | 0 | 150 |
| Fewer plans, with a turn per four cores as before | 19 / 3,306 (0.3) | 5,627 | 501 | 147 |
| Fewer plans, with a turn per two cores | 35 / 3,243 (1.7) | 4,905 | 0 | 152 |
| **Fewer plans, with a turn per core** | 12 / 2,430 (0.7); 12 / 2,173 (0.4) | 3,325; 3,342 | 0; 0 | 141; 138 |

- **Plans.** While a view was pending, every change of any tenant's rules or routes read the whole graph again. `Scheduler.plan` had 64 of the fleets' 150 s of CPU time. Slower slices left views pending for longer, which caused more plans. A route now causes none, and a rule only if its remote group is pending. A real agent paid for those plans too.
- **Turns.** A fleet gave slices a quarter of its cores, to protect the other changes. With a fifth of the agents, a quarter, half and all of the cores gave the others a p99 of 349, 402 and 336 beside `both`, whose own slowest took 1,096, 921 and 714. Beside `launch` they had 8.8, 9.3 and 9.6.

Slices still cost a saturated fleet more than one batch does: copying the records to their buckets had 12 s of CPU time in 10 s. An in-memory switch gains nothing from them; Open vSwitch does.

## Gateways

A new candidate of a gateway got its routing domain in one batch. It is now inactive like a port: its `LocalGateway` entries follow the last slice. The election needed no change, because a candidate already claims nothing before the switch has the flow of its zone.

A gateway's flows, unlike a port's, have keys that another entry can take over, such as its address. The checker therefore only bounds the writes of a batch in which an inactive gateway changes, by that gateway's flows. The table must still be exact. With an exact count, at least 8 of 400 random runs had false violations.

**Cost.** If one change replaces all candidates, the router has no gateway until the last slice, which is later than the end of one batch was.

## What stands in the way

- **A view is still transferred and decoded in order** with other tenants' deltas: about 3 ms for 30,000 entries and 15 ms for 150,000, and the link's time. Slices in the protocol would need digests of partial views. Beside `churn`, `receive` has 3 ms of the slowest 1% of the changes, and 2.2 to 2.5 ms without it.
- **`both` and `large-flood` miss 30 ms with 800 agents on one machine.** A transaction is atomic on each switch, and later changes follow it in order. It reaches 740 simulated switches, which share 32 cores. With 20 agents, each has a core as on real hypervisors, and the p99 beside `both` is 11.9 ms instead of 343 to 459. Beside `large-flood` it is 191 ms at `35cbd08a`. The profile of a fleet has no dominant part: verifying 24%, deferring 14%, compiling 12% and writing 12%. Even at 3.5 ms per switch, a third of a microsecond per entry, the fleet would need 90 ms after a commit of 60 ms. A p99 of 30 ms allows 90 ms for both.
