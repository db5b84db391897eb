# Admission that follows measured resources

## Problem

A tenant of 14,000 ports that created and deleted single ports had a p99 of 50 s at 1,200 changes/s in all, while each controller used 1.4 cores. The [first scheduler](fair-admission.md) had two faults:

- Each transaction paid 1 unit per 32 switches, about 115 for such a tenant, although its deltas share packets. Its executed work is 9.
- Beside 1,000 light transactions a second, all heavy tenants had a constant 20,000 units/s: about 150 of those changes.

Raising the constants removes the delay, and with it the protection from floods.

## Design

Light and heavy tenants, the two debts and the fair queue stay. docs/api.md has the numbers.

| Question | Choice | Rejected, and why |
|---|---|---|
| The fan-out | Charged from the log, for the largest of each 40 ms, which is the sender's interval for a heavy tenant. Entries still count for each transaction, because a switch writes each. | |
| The heavy rate | Follows twice the demand, and falls by the fourth root of the pressure while a resource is short | No rate until the first shortage: the switches report 0.2 to 1 s late, and a flood fills that time at the log's full speed. One level for all tenants (max-min fairness): a shortage with another cause, such as a starved host, would delay the largest ordinary tenants, which is the trap of the first scheduler. Neither was built. |
| A stall | The lower of two samples counts, and the rate is far above a steady tenant's demand, so half a second of shortage does not reach it | |
| Repeated shortages | The growth falls from 25% to 1% per sample | One growth for both cases either recovers slowly from a failover or overshoots every second. |
| Distant switches | The delay counts above its least value of the last minute, up to 30 ms | |
| A log with a long latency | The window adds the rate times the least latency of a commit | |
| Many medium tenants, each within its allowance | At ten times a limit, the allowance falls | At the limit itself: 20,000 ordinary changes/s on a loaded machine are above it all the time. |

## What the simulation found

`scheduler_test.go` has a log of 250,000 units/s and switches with a capacity, in virtual time. Each row was changed alone, in this order.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| A flood through five controllers delayed a light change by 91 ms; the limit is 20 | The rate passed the log's capacity before the delay showed, and the window was 20 ms of that rate | The apply loop is short at 75% busy, the growth stops as the pressure nears 1, and the window follows the commit latency | 32 ms |
| The same, 32 ms | Five controllers each had a whole window | Each has the part that it has recently admitted | Below 20 ms, with over half of the log's capacity for the flood instead of 8% |
| A second wide transaction started after 0.3 s, before the backlog of the first showed | Its debt was paid at a rate that the first had raised | It waits for 0.6 s, and pays in advance during a shortage | It starts after the backlog |
| A tenant with 1,000 changes/s waited 117 ms beside another's large transactions, with nothing short | One debt and one window for all heavy tenants | A small transaction starts at once while its tenant is within an equal part of the rate | Within 5 ms of a light tenant |

A wrong guess: a `retry_after_ms` of 100 instead of 250 would let a released backlog in sooner. A full queue takes 200 to 500 ms to drain, so the earlier retries could only be refused again.

## First measurement: the floods got worse

`holdfast bench --profile nalora --agent-fraction 0.2 --scenario steady --duration 12s --bulk-load PART` on a quiet machine of 32 cores, with at most 0.3 cores stolen. No run had a violation. Figures are p50 / p99 in ms. The `flood` rows alternate three runs each on the same sender and log. The others are single runs, two at a time on 16 cores each.

| Load | Other tenants | The large tenant |
|---|---|---|
| None | 3.4 / 7.4 | |
| `churn`: 10,000 ports, 1,000 single changes/s | 5.9 / 19.0 | 41.6 / 52.7 |
| The same with `crash-leader` | 7.2 / 27.5; 23.4 after the crash | 42.3 / 61.4 |
| `launch`: 20,000 ports in 20 s | 6.9 / 54 | 40.6 / 103 |
| 40 tenants of 1,000 ports, 100 changes/s each, reusing addresses at once | 13 / 55 | 19 / 81 |
| 5,000 changes of a 10,000-port tenant, released at once | 3.7 / 447 | 838 / 2,465 |
| `transaction` | 3.8 / 25 | 370 / 528 |
| `both` | 3.6 / 702 | 1,090 / 1,338 |
| `flood`, constant rates | p99 35, 21, 16 | |
| `flood`, with the design above and 512 entries per unit | **p99 136 and 140**; the third figure was lost | 3,000 to 3,800 changes/s more than with constant rates |

