# Scaling to ten times Nalora

Machines and network are those of [separate-machines.md](separate-machines.md). Five
voters have weight 0, and non-voters master about 1,000 agents each. Latencies are
p50 / p99 / max in ms.

## What limited the first design

Agents divide among controllers, but every controller executes every transaction. At
20,000 changes/s, that leaves 50 µs per change on one goroutine. Most of that time is
cache misses: a change touches about ten leaves of a 1.2 GB state.

The cheap test had the whole 10x intent and 8 to 15% of the agents.

| Step | Apply goroutine, per change | Result at 20,000 changes/s offered |
|---|---|---|
| Start | 75 µs | 11,000/s; agents piled onto one controller |
| `Get` and metrics read in place; a second goroutine decodes and publishes | 32 to 47 µs | 20,000/s for 10 s, then the driver fell behind |
| API writes merged; huge pages in the driver; congestion control | 33 to 43 µs | 19,800/s, p99 0.9 to 2.7 s; two of nine non-voters never caught up |
| Parsing and reference lookups on a third goroutine (full run) | 16 to 38 µs | See the full runs |

- **Snapshots.** The checker's probe reads 36 times per second, and each `Get` froze
  the state. Nearly every write then copied its pages: 23 of the 75 µs.
- **Three stages.** `internal/controller/statemachine/apply.go` prepares, executes and publishes
  groups of eight entries on three goroutines. The first looks up networks, groups and
  hypervisors in a frozen copy of those tables. The second uses a result only if its
  table is still that copy, so the outcome never depends on timing.
