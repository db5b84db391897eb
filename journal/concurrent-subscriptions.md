# A takeover without serial steps in the session server

Times are in ms after the leader's crash, at `nalora` on 32 cores. The target for the last sweep is 25, and **it is not met.**

## Problem

The last sweep came at 59. Each survivor made 200 subscriptions of 110 µs one after another, under the lock that the `Acquire` entries need to be published. Once deltas were [sent at once](send-at-once.md), the last sweep even moved to 116 to 284, although the subscriptions were already concurrent: the median snapshot was encoded 35 after its grant. Its goroutine took the server's lock four times, and four writers now had priority over it.

## Changes

| Change | Gain | Cost |
|---|---|---|
| A batch of subscriptions reads its views on all cores, and each shard of the partitions then takes its references | 39 to 60 µs of the lock per view in batches of 48 on 8 cores, against 103 to 114 (`BenchmarkStore`) | About twice the CPU time |
| The sender's round encodes a snapshot of up to 4 KiB | From the median grant to its snapshot: 3.5, against 35 | |
| The agent opens its UDP socket at the first segment, which comes 25 to 50 after a short snapshot | 4% of a takeover's CPU time moves behind it | The first deltas use TCP |
| Four goroutines write the verdict; a transfer that holds a turn has priority for the lock; the agent logs after its `Hello` | Not measured | |

## What failed

- **One arena for all shards.** Most insertions resize a small table, so the goroutines queued for the allocator's lock: 4.7 ms per batch, no better than one goroutine. With an arena per shard it is 1.2.
- **Two passes for a single subscription.** They took 190 µs. A batch of one or two keeps the single pass.

## What stands in the way

One run on a quiet machine; the median, and the last agent.

| Step | Median | Last |
|---|---|---|
| A new leader; its first commit | 17; 19 | 18; 19 |
| The agent has left its session | 8 | 19 |
| Its `Hello` is received | 15 | 24 |
| Granted | 32 | 46 |
| Swept | 37 | 65 |

A profile of the 60 ms after a crash, with 400 agents on 8 cores, had no idle core and about 1 ms of CPU time per moved agent, the ordinary load included. Subscriptions were 22% of it, the agent's new session 11%, and handshakes for lost standbys 8%. On one machine, 800 agents therefore need most of 25 ms of all cores, so further parallelism gains nothing. What is left is to do less: a [backup's](two-sources.md) continuation needs no subscription, and swept 283 agents on 8 cores after 28, but its steady cost outweighs that at full size.

`snapshot-storm` took 4,461 in one run with backups, against a limit of 1,500, before transfers had priority for the lock. Without backups, 413 agents on 8 cores took 656.
