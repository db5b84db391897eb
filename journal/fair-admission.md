# Fair admission

## Problem

Every limit on writes was per identity, and a cloud's control plane has one identity for all its tenants. One tenant could therefore hold the whole write pool, 8,192 calls, and every other change waited behind those in the log, or was refused with them. On a quiet machine, 9,000 callers of one tenant took the median change of another *identity* from 12 ms to 41 to 67 ms ([bounded-reads.md](bounded-reads.md)).

## Design

Package `admission` stands in front of the log on each controller. docs/api.md has the rules.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who pays | The tenant of three sampled operations, from the local replica, cached for 1 s | A tenant field in the request: existing callers lack it. Resolving every operation: a refusal must cost less than the request. |
| A name that does not exist | One account per identity | An account per name gives a flood of new names a new allowance each time. |
| The unit | Call, operations and fan-out | Calls: a migration in a tenant on 4,000 hypervisors reaches 20 times the mean number of switches. The weights are estimates from [roofline.md](roofline.md), and were not fitted. |
| Light tenants | Bypass the queue | One fair queue for all needs a window below the log's capacity, and that window then limits the throughput of everyone. |
| Heavy tenants | Start-time fair queuing, with a window and a rate | A window alone bounds the delay in the log, but lets a wide tenant saturate senders and agents. |
| When they are limited | While the log has light tenants' transactions | Local calls say nothing: a follower that only the flood calls would take the cluster for idle. |
| Several controllers | Each takes its recent fraction of the heavy transactions in the log, at least 1/8 | Admission at the leader would relay a flood before refusing it, and need a new peer message. |
| The code of a refusal | `resource_exhausted` only without a `request_id` | The first release's client takes that code as the outcome of the whole call. If a hedge were refused with it while the first attempt commits, the client would report an applied write as rejected. |

None of the rejected options was built.

The rate is a constant, not a feedback loop, because a controller sees commit latency but not the agents' load. The price: beside a busy cluster, a heavy tenant gets 20,000 units/s even if more would have been harmless. The scheduler is work-conserving only when no light tenant is active.

## What the tests found

- **A burst after a timeout.** In the simulation, a flood through five controllers delayed a light change by up to 104 ms. I first blamed the end of the test, and that was wrong. A whole queue expired at once, the tenant had saved allowance while it waited, and it burst on all five. A tenant now saves nothing while it has a queue, and the worst delay is below 20 ms.
- **A queue counted in calls** held 7 s of wide migrations, more than the client's hedge delay and the queue's own timeout. It is now bounded by work too.
- **The window of a lone tenant** was larger than a small write pool. It is now bounded in calls too.
- **The client's mean latency** sets its send interval, so a heavy tenant's waiting would have added 4 ms to the others on that client. An attempt that a much later one has overtaken is no sample. This was reasoned, not measured.

## Measurements

One run each, at `67844aa` on a quiet machine of 32 cores: `holdfast bench --profile nalora --scenario steady --duration 10s`, with the options below. The target for the others' p99 is 30 ms.

| Options | Others' p50 / p99 / max, ms |
|---|---|
| `--fairness --bulk-load list` (12 complete listings) | 13.5 / 28.4 / 55 |
| `--fairness --bulk-load backup` (39 backups) | 13.4 / 25.0 / 63 |
| `--controller-flag=--checkpoint-log-bytes=1` (only one checkpoint fell within the load) | 13.4 / 27.6 / 47 |
| `--fairness --bulk-load flood`, `large-flood` | No result: the limit of 42 s per run that I had set ended both. |

On a shared machine at a load average of 70 to 100, `flood` with 1,000 agents gave 11.1 / **48.8** / 145 and no violation, while 1,454 of the flood's changes were applied in 7 s. There was no control run. **The target is not shown for either flood.**

`internal/testbed/overload` on the quiet machine, 4 s per flood. In the `tenant` rows the probe has the flood's identity. Without a flood its median is about 12 ms.

| Flood | Median change, ms | Slowest, ms | Failed changes | Elections | Peak MiB |
|---|---|---|---|---|---|
| `tenant-calls` (9,000 unary callers; 9,473 served, 18,380 refused) | 12 | 136 | 0 | 0 | 838 |
| `tenant-streams` (two streams without a backoff) | 11 | 26 | 0 | 0 | 936 |
| `tenant-large` (none served, for a reason not examined) | 12 | 53 | 0 | 0 | 1,017 |
| `combined` (nine floods, about 13,000 callers) | **1,871** | **2,187** | **4** | **1** | 1,351 |

`combined` keeps the memory bound and breaks the other two. It was not profiled. The gates bound each class's CPU time, but nothing bounds their sum, or the TLS and HTTP/2 work before them, on the eight threads that Raft shares.

### The floods on the final code

One run each of 8 s at `7ec2d18`, on an idle machine of 32 cores, `--profile nalora --scenario steady --fairness`:

| `--bulk-load` | Others' p50 / p99 | False failovers | Violations |
|---|---|---|---|
| `flood` | 19 / 208 | 0 | 0 |
| `large-flood` | 15,285 / 42,484 | 1,521 | 4,066; the six that I read were late changes |
| `large-flood --agent-fraction 0.1` | 4.9 / 346 | 3 | 0 |
| `both` | 15 / 2,740; acknowledgement p99 30 | 77 | 0 |

The difference between the second and third rows points to the fleets: each transaction is tens of millions of flow writes on the cores that 4,000 agents share. It was not profiled. Admission's rate is a constant and does not see that backlog; feedback from the sessions' queues is the next design to try.
