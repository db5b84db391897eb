# Nine floods at once cause an election (open)

**Found by** the `combined` flood of `internal/testbed/overload`; see [fair-admission.md](fair-admission.md).

**Symptom.** With about 13,000 callers in nine floods on the leader, the others suspect it and elect another, and a few of another tenant's writes fail.

**Cause, as far as known.** The leader is `silent` or `starved` at 2 to 4.5 of its 8 threads. In its profile no class dominates: handlers took 55%, HTTP/2 connections 17%, and allocation with collection about a third. Thousands of streams become runnable before any gate sees them, and Raft's goroutines queue behind them.

**Attempts.** Each cell is one run of 8 s, at `--profile=nalora --agent-fraction=0.05 --rate=200`: elections; failed changes; slowest change in ms. The host's load average was 50 to 180 on 32 cores, which the floods shared, so none is conclusive.

| Build | Run 1 | Run 2 |
|---|---|---|
| Unchanged | 1; 1; 7,186 | 1; 5; 2,554 |
| One gate of 3 above those of lists, traces, watches and waits, and one rate for reads, waits and status | 1; 3; 2,157 | 1; 1; 4,273 |
| The same, and API connections are read only while fewer than 16 goroutines are runnable | 1; 1; 4,696 | 0; 0; 5,993 |

The shared limits gained nothing, and let one class delay the others. The backpressure lowered the peak from about 1,370 to 1,000 MiB and may prevent the election, but it delays every caller, and its cost at peak load was not measured. Neither was kept. The next step is backpressure on only the connections with many open streams, measured on a quiet machine.

**Test.** `TestCombinedFloodsCauseNoElection`, which is expected to fail.
