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
it was kept. On one CPU-starved machine it also latched, so it then acted only while
connections lost packets too. [egress-budget.md](egress-budget.md) has the design that replaced it.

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

## With datagrams and failure detection by progress

Five controllers with 8 vCPUs, ten fleets with 4 and a driver; `nalora`, seed 1, default settings. The idle round
trip of a TCP connect, over 25 pairs of machines, has a p50 of 1.4 to 3.4 ms and a p99 of 2.1 to 6.7. Two samples
taken just after the processes were killed had a p99 of up to 68 ms. The clocks bound each latency to within 3 to 6 ms.

A crash is SIGKILL of the leader every 20 s, with a restart after 6 s. A pause is SIGSTOP of the leader for 10 s,
every 25 s. Loss is 0.5% in each direction between all machines. Every run is listed, in order.

| Run | Commit | Faults | Steady p50 / p99 | Acknowledgement p50 / p99 | Fault-window p99 | Recovery p99 | Worst change |
|---|---|---|---|---|---|---|---|
| 1 | `263e271` | 10 crashes | 43 / 263 | 23 / 79 | 189 / 541 | 283 / 458 | 596 / 688 |
| 2 | `c24e267` | 10 crashes | 33 / 76 | 15 / 38 | 96 / 117 | 76 / 109 | 154 / 193 |
| 3 | `9061477` | Loss, 10 crashes | 33 / 90 | 14 / 41 | 90 / 246 | 86 / 140 | 198 / 369 |
| 4a | `263e271` | Loss, crashes | Stopped | | | | |
| 4b | `263e271` | Loss, 4 crashes | 102 / 265 | 20 / 44 | 299 / 338 | 285 / 439 | 540 / 717 |
| 5 | `9b75b42` | 10 pauses | 44 / 150 | 19 / 46 | 158 / 449 | 120 / 210 | 241 / 660 |
| 6 | `7ec2d18` | 10 crashes | 30 / 67 | 14 / 38 | 74 / 96 | 68 / 89 | 144 / 182 |
| 7 | `7ec2d18` | 10 degradations | 33 / 79 | 13 / 30 | 115 / 183 | 67 / 104 | 196 / 249 |

The last three columns are median / worst over the faults. Steal is the mean over the run, in cores.

| Run | False failovers | False elections | Controller cores | Controller MiB | Cold start, s | Violations | Steal: controllers; worst fleet; driver |
|---|---|---|---|---|---|---|---|
| 1 | 7,810 | 0 | 1.44 | 773 | 5.35 | 8,512, see below | 0.09 to 0.69; 0.43; 0.82 |
| 2 | 0 | 0 | 1.60 | 770 | 5.85 | 0 | 0.20 to 0.94; 0.78; 0.01 |
| 3 | 3,058 | 1, see below | 1.60 | 774 | 6.75 | 0 | 0.06 to 0.38; 0.54; 0.01 |
| 4b | 738 | 0 | 1.31 | 754 | 6.86 | 0 | 0.06 to 1.77; 0.43 (of nine); 0.10 |
| 5 | 0 | 0 | 1.52 | 807 | 6.29 | 0 | 0.03 to 1.20; 1.43; 0.69 |
| 6 | 0 | 0 | 1.51 | 764 | 5.78 | 0 | 0.05 to 0.73; 0.48; 0.14 |
| 7 | 0 | 0 | 1.52 | 788 | 5.26 | 0 | 0.03 to 1.65; 0.25; 0.10 |

No run had a redundant write. `263e271` does not report the reasons for its failovers.

Two controllers and the driver were replaced for their steal after run 1, and two controllers and a fleet after
run 5. It did not help for long: the steal moves between machines within minutes. Runs 2 and 6 used different machines,
so their difference does not show a gain. `263e271` was not run again on
the later machines, and its steady p99 of 263 is twice what it had earlier (108 to 130).

