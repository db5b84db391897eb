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

