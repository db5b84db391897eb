# Resuming without a leader, with any number of old disks

This replaces the quorum rule of [disk-recovery.md](disk-recovery.md). The fence, the
vote floor and the rejoin under a new ID are unchanged.

Receipts no longer replace an absent voter by default: see [resumption-on-receipts.md](resumption-on-receipts.md).

## Problem

The first rule resumed on n − majority + 2 intact disks, which outvotes one old disk.
An independent check broke it with real processes:

- A disk copied while its controller was the only voter satisfied the rule alone, and
  led a second cluster within a second. That is one old disk, so inside the stated model.
- Two old disks and two lagging voters lost a write that the fifth still held.
- A runtime directory restored with its disk proved that disk.
- With two of five dead, a clean reboot of a third stopped writes for good, and the
  only way out lost data. That tool also let the operator choose a worse log.

## What can be known

A rebooted disk cannot be told from an old copy. An absent voter may hold the only
copy of an entry exactly when the absent and the unproven voters are a majority. So
there are two sound conditions: a proven disk in every majority, or nobody absent. The
first is nearly empty, since for odd n those disks can elect a leader themselves. It
matters for two voters, and it is how the operator's assertion enters: a confirmed
disk counts as proven, and still goes through the fence and the floor.

"Nobody" has to include controllers that the disk has never heard of. Non-voting
members, configured seeds, peers that connect and agents are the sources, hence the
wait of 1.5 s: peers redial within 0.2 s, and agents probe every 0.5 s. The model shows
that without any such source, no rule of this kind is safe (`HAS_SEEDS=0`).

## Options

| Option | Verdict |
|---|---|
| Only the two sound conditions | A power cut that loses one machine would need an operator, which it did not. |
| Receipts replace absent voters whenever a majority answers | Rejected. A receipt proves that an index was committed, never that a later one was not. The reboot beside two dead voters would be unattended, but one old disk and a write after the last heartbeat would lose data where the first release refused. |
| Receipts only on top of the old quorum | Chosen. Whatever resumes on receipts also resumed before, and a loss needs two old disks and a write that no agent heard of. |
| A clean shutdown leaves its sequence number with its peers | Rejected on paper. The process can restart without a reboot, commit with the absent voters, and be restored to exactly that number. |
| Acknowledge a write only once agents hold a receipt | Sound, but puts the agents on the commit path. Not built. |

I first let receipts count whenever the old quorum held. But a script that stops two
voters, writes, and kills the rest can finish within one heartbeat. A voter that
restarted without a reboot and has seen no leader now rules receipts out: that is no
power cut. If those voters are rebooted too, only the receipts remain.

An empty disk now answers probes. Otherwise a power cut with one wiped disk would wait
for a member that is running.

## Saved receipts

Receipts were only in memory. After a power cut that included the hypervisors, four of five
voters and all agents returned and waited for `resume`, while the VMs had no network.

A receipt of any age proves that its version was committed, so a saved one refutes an old
disk as well as a fresh one does. What it cannot prove is that the agent heard of nothing
later. It is weaker than one in memory in three ways:

| Weakness | Answer |
|---|---|
| It lacks what arrived after the last save. | The save follows each receipt and each reported version at once, with `O_DSYNC`, in place: a rename would need a second sync. The agent then waits a random time, on average 10 ms for each agent of its master. One current agent is enough to refute, so the fleet's window stays near 10 ms at any size, and a hypervisor at Nalora syncs every 8 s. |
| The agent may have been stopped long before the last write. | If its switch still has a table there was no power cut, and the saved receipt is not presented. A hypervisor that was powered off first cannot be told from one that lost power with the controllers. That is the existing assumption about agents that were cut off. |
| A failing disk keeps an old one. | A failed save deletes the file. |

A loss still needs two old disks, the absence of every intact copy, and a write that no
answering agent saved. I rejected a fixed interval of 1 s: all agents of a quiet cluster save
together, and would then all be blind for the same second. A write-ahead marker ("later
versions may follow") would be exact, but is always set under load, when power cuts also happen.

## Seeds

Waiting for every seed makes a stale `peers` entry block every power cut without
agents, so a disk records the seeds whose member it saw removed. The new schedules
found the price at seed 622 of their first version: remove a voter, copy both others,
add it again, restore both, and keep it down. That is the same assumption as a new
member that is in nobody's `peers`, so I kept the rule, stated it, and made the
schedule start such a member within the discovery period.

The [independent check](independent-check.md) reversed that: every seed counts again.
A controller now asks each seed that is no member's address every 5 s, and `status` warns of a
silent one long before a power cut.

## Withdrawal

"A newer membership without my ID" is not enough by itself. Indexes of two histories
are not comparable, so a fork could make the real cluster withdraw. And a replica that
has committed forked entries must not rejoin with them: Raft answers an append below
its commit index without comparing. So a membership that contradicts the committed log
marks the side with fewer voters as diverged, and that side starts from an empty
directory. It waits for a restart, because it may hold acknowledged writes. A fork can
still escape this if it reboots before it meets the cluster and its terms coincide.

## The runtime record

The boot ID alone misses a record restored within one boot. The record now also holds
the file's inode number and creation time, and the time of its write, which must be
within 0.1 s of the inode's change time. A false rejection costs a rejoin, never data.
The first 29 bytes are the old format, so a downgrade reads it. The second checksum
needs another polynomial: a CRC over data that ends with its own CRC is a constant, and
would have accepted a stale binding after a downgrade.

Ignoring the old format was simpler, but an upgrade with one of three down would then
stop. It is trusted if the file was created in this boot and rewritten in place.

`force-quorum` failed halfway because it wrote the record after the disk, into a
directory that a reboot had removed. It now writes the record first, into the data
directory, and the first start moves it. For the comparison of logs, a live query needs
credentials and running peers, while the old manual said to stop everything. So a
leaderless controller also persists the better logs that it hears of.

## Checks

The Promela model keeps a log as a length and sorts the nodes to remove symmetry.

| Configuration, with any number of old disks unless stated | States | Result |
|---|---|---|
| 2, 3, 4 and 5 voters | 391; 4,586; 34,669; 199,067 | No error |
| 1 to 3, and 3 to 1 voters | 35,178; 14,025 | No error |
| Replace one of 3 voters | 710,313 | No error |
| 5 to 3, 1 to 5, and 3 to 5 voters (4 to 14 minutes each) | 2,851,186; 4,142,284; 9,343,107 | No error |
| 5 voters, current receipts | 83,459 | No error |
| 5 voters, stale receipts, one old disk | 82,161 | No error |
| The same with two old disks | | Lost entry: the stated assumption |
| Old rule: 1 to 5 voters with one old disk; 5 voters with two | | Lost entry |
| No fence; no floor; a restored record is trusted | | Lost entry |

The missing fence, which 20 s of random schedules never exposed, takes spin under 2 s.

`TestOldDiskSchedules` passed 20,000 seeds. Under the old rule it loses an entry within
the first ten, from one founder and from five. `TestRandomSchedules` now runs with
receipts that miss every write and with no discovery period, which is the old rule's
worst case, and passed 100,000 seeds (before the rule about stopped voters).
