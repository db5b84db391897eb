# A region, and the loss of a zone

## Question for separate machines

Do 160 controller vCPUs serve 20,000 agents with tenants of 50,000 ports, through the loss of a zone, and where does the time go? One machine cannot answer that: the switches' tables take about 800 GB.

**Not yet.** The first full run collapsed in its first seconds, before any fault.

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
