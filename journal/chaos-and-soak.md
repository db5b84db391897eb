# Fifty chaos seeds, and the one-hour soak

## Chaos

`holdfast bench --scenario chaos --seed N` for N from 1 to 50, at `small`, several runs at a time on one 32-core machine. Seeds, workload and bounds were the same in all batches.

| Commit | Runs at a time, cores | Failed seeds | Cause |
|---|---|---|---|
| `9d2cab8` | 7 on 22, shared | 24, 26, 27, 28 | Changes up to 4.9 s past the 5 s bound |
| `994bc76` | 7 on 22, shared | 6, 7 | Changes up to 0.7 s past the bound |
| `6055f37` | 6 on 26 | None | 800 faults, 387,811 changes, 0 redundant writes of 42.9 million |
| `7472f34` | 1 on 4, on each of 17 machines | 25, 28, 31, 34 gave no report | The testbed's ports; see below |
| `0c537ce` | The same | None | 798 faults, 384,343 changes, 0 redundant writes of 42.5 million |

No batch lost a change or made a wrong or redundant write.

The four failures of the first batch ran at the same time. Their drivers stalled for 0.3 to 0.7 s, and their leaders were repeatedly judged silent. Looking for the stall found the clearing bug in [huge-pages.md](huge-pages.md).

The second batch looked the same at first, and blaming the machine again would have been wrong. In both seeds an agent stayed on an isolated master for 5 s although a majority existed, because it had spent its ration of dials ([overload.md](overload.md)).

A `small` run keeps about three cores busy. The test suite first ran all 19 scenarios at once; processes then did not run for up to 4 s, and most runs missed the bound. The suite now runs one loaded cluster per six cores. P1's bound assumes that the processes get CPU time, and the report warns when its own driver did not.

The fourth batch found two defects:

- The testbed chose ports below 32,000, on the belief that they are never ephemeral. On those machines they were, and an outgoing connection took the port of a controller that was down. It now reads the kernel's range.
- Seed 3 passed with a warning: two agents never returned to their first choice. An agent took the list of controllers from whichever it had last dialed, even one that was recovering from an empty disk. A simulation test reproduces that, and agents now ignore the list of a lagging controller. The run's logs were not kept, so this cause is inferred.

## Soak

`holdfast bench --scenario soak --duration 1h` at `small`, commit `fbdfa64`, at raised priority on a machine that ran everything else meanwhile: 3,103 stalls of up to 165 ms, 720,000 changes, no election, no violation, and **16 false failovers**.

All 16 were one event, in the 43rd minute: one controller's replica was stale, and its agents left and returned 5 s later. At that moment the test suite was running 19 clusters on the same cores and disk, and one of those logged a disk stall of 258 ms. That is the likely cause, but the target of zero is not shown by this run.

The same hour at `nalora`, commit `a9872e1`, with only a few builds and tests beside it at idle priority: 3,112 stalls of up to 175 ms, 7.2 million changes, 5.9 billion flow writes, no election, no violation, no redundant write and **no false failover**. The controllers peaked at 815 MiB. The fleets grew to 43 GiB with the evidence of 1.1 billion batches, which took under five minutes to check.
