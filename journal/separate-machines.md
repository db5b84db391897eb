# Nalora on separate machines

## Method

One controller to a virtual machine with 8 AMD EPYC vCPUs and 32 GiB; 4 to 16 fleet
machines; one machine for the driver (`holdfast bench --topology`). Faults came from
outside: SIGKILL, partitions, and power loss that drops unsynced writes.

The network is a single-threaded userspace tunnel on each machine's own cores. Its
idle round trip is 1.5 to 2 ms, so every run here is also the 2 ms test. A machine
drops packets above roughly 60,000 sent per second. The hosts are shared: steal time
was 3 to 43% of a machine's busy time, and equal runs differ by a factor of two.

Latencies are p50 / p99 / max in ms. Every run had zero redundant writes.

## The first runs collapsed

| Run | Steady | False failovers | Violations |
|---|---|---|---|
| Steady, 30 s, 4 fleet machines | 27 / 145 / 371 | 2 | 0 |
| Steady, 20 s, rounds widened with load | 30 / 118 / 308 | 0 | 0 |
| Steady, 20 s, `--message-rate 15000` | 55 / 86 / 119 | 0 | 0 |
| 21 isolations, 460 s | 37 / 827 / 3,087 | 17,208 | 0 |
| 21 silent power losses, 460 s | 47 / 731 / 1,528 | 28,831 | 0 |
| 20 crashes, 400 s, 16 fleet machines | 74 / 1,353 / 2,691 | 149,943 | **2 late changes** (5.01 and 5.02 s) |

Wrong guess: the fleet machines' tunnels were the busiest, so I added fleet machines.
That made it worse. The controllers' interfaces had each dropped about 700,000 packets.
A controller sends up to 80,000 deltas per second over 800 connections, each with one
packet in flight, so TCP's congestion control never limits it. A lost packet looks like
silence, the agent moves, and the next controller loses more.

| Signal for widening the rounds | Steady, with crashes | False failovers |
|---|---|---|
| TCP's smoothed round trip above its minimum | 91 / 129 / 253 | 0 |
| Round trip of a probe, lower quartile of all agents | 37 / 109 / 207 | 0 |

TCP's estimate includes delayed acknowledgements. It stayed at 8 to 12 ms on an almost
idle path, and held the rounds at their 80 ms limit. The probe is answered at once, so
it was kept (`internal/session/congestion.go`). On one CPU-starved machine it also
latched, so it now acts only while connections lose packets too.

## Other defects that these runs found

- **A retry could send another message's bytes.** The client encoded a request once,
  and Connect added that slice to its buffer pool after the first attempt. An import
  across a crash failed with `illegal wireType 6`.
- **A fleet died at start on a 16 GB machine**, because it reserved 16 GiB for huge pages.
- **The bench reported a restart as two faults**, because a new process caps its
  staleness at its uptime and so looked healthy for a second.

## Power loss and partitions

One run of 185 s at 2,000 changes/s: 370,000 changes acknowledged, none lost, no
violation. Each power loss was followed by deleting the runtime directory.

| Fault | Fault-window p99 | Worst change |
|---|---|---|
| Power loss of one follower | 352 | 482 |
| Power loss of two followers, 1 s apart | 383 | 481 |
| Power loss of all five, back after 4 s (twice) | 10,652 and 11,478 | 11,879 |
| One-way: a follower cannot send to its peers | 349 | 627 |
| One-way: a follower receives nothing from its peers, the driver or four fleets | 387 | about 2,000 |
| Two followers split from three | 1,896 | 2,092 |
| Split 2 / 2 / 1 for 6 s | 5,627 | 5,983 |

A restarted controller is current after 4 to 7 s: it loads its checkpoint and replays
the log since. That is most of the outage after a total power loss. In the 2 / 3 split
an agent whose standby is on the same side must wait for a second search.

## Slow disks

