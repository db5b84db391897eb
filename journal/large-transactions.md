# Large transactions

## Problem

A transaction of 10,000 migrations stopped every other change for 215 to 310 ms. The target for the others' p99 is 30 ms. With one such transaction in 5 s, 1% of the time is 50 ms, so the p99 is about the stall minus 50 ms, and the stall has to shrink to about 60 ms from submission to the last switch.

Where it went, from CPU profiles of `BenchmarkApply` and `BenchmarkStore` at `nalora`, at load averages of 40 to 90:

| Step | ms |
|---|---|
| Decode, parse and resolve | 20 |
| Execute | 45 |
| Budgets and usage | 26 |
| Derive the views (two thirds of it sorting) | 28 to 32 |
| `view.Store`, under the hub's lock | 43 without subscribers; 48 to 69 with 800 |

Replication of the entry and sending were not measured apart.

## Options

| Option | Verdict |
|---|---|
| Execute at a prepare entry, lock the tenants in the state, publish at a commit entry | Not built. Slots and numbers would be reserved at the prepare entry, so the outcome would differ from sequential execution at the commit's version, and the checker's model would have to know about prepares. Locks need an abort protocol, and a checkpoint needs the state at the prepare entry. |
| Execute in slices on the apply goroutine | Not built. It has the same problems, and every reader would have to skip half-written keys. |
| A version per tenant | Not built. It changes fencing, waits and every switch's stored version. |
| **The commit entry means "execute the uploaded transaction here"; a fork computes that ahead of time** | Chosen. The only new replicated state is bytes that expire. The speculation is a cache, so timing, crashes and checkpoints cannot change an outcome, and the checker needed no change. |

The cost of the choice is that a conflict brings the stall back. Holding back the transaction's own tenants is therefore done outside the log, at each controller's API, where a mistake costs only time.

## What tenants share

| Shared | Handling |
|---|---|
| Slots | They conflict in every run: a few hundred changes pass during one speculation. The commit allocates again on the hypervisors that those touched, and `view.ReviseUpdate` replaces the records of those ports. |
| The version, and a new port's number | Set at the commit. |
| Numbers of networks, groups, routers and tenants | A conflict if both transactions write that table and the large one allocates. Reserving them would break the equivalence above. **A large transaction that creates networks therefore usually misses on a cluster where others create networks all the time.** |
| Hypervisors, settings, quotas | Any change is a conflict. |
| Request records | Not speculated: the commit runs the ordinary deduplication. |

A failed speculation is not reused by each replica, because which error comes first can depend on slots. The proposer puts its error into the commit entry instead, which is deterministic, and linearizes at the fork's version, after the upload.

## Result

`holdfast bench --profile nalora --scenario steady --fairness --duration 11s --bulk-load PART` on a quiet 32-core machine, alternately. "Before" is the same code with uploads and concurrent views switched off by their thresholds. No run had a violation or a false failover.

| Others' changes, ms | Before | After | Target |
|---|---|---|---|
| `transaction`: p99, three runs | 212; 168; 158 | 42; 37; 37 | 30 |
| The worst change | 308; 240; 215 | 112; 85; 89 | |
| p50 | 14.0; 13.8; 13.4 | 13.5; 13.4; 13.3 | |
| Acknowledgement p99 | 140; 112; 121 | 10; 10; 11 | |
| The large transaction itself, median | 281; 252; 246 | 396; 368; 367 | |
| `both --agent-fraction 0.1`: p99, one run | 362 | 299 | 30 |
| Its acknowledgement p99 | 110 | 13 | |

**Both targets are missed.** In `transaction`, the commit, the senders and 4,000 agents on the same cores still take 70 to 100 ms, and other windows of 100 ms reach 33 to 55 ms without any large transaction.

In `both` the controllers are no longer the bottleneck: the acknowledgements are prompt, and about 350 ms pass in the one process that simulates 400 agents, each of which changes 10,000 flows. A profile before the work gave 14 ms of CPU per agent, which real hypervisors would spend in parallel. Staging the batch on the agents was not built. The flow writes have to wait for the commit in any case, unless the switch holds an open bundle.

## Each step

Single runs on a shared machine with a load average of 90 to 370, so only large differences count.

| Step | Its own gain |
|---|---|
| Upload and speculation alone | The worst other change near a commit fell from 247–432 ms to 188–247 |
| Derive and store on 8 goroutines | Derive from 30–36 ms to 16–19; store from 48–53 ms to 28–39 |
| Both | A commit without subscribers took 36 to 61 ms |
| Derive during the speculation; install the intent's writes while the views are published | Not measured apart. With all steps, the worst change near a commit was 86 to 128 ms on that machine |
| No upload in an idle cluster | The import had gone from 6.2 to 12 s, and returned to 5.3–6.4 |
| The agent retains a change in runs | Encoding it was 5 of the 14 ms; not measured afterwards |
| One walk of the graph for all subscribers of an edge | None: deleting the router of 4,000 networks took 1,410 ms before and 1,966 after |
| That, with one rebuild of each table of subscribers | 236 ms |

## Wrong guesses

- I took the router's deletion for cache misses. It was `closeGap`: the subscribers came in the slot order of another table with the same seed, so each shrink packed the remaining keys into one probe sequence.
- I expected the commit to be short once execution had left it. Writing the precomputed keys still cost 30 ms of CPU, and the views more.
- I expected the client's stream to be blocked by the large request. It already sends those as unary calls.

## Tests

`TestCommitOfAnUploadEqualsItsTransactionInAnySchedule` compares results, changes and checkpoints with direct execution, under random conflicts, repeated speculations and restores. Removing any one of five conflict rules (tenants, names, hypervisors, numbers, slots) makes it fail.

The checker's test has a fault and a transaction of 10,000 operations every 2 s. It was made lighter twice after failures on busy machines, which was wrong, and has that load again. With admission by executed cost it passed its one run on two cores, where the slowest other change took 4.4 s of the 5 allowed.

That test missed two planted defects: an abandoned upload that blocks its tenant forever, and a commit that skips deduplication. `TestUploadWithoutACommitBlocksItsTenantOnlyUntilCommitTimeout` and `TestSecondUploadOfARequestGetsTheRecordedOutcome` fail with them.

Three callers that gave up after 0.5 s took a controller from 66 MiB to 3.7 GiB, because each left a speculation behind. An upload is now committed even if its caller has left, and a replica retains four finished speculations.

## What remains of the commit

With `--bulk-load transaction` on the quiet machine, the others' p99 was 32 and 33 ms. A commit holds the apply loop for 40 ms, 28 of them under the hub's lock. On a noisy host its steps took, in ms: slots and versions 7 to 10, revising the update 5 to 9, resolving partitions 6, the shards 17 to 21, the history and the queues 12 to 16, the subscriptions 14 to 20. No step dominates, and the last two are serial. The target needs about 10 ms less, which would take queues that are sharded by subscriber. That was not built.
