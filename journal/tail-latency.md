# The tail after the hold was gone

Times are in ms, and a / b is p50 / p99. This continues [where-the-time-goes.md](where-the-time-goes.md#what-stands-in-the-way).

## Problem

At `nalora` the machine is three quarters busy, and the slowest changes met a controller's garbage collection, the apply queue, or a wait for a writer. A profile with kernel stacks showed that nearly all CPU time is cache misses: the first use of any cold object costs a fleet about 1% of its time per packet.

## Changes, each by itself

One controller and its 800 agents on 6 cores (`--controllers 1 --agent-fraction 0.2 --scenario steady`), beside other work. CPU times are from one `perf` run each.

| Change | Before | After |
|---|---|---|
| A fleet saves its input through a mapping, and not by `write` | 13.9% of a fleet | 3.2% |
| A datagram prefetches its agent's objects, the timer is reset less often, and the fault filter reads no map. The figure includes the mapping. | 1.99 cores | 1.43 |
| The sender prefetches the next connections and their keys | `Send` 4.9% of a controller | 2.3%, with the prefetch |
| **The watch history kept every network, group and router of the import in decoded form.** It now keeps bytes. | 390,000 of 750,000 live objects | None |
| The log's cache drops applied entries after 250 ms. Peers get those from the disk anyway. | 100,000 objects and 18 MB, more under load | Almost none |
| Those two together: a controller's mark phase | 30 to 40, with 100 to 120 of CPU | 6 to 17, with 30 to 60 |
| The phase trace releases its pages | Up to 128 MiB of the reported memory | Under 1 MiB |
| The heap's goal is 680 MiB, not 640, and a fleet's `GOGC` 50, not 30 | | About a fifth and two fifths fewer collections, by arithmetic |

Only a fleet uses the mapping. On a hypervisor the file's kernel state is cached, and a truncation by another program would kill the agent. The mapped file ends in the header of an oversized frame, so every release reads it as a torn append.

At full size, with `--fault-count 2 --controller-flag=--hold-down=1s` and without backups. These are **single runs** on one machine that lost 0.06 to 0.35 cores, so only the cores and the packets are beyond the noise.

| Build | Steady | Crash p99 | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|
| `887f071` | 5.8 / 27.3 | 28.8 | 2.22; 11.8 | 409,000 |
| The fleets' changes, the sender's prefetch and the log's cache | 4.3 / 11.1 | 28.7 | 2.24; 10.4 | 420,000 |
| Also a burst of 48 ms, not 16 | 4.4 / 11.4 | 30.4 | 2.24; 10.5 | 421,000 |
| Also spinning for the server's lock | 5.2 / 14.7 | 32.7 | 2.35; 10.0 | 424,000 |
| That, with two writers | 4.1 / 11.1 | 22.2 | 2.21; 10.3 | 419,000 |
| That, with four writers and aligned collections | 4.9 / 18.3 | 200 | 2.40; 9.9 | 419,000 |
| That, with `GOGC=600` instead | 4.8 / 29.2 | 37.0 | 2.31; 10.1 | 425,000 |

On another machine, with all of the first table, two writers unless 512 sessions wait, no spinning, and a CPU throttle that needs 250 ms of slow batches:

| Backups | Steady | Crash p99 | Cores | Packets/s | Peak memory of a controller, with a goal of 720 MiB |
|---|---|---|---|---|---|
| Off | 4.3 / 11.5 | 28.9 | 2.17; 10.7 | 414,000 | 924 MiB |
| On | 4.7 / 16.9 | 21.5 | 2.18; 10.8 | 410,000 | 936 MiB |

One pair of `agent-partition` then had an acknowledgement p99 of 54.2 against 54.0 for `b605e35`, where an earlier pair had 157 against 95, and 949 MiB against 892. I did not isolate which change ended that regression.

## Fewer batches, and a quiet election

Two further changes, alternately with the build before them, with backups and `--fault-count 2`. Each cell has the three runs in order. The machine lost 0.50, 0.06 and 0.11 cores before, and 0.29, 0.13 and 0.04 after.

| Figure | Before | After | Due to |
|---|---|---|---|
| Steady | 5.3 / 19.6; 4.4 / 11.7; 4.3 / 10.9 | 5.0 / 12.1; 4.7 / 11.9; 4.4 / 10.9 | One uncommitted batch instead of two |
| The median of `propose` | 0.27; 0.18; 0.19 | 0.74; 0.69; 0.66 | The same |
| Cores per controller | 2.17; 2.17; 2.16 | 2.05; 2.08; 2.07 | The same |
| Packets/s | 406,000; 421,000; 415,000 | 405,000; 410,000; 413,000 | The same |
| The last survivor knows the new leader | 15.7; 9.9; 16.2 | 6.1; 4.6; 4.7 | The verdict on a crashed leader waits for its successor, at most 8 |
| It knows the first commit | 16.2; 12.1; 20.5 | 17.8; 17.5; 16.0 | |
| Last sweep | 98; 58; 52 | 61; 56; 47 | Both |
| **Crash p99** | 36.2; 20.0; 16.4 | 21.2; 19.7; 15.2 | Both, and within the noise |
| Peak memory of a controller, MiB | 886; 886; 864 | 895; 881; 851 | |

The column of causes follows from the mechanisms, because the two were not run apart. The longer wait for a batch comes back in part, as shorter queues. The verdicts had delayed the election, and once released at its end they delayed the first commit instead. They now wait for that too, within the same 8, **which was not measured.**

## What failed

- **Spinning for the lock.** I expected a convoy: a waiter that sleeps holds the turn, and nobody can take the free lock until it has a core. Spinning for 50 µs cost 0.1 cores per controller and gained nothing. Fewer writers did what it should have done: the p99 of `apply_queue` fell from 3.4 to 1.7, and that of `publish` from 2.6 to 1.6.
- **Aligned collections** put all five mark phases on the same busy cores. That run also had a third election, whose cause I did not find. With backups, one collecting controller is what they cover.
- **A larger heap** made the collections rarer and each worse.
- **The CPU throttle prolonged what it should have relieved.** A collection or a takeover made the mean batch slow, the packet rate fell to a third, and changes waited in `hold` after the cause had ended.
- **Go's idle mark workers** take every free thread during a mark phase, and the runtime has no setting against that. Only fewer live objects help.

## Slow disks and distances

`--scale 0.05 --rate 2000 --round-trip 2ms --scenario steady`, one run each. Short batches now wait at most 1 ms, not 2, while syncs take over 2 ms. The median of `propose` fell from 1.2 to 0.6. These runs precede the change to one uncommitted batch, which alters nothing while a commit outlasts two intervals.

| `--sync-delay` | Target | Measured | Floor |
|---|---|---|---|
| 2 ms | 8 / 16 | 9.1 / 12.6 | 6.4 / 8.6 |
| 10 ms | 22 / 40 | 17.1 / 25.1 | 14.3 / 16.8 |

The emulated hop of 1 ms took 1.4 to 1.7, and the sync of 2 ms took 2.9. That is 2 of the 9.1.

## What stands in the way

| Figure | Obstacle, and the measurement that shows it |
|---|---|
| p99 after a crash | The steady load nearly uses up the 1% above 12, so any takeover exceeds it. Two thirds of the slowest changes wait longest in `hold`, which includes the wait for a moved agent's grant. With 200 agents on the same machine, a leader is elected after 3.9, the last agent has moved after 8.6, and the p99 is 5.8. With 4,000 those are 5 to 6, 47 to 61, and 15 to 21. The protocol has no idle round left; its hops wait for cores behind 800 moves and 2,400 closing connections. |
| Steady p50 | The phases' medians sum to 3.2, and the total's is 4.4. Each hop has a tail of waits for a core. |
| Packets/s | Up to 362,000 are deltas, and only a hold merges those. |
| Cores per controller | `sendmmsg` is 28%, most of it the delivery to the fleets' sockets. No other function has 6%. A follower still allocates 18 MB/s, at no site more than 8%. |
