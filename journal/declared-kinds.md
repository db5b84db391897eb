# Declared resource kinds

## Problem

In `263e271` one more kind touched 35 files. The order of the `Kind` enum decided the execution order and which kinds had numbers, a new kind renumbered the stored tables, and a forgotten `case` compiled.

## Decision

- The numbers of kinds, tables, request statuses, entries, partitions and block operations are literals.
- Each kind is one file of package `intent`. What every kind needs is a method of `Resource`, so an omission does not compile. Data and optional functions are in its `descriptor`.
- One field visitor replaces each pair of an encoder and a decoder.
- The checker's model stays hand-written. A test requires a generator and a model for each kind.

A package for each kind was considered and not built: it would have to export the transaction, the parser and the tables.

## Cost

`BenchmarkLargeState`, three alternating runs on a machine with a load average near 20. The allocations are equal. The times overlap, but the new code was slower in most pairs, by about a tenth, which these runs cannot separate from noise.

| | Before | After |
|---|---|---|
| Migrate a port | 15.3, 20.4, 15.5 µs | 16.9, 23.9, 17.0 µs |
| Create or delete a port | 10.1, 12.9, 11.5 µs | 12.0, 15.6, 10.7 µs |
| Derive the whole state | 589, 735, 552 ms | 639, 579, 560 ms |

The same benchmark, before the descriptors against the code with all features of version 3, in three alternating runs on 4 cores at high priority. A port's form has grown by about 90 bytes.

| | Before | After |
|---|---|---|
| Migrate a port | 17.3, 18.2, 16.7 µs | 14.9, 16.0, 17.0 µs |
| Create or delete a port | 11.3, 11.6, 12.1 µs | 12.9, 12.6, 12.1 µs |
| Migrate 10,000 ports | 84, 83, 83 ms | 89, 93, 85 ms |

## The proof

`floating_ip` is one new file in `intent`. Outside it the kind has a line each in the registry, `resource.go`, the CLI's list and columns, the checker's keys, and the generator. It has no derive function, because its port derives its entries.

## What still names a kind

The view budgets (`view_changes.go`, `budget.go`, `usage.go`, `cost.go`, `owner.go`), the reallocation of slots after a speculation (`write_plan.go`, `speculation.go`) and the fields of `Filter`. The entries and flows of feature versions 1 and 2 stay in the `switch` statements of `pipeline`, `flow` and `trace`, where the hot path inlines them. Later ones are declared once, in a `feature` of package `flow`.

## Failures

The first new partition kind was missing from `view.families`, so it shared the network's slot in the store. The subscribers' property test caught it.

Renaming a variable to a receiver also changed the text of an error, which is replicated state. `TestFailedPreconditions` caught it, and a comparison of the package's string literals found no other.
