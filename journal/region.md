# A region, and the loss of a zone

## Question for separate machines

Do 160 controller vCPUs serve 20,000 agents with tenants of 50,000 ports, through the loss of a zone, and where does the time go? One machine cannot answer that: the switches' tables take about 800 GB.

**They keep up, and miss the targets.** The first full run collapsed in its first seconds. [Run 8](#where-the-time-goes) has no backlog and exact tables, but a p99 of 2.4 s after the loss, and late changes. The [later changes](#the-zones-loss-and-return) ended those in a slice on quiet hosts, and the last full run, on starved hosts, was worse than run 8. See [what stands in the way now](#what-stands-in-the-way-now).

## The workload

- The launch replaces the large tenants' churn for 20 s, so their total rate stays 1,000 changes/s. The largest tenant grows from 50,000 to 70,000 ports.
- The burst is at 5 to 10 s, the launch at 15 to 35 s and the fault at 40 s. They do not overlap, so the report can give each its own latency.
- The large tenants' calls have their own slots in the driver. Otherwise a held large tenant would delay the small ones in the driver, not in the cluster.

## One machine

Single runs with all processes on 5 cores of a loaded machine. They check the benchmark, and say little about the product.

| Size | Steady p50 / p99 | Zone loss | Where the time goes |
|---|---|---|---|
| `--scale 0.01` | 4.5 / 11.9 ms | p99 23 ms, no violation | |
| `--scale 0.05` | 41 / 254 ms | p99 203 ms, 173 late changes | The fleet's CPU time, in the phase `receive`. The return of the zone starves it for over 10 s. |
| The whole intent with 60 agents | 41 / 149 ms before the burst | 4 late changes | All cores are busy after the burst. A switch has 275,000 flows. The import takes 83 s. |

## Separate machines

Each node has 8 vCPUs. Five voters have weight 0. The network adds about 2 ms per round trip.

**Run 1** (`7722f97`): 15 masters, and 20,000 agents on 51 nodes. The import took 88 s, and the cold start until balance 69 s. The run gave no report.

| After the start of the load | Observation |
|---|---|
| 0.5 s | The masters' applied index is 1,400 behind the commit index. |
| 1.5 s | It is 3,300 to 4,900 behind, and staleness is 0.6 to 0.8 s. Each master sends 340 to 440 Mbit/s, drops nothing, and has 2 to 4 idle cores. |
| From 2.5 s | `/metrics` does not answer. Agents leave stale masters for others that are as stale, and for the voters. |
| Until 140 s, when it was stopped | Handshakes take a quarter of the masters' CPU time. The term rises from 4 to 8. Nothing recovers. |

**Run 2** (`39152ec`) is a slice with the same load per master: 2 masters, and `--agent-fraction 0.1333`. It collapsed in the burst. In the first 3 s, at 6,000 changes/s, a master spent:

| Work | Share of a core |
|---|---|
| `Server.Publish`, under the session server's lock | 59% |
| of which, copying a change to each subscriber's queue and notifying its connection | 40% |
| Sending rounds | 37% |
| Compacting the deltas of agents that lag | 19% |
| Executing the log | 16% |

The bottleneck was one goroutine. Each change of a large tenant reaches most of a master's 1,333 subscribers, and missed the cache three times for each: in the subscriber, its buffer and its connection.

## Shared queues

| Option | Result |
|---|---|
| Copy on several cores | Not built. Waking goroutines for each change costs about what it saves. |
| Combine the changes of one `Publish` call | Not built. A call has few changes of the same partition. |
| One queue for each partition in 128 or more views, which a subscriber reads at its next delta | Chosen. A change still walks the partition's subscribers, but tests only one dense array. |

`BenchmarkRegionChanges`, with a delta every 250 ms, fell from 44 µs per change to 16 µs. A first version copied each subscriber's part, and took 30 µs; now the subscriber's queue refers to it.

A tenant's load still counts every reader, or its changes would look narrow and not be held. One cost remains: if two tenants change the same wide partition, the lighter one's change can wait for the heavier one's interval, at most 40 ms.

## The lock's share

Runs 3 and 4 are slices of 3 masters and 4,000 agents, with backups. The hosts stole 4 to 6 of the 8 vCPUs of one master in run 3, and of two in run 4, so neither run gives a latency. Both were stopped. The table leaves out those masters, which all fell behind.

| Run | Agents per master | Staleness at 6,000 changes/s | In the burst | Afterwards |
|---|---|---|---|---|
| 2 | 1,333 | 0.1 to 0.2 s | Up to 4.9 s | The agents keep moving. |
| 3, with shared queues | 1,300 to 1,400 | 0.02 to 0.2 s | 2.3 and 3.3 s, then no answer | The agents keep moving. |
| 4, with the changes below | 2,000 | 0.03 to 0.06 s | Up to 1.3 s | One master takes all 4,000, with a staleness of 0.1 s. Its deltas are 5 s late. |

In run 3 the apply loop fell behind with `Publish` at only 39% of a core. It released the lock every 2 ms, and then followed the writers and the transfers. It now holds the lock for four times its wait, at most 12 ms, and takes up to 448 changes at once. Its effect at ten times Nalora was not measured. Also, each new reader of a shared queue summed the sizes of all its queues, which was a fifth of `Publish`.

## One master on one machine

`go test ./internal/session -run '^$' -bench RegionMaster -benchtime 1x` publishes the profile's changes in real time to 1,333 sessions and 2,666 backups' subscriptions. Its agents only read the versions, behind a link with a fixed packet rate. It reproduced the collapse in a minute, where a cluster takes ten. Single runs, on 6 cores of a loaded machine.

### The limit

| Resource | Count | Least |
|---|---|---|
| Deliveries | 1,000 large changes/s reach 78% of the agents; 5,000 small ones reach about 230 of 20,000 | 1,040,000 and 77,000 a second |
| Bytes, in plain blocks | 46 per large change and agent | 385 Mbit/s |
| Bytes, by their information | About 10 for a new port, and 4 for a deleted one, plus the small tenants' | About 90 Mbit/s |
| Packets | Each agent has 58 small changes a second, so it needs a delta every 100 ms or sooner | 13,000 deltas/s |
| The link | The nodes' tunnel carried 70,000 to 90,000 packets/s and 510 Mbit/s at best, and half of that on a host with steal | |
| The lock | 13 µs per change for the store's own tables, and 3 µs per delta | 12% at 6,000 changes/s, and 30% in the burst |

So plain blocks alone fill the link, and the first goal was fewer bytes.

### What each change gained

Delays are in ms, for the agents of a large tenant. The first two rows have a link of 35,000 packets/s, and the others one of 200,000.

| Change | Delay p50 / p99 at 6,000 changes/s | In the burst | Mbit/s | Cores |
|---|---|---|---|---|
| Before | 380 / 440 | 570 / 750 | 220 | 1.6 to 2.8 |
| Ranges of shared queues, packed once; backups read them too | 70 / 120 | 120 / 175 | 220 | 0.7 to 1.2 |
| One notification per update, prefetching before the lock; sending at once | 9 / 38 | 14 / 35 | 430 | 1.1 to 1.3 |
| The load limit | 45 / 81 | 78 / 101 | 258 | 0.7 to 1.2 |

- **Shared queues** are now a log of decoded changes. A reader has no cursor, only the version of its last delta. A block states a whole value, so a range may start early, and rounding the start to an eighth of its length leaves few distinct ranges. A delta of 50 ms fell from about 2,100 bytes to 1,060. `TestCostOfABusyPartitionFallsAsItsSubscribersLag` keeps it so.
- **Backups** took two thirds of a wide change's visits, and overwrote their log in 0.1 s. A subscriber's summary now leaves out the shared partitions, so a change visits no backup.
- **The prefetching and the single notification** showed no gain by themselves: `Publish` took 32 µs per change before and after, at more deltas.
- **A first version panicked** when an agent continued on a backup that was behind it. The random tests had no such agent; the first slice found it.
- **With an unbounded queue in the link model**, the packet limiter took the queue for a new baseline in one of two runs, and the delay grew without end. The nodes' queue is short, so this was not pursued.

Not built:

| Option | Why not |
|---|---|
| Shards of the lock, or the store's tables outside of it | A view that enters a switch needs the tables at the published version. It is what remains for the burst: see [what stands in the way](#what-stands-in-the-way). |
| Deltas that leave out a heavy tenant, or a view in transfer | A switch would be at no single version. The digest, the waits and the checker all assume one. |
| An encoding with state for each session | Estimated at 17 bytes per change at any interval. Packed ranges have 21 at 50 ms and under 4 at 35 s, with no change to the protocol. |

### The zone's return

`BenchmarkZoneReturn` gives 96 agents their snapshot after 35 s, in which they missed 376,000 changes.

| History | Agents that need sketches | Under the lock, per agent | Bytes per agent |
|---|---|---|---|
| 8 KiB per hypervisor, which was too short | All | 5.1 ms | 231,000, without the sketches' gain |
| 16 KiB, which holds 686,000 changes; now 12 KiB | 10% | 0.75 ms | 112,000 |

A large tenant's patch is one range of its shared queue. An image now merges its tail outside of the lock, and serves snapshots and sketches too. Before, each of those collected 150,000 entries anew.

## The checker

It did not finish at this size. Gateways put all tenants into one model, which visited every hypervisor for each router, and all ports of a hypervisor for each change. A large tenant's 1.7 billion deliveries each took a lock. The check of a full run now takes 7 minutes on 8 cores. It took 27 GiB before it freed the flows that it had indexed.

## Later runs on separate machines

The question was whether 15 masters now serve the whole profile through `zone-loss`, and if not, whether 27 do. Each row is one run, and includes other work on [admission](master-lag.md) and [saturation](saturation.md), so the rows do not separate the gains.

| Run | New in it | Result | Cause |
|---|---|---|---|
| 5, a slice of 3 masters | Packed ranges | The panic above. In the burst, masters of 2,000 agents kept applying, but `/metrics` and the agents' reports waited 6 s. | Each new or ended connection took its own turn of the lock, of 10 to 20 ms, and thousands of unsubscriptions preceded each `Hello`. They are now batched. |
| 6, `729e4613` | That batching; agents stay | No collapse. Five masters lost their agents in the first 2 s, and agents moved all the time. 44,000 calls stayed in the driver. Two fleets ran out of memory, so there is no report. | Sending at once offered 140,000 packets/s. The links overflowed in 0.2 s, and the limiter then kept them full. Admission also held the large tenants for the CPU pressure of a leader without sessions. |
| 7 | The load limit | Balanced until the loss. Median fleet, all tenants: fault p99 33 s. | The backups' limiter counted at most 256 packets per pass, so they sent 35,000 messages/s. Each overflow followed that. Moved agents' snapshots queued as bulk, at 120 a second. Admission stayed at its lowest rate, for a lag of 50 ms. |
| 8 and 9, `7018786f` | Paced backups, snapshots as deltas | Under 1,600 calls in the driver at every sample of run 8. Fault p99 2.6 s with 15 masters, and 1.6 s with 27. | Below |

The load limit is a constant, which I first wanted to avoid. The alternative was to remember the rate at which a link was last congested, and to stay below that. It was not built: one stall in a failover would lower `nalora`'s rate for a long time. The limit needs 300,000 held deliveries a second, which no tenant of `nalora` causes. Its cost beside a bulk load at the full `nalora` size was not measured.

`BenchmarkStore -profile nalora`, alternately before and after these changes on a loaded machine, took 10.2, 14.3, 14.2 and 13.2, 13.9, 15.1 µs per change. The heap grew by 17 MiB, for the history.

## Where the time goes

Run 8, with 15 masters. Times are in ms.

| Period | Small tenants at the median fleet, p50 / p99 | A session's time between deltas | Limit |
|---|---|---|---|
| Quiet | 51 / 573 | 61 | The floor, 5 / 13, plus that time |
| Burst | 248 / 1,210 | | |
| Launch | 50 / 1,139 | 47 | |
| The 5 s after the loss | 279 / 2,411 | 200 or more | A verdict after 100, and a takeover of about 50 |
| Evacuation | 231 / 1,839 | 226 | |

The phases are of 7,895 changes before the loss, along the path to each one's last switch.

| Phase | p50 | p99 | Mean of the fastest 90% | Mean of the slowest 1% | Activity |
|---|---|---|---|---|---|
| From the schedule to the commit, summed | | | 5 | 4 | Sending, disk |
| `notify` | 8 | 129 | 12 | 10 | Sending |
| `apply_queue` | 0.5 | 166 | 21 | 37 | Waiting |
| `execute` and `publish` | | | 17 | 32 | Computing |
| `hold` | 220 | 1,415 | 266 | 1,560 | Waiting for the packet budget |
| `send` and `receive` | | | 23 | 32 | Sending |
| `write` | 4 | 204 | 10 | 101 | Computing |
| Total | 336 | 1,594 | | | |

| Step | Half | 90% | Last |
|---|---|---|---|
| The switches of a wide change, p50 | 77 | 144 | 517 |
| The lost zone's switches have a snapshot, from the return | 3,800 | 7,400 | 14,000 |

The return's limit is about 3 s: 750 MB from 10 masters at 200 Mbit/s.

| Machine, in the evacuation | Busy cores | Idle | Stolen | Packets/s; Mbit/s sent |
|---|---|---|---|---|
| A master | 4.1 to 4.6 | 2.7 to 3.3 | 0.2 to 0.8 | 45,000; 260 |
| The median fleet, of 370 agents | 2.6 | 5.1 | 0.2 | Receives 11,000; 69 |

**Why the last were last.** All 79 of the slowest 1% spent longest in `hold`, on three masters. In the samples, a backlog of about 1 s comes with a slowdown of 20 to 45: the master's packet limiter has found an overload, and spaces its deltas by 400 ms or more. The fleets are not the limit, except the two with nearly 4 stolen cores.

## What stands in the way

1. **The packet limiter's reaction.** One overflow sets its lowest rate, and it takes 1 to 2 s to return. That is the p99 in every period. It also makes a master shed agents, and twice a verdict of `slow_link` moved all agents of one.
2. **Bytes in the evacuation.** At 11,000 changes/s a master's deltas take 168 Mbit/s at one per 226 ms. The target needs one per 100 ms, which this link carries only with a shorter encoding. With 27 masters the median was 125.
3. **The lock** is 72% busy in the burst and after the loss: `Publish` 42 to 47%, and the rounds 24 to 30%. Three cores are idle meanwhile. Some masters were 0.3 to 1.2 s stale for 2 s after the loss. This cost hardly falls with more masters.
4. **The return.** The zone's agents reached the masters unevenly, up to 1,100 at one, and their snapshots took about 90 Mbit/s of each link. The returned controllers need 10 to 19 s to catch up, so they take none. When the leader then crashes, the majority needs a returned voter, and nothing commits for 1.5 s. Agents that returned to a controller too early left it again on a verdict of `slow_apply`.
5. **A view in transfer delays its switch's other changes.** That was not separated from the causes above.

No run went beyond the target, because none met it.

## The zone's loss and return

The first cause above has [its own entry](packet-limiter-noise.md). The samples and logs of run 8 showed the following. Two slices of six masters then asked whether the fixes end the collapse after the loss, and whether the returned switches are late because 370 simulated agents share 8 vCPUs. A row's gain is in the figure that only it affects; the latencies do not separate the rows.

| Evidence | Change | Its own gain |
|---|---|---|
| For 2 s after the loss, each backup sent 10,000 deltas a second, long after the live agents had moved. | First a budget of 400 ms. One pass over the bindings takes about as long as the agents' stay, so now there is no backup and no stay after several masters fall silent. | 20,000 deltas per master in run 8, 2,500 with the budget, and none by design now |
| In slice 1, probes and handshakes took half of the load limit for 1.5 s, at a round trip of 3 ms. The deltas' bytes fall only by a third from 14,000 deltas a second to 4,000. | Charged packets take a quarter of that limit. | With the row above, 12,000 deltas a second after the loss, not 4,000 |
| Returned agents stayed up to 11 s with a controller that was 35 s behind. Saturated masters admit five transfers a second. | An agent leaves such a last resort without a transfer. | In the agents' model, all 20 seeds are served within 3 s, and none was before. In slice 1, about 900 left that way. |
| Each verdict of `slow_link` under load ended within 100 ms, and had moved all agents of a master. | Agents stay with a slow master that delivers, for up to 600 ms. | In the last full run, 11 such verdicts on masters moved about 1,400 agents in all. |
| The returned fleets used 7.5 of 8 cores for 7 s. | The benchmark gives the lost zone's fleets twice the machines. This is no gain of the product. | They are still saturated, for 3 s. |
| At second 25 all fleets stalled for 1 to 5 s. The largest tenant then has 1.2 times its first size, at which a reserved hash table grows. | The simulated switches' large tables vary in size. The agents' own tables do not, because real hypervisors share no machine. | None shown: the last full run still has that stall. |

**A load limit of 52,000 packets a second** on half of the masters of slice 2 gave 40% more deltas at 6,000 changes/s. It gave none in the burst or on starved hosts, and more overflows, so the limit stays at 40,000.

Not built: a longer wait before a returned agent takes a voter or a stale controller as its last resort. It would spare the voters about 250 snapshots, and delay the case in which only voters can serve.

## Where the time goes now

[performance.md](../docs/performance.md#a-region) has the three runs beside the targets. Times are in ms.

| Small tenants at the median fleet, p50 / p99 | Run 8 | Slice 1 | Slice 2 | Full, `899afeb9` |
|---|---|---|---|---|
| Cores stolen from a master, on average | 0.4 | 0.2 | 1.1 | 1.4 |
| Quiet | 51 / 573 | 46 / 85 | 49 / 518 | 77 / 2,368 |
| Burst | 248 / 1,210 | 171 / 525 | 182 / 1,002 | 186 / 1,326 |
| Launch | 50 / 1,139 | 39 / 1,125 | 39 / 578 | 109 / 2,093 |
| Evacuation | 231 / 1,839 | 96 / 951 | 112 / 1,976 | 521 / 4,073 |
| All tenants overall, in the 5 s after the loss | 723 / 3,378 | 200 / 2,100 | 159 / 1,194 | 3,516 / 7,483 |
| The steady floor at the median fleet | 5 / 13 | 4 / 11 | 5 / 21 | 11 / 111 |

The limit is that floor plus a session's time between deltas: about 50 in the quiet period, and 100 in the evacuation. The quiet period of slice 1 is within twice that, and nothing else is.

| Phase, to a change's last switch | Slice 1: p50; p99; slowest 1% | Full: p50; p99; slowest 1% | Activity |
|---|---|---|---|
| From the schedule to the commit, summed | p50 4; slowest 6 | p50 6; slowest 8 | Sending, disk |
| `notify` | 7; 23; 8 | 9; 72; 13 | Sending |
| `apply_queue` | 0.1; 293; 49 | 0; 418; 0 | Waiting |
| `execute` and `publish`, summed | p50 4; slowest 16 | p50 3; slowest 2 | Computing |
| `hold` | 57; 387; 294 | 701; 3,294; 3,423 | Waiting for the packet budget, or for a move |
| `receive` | 4; 259; 173 | 7; 302; 5 | Sending |
| `write` | 1; 225; 189 | 2; 98; 3 | Computing |
| The fastest 90%: computing; disk; sending; waiting | 24; 1; 32; 110 | 30; 1; 39; 842 | |
| A wide change reaches half; 90%; all switches, p50 | 45; 72; 254 | 53; 157; 3,200 | |

The slice's trace has 10,734 changes. That of the full run has only 343, from its first seconds, in which a master with 3.7 stolen cores shed 1,190 agents.

## What stands in the way now

1. **Starved controllers.** In the full run, hosts took 3 to 6 of the 8 cores from one master after another. Such a master's tunnel overflows or its round trips pass 30 ms, its backlog reaches 3 to 6 s, and it sheds all agents. Four of the 15 were nearly empty when the zone was lost, so survivors had up to 3,100 agents. One of those, with a single stolen core, dropped 20,000 packets a second for 1.5 s. **The builds did not alternate at this size, so that the changes do no harm on such hosts is not shown.**
2. **Starved voters at the return.** After the leader's crash, the majority needed a returned voter, and three of the four running had 3 to 5 stolen cores. Commits stopped for up to 2 s at a time during 12 s, and 3,400 agents gave up a snapshot that made no progress.
3. **The bytes.** On quiet hosts a session gets a delta every 100 ms in the evacuation, so its p99 stays above 150 even without a fault.
4. **The fleets.** Hundreds of simulated agents share a machine. The slowest 1% of slice 1 spent as long in them as in the master.
5. **The lock, and a view in transfer,** are unchanged.

None of these has a test in virtual time: its model of a CPU has no tunnel that shares the cores, and no simulated fleet's memory.