- In `churn` the rate never fell, so admission delayed nothing. The tenant's 40 ms are the sender's interval.
- **The flood was a regression.** Its rate reached 100,000 to 236,000 units/s, about 6,000 changes/s and more, before the 90th percentile of the switches showed anything. That percentile then jumped to two or three times its limit, every 4 s. Another tenant's change waits for the slowest of up to 740 switches, so it suffers long before a tenth of them lag. The simulation had one queue for all switches, and could not show this.

## The slowest switches

Three changes followed together, so their separate gains are not known:

- An entry weighs four times as much, so the initial rate is 2,300 such changes a second. Above 4,000 switches the charge does not grow, so a tenant in a larger fleet gets the same.
- While the 99th percentile of the switches lags, the rate returns to its initial value and does not grow. It does not fall below it: a few broken hosts must not throttle a tenant, and `churn`, which needs 45,000, makes some switches slow itself. A tenant that was once held below its demand would then never recover.
- Work that is mostly the switches' grows by 10% per sample and not 25%.

The higher weight halved a steady tenant's distance from the rate, and half a second of shortage then delayed it by 74 ms in the simulation. A shortage that begins while the heavy tenants are well below their rate now leaves them their demand for 1.2 s.

Two more runs of `flood` were stopped by too short a timeout before they reported latencies, so they showed no fix. Their traces have the rate at 155,000 to 250,000 units/s most of the time, with peaks of 440,000, and one and two shortages in 12 s instead of two to four. A slow tail cut the rate by a fifth and held it for 2 s, after which it grew again. It now halves the rate and holds it for 10 s; that was not measured. In a run of `churn` with `crash-leader`, the rate never fell below 100,000.

## The sender's CPU limit

The regression had remained. In the next runs of `flood`, half of the other tenants' slowest changes were last in `hold`. The sender lowers its packet rate once a batch of the log takes 1.4 ms, and admission took the log for short only at 5 ms. Between the two, the flood made the sender delay every tenant. The sender's pressure now counts like a slow tail from half of its limit on.

Single runs of the command above on 32 cores, in this order. The variants are those of the controllers and fleets, under one driver.

| Variant | Duration | Stolen cores | Others' p50 / p99 | `hold`, p99 | Floor, p99 | Changes/s in all |
|---|---|---|---|---|---|---|
| Before this change, on 21 cores | 12 s | 0.3 | 3.9 / 82 | 53 | 37 | 4,598 |
| `b605e35` | 12 s | 2.1 | 7.9 / 19 | | 5.4 | 1,896 |
| Before this change | 12 s | 1.9 | 4.6 / 66 | 37 | 23 | 5,366 |
| A rate that never grows | 12 s | 0.6 | 3.3 / 39 | 1.2 | 7.8 | 3,826 |
| With the sender's pressure | 12 s | 1.6 | 3.8 / 103 | 1.4 | 61 | 3,620 |
| With the sender's pressure | 40 s | 0.1 | 3.4 / 14.7 | 2.0 | 3.4 | 6,781 |
| `b605e35` | 40 s | 0.6 | 7.3 / 13.4 | | 2.4 | 2,044 |

A pair on 16 busy cores each, before this change, had a p99 of 95, and 74 for `b605e35`. In the run with 103, most of the slowest changes were last in `schedule` or `client`, and the floor was late too: both are in the driver's process, which also runs the flood's 10,000 callers. The comparison needs repeating with more runs, and with the flood in a process of its own.

## Faster growth while the delivery is idle

A tenant that started with 10,000 changes/s was delayed for seconds, because wide work grew by 10% per sample. It now grows by 25% while the switches' tail and the sender are below 40% of their limits, and one slow sample no longer halves the rate. That change had been tried and removed once, after a single run of `flood` with a p99 of 92 ms against 75.

