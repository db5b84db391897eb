# 20,000 changes per second on one machine

## Problem

`holdfast bench --profile nalora --scenario steady --rate 20000` had a p99 of 254 to 467 ms with `abd0186`, against about 60 with `263e271`. The target is 40,000/s under 250 ms.

Runs are of 8 s on a quiet 32-vCPU machine, one per row. The host took 0 to 12% of the CPU time, which decides more than most changes, so only rows of one series compare.

## Why it fails abruptly

Six hot ports each get 0.25% of the changes, and a change waits for the acknowledgement of its predecessor on that port. At 20,000/s that is one every 20 ms. Once the mean acknowledgement is slower, those queues grow for the whole run, and they are 1.5% of the changes. That is the "delay before the send". **The p99 therefore measures whether the acknowledgement stays under 20 ms, or 10 ms at 40,000/s.** On 16 machines it takes 13 ms at 2,000/s already.

The acknowledgement slows down when the machine passes about 80% of its CPU time, with 60 to 70 runnable threads, because each of its dozen wake-ups then waits for a fleet's thread.

## Roofline

| Cores at 20,000/s | `263e271` | `d5ec27d`, admission bypassed | Grows with |
|---|---|---|---|
| Four fleets | 11.6 | 15.2 | Entries (16 million flow writes/s, about 0.6 µs each) and messages (35 µs each) |
| Five controllers | 8.6 | 11.2 | Changes (prepare 6 µs, execute 13, publish 16, on each) and messages |
| Driver | 1.0 | 1.0 | Changes |
| Sum | 21.2 | 27.4 | |

The difference is mostly messages: the first release sent about 100,000 a second at this load, and the hold of 14 ms gives 290,000. Agents also save each delta now (0.9 cores), and hand it to a writer. **40,000/s needs about 19 cores for flow writes, 7 for the log and 8 for calls, replication and messages: 34 of 32, before any slack.** The target is beyond this machine while it also simulates 4,000 hypervisors.

## Steps

Times are p50 / p99 in ms.

| Series | Build | Change | Acknowledgement | Cores |
|---|---|---|---|---|
| 1 | `263e271` | 49 / 90 | 13 / 41 | 21.2 |
| 1 | `d5ec27d`, admission bypassed | 100 / 1,380 | 36 / 1,338 | 27.4 |
| 2 | `263e271` | 43 / 63 | 8 / 24 | 22.2 |
| 2 | Owners looked up per message; no trap in admission | 72 / 732 | 30 / 686 | 27.0 |
| 2 | The same with a hold of 40 ms | 52 / 195 | 17 / 79 | 25.6 |
| 3 | A hashed backlog in the agent; a hold of 64 ms | 68 / 347 | 24 / 300 | 25.2 |
| 3 | The same, and every batch above 16 entries is pipelined | 58 / 179 | 15 / 94 | 25.9 |
| 3 | A hold of 74 ms, not pipelined, at 25,000/s | 187 / 3,486 | 83 / 3,430 | 27.9 |
| 4 | `263e271` | 48 / 103 | 12 / 44 | 22.4 |
| 4 | Pipelined, with the change feed and a hold of 14 ms (one with CPU profiles) | 545 / 5,148; 147 / 2,418 | 312; 69 | 24.5; 26.7 |
| 4 | The same with 40 ms | 340 / 3,880; 63 / 371 | 164; 19 | 26.0; 26.2 |

The first runs of the last two rows lost 12% and 8% to the host. The change feed took 0.17 cores per controller in that series, and has since stopped exporting without a reader. With that and the adaptive hold, one run lost 3 to 4 cores to the host, and had a p99 of 5.1 s at 13,200/s. **The regression is therefore not shown to be fixed.**

- **Owner lookups** took the state machine's mutex once per call, inside a gate that admits two streams. A message now takes it once, and its admission takes 0.4 to 0.7 ms. That also removed a cache. Its own gain was not isolated.
- **Pipelining** began at 16 KiB, or about 100 entries. Below that, one goroutine did all three stages, 35 to 40 µs of every 50. A batch now takes 2.7 ms instead of 5.1, for 0.15 cores more per controller. At 2,000/s a batch has 2.4 entries, and is unaffected.
- **The hold** is now ten times the mean duration of a batch, from 14 to 40 ms. A batch takes 0.3 ms at 2,000/s, 3 ms at 20,000/s and 7 to 50 ms in overload. The lateness of the sender's rounds would have been a poorer signal: its 90th percentile is 1.7 to 2.1 ms at 2,000/s, and 2.5 to 6 at 20,000/s.
- **The agent's backlog** was sorted to cancel pairs, 5% of a fleet's time. Hashing it takes 2%. My first version hashed a large change too, at 77 bytes per record, and took wide transactions on 16 machines from 4 s to 15. The largest change now stays unindexed.

## Wrong guesses

- I blamed admission for a median of 3 s. That run was the first on a fresh machine, whose first touch of memory costs 3.5 s per GB. Later series touch 45 GB first.
- I expected a longer hold to cut packets in proportion. They fell only from 300,000 to 220,000 a second, because a delta then needs two.

A lower priority for the fleets would model separate hypervisors better, and probably raise the rate. It changes the benchmark and not the product, so it was not tried.

## Controller CPU at 2,000 changes/s

A follower's profile has 1.38 cores: `sendmmsg` 0.39, the rest of the sender 0.27, execution and publication 0.16, and about 0.5 for 830 Raft batches a second (syncs 0.10, transport 0.15, Go's scheduler 0.17). The leader has 0.65 more, for four copies and the API. The mean of 1.2 needs fewer batches and fewer packets, and each adds its wait to a p99 that is at its target of 20 ms. The latency was kept.