- **Packets.** One API call was four packets. A package `batchconn` merged the writes of a
  connection that had more than 2,000 per second, for up to 1 ms. Measured together
  with huge pages, the driver went from 5.3 to 3.9 cores. Once the client batched its calls, it gained
  nothing and was deleted: see [tcp-loss-repair.md](tcp-loss-repair.md#deletions).
- **The history** was one slice, and growing it copied 20 MB under the hub's lock: a third
  of the publishing time.
- **The checker** was killed at 32 GB, because it held 512 intent snapshots. It now
  recompiles each sample as its replay passes it, and needs `GOMEMLIMIT=28GiB` at 10x.

Wrong guesses: prefetching interior nodes, and pages of 1 KiB or 512 bytes, changed
nothing (`BenchmarkLargeState/MigratePort` at scale 10, five machines: 33 to 41 µs
before, 33 to 39, 30 to 38 and 35 to 42 µs after).

## The first design at smaller sizes

| Size | Non-voters | Steady | Site loss: p99, worst change | False failovers |
|---|---|---|---|---|
| 1x, 90 s | 4 | 35 / 71 / 497 | | 478 |
| 2.5x, 80 s | 10 | 89 / 159 / 540 | | 503 |
| 5x, 50 s | 19 | 128 / 499 / 842 | 1,482; 2,072 (partition, with the leader) | 5,954 |
| 1x, 50 s | 4 | 51 / 375 / 1,003 | 869; 1,003 (SIGSTOP, half of the agents) | 2,572 |
| 2.5x, 50 s | 10 | 97 / 408 / 1,145 | 836; 1,145 (SIGSTOP) | 4,656 |

None had a violation. The last two ran on the build that forgot a packet loss after
10 s, and the first three before that gate existed. One more pair of runs was
discarded unread, because its fault came after the load had ended.

## The first design's full runs

40,000 agents on 74 to 77 fleet machines, and 20,000 changes/s offered for 45 or 50 s.
The bench counts a replica that is 1 s behind as a fault, so `steady` covers only the
best part of these runs.

| Run | Non-voters | Rate | Steady | Fault windows | Violations |
|---|---|---|---|---|---|
| 1, site loss | 40 | 19,733 | 1,191 / 4,540 / 5,193 | 1,740 / 6,537 / 14,056 | **188 late changes** |
| 2, site loss | 35 | 19,874 | 567 / 1,540 / 2,470 | 1,780 / 4,105 / 7,441 | **25 late changes** |
| 3, no injected fault | 40 | 18,934 | 270 / 697 / 1,120 | 1,146 / 5,940 / 18,984 | 0 |
| 4, site loss after 2 s, build of run 3 | 40 | 19,975 | 305 / 958 / 5,438 | 1,977 / 7,043 / 12,098 | **2,464 late changes** |

No run had a redundant write, a wrong table or a lost change. Over all its changes,
run 3 had 1,138 / 5,853 / 18,984. **The latency targets are missed by two orders of
magnitude, and a site loss breaks the 5 s bound.** In runs 1 and 2 the site was lost near
the end; in run 4, 24 non-voters carried all agents for 43 s, and about a
quarter of them were seconds behind at any time. Runs 2 and 3 differ in machines and
faults, so the gain of the agent's change is not measured by itself.

- **Before run 2:** history in segments, one lock acquisition for all waiting groups,
  and 120% heap headroom instead of 50%. I also left out the ten machines with the
  most steal time; run 3 needed seven of them back. Wrong guess: that the hub's lock
  held the pipeline up. Execution traces of six non-voters showed it waiting 3 to 8% of
  the time, and the executing goroutine running 70 to 100%.
- **Before run 3:** an agent on a lagging master gave each silent controller a second,
  and waited half a second after each lagging one. It now gives 250 ms, repeats five
  searches at once, starts at 2 s of lag, and keeps two dials in reserve.
- **In run 3,** acknowledgements were slow (p50 270 ms), with two elections that no fault
  explains. The long tail is changes that queued in the driver behind earlier changes
  to the same resource.
- **After the load,** when the partition of run 1 healed, the non-voters lost the leader to
  silence while 18 members caught up at once. No load was running, and the return of a
  site at 10x was not measured. The same failure was later reproduced in one process and
  [fixed](raft-and-log-store.md#members-that-catch-up).

## The second design

The first plan was to execute tenants in parallel, or to send non-voters derived entries. Neither was
built. The profiles showed cache misses and page copies, not computation, so one goroutine could be made
fast enough, and every controller still holds the same state.

| Change | Its own gain at 10x | Record |
|---|---|---|
| Execution: overlapped misses, retained index keys | 20–30 to 8.5–11 µs per change | [log-execution.md](log-execution.md) |
| A pointer-free view store | 11–12 to about 6 µs; 2.4 to 1.0 GiB | [view-store.md](view-store.md) |
| Many `Apply` calls in one stream | 350 to 122 µs per call | [api-batching.md](api-batching.md) |
| The leader reads the log for lagging members outside the Raft loop | With 18 of them, its longest stall fell from 635–2,077 to 66–104 ms | [raft-and-log-store.md](raft-and-log-store.md) |

### Cheap tests

One 32-core machine, the whole 10x intent at 20,000 changes/s, 6% of the agents, three non-voters and
`site-loss`. Single runs, with some other work on the machine.

| Build | Fault window | Recovery | Catch-up | Memory |
|---|---|---|---|---|
| The table above | 43 / 774 / 912 | 42 / 190 / 499 | 34 s | 4.5–5.4 GiB |
| And the three changes below | 28 / 347 / 436 | 25 / 129 / 231 | 22 s | 3.3–3.9 GiB |

- A checkpoint froze the state for good, so the apply loop copied every page that it wrote afterwards.
  The pages are now shared only until the checkpoint is written.
- A replica that is behind defers its checkpoints. One that was catching up had written five.
- The heap's headroom went back from 120% to 50%, since a collection no longer scans the view store.

They were measured together. Two earlier runs with 10% of the agents and five non-voters broke the 5 s
bound: one had 13 late changes while its CPUs waited 420 s for the host, and one collapsed at a load
average of 55 to 77. Ten controllers of this size and their agents need an idle machine.

The first second of both runs above was slow (855 ms in the second). The likely cause was the driver,
which allocated 1.4 million call records after it had started the clock. It now does that first.

### The full run

Commit `d8b4356`: 5 voters with 8 vCPUs, 40 non-voters with 6, 64 fleet machines with 4, and
`--message-rate 30000`, below what the tunnel carries. That is about half the cores of the first runs.
Two voters and 16 non-voters were cut off from second 20 to 35 of 60. The leader had changed during the
import, and so was not among them; at the three smaller sizes it was.

| Steady | Site loss | Site's return | Acknowledgement | Violations | False failovers |
|---|---|---|---|---|---|
| 152 / 705 / 1,831 | 248 / 1,102 / 1,494 | 154 / 699 / 906 | 25 / 132 / 433 | 0 | 26,541 |

It sustained 19,993 changes/s with no election, and the site was current 13 s after its return.
At 1x, 2.5x and 5x, the steady p99 was 108, 119 and 214, and the p99 of the site loss 438, 568 and 716.

![Latency over time across the loss of a site, at 10x](../docs/images/site-loss-10x.svg)

### Why agents still moved

Most false failovers began 1 to 3 s after their master had started a checkpoint; others came with the
site's loss and return. I suspected the disk. Two non-voters with 1,000 agents each, sampled three times
a second, showed something else: whenever they fell behind, resident memory was growing at 120 MB/s, and
no huge page was being faulted. Copied pages came from memory that the process had never touched, and
these virtual machines return free memory to their host. The huge-page advice had also stopped at an eighth
of the machine's memory.

The advice now covers up to half, and a background goroutine makes the heap resident up to the
collector's goal (`7472f34`). The two parts were measured together, on the same machines, 76 s each:

| | Greatest staleness of each non-voter | Agents moved |
|---|---|---|
| Before | 258, 558 ms | All of one non-voter's |
| After | 197, 56 ms | None seen |

What remains coincides with collections. The 2.5x and 5x runs have this change and no false failover.
**The full run was not repeated with it.**

## What limited 10x then

The median, not the tail: 152 ms against 55 at 1x, while the acknowledgement takes 25. A change waits for
the slowest of up to 40 controllers, and each spaces its rounds by 40 to 80 ms on this network. With 6% of
the agents on loopback the median is 25 ms. I could not test a faster network.

## A site loss with the egress budget

Commit `3394536`, at an MTU of 1,500, with the leader in the lost site. **It missed the target:** writes went on,
but 71,443 changes were late or undelivered. [earlier-figures.md](earlier-figures.md#scaling) has the method,
and [recovery-series.md](recovery-series.md#why-the-first-10x-run-failed) the observations.

By the metrics, the two surviving followers had to relay 3.2 MB/s to 12 non-voters each. That is 307 Mbit/s, near
the limit of such a machine. Members whose upstream is late fall back to the leader, whose bulk rate was near zero,
probably because its probes' round trips include the queues of its peers. The likely remedies are non-voters that
relay too, one-way delays, and smaller statuses. [cascading-replication.md](cascading-replication.md#the-second-design-a-tree) continues from here.

## What breaks first at 100x

These are estimates from the measurements above, for 400,000 agents and 200,000 changes/s.

| Order | Limit | At 10x | At 100x |
|---|---|---|---|
| 1 | The leader sends the log to every member | 140 MB/s to 44 members | 400 members at ten times the bytes: 13 GB/s |
| 2 | One goroutine executes the log on every controller | 11 µs of the 50 available | 5 µs available. It ends near 45x, with no time to catch up. |
| 3 | Every controller holds the whole intent | 4.6 GiB; a 580 MB checkpoint takes 2 to 5 s, a restart 20 s | 45 GiB; 35 s per checkpoint, and minutes per restart |
| 4 | Each controller polls all others once a second for its status page | 45 calls/s each | 400 calls/s each |

The first grows with the square of the size: a 10 Gbit/s link is full near 30x. It needs a relay tree among
the non-voters. No reference crosses tenants except to hypervisors, so the way past the next two is to
execute tenants in parallel, and then to give groups of tenants their own Raft groups. A switch's version
would become a vector.
