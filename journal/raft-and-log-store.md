# Raft library, log store and commit path

## Problem

Every change waits for one commit, at 2,000 to 20,000 a second, over a state of
100 MB to 1 GB. Heartbeats must keep flowing through slow applies, slow syncs,
32 MiB entries and checkpoints, and damaged data must never be served.

## Library

etcd raft v3.7.0, as a `RawNode` with asynchronous storage writes. It has no I/O,
so package `replica` wraps it without any either, and the simulation runs the
code that a controller runs. Reading its source led to these decisions:

| In the library | Here |
|---|---|
| The election timeout draws from `crypto/rand`. | Followers never tick. The replica has its own timers and a seeded generator. |
| A candidate's own vote waits for its sync, but the other voters alone can elect it. After a crash it could lead the same term twice. | Vote responses are held until the candidate's term is durable. |
| A granted pre-vote for the current term counts in the campaign for the next. | Such responses are dropped. |
| Each `MsgReadIndex` broadcasts a heartbeat: 50 members at 40 rounds/s would be 100,000 messages/s. | Members send their own request. The leader answers all waiting ones with one ReadIndex, and only voters get its heartbeats. |
| A snapshot that does not list its receiver is ignored, so a new member would wait for a new checkpoint. | Checkpoints hold no membership. The leader pairs its last checkpoint with the current membership. |
| A refused configuration change becomes an empty entry. | The replica validates, and each membership entry carries the whole result. |
| A campaign waits for committed configuration changes to be applied. | Raft's apply step handles only membership. The state machine reads the log at its own pace. |

## Log store

Prototypes before this work measured 0.2 to 0.8 ms per synced append in Pebble,
etcd's WAL, bbolt and raft-wal, so damage handling decided. Only Pebble, at
`FormatWALSyncChunks`, refused a log with damage in the middle.

**Wrong guess: pinning the format is enough.** A test flipped a bit in entry 1 of
400 and the store opened without an error. Pebble creates a new store's first WAL
before it raises the format version. `logstore.Open` now reopens a new store once,
and the test passes. Damage in the WAL's last 32 KiB block still looks like a torn
write; the runtime record exposes that, or else it is the one old disk that
[recovery](disk-recovery.md) outvotes.

A failed sync in `Batch.Commit` ends the process. `ApplyNoSyncWait` with `SyncWait`
returns the error, so a full disk stops the node with a message.

## Outcomes

A relayed proposal names the one term in which the leader may append it, and is
never resent. An attempt is therefore dead for certain once the leader refuses it
or an entry of a later term commits, and the replica retries it. The outcome is
unknown only if neither happens within 40 to 65 ms of losing the leader. A
leadership transfer under load gives no unknown outcome (`TestTransferLosesNoProposal`).

## Checkpoints

The first rule was by bytes only: 32 MiB of log, or a quarter of the last
checkpoint. A `nalora` run then restarted a controller that replayed for 24 s,
because the import was small in bytes and slow to apply. Now 3 s of apply time,
or four times the last checkpoint's duration, triggers one too. The log is
compacted only to the previous checkpoint.

## Members that catch up

When a partition healed at ten times Nalora and 18 members caught up at once, the
others lost the leader to silence. Heartbeats have their own connection, but on one
acknowledgement Raft reads a whole window of 16 MiB, and entries that had left the
cache were read from Pebble inside the Raft loop.

The storage now returns no entries in that case. One goroutine reads 256 KiB for each
lagging member in turn, and a heartbeat response without a context makes Raft send
them. A read budget per step was considered and not built: it leaves the disk's
latency in the loop.

`go test ./internal/consensus -run XXX -bench CatchUp -benchtime 1x` runs 3 voters and
18 non-voting members that lack 200,000 entries in one process. Three alternating runs
on 6 cores, which other tests were also using:

| Reads | Longest wait for the leader's loop | Runs with an election | Catch-up |
|---|---|---|---|
| In the loop | 635, 1,098, 2,077 ms | 3 | not measured: an election ends the run |
| In their own goroutine | 87, 104, 66 ms | 0 | 7.1, 5.9, 6.1 s |

## A removed member served a read

`TestNonVotingMembersJoinServeAndLeave` failed 18 of 300 runs under contention. A leader
applies a membership entry after its own sync, and the followers alone can commit it.
In between, the leader confirmed a read for a member that had already applied its
removal. The answer was correct, but such a member must refuse. It now does so by
itself, as it did for proposals, and 300 runs passed.

## Measurements

`go test ./internal/consensus -run XXX -bench Commit -benchtime 1x`: five voters
and the load in one process, mutual TLS on loopback, real syncs, 200-byte commands,
open loop for 3 s. The 32-core AMD EPYC virtual machine was oversubscribed by other
work throughout, so these are upper bounds on latency and say little about capacity.

| Load average | Rate | Non-voting members | p50 | p99 | Cores, all members |
|---|---|---|---|---|---|
| 70 to 87, one run | 2,000/s | 0 | 2.0 ms | 6.0 ms | 3.5 |
| | 20,000/s | 0 | 2.3 ms | 16 ms | 4.9 |
| | 20,000/s | 20 | 7.1 ms | 100 ms | 7.9 |
| 180 to 225, three runs | 2,000/s | 0 | 2.2 to 2.8 ms | 8.8 to 20 ms | 2.0 to 2.3 |
| | 20,000/s | 0 | 4.5 to 8.4 ms | 128 to 176 ms | 2.1 to 2.7 |
| | 20,000/s | 20 | 280 to 1,364 ms | 0.8 to 2.5 s | 2.1 to 2.7 |
| | 50,000/s | 0 | 1.3 to 1.9 s | 2.4 to 3.4 s | 1.5 to 1.8 |

At 50,000/s, 9 to 38% of the proposals failed; no other row had a failure.
Ten times the rate costs 1.4 times the CPU: the cost is per batch. The leader
therefore appends at once while fewer than two batches are uncommitted, and
otherwise at most once a millisecond. It sends a non-voting member one merged
append per 2 ms. Between the two sets of runs, followers stopped answering appends
that only raise the commit index, 4 of the 17 messages of a lone relayed proposal.
The noise hid the gain of that, and none of these three was measured by itself.

### Where a lone commit's time goes

At 200 proposals/s (load average 60, raised priority), the median from `Propose` to
the proposer's own apply was 2.0 and 2.2 ms in two runs, and 0.96 ms with the data
directories on tmpfs. Four proposals in five went through a follower. So about
1.1 ms is the sync, and the rest is four TLS hops and their goroutine wake-ups.
No timer is on that path: a follower is sent the new commit index at once.

**Wrong guess: appending makes each sync update the file's size, so a zero-filled
WAL would be faster.** With five processes syncing 400 bytes together, the median
was 0.62 to 0.74 ms appending and 0.52 to 0.65 ms overwriting zeros, and with one
process there was no gain (three runs each). It was not built.
