# Fast election

## Problem

The target is a p99 of 100 ms after a crash and 400 ms after a silent failure,
with no election for a stall of 150 ms. Raft's randomized timeout of 250 to 500 ms
misses the first by itself.

The [failure detector](failure-detection.md) has since shortened the 220 ms below to about 60.

## Design

- A follower forgets its leader when the leader's connection closes, when the
  leader resigns, or after 220 ms of silence.
- Voters campaign in name order, 2 ms or one measured round trip apart. A voter
  that grants a pre-vote postpones its own campaign by the expected length of an
  election, from its measured sync and round-trip times. It does so once per
  candidate and term, because a candidate that cannot receive asks forever.
- A pre-vote that arrives just before the receiver notices the loss is kept and
  answered then.
- Failure timers run on a clock that leaves out the process's own stalls, and a
  process that was stalled has 30 ms to read its sockets.
- A leader steps down when its own disk has held a write for 2 s, plus 30 ns a
  byte. The first design waited only 250 ms if a majority had synced that write, so
  one slow sync caused an election. A slow disk now gets a verdict instead.

`--disable-fast-election` restores the randomized timeout.

## Measurements

Leader's connections closed to first new commit; five voters in one process,
mutual TLS, real syncs, on an oversubscribed 32-core AMD EPYC virtual machine
(`go test ./internal/consensus -run XXX -bench Failover -benchtime 20x`), run alternately:

| Load average | Trials | Fast: median | Fast: worst | Timeout only: median | Timeout only: worst |
|---|---|---|---|---|---|
| about 70 | 30 | 6.0 ms | 13 ms | 290 ms | 372 ms |
| about 200 | 20 | 13.6 ms | 54 ms | 305 ms | 753 ms |
| about 200 | 20 | 8.8 ms | 37 ms | 283 ms | 402 ms |
| about 200 | 20 | 7.3 ms | 15 ms | 295 ms | 369 ms |

Simulated, 100 trials each, with logs of unequal length
(`go test ./internal/consensus/replica -run FailoverDuration -v`):

| Failure | Sync | Round trip | Median | Worst |
|---|---|---|---|---|
| Crash | 0.5 ms | 0.2 ms | 2.8 ms | 14 ms |
| Crash | 2 ms | 2 ms | 19 ms | 51 ms |
| Crash | 10 ms | 2 ms | 58 ms | 103 ms |
| Crash | 20 ms | 2 ms | 103 ms | 173 ms |
| Silence | 0.5 ms | 0.2 ms | 222 ms | 227 ms |
| Silence | 10 ms | 2 ms | 264 ms | 280 ms |
| Crash, timeout only | 0.5 ms | 0.2 ms | 287 ms | 474 ms |

With a slow disk the time is about five syncs in a row: the write in flight, the
candidate's vote beside the voters', the new leader's empty entry, and the retried proposal.

## Wrong guess: SIGKILL closes sockets at once

Linux frees a process's memory first. From SIGKILL to the end of a socket took a
median of 8 ms at 50 MB resident, 105 ms at 500 MB and 208 ms at 1 GB (five trials
each, 4 KiB pages). That alone breaks the 100 ms target, for agents and clients as
well as peers, and no in-process benchmark shows it.

Package `fastexit` starts an idle child with `CLONE_VM`. The dying controller is
then not the last user of its address space, so it closes its sockets at once and
the child frees the memory. At 500 MB, three runs of five kills each
(`go test ./internal/platform/fastexit -bench Kill -benchtime 5x -count 3`):

| | Mean per run |
|---|---|
| Without the child | 76, 70, 91 ms |
| With it | 4.3, 2.7, 4.0 ms |

It costs a second process in `ps` and a few lines of assembly, needs Linux 5.9 on
amd64, and does not help when both processes are killed together, as the OOM killer
does. Huge pages also shorten the teardown: [huge-pages.md](huge-pages.md#beside-fastexit) measures both.

## Wrong guess: any voter with a complete log is a good leader

In a `nalora` run, a restarted controller won an election 11 s into its replay. It
replicated well, but clients prefer the leader, and theirs waited 12 s. A voter
whose state machine is 250 ms behind now campaigns 100 ms later, and a leader that
is 1 s behind hands over to a voter that is not.

That rule changed the leader with each 15 MiB transaction on a starved machine: every
voter needed seconds to apply it, and the first to finish looked like a better leader.
`TestEntryThatIsSlowOnEveryMemberKeepsTheLeader` reproduces this in the simulation. A
successor must now have reported no backlog for 1 s. The transactions were not run again.