| Target, by the median | Limit | Measured | Met |
|---|---|---|---|
| Steady p99 | 40 | 67 to 79; 150 in run 5 | No |
| Crash: fault-window p99; recovery p99 | 60; 60 | 74 and 96; 68 and 76 | No |
| With loss: steady p99; crash p99 | 75; 100 | 90; 90 | No; yes |
| Pause: fault-window p99 | 150 | 158 | No |
| Degraded: fault-window p99; p99 after 1 s | 200; 60 | 115; 77 | Yes; no |
| Worst change | 400 | 144 to 241; two pauses had 429 and 660 | By the median only |
| False failovers: without loss; with loss | 0; 0 | 0; 3,058 | Yes; no |
| Controller cores | 1 | 1.5 to 1.6 | No |
| Cold start | 5 s | 5.3 to 6.8 | No |

### What the runs showed

- **Run 1: the checker assumed feature version 2** and compiled other flows than `263e271` installs. The ten
  violations that it printed were all `wrong_table`. With `c24e267` as the driver, run 4b had none. Run 1 was not checked again.
- **Run 2: an election during the import,** which the report does not count. The leader was suspected of a `slow_link`
  3 s after its start.
- **Run 3: three `lossy_link` verdicts on one follower** caused the false failovers. Each lasted 5 s and came 4 to 11 s
  after a crash, while the follower served additional agents. Two came 0.3 s after a `silent` verdict on it. It had
  the most steal of the controllers: 0.38 cores on average, and up to 0.9 around the verdicts. The likely cause is that
  a stall of its tunnel adds retransmissions to the background loss; no packet capture confirms it. This is not fixed.
- **Run 3's false election was the driver's error.** The logs show ten elections, each after a kill of the leader,
  but the driver did not mark one victim as the leader. `7ec2d18` takes the leader from the elections.
- **Run 4a: with loss from the start, the agents of `263e271` did not settle** on their first choices within the
  driver's 60 s. The crashes began before the load, so the run was stopped. In run 4b the loss began with the load.
- **Run 5: the first two pauses were the slowest,** while two other controllers each had about 2 cores stolen. The
  driver also listed two `stale` events after one resume; the tables omit them. With them its median is 144.

### Degraded controllers

Run 7 rotated over the controllers, for 10 s each. Delay and loss apply to what the controller sends. A fault's
time is recorded up to about 0.2 s before it takes effect.

| Fault | Count; on the leader | First verdict after | Final cause | Fault-window p99 | p99 after 1 s |
|---|---|---|---|---|---|
| 80 ms delay | 4; 1 | 0.12 to 0.16 s | `slow_link` | 117 to 183 | 59 to 88 |
| 10% loss | 3; 1 | 0.13 to 0.27 s | `lossy_link` | 72 to 113 | 57 to 72 |
| Disk at 100 operations/s | 3; 1 | 1.2 to 1.3 s | `slow_disk` | 73 to 119 | 84 to 103 |

Each verdict named the right controller and cause. The median p99 after 1 s equals the run's steady p99, so that
target is missed for the same reason as the steady one. One `slow_link` verdict ended 2 s before its delay did. No
agent returned before the fault ended, and the cause was not found.

### Where the remaining time goes

Run 6, against an idle round trip of 2.5 ms. Percentiles do not add, so the remainders are estimates.

| Part | p50 | p99 | Least from the network | Source |
|---|---|---|---|---|
| Commit and apply on the leader | 6 | 10 to 15 | 2.5 | The last leader's `holdfast_apply_duration_seconds` |
| Between the client and the leader | 8 | About 25 | 2.5 | The acknowledgement (14 / 38) less the row above |
| From the acknowledgement to the last switch | 16 | About 29 | About 1 | The total less the acknowledgement |
| Total | 30 | 67 | 6 | |

The network's idle delay explains a fifth of the median. The pacer's hold of 14 ms explains most of the third row,
and the client's batching (a quarter of the mean latency) about 3 ms of the second. The tail was not traced. The
acknowledgement's p99 alone, which includes the crashes, nearly reaches the target of 40. A controller sends 45,000
to 51,000 packets/s and receives 5,000 to 9,000, where `263e271` sent 59,000 to 68,000 and received 34,000 to 40,000.
The single-threaded tunnel still takes half a core for them, and API calls and replication share its queue.
