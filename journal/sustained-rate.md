# No cliff in the sustained rate

## Problem

At 45,000 changes/s all tenants fell to 1,000/s after 119 s. An outcome takes about 100 bytes for 3 minutes, and the limit of 512 MiB was on their memory. Such a limit admits any rate until it is reached, and nearly none until the first outcomes expire. The mean was 29,800/s.

## Options

| Option | Why not, or why |
|---|---|
| Sessions, whose clients acknowledge outcomes by sequence number | It needs almost no memory. But it helps only calls whose `request_id` the Go client chooses itself: `NewApplyRequest`, the command line's `--request-id` and every other client promise 3 minutes, and would keep the cliff. It also changes the replicated state. Not built. |
| Smaller records | The digest and the payload's hash are 24 of the 100 bytes, and the index needs them again. A third might be saved. Not built. |
| **A limit on the rate, from which the memory follows** | Chosen. Above 256 MiB, the heavy tenants are slowed while the log records over 55,000 outcomes a second, and a controller refuses calls above 60,500. Three minutes at that rate and the 256 MiB are 1.3 GiB. |

The limit of 1,000/s remains above 1,536 MiB, for what the rate cannot bound: several controllers that each admit it, and records that a wrong clock keeps for 15 minutes.

**Cost.** A cluster that sustains 50,000 changes/s holds 870 MiB of outcomes on each controller, and has them in its checkpoints. Below 29,800/s nothing changes. Sessions remain the way to lower that.

`TestRecordedOutcomesHaveNoCliff` offers 100,000/s for nine minutes, and requires 50,000 in every second.

## Measurements

The `nalora` intent with 8 agents, and an open loop that migrates random ports, each with a plain `request_id`.

With one controller and the load on four cores of a busy machine, 50,000/s were offered for 270 s. Each 30 s had 33,700 to 38,900 acknowledged changes a second, limited by those cores, also after the former limit was passed at about 150 s. The controller's peak was 3.5 GB.

With three controllers and the load on 16 cores of a quiet machine, beside another benchmark on the other 16, 50,000/s were offered for 200 s. Each 20 s had 47,700 to 50,900 a second for the first 100 s, and 41,200 to 47,600 after that, while the backlog grew to 10 s. A controller's peak was 3.0 GB. 0.1% of the calls failed with `failed_precondition`, probably for ports that the benchmark's own load had deleted.

**There is no cliff, but 50,000/s for 10 minutes is not shown.** The apply loop was short in 95% of the samples, and the outcomes in 3%. Why the loop slows as the outcomes grow was not profiled; the index's cache misses and the checkpoints are the suspects, and sessions would remove both.

## The sag was a trap in admission

The apply loop needs 12 to 16 µs per change, with or without nine million outcomes, so at 50,000/s it is about 80% busy. Admission called that a shortage, which alone delays only heavy tenants. But one stall of ten times a limit lowers every tenant's allowance, and the allowance grew again only without any shortage, which at that rate never came. The larger ordinary tenants stayed heavy for good.

The allowance now also grows, by 6% per sample, while the pressure is below 5. `TestBusyClusterRegainsItsRateAfterAStall` had calls refused 8 s after a stall of half a second, and now has none above 20 ms.

The limit of 75% was a second trap: it capped the heavy rate below the offered rate, so a tenant that the stall had queued never caught up. The loop is now short at 95%, and above 75% the heavy rate grows by 1% per sample.

**Part of the backlog is the benchmark's.** Six ports each get 0.3% of the changes, in order. At 50,000/s that is one every 6.7 ms, which is less than an acknowledgement takes at that load. Their queues grow by about 700 changes a second in all, whatever the cluster's capacity.

**The target is still not shown.** On 32 cores, `f4519a6` held 49,000 to 49,500 a second for 90 s. A later build, with backups, ran on 16 cores beside a `nalora-10x` benchmark on the other 16. Its intervals of 20 s had 49,000, 49,100, 49,200, 46,700, 43,600, 43,900 and 38,800. That decline began while the neighbor was at its busiest, and was not profiled.

## Ten minutes

`holdfast bench` records each change, in several KB until its check ends, so it cannot run 30 million. `internal/testbed/sustained` generates the same mix on demand, without the six hot ports. It sends one request in a hundred again after 165 s, and expects the same version.

One run at `d6b9862e` plus that test, with three controllers and 8 agents on a virtual machine of 32 cores. Its host took 1.3 to 7.7 of them.

| Minutes | Changes/s in each 30 s | p99 of the acknowledgement, ms | A controller's peak, MiB |
|---|---|---|---|
| 0 to 3 | 49,844 to 50,146 | 82 to 1,496 | 3,777 |
| 3 to 7.5 | 49,966 to 50,072 | 43 to 180 | 4,480 |
| 7.5 to 10 | 49,763 to 50,111 | 289 to 1,098 | 4,596 |

All 29,999,966 changes were applied, and all 300,000 repeated requests had their first version. The three worst intervals were those with the most stolen cores. The leader used 4.8 cores, a follower 2.2, and the machine wrote 345 MB/s.

The earlier sag did not recur. The slowest single change took 47 s. Such changes are probably those of a hot tenant's router, of which 50 a second run in order, while an acknowledgement took 40 ms; that was not traced.