With the disks limited to 900 operations per second, a 4 KiB write with a sync took
6 ms, short of the intended 10. Over 170 s with five crashes: acknowledgement p50 37 ms
instead of 12 to 21, steady 67 / 145 / 405, fault-window p99 205 to 236 for the leader
and 158 to 168 for a follower, no false election, 810 false failovers, no violation.

## Fault series

Three runs of 410 s, on a build whose congestion control forgot a loss after 10 s. No
violation. Median / worst over the faults:

| Fault | Count | Fault-window p99 | Worst change | Recovery p99 | Steady p99 of the run |
|---|---|---|---|---|---|
| SIGKILL, leader | 8 | 201 / 665 | 636 / 1,041 | 316 / 603 | 300 |
| SIGKILL, follower | 8 | 213 / 511 | 644 / 1,041 | 324 / 745 | 300 |
| Partition and power loss, leader | 9 | 432 / 619 | 539 / 1,053 | 110 / 298 | 305 |
| Partition and power loss, follower | 7 | 289 / 357 | 436 / 783 | 91 / 577 | 305 |
| Isolation from peers, leader | 8 | 479 / 1,113 | 573 / 1,289 | 100 / 404 | 123 |
| Isolation from peers, follower | 8 | 356 / 788 | 442 / 885 | 81 / 188 | 123 |

The runs had 2,210 to 6,185 false failovers. Wider rounds ended the losses, the gate
closed, and the queue overflowed again. A path now counts as lossy for ten minutes.

Two runs of 135 s with that change had no violation, steady 51 / 136 / 281 and
47 / 265 / 577, and 1,296 and 899 false failovers, against 6,185 in 410 s before. The first
overflow after each restart is the likely cause: a new process has seen no loss. The
one crash run without any gate had none.

| Fault | Count | Fault-window p99 | Worst change |
|---|---|---|---|
| SIGKILL, leader | 8 | 162 / 485 | 518 / 657 |
| SIGKILL, follower | 6 | 131 / 463 | 350 / 699 |

## Highest rate

| Offered, 20 s | Latency | Note |
|---|---|---|
| 6,000/s | 53 / 387 / 684 | |
| 10,000/s | 77 / 222 / 681 | Other machines than the row above |
| 20,000/s | 175 / 8,806 / 14,390 | An earlier build. All were acknowledged, the last 7 s late. |

Changes to one resource are sent in order. At 20,000/s a hot port gets about 50 per
second, and an acknowledgement took longer than 20 ms, so their queue grew.

## After the work on scaling

Commit `3d63f97`, default settings, 12 fleet machines, 190 s. None of 380,000 changes was lost or late.

| Fault | Fault-window p99 of each | Worst change | Catch-up |
|---|---|---|---|
| SIGKILL, leader | 131, 131, 102, 77, 80 | 252 | 1.9 to 2.5 s |
| Partition and power loss: follower, leader, follower | 280, 394, 279 | 470 | 1.9 to 2.7 s |
| Power loss of all five for 3.8 s | 8,062 | 8,736 | 3.2 s |

The steady latency was 39 / 97. There were 148 false failovers, 147 of them from one controller, 3 s after
the leader's power loss had given it a quarter more agents.

A sender could also let a heartbeat that was almost due wait for another 80 ms round, so that a stall of
150 ms exceeded the master timeout. That was found by reading and fixed before this run; its share of the
earlier false failovers is unknown.

With `--message-rate 30000` and five non-voters as masters, a run with a site loss had no false failover, and a
steady latency of 55 / 108.

Commit `0c537ce` then ran 30 faults in 470 s, with 10 fleet machines and default settings; its figures are in
[docs/performance.md](../docs/performance.md#separate-machines). The crash target is missed there because the
steady p99 is already 130 ms: a crash adds nothing visible to it. The median moves between 22 and 95 ms within
the run, which fits congestion control widening the rounds. The 729 false failovers were not examined. The same
machines took 20,000 changes/s for 20 s at 59 / 200 / 916, with no false failover.
