# Transaction budgets and quotas

## Problem

Every stated limit was on one list, and the cost is their product. A port with 256 IPs and 32 groups derives 16,384 member entries, so 1,500 of them took every controller past 2 GiB, and again on each replay. A small request can be as expensive: a new tunnel IP rewrites the hypervisor's ports, 20,000 deletes of one router decode it 20,000 times, and one rule can add 50,000 members to 4,000 views.

## What is counted

| Limit | Bounds | Computed from |
|---|---|---|
| `transaction_work` | The time and memory of execution and derivation on every controller | Each old and new form, charged before the work is done |
| `transaction_view_changes` | The bytes to all agents, and the walks of their subscriptions | The dependency graph of the affected networks and groups |
| `transaction_hypervisor_entries` | What several tenants together add to one view | The tenants' usage |
| `entries`, `resources` | One tenant's memory, and so the cost of any one operation | Counters |

A deletion cannot be split, so one operation that only removes is exempt from the view budget, and the `entries` quota bounds it instead. The least work budget that can be set admits the largest resource. Additions that cannot be split, such as a rule that names a group of 50,000 ports on 4,000 hypervisors, need an administrator; that is why the budgets can be changed too.

## Counting view changes

| Option | Result |
|---|---|
| Ask `view.Store` before proposing | It knows only this controller's subscribers, and concurrent transactions would pass together. Not deterministic. |
| Keep (network, hypervisor) and (group, hypervisor) counts in the state | Exact, but two to four more table writes for every port change. |
| Multiply the tenant's entries by its hypervisors | Free, but it gives 200 million for the benchmark's 10,000 migrations, whose true figure is about 43 million: most hypervisors already have the tenant. |
| That bound first, and a scan of the affected ports only if it fails | Chosen. Ordinary changes never scan. The scan is charged as work. |

The first two were not built. The scan repeats the dependencies of `internal/view` in `internal/intent`, so a property test compares it with the difference of all computed views. That test found three omissions: the entries of a group that changes its tenant, the views of deleted hypervisors, and, minutes after they were added, the owners in neighbor entries.

Additions and removals are limited separately, and the limit grows with the number of hypervisors. With their sum, the 10,000 migrations would have been refused at 2.5 times Nalora's size (180 million against 160, by calculation).

## Usage is derived

A checkpoint at feature version 1 must stay readable by the first release, and a quota must already hold there. The usage table is therefore left out of checkpoints and rebuilt when one is read. It does not depend on a port's binding, so a migration writes nothing to it and no quota can block an evacuation.

## Feature version 1

The state machine must accept what the first release accepts, so the receiving controller tries the transaction first, and [records a rejection](one-outcome-per-request.md) in its place. A snapshot for each would make the apply loop copy pages, so a trial of up to 512 units runs in place and is rolled back. A larger one runs on a shared snapshot, one at a time and until it commits. What stays open until the raise:

- Each controller can let one large transaction, and its small ones in flight, past a quota.
- A transaction that is invalid in the trial is proposed, so that its outcome is recorded. If a concurrent one makes it valid, only the stateless part of the work budget has applied.
- A controller of the first release checks nothing.

## Setting the budgets

`go test ./internal/view -run '^$' -bench WorstTransactions -benchtime 1x` cuts each of 13 transactions to the longest admitted prefix, and applies it at `nalora` with 800 subscribers.

My first weights were linear in the entries. At 750,000 units, on a machine with a load average of 49:

| Transaction | Operations | Execute + publish, ms | Allocated, MiB |
|---|---|---|---|
| Ports of 256 IPs and 32 groups | 44 | 372 | 249 |
| Ports of 256 IPs | 724 | 603 | 270 |
| Routers of 16,384 routes | 45 routers | 642 | 249 |
| Rules of 30 blocks | 20,000 | 349 | 206 |
| Migrations among 50,000 ports | 16,000 | 318 | 74 |

Through `holdfast bench`, the 724 ports delayed other tenants by 2.5 s: they are about a million flows on one switch. A lower budget would have refused 20,000 ordinary migrations, which the first release documents. Instead a port's IP now counts its three local flows, and a resource counts extra above 48 units.

Five of these transactions ran through `holdfast bench` at `nalora`, beside 2,000 changes/s, with 400 agents in one process. The table gives the worst delay of any other change, in ms. Each column is one run on a shared machine of 32 cores, whose load moved the figures by a factor of three.

| Load average | about 50 | about 100 | 40 to 80 | 54 to 88 |
|---|---|---|---|---|
| Weight above 48 units; of a partition | 1; 8 | 2; 8 | 2; 8 | 3; 32 |
| Ports of 256 IPs and 32 groups | 1,223 | 1,239 | 355 | 73 |
| Ports of 256 IPs | 2,451 | 490 | 462 | 274 |
| Routers of 16,384 routes | above 16 MiB | 1,335 | 970 | 236 |
| A router of 4,000 networks | 2,221 | 2,084 | 1,614 | 622 |
| New ports on all hypervisors | 1,018 | 711 | 368 | 201 |
| Largest controller, MiB | 921 | 901 | 1,028 | 865 |

The last column has the chosen weights. I had guessed that a partition costs as much as 8 entries; the router showed that it costs far more. With 32, that router may reach 400 hypervisors in one operation instead of 1,000. docs/intent.md has the in-process figures.

The worst case that remains is the deletion of such a router after it has grown onto all hypervisors: 750 to 875 ms in `view.Store`, which walks 3.2 million subscriptions. It is exempt because it cannot be split. Only a faster removal or a lower limit of interfaces would shorten it.

## The defaults of feature version 3

The first defaults were set by what controllers can do. A real switch writes about 80,000 flows a second, and two of them did not fit that:

| Limit | Problem | New default |
|---|---|---|
| `entries`, `transaction_hypervisor_entries` | One port of a 180,000-port tenant brought over 500,000 flows to a switch, and others waited 6 to 8 s | 320,000: an entry is at most one flow, so 4 s |
| `transaction_view_changes` | It refused one router for a tenant of 10,000 ports on 4,000 hypervisors | 160,000,000: 0.5 s on each of 4,000 switches |

Both are calculated, and were not run at the limit on a real switch. The view budget says nothing about the controllers' links, which can be the slower part. At first the lower quota refused 50,000 ports in two groups, which the first release admits. The count had one entry per group that only the port's own hypervisor has; without it, that tenant has 300,000. Three groups are 400,000 flows, or 5 s, if rules name each group in both directions, so no default admits them within the bound. So that a raise stops no large tenant's growth, one above half of the new default keeps the old one as its own quota.

## Cost for ordinary changes

`BenchmarkApply -publish=false` at feature version 2, before and after the first commit of the budgets, three alternating runs. The figures are CPU time: the median and the range.

| | Before | After |
|---|---|---|
| One change, alone, µs | 13.7 (12.6–16.4) | 14.4 (12.0–16.1) |
| In a batch of 20, µs | 11.3 (10.4–13.8) | 11.8 (10.1–12.5) |
| In a batch of 500, µs | 16.0 (14.7–17.4) | 17.3 (14.7–18.0) |
| 10,000 migrations, which are scanned, ms | 63 (52–77) | 69 (68–76) |
| Decode a checkpoint, wall time, ms | 94 (93–118) | 237 (173–269) |

An ordinary change gains one lookup in the usage table, which is prefetched, and a write if its size changes. My first comparison showed no cost for the migrations: the benchmark's state machine was at feature version 1 and checked nothing.