The driver probably set the latter. In a run at `dac694e8` with a p99 of 48 ms, the slowest changes were those of the 300 ms after the flood's start, in `schedule`, and the floor's p99 was 49 ms too. The driver was creating 10,000 goroutines, whose stacks took new pages. It now creates them before the load.

| `flood`, 32 cores | Stolen | Others' p50 / p99 | Their worst | The flood's changes |
|---|---|---|---|---|
| `dac694e8` | 0.62 | 5.4 / 48 | 140 | 27,048 |
| Shortly before `9adbc5f6`, with both changes | 0.12; 0.09 | 5.0 / 27; 5.2 / 18 | 87; 87 | 32,110; 55,874 |
| The same without the [phases](sliced-views.md#the-staggering-lost) | 0.07 | 4.8 / 57 | 186 | 29,879 |
| `35cbd08a` | 0.02; 11.7 | 5.1 / 19.6; 13 / 83 | 96; 205 | 59,047; 26,781 |

After the first 200 ms, no change of the last four quiet runs took over 28 ms, also where the flood reached 5,000 changes/s. So the faster growth costs the others nothing that these runs show.

## A delay with another cause

In a full run of [`region`](region.md), the large tenants stayed queued from the first second to the last. Outside the burst and the fault, the masters reported a 90th percentile of 20 to 60 ms in the median. The usual delay had been learned before the load, as 0, so this was a lasting shortage. Each report also counted for ten samples.

| Change | Why |
|---|---|
| The other controllers' reports count from 100 ms | They come once a second. The [masters' lag](master-lag.md) is the fast signal now. |
| A delay of up to 100 ms that remains for 1 s at the least rate is subtracted from later samples, until it has been gone for 3 s | Delaying the heavy tenants has been tried then, and has not helped. |

`TestDelayWithAnotherCauseDoesNotHoldALargeTenantForGood` fails without the second. **Cost:** a flood can then keep the delay up to 20 ms above what was learned, also after its first cause has ended.

## Other shapes

Replays beside 2,000 changes/s of tenants with 60,000 ports, at `11ecdaf8`. One controller, 80 agents and the driver shared 4 cores. These are single runs, and none had a violation.

| Shape | Others' p50 / p99 | Its own |
|---|---|---|
| 40 tenants of 1,000 ports, each with 100 changes/s, reusing each address at once | 2.3 / 7.1 | 3.6 / 10.2 |
| A tenant creates 15,000 ports at 3,000/s, and deletes them as fast | 2.6 / 14.6 | 39 / 50 |
| The view of a 20,000-port tenant enters a switch and leaves it 20 ms later, 25 times a second | 1.0 / 7.8 | 22 / 53 |
| 10,000 migrations of one tenant, released at once | 1.2 / 14.1 | 853 / 1,692 |

## What stands in the way

- **A flood's first 10,000 calls** arrive within 40 ms, on the stream that the other tenants use. One goroutine of the controller decodes them in order, at about 10 µs each, and it learns a call's tenant only then. Whether the p99 of 12 s is below 30 ms depends on whether that takes 90 or 190 ms. Converting equal refusals once in the client would save 1.7 µs each, and was not kept.
- **A backlog that is released at once** starts at 2,300 changes/s, and the rate needs a second to triple. The switches' capacity shows only when it is used. A wrong guess was that the client's growing pause after a refusal sets the tail. With 10,000 creations at once beside 2,000 changes/s, and one controller and 80 agents on 4 cores, alternately: the backlog's p99 was 3.5, 4.3 and 3.9 s, and 3.5, 3.5 and 3.9 s with a constant pause of 250 to 500 ms. Only its slowest change gained, 0.6 to 1.3 s. The other tenants' p99 was 47 to 158 ms in those runs, so those cores had no room for a higher rate. A constant pause would also make a lasting flood retry four times as often, so it was not kept.
- **`both`** is limited by the size of its atomic transaction: see [sliced-views.md](sliced-views.md#what-stands-in-the-way).
