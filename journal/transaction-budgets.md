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

The state machine must accept what the first release accepts, so the receiving controller tries the transaction first. A snapshot for each would make the apply loop copy pages, so a trial of up to 512 units runs in place and is rolled back. A larger one runs on a shared snapshot, one at a time and until it commits. What stays open until the raise:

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

Through `holdfast bench`, the 724 ports delayed other tenants by 2.5 s: they are about a million flows on one switch. A lower budget would have refused 20,000 ordinary migrations, which the first release documents. Instead a port's IP now counts its three local flows, and a resource counts double above 48 units. docs/intent.md has the resulting figures.
