# What each failover lever gains

## Method

Each lever was switched off by itself at commit `7d7fa15`, with `holdfast bench --profile nalora --fault-count 2` (one fault for pauses). The levers were built together with the first version, so they are measured by removal from the final system, not by addition to the [baseline](baseline.md).

The machine was otherwise idle, but its host was noisy: the default's own two faults gave 184 and 106 ms. Differences under a factor of two mean nothing here.

| Without | Flag | Fault p99, ms | Last sweep, ms | Verdict |
|---|---|---|---|---|
| Nothing (crash) | | 184; 106 | 297; 191 | |
| Compact snapshots | `--snapshot-encoding full` | 227; 449 | 323; 597 | About 2 times; see [snapshots.md](snapshots.md) |
| Fast election | `--disable-fast-election` | 463; 417 | 576; 507 | About 300 ms |
| Warm standby | `--disable-standby` | 87; 139 | 172; 228 | No gain visible |
| Batched `Acquire` | `--disable-acquire-batching` | 118; 93 | 203; 213 | No gain visible |
| Coalescing | `--disable-coalescing` | 149; 95 | 265; 181 | No gain in a failover; 0.3 core per controller |
| Nothing (pause) | | 287 | 368 | |
| Hedging (pause) | `--disable-hedging` | 2,033 | 319 | The client otherwise waits for its 2 s timeout |

No run had a violation.

### Again, on a quiet machine

The same removals at `97a3a27`, after the queue described below was gone. One run each; the default's ranges are from its ten faults of each kind.

| Without | Fault p99, ms | Last sweep, ms | Its own gain |
|---|---|---|---|
| Nothing (crash) | 23 to 30 | 59 (median) | |
| Fast election | 371; 316 | 443; 385 | About 320 ms |
| Compact snapshots | 102; 102 | 201; 192 | 75 ms of the p99, 140 of the last sweep |
| Warm standby | 47; 34 | 125; 105 | 15 ms of the p99, 55 of the last sweep |
| Batched `Acquire` | 23; 23 | 56; 63 | None |
| Coalescing | 18; 20 | 66; 66 | 0.3 core per controller. It costs 10 ms of steady p99 (21 against 11). |
| Nothing (pause) | 229 to 247 | 305 (median) | |
| Hedging (pause) | 2,027 | 285 | 1.8 s |

The standby's gain had been hidden by that queue. Coalescing stays on for weaker networks and higher rates.

## Wrong guesses

The standby was expected to save at least 50 ms of handshakes, and batching a queue of 800 commits. Neither shows. Consensus already merges concurrent proposals into one append, which makes the hub's batching nearly redundant. The handshakes probably overlap with the election and with the queue described next.

The standby stays on for another reason: it is how an agent learns, without dialing, that another controller is current.

## The next bottleneck

From Hello to sweep, orphans took 75, 115 and 183 ms (10th, 50th and 90th percentile) in the default run, spread evenly like a queue. The suspect is `view.Store.Subscribe`: each survivor walks several hundred cold partitions for each of 200 agents, one agent at a time, under the hub's lock. This was not profiled. Subscribing a standby's view ahead of the failover, or walking outside the lock, would be the things to try. The guess was right: [view-store.md](view-store.md) has the fix.

## Fairness is missed

`steady --fairness` migrates all 10,000 ports of one tenant in one transaction every 5 s. That tenant is on 3,700 switches, so one transaction is 57 million flow writes, and the changes behind it wait.

| | p50, ms | p99, ms | False failovers |
|---|---|---|---|
| First run, 20 s | 1,152 | 4,451 | 1,325 |
| After the changes below, 11 s, another machine | 23 | 2,981 | 214 |

A profile showed a quarter of the fleets' CPU in sorting and searching the puts of large batches, which a hash index replaced; large batches also skip the prefetch and presize their stage. The two runs are not comparable enough to state the gain.

What remains is mostly the simulation: 4,000 agents share about 17 cores, where real ones would each spend about 10 ms. But the transaction also holds every controller's apply loop for 75 to 112 ms ([intent-storage.md](intent-storage.md)), which alone exceeds the 25 ms target. A switch has one version, so nothing may overtake it. Meeting the target needs validation off the apply loop and per-tenant versions; neither was tried.

After [log-execution.md](log-execution.md) and [view-store.md](view-store.md), `--bulk-load` separates the two causes:

| Load | Others' p99, ms | Before those changes |
|---|---|---|
| The large tenant alone, with single migrations | 25.1 | Not measured |
| The large transaction alone, over 2,000 small tenants | 127 | Not measured |
| Both, a tenth of the agents | 152 | 279 |
| Both | 1,231 | 2,606 |

The transaction takes 54 to 65 ms to decode and execute, 16 to 21 to derive and 22 to 30 to publish, in sequence. Every 5 s, a stall would have to stay under 75 ms to leave the p99 at 25. Decoding on several goroutines would not be enough, by these figures, so the miss stands.

## Acquire batching, again

`holdfast bench --scale 0.25 --scenario crash-leader --fault-count 3` on 8 cores of a shared machine, in the order batched, single, single, batched. The last sweep of about 200 agents took 74, 74, 61, 40, 65 and 45 ms in batches, and 53, 43, 74, 33, 51 and 47 ms with one entry each. **Batching gains nothing at this size,** and may cost a round trip, because a batch waits for the one before it.

It stays: without it the code is no shorter, and a site's loss at ten times Nalora would add 16,000 log entries, almost a second of its load, when the replicas have the least time. That case was not measured.
