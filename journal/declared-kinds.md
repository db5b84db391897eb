# Declared resource kinds

## Problem

In `263e271` one more kind touched 35 files. The order of the `Kind` enum decided the execution order and which kinds had numbers, a new kind renumbered the stored tables, and a forgotten `case` compiled.

## Decision

- The numbers of kinds, tables, request statuses, entries, partitions and block operations are literals.
- Each kind is one file of package `intent`. What every kind needs is a method of `Resource`, so an omission does not compile. Data and optional functions are in its `descriptor`.
- One field visitor replaces each pair of an encoder and a decoder.
- The checker's model stays hand-written. A test requires a generator and a model for each kind.

A package for each kind was considered and not built: it would have to export the transaction, the parser and the tables.

## Not measured

The cost of the indirect calls is unknown. `BenchmarkLargeState` fails while it builds its state, before this change as well.

## What still names a kind

The view budgets (`view_changes.go`, `budget.go`, `usage.go`, `cost.go`, `owner.go`), the reallocation of slots after a speculation (`write_plan.go`, `speculation.go`) and the fields of `Filter`. Entries and flows are still derived by `switch` statements in `view`, `pipeline`, `flow` and `trace`.

## Failures

Renaming a variable to a receiver also changed the text of an error, which is replicated state. `TestFailedPreconditions` caught it, and a comparison of the package's string literals found no other.
