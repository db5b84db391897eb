# Scaling to ten times Nalora

Machines and network are those of [separate-machines.md](separate-machines.md). Five
voters have weight 0, and non-voters master about 1,000 agents each. Latencies are
p50 / p99 / max in ms.

## What limited the old design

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
- **Three stages.** `internal/controller/apply.go` prepares, executes and publishes
  groups of eight entries on three goroutines. The first looks up networks, groups and
  hypervisors in a frozen copy of those tables. The second uses a result only if its
  table is still that copy, so the outcome never depends on timing.
- **Packets.** One API call was four packets. `internal/batchconn` merges the writes of a
  connection that has more than 2,000 per second, for up to 1 ms. Measured together
  with huge pages, the driver went from 5.3 to 3.9 cores.
- **The history** was one slice, and growing it copied 20 MB under the hub's lock: a third
  of the publishing time.
- **The checker** was killed at 32 GB, because it held 512 intent snapshots. It now
  recompiles each sample as its replay passes it, and needs `GOMEMLIMIT=28GiB` at 10x.

Wrong guesses: prefetching interior nodes, and pages of 1 KiB or 512 bytes, changed
nothing (`BenchmarkLargeState/MigratePort` at scale 10, five machines: 33 to 41 µs
before, 33 to 39, 30 to 38 and 35 to 42 µs after).

## What breaks first at 100x

These are estimates from the measurements above, for 400,000 agents and 200,000 changes/s.

| Order | Limit | At 10x | At 100x |
|---|---|---|---|
| 1 | One goroutine executes the log on every controller | 29 to 44 µs of the 50 available | 5 µs available. It is at its limit at 10x already. |
| 2 | Every controller holds the whole intent | 7 to 8.5 GiB; a 550 MB checkpoint takes 3.5 s | 80 GiB; 35 s per checkpoint, and minutes per restart |
| 3 | The leader sends the log to every member | 0.7 cores for 39 members | 400 members at ten times the bytes: about 16 GB/s |
| 4 | A replica catches up only with its spare time | A third of real time is spare | None |
| 5 | Each controller polls all others once a second for its status page | 45 calls/s each | 400 calls/s each |

No reference crosses tenants except to hypervisors, so the way past the first two is to
execute tenants in parallel, and then to give groups of tenants their own Raft groups.
A switch's version would become a vector. A cheaper step is to send non-voters the
derived entries instead of the transactions: they would keep only the view store, at
about 20 µs per change. The third needs a relay tree among the non-voters.
