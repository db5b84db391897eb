# Fair admission

## Problem

Every limit on writes was per identity, and a cloud's control plane has one identity for all its tenants. One tenant could therefore hold the whole write pool, 8,192 calls, and every other change waited behind those in the log, or was refused with them. On a quiet machine, 9,000 callers of one tenant took the median change of another *identity* from 12 ms to 41 to 67 ms ([bounded-reads.md](bounded-reads.md)).

## Design

Package `admission` stands in front of the log on each controller. docs/api.md has the rules.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who pays | The tenant of three sampled operations, from the local replica, cached for 1 s | A tenant field in the request: existing callers lack it. Resolving every operation: a refusal must cost less than the request. |
| A name that does not exist | One account per identity | An account per name gives a flood of new names a new allowance each time. |
| The unit | Call, executed work, switches and the entries that they get | Calls: a migration in a tenant on 4,000 hypervisors reaches 20 times the mean number of switches. The weights are estimates from [roofline.md](roofline.md), and were not fitted. |
| Light tenants | Bypass the queue | One fair queue for all needs a window below the log's capacity, and that window then limits the throughput of everyone. |
| Heavy tenants | Start-time fair queuing, with a window and a rate | A window alone bounds the delay in the log, but lets a wide tenant saturate senders and agents. |
| When they are limited | While the log has light tenants' transactions | Local calls say nothing: a follower that only the flood calls would take the cluster for idle. |
| Several controllers | Each charges every entry of the log, so all have the same debts | Admission at the leader would relay a flood before refusing it, and need a new peer message. |
| The code of a refusal | `resource_exhausted` only without a `request_id` | The first release's client takes that code as the outcome of the whole call. If a hedge were refused with it while the first attempt commits, the client would report an applied write as rejected. |

None of the rejected options was built.

The rate has a constant ceiling, and falls while the sessions have a backlog. The price of the ceiling: beside a busy cluster, a heavy tenant gets 20,000 units/s even if more would have been harmless. The scheduler is work-conserving only when no light tenant is active.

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

### The floods at a constant rate

One run each of 8 s at `7ec2d18`, on an idle machine of 32 cores, `--profile nalora --scenario steady --fairness`:

| `--bulk-load` | Others' p50 / p99 | False failovers | Violations |
|---|---|---|---|
| `flood` | 19 / 208 | 0 | 0 |
| `large-flood` | 15,285 / 42,484 | 1,521 | 4,066; the six that I read were late changes |
| `large-flood --agent-fraction 0.1` | 4.9 / 346 | 3 | 0 |
| `both` | 15 / 2,740; acknowledgement p99 30 | 77 | 0 |

The difference between the second and third rows points to the fleets: each transaction is tens of millions of flow writes on the cores that 4,000 agents share. It was not profiled. Admission's rate was a constant and did not see that backlog.

## Executed cost, and feedback from the switches

A request's size says little: 80 bytes that give a 10,000-port network to another tenant rewrite every port, and 150 such callers delayed other writes by 11 to 14 s. Each tenant now has two debts, of which the larger counts: estimates, which act at once, and executed costs, which are exact. Four floods also raised each other's allowance, so a tenant's part of that sample is bounded.

`holdfast bench --scale 0.25 --scenario steady --duration 10s --fairness`, all on 10 cores of a shared machine. One run each, so only large differences count. Other parts of the product changed between the rows. A cell is the others' p99 in ms / false failovers / late changes.

| Step | `large-flood` | `both` | `flood` |
|---|---|---|---|
| Executed cost; a backlog of 1 s or more lowers the rate | 1,788 / 54 / 1 | 1,741 / 8 / 0 | 68 / 0 / 0 |
| The backlog has a resolution of 50 ms | 772 / 45 / 0 | | |
| The same, while a test suite ran on those cores | 4,018 / 110 / 0 | | 108 / 0 / 0 |
| During a backlog a large transaction pays in advance; it is uploaded whenever rates are limited | 1,193 / 57 / 0 | 1,385 / 0 / 0 | |

- **The first signal was too coarse.** It compared consecutive reports of an agent, which are 1 s apart, so a switch that was always 0.9 s behind had no backlog. The sender now samples each session's sent version every 50 ms. In a trace of `large-flood`, the rate then fell within 0.5 s, and one transaction started about every 3 s.
- **The last step shows no gain in the table.** It answers two events in that trace. A debt was paid at the full rate before its backlog showed, so a second transaction overlapped the first. After the light load had ended, four controllers each started a direct transaction within 9 ms, and all false failovers of the run followed within 2 s. I expected uploads to end those failovers, and they did not. Their reason is `stale`; why a replica is stale for 250 ms then was not found.
- **The target of 30 ms is missed in all three columns.** For wide transactions admission cannot reach it, because a switch writes in version order: 10,000 flows at 80,000 a second take 125 ms of every 5 s, which is more than 1%. The benchmark's 1,000 agents also share 10 cores for 10 million writes. It needs agents that let other tenants' changes pass a large one.
- **Not repeated at full size.** At the first step, `nalora` on 16 machines had 201 late changes in `both` and 421 in `large-flood`, and a p99 of 58 ms in `flood`.

## An ordinary tenant in the heavy queue

At 20,000 changes/s, the largest ordinary tenant needs about 40,000 units/s of an allowance of 65,000. The allowance halved with every 100 ms of a stall, and the burst after the stall made that tenant heavy. Latencies there exceed 50 ms, so the heavy rate was at 1/16, and a tenant that waits saves no allowance: it never left its queue. In one run, all that was queued after the load belonged to one tenant, at that rate.

The meter of the light work now falls eight times more slowly than it rises, and a backlog does not lower the heavy rate below half of that work. `TestTenantWithinItsAllowanceRecoversFromABurstDuringABacklog` ends in refusals without the change. The price: beside 2,000 changes/s, a backlog slows a flood to about 9,000 units/s instead of 1,250.

One token bucket per tenant would have no such trap, and no shared account. It was not built, because twelve floods would then get twelve allowances.

The API's pools and gates were not merged into this scheduler either. Each pool keeps one class of calls from denying another, such as waits that would exclude `status`, and none of them is on the path of a streamed write except the write pool and the decode gate.

[high-rates.md](high-rates.md) has the rest of that regression.

## Floods after these changes

`internal/testbed/overload` with `--scale 0.1`, 4 s per flood, the floods' callers and the cluster on the same 8 cores. One run each.

| Flood | Median change, ms | Slowest, ms | Failed changes | Elections |
|---|---|---|---|---|
| None | 5 | 19 | 0 | 0 |
| `list` (500 callers); `backup` (100) | 7; 5 | 24; 16 | 0 | 0 |
| `tenant-calls`; `tenant-streams`; `tenant-large` | 6; 11; 14 | 158; 34; 116 | 0 | 0 |
| `combined` | **2,088** | **2,088** | **1** | **1** |

`combined` fails as before. Its 13,000 callers share the controllers' cores here, so this run cannot tell their CPU time from the server's.

[work-conserving-admission.md](work-conserving-admission.md) replaces the constant rates of this page.
