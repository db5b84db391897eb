# Nine floods at once cause an election (partly fixed)

**Found by** the `combined` flood of `internal/testbed/overload`; see [fair-admission.md](fair-admission.md).

**Symptom.** With about 13,000 callers in nine floods on the leader, the others suspect it and elect another, and a few of another tenant's writes fail.

**Cause, as far as known.** The leader is `silent` or `starved` at 2 to 4.5 of its 8 threads. In its profile no class dominates: handlers took 55%, HTTP/2 connections 17%, and allocation with collection about a third. Thousands of streams become runnable before any gate sees them, and Raft's goroutines queue behind them.

**Attempts.** Each cell is one run of 8 s, at `--profile=nalora --agent-fraction=0.05 --rate=200`: elections; failed changes; slowest change in ms. The host's load average was 50 to 180 on 32 cores, which the floods shared, so none is conclusive.

| Build | Run 1 | Run 2 |
|---|---|---|
| Unchanged | 1; 1; 7,186 | 1; 5; 2,554 |
| One gate of 3 above those of lists, traces, watches and waits, and one rate for reads, waits and status | 1; 3; 2,157 | 1; 1; 4,273 |
| The same, and API connections are read only while fewer than 16 goroutines are runnable | 1; 1; 4,696 | 0; 0; 5,993 |

The shared limits gained nothing, and let one class delay the others. The backpressure lowered the peak from about 1,370 to 1,000 MiB and may prevent the election, but it delays every caller, and its cost at peak load was not measured. Neither was kept.

**Fix.** While 256 calls are in progress, the connections with 4 or more take turns, and a turn lasts until fewer than four goroutines wait per thread, at most 20 ms. Other controllers' connections are exempt. The table counts the runs of `TestCombinedFloodsCauseNoElection` with an election, on 4 cores of a host with a load average of 43 to 68.

| What takes turns | From calls in all; per connection | Runnable goroutines on 2 threads | Elections |
|---|---|---|---|
| Nothing | | | 7 of 7 |
| Reads of 4 KiB | 512; 4 | 8 | 4 of 10 |
| Reads of 1 KiB | 512; 4 | 4 | 1 of 3 |
| Reads, calls, rejections and stream messages | 128; 2 | 4 | 0 of 5 |
| The same | 1,024; 4 | 8 | 1 of 4 |
| The same | 256; 4 | 8 | 0 of 8 |

Reads alone were not enough: calls that a rate limit has delayed, and messages that a stream has buffered, become runnable without one.

A second reader, a model, then measured that a busy client's median read took 4 times as long merely because 900 watches were open, and 8 times beside 150 busy clients. Turns are therefore taken only for 1 s after 64 goroutines have waited per thread. In alternating runs beside the project's CI, on a host that lost about 8 cores, that build had an election in 4 of 8 runs, the one before in 2 of 4, and the one without turns in 2 of 2. At a load average of 114 to 167 it had one in all 8.

A tester, also a model, then showed that 300 ordinary clients on 2 cores were enough to start the turns. Another client's concurrent reads took 3 to 5 s, and most failed, because its connection waited in the same queue and answered no ping. A connection's reads now wait for at most 250 ms at a time, and a turn ends after 20 ms, not after 20 sleeps. That ended the failures, but the median stayed at 1.6 to 3.8 s, so turns now also need 2,048 calls. The median was then 227 and 471 ms in two runs, against the tester's 266 to 382 ms for `7c16761`. That costs a part of the protection: in 8 alternating runs each on 3 cores, the floods caused an election in 2 before, in 5 with the bounded reads, and in 5 with both changes.

**What is left.** The leader still stalled for about 65 ms in 2 of the table's last 8 runs, against 64 to 434 ms in every run before. In an execution trace of an earlier variant, the long runs were in allocations and flushes while the heap grew from 30 to 670 MB, which suggests page faults and collection. No turn can divide those, so elections still occur on a loaded host.

**Cost.** The floods were served 5,600 to 8,000 times in 4 s, against 6,800 to 14,300. A client's urgent call waits with the other calls of its connection.

**Tests.** `TestOnlyBusyConnectionsOfASaturatedProcessTakeTurns` and `TestPacedConnectionReachesAPingBeforeItsClientClosesIt`. `TestCombinedFloodsCauseNoElection` stays an intermittent expected failure.

**Tried later, not kept.** A flooded controller told the detector that its own load explains its delays, as a transfer does. That ended the verdict `slow_link`, but 2 of 8 runs on 6 cores still had an election, against 2 of 6 without. In one the whole process stalled for 204 ms. In the other the followers heard nothing for 220 ms although the Raft loop ran, so the goroutines that write its messages were probably starved. The next thing to try is a Raft loop that writes overdue heartbeats itself.

**A second attempt, not kept.** An execution trace of the leader shows two waits for a thread in sequence: up to 33 ms for the Raft loop, and then up to 42 ms for the goroutine that writes its messages. The API server reported a flood to the detector from 256 calls and 64 runnable goroutines per thread. In alternating runs, 3 cores had an election in 0 of 8 against 1 of 8 without it, and 2 cores in 5 of 6 against 3 of 6. On 2 cores the leader got 0.6 to 0.9 of one, and the verdicts came within 0.6 s of the first handshakes. A Raft loop that writes its own heartbeats would remove only the second wait, and the loop alone stalled for 65 to 193 ms there.
