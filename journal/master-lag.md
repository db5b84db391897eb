# Admission sees masters that fall behind

## Problem

In [`region`](region.md) the leader has no agents. It committed a burst of 20,000 changes/s while the masters fell seconds behind, and the cluster did not recover. Admission had three faults:

- It knew only the masters' send backlog, not their apply lag. That came once a second, from a call that needs the lock which an overloaded master holds. A master that did not answer counted as absent, so the worse the overload, the less showed.
- The allowance is half of the light tenants' work, so in the burst even the tenant of 50,000 ports was light.
- The heavy rate never fell below that half either, which was above the large tenants' whole demand.

## Design

Each master states its lag in its progress reports, which every controller receives. The median counts, so a slow or dead master delays no tenant: its agents leave it.

While that median is above 250 ms, and for 3 s more, one limit applies to the work of all tenants. It follows the lag's growth and its distance from 150 ms. The allowance is 10,000 units/s meanwhile, or 1,000 once the lag passes 1 s, and the tenants above it share what the others leave. Their fair queue then finds the level at which the largest ones wait.

## Options

`master_lag_test.go` has the shape of `region` in virtual time. A master needs 25 ns for each switch that a change reaches in the cluster, and the time of the column for each change. Figures are the masters' longest lag in a burst of 3 s.

| Option | 45 µs | 60 µs | Remark |
|---|---|---|---|
| No limit | 1,129 ms | 2,028 ms | The lag grows until the burst ends. |
| The lag is one more pressure, which lowers the allowance by 30% per sample and the heavy rate as usual | 478 | 758 | Saved bursts and the heavy rate's grace delayed the effect by 1 s. The allowance then fell to its floor, and the masters were idle while 35 tenants waited. It was not committed. |
| One limit for all work from 100 ms, with an allowance of 1,000 units/s | 234 | 373 | The lag then stays between 49 and 64 ms. It failed on real machines: see below. |
| **The same from 250 ms, with that allowance only above 1 s** | 683 | 1,429 | 90% of the busier small tenants' changes are not delayed. |

Tenants with under 0.1% of the changes each waited at most 4 ms more in the first two designs with a limit. With 60 µs, the small tenants alone exceed the capacity.

## The low allowance starved small tenants

The commit "controller: admit by the lag of the median master" had the third row. In a full run of `region`, that limit was active nearly all the time. Healthy masters lagged by 30 to 60 ms there, and their deltas waited up to 0.5 s for their links, which fewer transactions hardly changed, so the limit fell to its floor. A tenant of 5,000 ports pays about 3,000 units/s for its deltas alone, so such tenants queued for tens of seconds, and the small tenants' p99 was 23 s. The simulation had only a lag that responds to the load.

`TestMasterLagWithAnotherCauseDelaysNoOrdinaryTenantAndStarvesNone` now has one that does not.

**Cost.** A lag above 250 ms that no load causes holds the tenants above 10,000 units/s to 20,000 in all, or to 5,000 each if that is more. Many tenants that are each below 1,000 units/s, about 100 changes/s, are never delayed.
