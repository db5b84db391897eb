# Recovery of an empty, old or corrupt disk

The rule for resuming without a leader, and the fault model, have since been replaced: see
[recovery-evidence.md](recovery-evidence.md).

## Problem

Raft assumes that a disk keeps what it acknowledged. Operators restore old copies,
and after a reboot a controller cannot tell whether that happened. No acknowledged
change may be lost, and the usual cases must need no operator.

## Rules

After each sync, and before it answers, a controller writes a sequence number to
its runtime directory. At start its disk is then one of these:

| Disk | Evidence | Votes | Counts in a recovery |
|---|---|---|---|
| Proven | At or past the record | Yes | Yes |
| Unverified | No record (a reboot) | No | Yes |
| Lost | Empty, corrupt, behind the record, or behind a heartbeat's commit index | No | No |

**With a leader**, an unproven controller takes a random new member ID, joins as a
learner, and is swapped for its old ID in one joint change.

**Without one**, it needs reports from n − majority + 2 voters (4 of 5, 3 of 3), in
every configuration that may have committed an entry. It picks a fence term, waits
until that many have persisted it, and resumes its old ID. It then votes only for
logs that reach the best reported one, the vote floor.

The fault model is one undetected old disk at a time. Two at once can lose a
change. With too few reports the cluster waits, names the missing voters, and
needs `force-quorum`: for example two wiped disks and one reboot that overlap.

## Changes to the starting design

- **The learner keeps the old log.** The plan was a second, empty log beside the
  old one. Any prefix of Raft's history is valid under any ID, so one log serves
  both IDs. A rebooted controller catches up from entries instead of a 1 GB
  checkpoint, and after a power cut during the swap it still answers for its old ID.
- **"A term above all reported terms" was not enough.** A candidate that did not
  report can be any number of terms ahead, holding the old disk's forgotten vote,
  because granting a pre-vote persists nothing. A voter now persists the
  candidate's current term before it grants one. No candidate is then more than
  one term ahead of a majority, and the fence is the highest report plus 2. This
  came from the argument, not from a failing schedule.
- **The floor comes from reports made after the fence**, not from the first round.
- **Every change of voters is joint.** etcd applies a configuration when it
  commits, so an entry can commit under the previous one. With joint changes, each
  quorum contains a majority of its neighbour.
- **The record names a random lineage**, because sequence numbers from two
  histories of one disk cannot be compared. A lost disk leaves the record alone
  until it rejoins, so a start on an unmounted directory does not condemn the real one.

## Simulation

`internal/consensus/replica` runs the real replica and `raft.RawNode` on a virtual
clock: 3 or 5 voters and a learner, with delay, loss, partitions, one-way links,
pauses, disk stalls, crashes, reboots, power cuts, transfers, promotions, and wiped
and restored disks. It checks that no index is ever applied with two values, that
refused proposals never appear, that reads are linearizable, and that the cluster
heals when the rules allow it.

    go test ./internal/consensus/replica                              # 2,000 schedules
    go test ./internal/consensus/replica -run Random -schedules 200000
    go test ./internal/consensus/replica -run Random -seed 1925 -v    # replay, with logs

It found one bug, a deadlock, at seed 1925 of its first version: a lost disk and a
learner had the longest log, set the floor, and could not campaign. The floor now
comes only from voters that can be resumed. After that fix, 200,000 schedules passed,
and 100,000 again after later changes to elections and acknowledgements.

Each simpler rule, imposed from outside the replica, loses a committed entry:

| Wrong rule | A failing seed |
|---|---|
| Trust every disk that opens | 21 |
| An empty disk keeps its member ID | 5 |
| One report fewer suffices | 148 |
| Lost disks count | 177 |
| No vote floor | 158 |
| No fence | None in a 20 s search; `TestFenceStopsALateCommit` builds the case |

The last row shows the limit of the method: random schedules miss narrow windows.
The protocol is simulated and argued, not model-checked. Removal of a voter is
tested only with real nodes.
