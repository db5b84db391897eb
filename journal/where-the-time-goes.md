# Where the time goes

The main job: get each change onto every affected switch at `nalora` (4,000 switches, 2,000 changes/s) while the leader crashes. Times are in ms, and a / b is p50 / p99. [The benchmark's page](../docs/benchmark.md#phases) defines the phases, and [phase-trace.md](phase-trace.md) says how they are measured.

```sh
holdfast bench --profile nalora --scenario crash-leader --output json
```

## Before the speed work

Commit `d6f84fc`: the pacer, the log and the client of `b605e35`, with the phase trace. Five controllers, four fleets and the driver shared one 32-core AMD EPYC virtual machine.

**A change took 17.0 / 28.3, and the hardware needs 0.7 / 3 to 4.5. Of the typical change's time, 56% was the pacer's deliberate hold.**

### The runs

Six runs, alternately without and with the trace. The machine's host was busy, so each row has the cores that it withheld. None had a violation, a redundant write or a false failover.

| Run | Trace | Stolen cores | Steady | 5 s after the crash | Last sweep | Acknowledgement | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|---|---|---|---|
| 1 | No | 15.1 | 39.6 / 497 | 138 / 418 | 528 | 93 / 398 | 1.15; 6.9 | 122,000 |
| 2 | Yes | 1.2 | 17.0 / 28.3 | 16.9 / 65.3 | 124 | 6.7 / 15.3 | 1.78; 11.3 | 257,000 |
| 3 | No | 0.1 | 15.4 / 32.0 | 14.7 / 33.4 | 92 | 5.2 / 11.5 | 1.77; 11.3 | 261,000 |
| 4 | Yes | 3.6 | 21.0 / 41.5 | 26.9 / 57.6 | 83 | 8.3 / 30.6 | 1.67; 10.6 | 247,000 |
| 5 | No | 2.3 | 17.3 / 60.2 | 23.2 / 56.2 | 120 | 7.8 / 27.6 | 1.75; 11.2 | 251,000 |
| 6 | Yes | 2.7 | 18.1 / 50.0 | 24.8 / 55.2 | 99 | 8.3 / 30.7 | 1.75; 11.1 | 248,000 |

The rest of this section is from run 2, the traced run that lost least, unless it says otherwise. Only run 3 was on a quiet host, so a later run's p99 compares fairly only with that one, or with a run of this commit beside it.

### The limit

The limit counts what no design can leave out. Its terms come from microbenchmarks in C on a 32-core machine. They were run before this series, and not repeated for it.

| Term | Typical change: 23 switches | The widest 1%: 2,437 switches or more |
|---|---|---|
| One direct write and sync, on a majority | 0.3 | 0.3 |
| One packet to each switch, sent from 20 threads and read | 0.2 | 2.3 |
| The rest, by subtraction: the hops from the client to the leader, to a follower and back, and executing | 0.2 | 0.4 to 1.9 |
| **Limit** | **0.7** | **3 to 4.5** |
| Measured, steady | 17.0: 24 times | 28.3: 6 to 9 times |

A crash adds nothing to the limit's p99 if the takeover takes under 50 ms, because fewer than 1% of the window's changes then meet it. On one machine the limit assumes free cores, and the 4,000 simulated agents take 11 of the 32.

### Each phase

The path of each change to its last switch: 14,164 steady changes, and 10,000 in the 5 s after the crash. The means sum to the total, and the percentiles do not.

| Phase | Activity | p50 | p90 | p99 | Last | Mean of the fastest 90% | Mean of the slowest 1% | After the crash: p99 | Its slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| `schedule` | Waiting | 0.15 | 0.65 | 2.1 | 7.3 | 0.27 | 0.44 | 2.2 | 0.59 |
| `client` | Sending | 1.4 | 2.6 | 4.3 | 13.7 | 1.5 | 3.0 | 5.1 | 3.3 |
| `admit` | Computing | 0.09 | 0.19 | 0.54 | 2.5 | 0.12 | 0.14 | 0.59 | 0.73 |
| `propose` | Waiting | 0.05 | 0.41 | 1.6 | 8.2 | 0.15 | 0.53 | 1.5 | 0.90 |
| `append` | Sending | 0.28 | 0.71 | 1.5 | 4.1 | 0.35 | 0.51 | 2.0 | 0.79 |
| `disk_queue` | Disk | 0.22 | 1.3 | 2.6 | 4.7 | 0.48 | 0.47 | 2.9 | 2.1 |
| `sync` (two in series) | Disk | 1.6 | 2.7 | 3.9 | 7.2 | 1.7 | 2.5 | 4.5 | 2.7 |
| `commit` | Sending | 0.29 | 0.74 | 1.9 | 3.3 | 0.38 | 0.54 | 1.9 | 0.70 |
| `notify` | Sending | 0.28 | 0.94 | 2.8 | 9.1 | 0.42 | 0.51 | 2.8 | 0.62 |
| `apply_queue` | Waiting | 0.02 | 0.15 | 1.8 | 7.2 | 0.09 | 0.22 | 2.8 | 4.3 |
| `execute` | Computing | 0.17 | 0.34 | 1.0 | 3.3 | 0.21 | 0.40 | 0.92 | 1.0 |
| `publish` | Computing | 0.14 | 0.67 | 2.1 | 8.3 | 0.27 | 0.70 | 3.5 | 1.8 |
| **`hold`** | **Waiting** | **9.5** | **12.3** | **17.0** | **89.7** | **9.3** | **21.7** | **21.1** | **18.0** |
| `send` | Sending | 0.66 | 1.6 | 3.9 | 23.5 | 0.79 | 2.1 | 4.5 | 2.2 |
| `receive` | Sending | 0.23 | 1.8 | 7.5 | 42.4 | 0.53 | 10.1 | 29.2 | 35.8 |
| `write` | Computing | 0.02 | 0.06 | 1.5 | 43.2 | 0.05 | 3.2 | 3.0 | 9.6 |
| **Total** | | **17.0** | **21.2** | **28.3** | **134.5** | **16.6** | **47.0** | **65.3** | **85.1** |

### Half of the machines, 90% and the last

| Step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| The switches of a change with a fan-out above 1,000, steady | 14.8 / 20.9 | 17.9 / 26.1 | 20.1 / 35.1 | 2.2 / 9.0 |
| The same after the crash | 14.5 / 30.3 | 17.8 / 54.8 | 20.3 / 81.8 | 2.5 / 27.0 |

The takeover, from the SIGKILL. The first three rows count the four surviving controllers, and the others the dead leader's agents.

| Step | Half | 90% | Last | Last in runs 4; 6 |
|---|---|---|---|---|
| The leader is given up | 2.4 | 3.1 | 3.1 | 2.5; 6.4 |
| A new one is known | 11.4 | 11.6 | 11.6 | 17.4; 31.8 |
| Its first commit is known | 15.1 | 22.8 | 22.8 | 27.0; 36.5 |
| The session has ended | 13.5 | 26.9 | 39.7 | 28.1; 28.8 |
| The new master has the `Hello` | 17.0 | 29.8 | 43.9 | 34.1; 31.9 |
| It has applied the `Acquire` | 50.2 | 63.9 | 73.7 | 54.8; 70.0 |
| It has encoded the snapshot | 63.0 | 69.5 | 79.5 | 72.3; 86.6 |
| The agent has verified it | 65.4 | 84.7 | 112.1 | 83.0; 98.3 |

### Computing, sending, on disk or waiting

| The fastest 90% of the steady changes spent | Time | Share | On what |
|---|---|---|---|
| Waiting | 9.8 | 59% | The pacer 9.3; the driver, earlier batches and the apply queue 0.5 |
| Sending | 4.0 | 24% | The client 1.5, which includes its wait for the next send interval; three hops between controllers 1.2; the delta and the agent's wake-up 1.3 |
| On disk | 2.2 | 13% | Two syncs in series 1.7; the write before them 0.5 |
| Computing | 0.65 | 4% | Executing and publishing 0.5 |

Of the machine's 32 cores, 11.2 ran user code, 7.4 the kernel and 2.0 its packet processing; 1.3 were idle with a disk write outstanding, 8.9 were idle, and 1.2 were stolen.

### Why the last were last

| The slowest 1%, by their longest phase | `hold` | `receive` | Other | Wide | In the fleet that had most |
|---|---|---|---|---|---|
| Steady, 142 changes: runs 2; 4; 6 | 96; 70; 45 | 41; 68; 92 | 5; 4; 5 | 23; 17; 13 | 61; 84; 99 |
| After the crash, 100 changes | 22; 38; 72 | 69; 56; 15 | 9; 6; 13 | 8; 12; 9 | 95; 65; 58 |

- **They waited for others.** On the quietest host, two thirds of the steady tail sat in the pacer.
- **More work was not the reason.** At most 16% of them were wide.
- **A stalled fleet process was the second reason.** `receive` is the time until an agent has read and verified a packet that the kernel has. The slowest changes gather in one fleet of four, and in the steady window `receive` leads more often in the two runs with more stolen time. These runs cannot tell a descheduled core from that fleet's garbage collection; the report now counts the latter.
- **The fault alone does not explain its window's p99.** In run 2, 95 of the 100 slowest ended in one fleet, while the dead leader's agents are in all four. The takeover's longest step is the 33 ms from the `Hello` to the applied `Acquire`, although the new leader had committed by 15 to 23.

### What follows

The machines mostly waited, and a third of the cores were idle, so the coordination has to change: no hold unless a resource is scarce, no send interval in the client, one sync per commit, and a takeover that does not queue its agents. The phases that none of these touches (`append`, `commit`, `notify`, `send`, `receive`) sum to 2.5 for the typical change, which is more than the whole limit. They are wake-ups and packets on busy cores, and sending without a hold adds packets.

## After the speed work

Commit `74e38f4`: [no hold](send-at-once.md), [one sync per commit](one-sync-per-commit.md) and [fewer waits in a takeover](commit-path-waits.md). The machine was of the same kind, and its driver also ran `b605e35`, through `--binary`.

**A change took 5.5 / 17.1, beside a limit of 0.7 / 3 to 4.5. The p99 after a crash gained nothing in these three pairs, and a fifth in a series of ten crashes. Every target is missed.**

### The runs, alternately with the release

No run was discarded, and none had a violation, a redundant write or a false failover. Runs 7 and 8 have `--fault-count 10`, on another machine; their fault figures are the median and, in brackets, the worst. `9b712a8` adds a signal for admission to `74e38f4`.

| Run | Commit | Stolen cores | Steady | Floor | p99 after the crash | Last sweep | Acknowledgement | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `b605e35` | 0.6 | 16.1 / 32.2 | 1.6 / 5.0 | 30.8 | 75 | 5.9 / 13.2 | 1.82; 11.3 | 263,000 |
| 2 | `74e38f4` | 0.4 | 5.6 / 16.3 | 1.6 / 4.4 | 31.1 | 84 | 3.7 / 10.4 | 2.19; 11.7 | 410,000 |
| 3 | `b605e35` | 1.0 | 15.9 / 28.7 | 1.6 / 3.7 | 33.1 | 60 | 6.1 / 12.6 | 1.77; 11.0 | 262,000 |
| 4 | `74e38f4` | 0.1 | 5.5 / 17.1 | 1.5 / 4.7 | 32.5 | 58 | 3.6 / 12.6 | 2.25; 11.7 | 416,000 |
| 5 | `b605e35` | 1.2 | 16.1 / 32.2 | 1.7 / 4.0 | 31.8 | 70 | 6.3 / 17.3 | 1.76; 11.0 | 261,000 |
| 6 | `74e38f4` | 2.2 | 8.0 / 24.3 | 2.2 / 6.9 | 40.3 | 77 | 5.4 / 16.4 | 2.12; 11.4 | 390,000 |
| 7 | `b605e35` | 0.16 | 15.2 / 32.1 | 1.5 / 3.7 | 30.8 (38.3) | 65 (77) | 5.2 / 11.2 | 1.81; 11.1 | 266,000 |
| 8 | `9b712a8` | 0.04 | 4.7 / 13.7 | 1.5 / 4.2 | 24.7 (33.0) | 65 (90) | 3.2 / 9.2 | 2.17; 11.5 | 423,000 |

The rest is from run 4, the run with phases that lost least, unless it says otherwise. [The limit](#the-limit) is counted as before. The median is 8 times the limit instead of 24, and the p99 4 to 6 times instead of 6 to 9.

### Each phase now

14,134 steady changes, and 10,000 in the 5 s after the crash.

| Phase | Activity | p50 | p90 | p99 | Last | Mean of the fastest 90% | Mean of the slowest 1% | After the crash: p99 | Its slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| `schedule` | Waiting | 0.13 | 0.72 | 2.7 | 7.1 | 0.29 | 0.60 | 2.7 | 0.71 |
| `client` | Sending | 0.23 | 0.79 | 2.3 | 13.8 | 0.36 | 0.81 | 2.9 | 1.7 |
| `admit` | Computing | 0.03 | 0.07 | 0.32 | 2.4 | 0.04 | 0.05 | 0.30 | 0.04 |
| `propose` | Waiting | 0.22 | 1.0 | 1.9 | 11.3 | 0.39 | 0.73 | 2.0 | 1.9 |
| `append` | Sending | 0.25 | 0.58 | 1.3 | 3.6 | 0.30 | 0.35 | 1.9 | 0.54 |
| `disk_queue` | Disk | 0.05 | 0.17 | 0.39 | 1.5 | 0.07 | 0.08 | 0.44 | 0.08 |
| `sync` | Disk | 0.62 | 1.1 | 2.1 | 4.3 | 0.70 | 0.74 | 2.8 | 2.0 |
| `commit` | Sending | 0.19 | 0.52 | 1.8 | 4.6 | 0.27 | 0.31 | 1.9 | 0.54 |
| `notify` | Sending | 0.29 | 1.3 | 3.9 | 9.2 | 0.50 | 0.53 | 3.3 | 0.08 |
| `apply_queue` | Waiting | 0.03 | 1.2 | 4.6 | 8.7 | 0.29 | 2.8 | 10.0 | 11.3 |
| `execute` | Computing | 0.12 | 0.28 | 1.2 | 2.9 | 0.16 | 0.27 | 1.1 | 0.94 |
| `publish` | Computing | 0.18 | 1.2 | 2.9 | 8.4 | 0.38 | 1.4 | 3.8 | 3.4 |
| `hold` | Waiting | 0.18 | 1.6 | 5.5 | 52.0 | 0.43 | 6.6 | 10.8 | 13.0 |
| `send` | Sending | 0.32 | 0.64 | 2.3 | 5.9 | 0.38 | 0.57 | 2.3 | 0.76 |
| `receive` | Sending | 0.47 | 2.9 | 9.0 | 19.7 | 0.83 | 5.8 | 9.8 | 3.5 |
| `write` | Computing | 0.01 | 0.04 | 2.1 | 21.3 | 0.05 | 0.67 | 2.1 | 0.37 |
| **Total** | | **5.5** | **9.6** | **17.1** | **60.6** | **5.5** | **22.2** | **32.5** | **40.8** |

### Half of the machines, 90% and the last, now

| Step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| The switches of a change with a fan-out above 1,000, steady | 5.2 / 9.2 | 7.3 / 16.4 | 9.4 / 25.5 | 2.1 / 9.1 |
| The same after the crash | 5.9 / 12.8 | 8.3 / 33.5 | 10.5 / 42.4 | 2.2 / 8.9 |

| Step of the takeover | Half | 90% | Last | Last in runs 2; 6 |
|---|---|---|---|---|
| The leader is given up | 3.4 | 3.5 | 3.5 | 2.0; 3.0 |
| A new one is known | 15.3 | 16.6 | 16.6 | 11.7; 20.3 |
| Its first commit is known | 18.9 | 21.9 | 21.9 | 12.9; 23.4 |
| The session has ended | 12.1 | 19.1 | 25.4 | 34.7; 23.3 |
| The new master has the `Hello` | 17.3 | 26.3 | 28.9 | 43.9; 31.1 |
| It has applied the `Acquire` | 34.2 | 43.8 | 49.2 | 76.1; 49.5 |
| It has encoded the snapshot | 35.6 | 47.6 | 53.5 | 78.9; 75.7 |
| The agent has verified it | 36.4 | 48.7 | 57.8 | 84.0; 76.7 |

### Computing, sending, on disk or waiting, now

| The fastest 90% of the steady changes spent | Time | Share | On what |
|---|---|---|---|
| Sending | 2.6 | 48% | The delta and the agent's wake-up 1.2; three hops between controllers 1.1; the client 0.4 |
| Waiting | 1.4 | 26% | A writer 0.4; earlier batches 0.4; the apply queue 0.3; the driver 0.3 |
| On disk | 0.8 | 14% | One sync 0.7 |
| Computing | 0.6 | 12% | Executing and publishing 0.5 |

Of the 32 cores, 13.4 ran user code, 8.5 the kernel and 2.3 its packet processing; 0.8 were idle with a disk write outstanding, 6.9 were idle, and 0.1 were stolen.

### Why the last are last now

Runs 2; 4; 6.

| The slowest 1%, by their longest phase | `hold` | `receive` | `apply_queue` | Other | Wide | Met a controller's collection | On the controller that had most |
|---|---|---|---|---|---|---|---|
| Steady, 142 or 143 changes | 28; 64; 55 | 93; 58; 35 | 8; 4; 39 | 13; 16; 14 | 34; 36; 27 | 71; 86; 104 | 45; 74; 71 |
| After the crash, 100 changes | 50; 59; 36 | 10; 2; 58 | 38; 37; 2 | 2; 2; 4 | 11; 8; 15 | 86; 84; 25 | 85; 84; 80 |

They waited for others, and about a quarter or fewer were wide. After the crash, four fifths were last on one controller of four. In the two quiet runs they waited for its apply loop or its writers, and as many met a garbage collection. That is a coincidence in time: no run had collections turned off.

### What stands in the way

| Figure | Target | Runs 2, 4, 6; run 8 | Obstacle, and the measurement that shows it |
|---|---|---|---|
| Steady p50 | 4 | 5.6, 5.5, 8.0; 4.7 | No phase dominates: the largest mean is 0.83, and half of the time is hops and wake-ups on a machine that is 76% busy. The bare probe alone takes 1.5. |
| Steady p99 | 12 | 16.3, 17.1, 24.3; 13.7 | `hold`, `receive` and `apply_queue` are 15.2 of the slowest changes' 22.2. Half or more of those met a controller's collection. Even the driver's timer is 2.7 late at the p99. |
| p99 after the crash | 12 | 31.1, 32.5, 40.3; 24.7 | One survivor falls behind: `apply_queue` and `hold` are 24.3 of the slowest changes' 40.8. In run 8 the p99 from the fault's second second is 14.0, so the excess is in the first. |
| Last sweep | 25 | 84, 58, 77; 65 | The last `Hello` arrives at 29 to 44, already past the target, and the last `Acquire` is applied 18 to 32 later, although the first commit is known at 13 to 23. |
| Packets/s | 400,000 | 410,000, 416,000, 390,000; 423,000 | The hold merged deltas. Without it there are about 55% more packets. The run below the target had 2.2 stolen cores. |
| Cores per controller | 2 | 2.19, 2.25, 2.12; 2.17 | They rose by 0.4 with those packets. These runs took no CPU profile. |

The next experiments are to align or avoid the controllers' collections, and to profile the slow survivor during the first second.

### What got worse

[Performance](../docs/performance.md#one-machine) has the runs of the other scenarios. `snapshot-storm` is 40 to 45% slower in both of two pairs, and exceeded its limit of 1,500 once. In single pairs, `agent-partition` converged 11% later, with an acknowledgement p99 of 157 instead of 95, and a controller's peak memory in runs 7 and 8 rose from 858 to 1,026 MiB. The causes were not investigated. `site-loss` was not run.

## With backups and a shorter tail

Commit `86f56d0e`: [backups](passive-backups.md), [less garbage and one uncommitted batch](tail-latency.md), and [shared queues](region.md#shared-queues). The method is the same, with ten crashes of each build in three alternating runs.

**On a quiet host a change took 4.7 / 13.2, beside a limit of 0.7 / 3 to 4.5, and the p99 after a crash was 15.3, against 32.4 for the release. Only one pair of three had a quiet host: over all ten crashes the medians are 25 and 36. The targets are still missed.**

### The six runs

A probe of 3 s after each build lost under 2 cores, so the machine was kept, but its host became busy before the first run. No run was discarded, and none had a violation, a redundant write, a false election or a false failover.

| Run | Commit | Stolen cores | Steady | Floor | p99 after each crash | Last sweeps | Acknowledgement | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `b605e35` | 6.1 | 19.7 / 47.6 | 2.5 / 8.4 | 57.6, 47.8, 41.0, 63.4 | 137, 85, 89, 97 | 11.8 / 33.1 | 1.65; 9.8 | 251,000 |
| 2 | `86f56d0e` | 6.7 | 11.4 / 53.4 | 3.0 / 11.3 | 24.3, 37.7, 43.4, 56.3 | 50, 72, 103, 136 | 8.0 / 32.1 | 1.99; 8.9 | 358,000 |
| 3 | `b605e35` | 2.3 | 16.4 / 30.9 | 1.8 / 4.3 | 32.9, 35.3, 34.5 | 91, 82, 77 | 7.0 / 15.2 | 1.72; 10.6 | 262,000 |
| 4 | `86f56d0e` | 3.5 | 7.6 / 23.2 | 2.3 / 8.0 | 28.2, 25.7, 23.2 | 70, 62, 55 | 5.2 / 13.7 | 2.06; 9.8 | 394,000 |
| 5 | `b605e35` | 0.05 | 15.9 / 35.8 | 1.5 / 2.9 | 36.6, 32.4, 31.1 | 69, 67, 68 | 5.2 / 10.8 | 1.80; 11.0 | 264,000 |
| 6 | `86f56d0e` | 0.06 | 4.7 / 13.2 | 1.4 / 4.4 | 15.3, 14.8, 18.1 | 44, 51, 36 | 3.3 / 7.9 | 2.20; 10.8 | 418,000 |

**Stolen time costs this build more than the release.** It leaves fewer cores idle, and with over 6 stolen its steady p99 was the worse of the two. The rest is from run 6 unless it says otherwise. [The limit](#the-limit) is counted as before: the median is 7 times the limit, and the p99 3 to 4 times.

### Each phase with backups

6,787 steady changes, and 10,000 from the 5 s after the crashes.

| Phase | Activity | p50 | p90 | p99 | Last | Mean of the fastest 90% | Mean of the slowest 1% | After the crash: p99 | Its slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| `schedule` | Waiting | 0.13 | 0.49 | 1.8 | 5.7 | 0.22 | 0.38 | 1.9 | 0.89 |
| `client` | Sending | 0.20 | 0.59 | 1.9 | 5.8 | 0.29 | 0.58 | 1.6 | 0.80 |
| `admit` | Computing | 0.03 | 0.06 | 0.28 | 2.3 | 0.04 | 0.03 | 0.27 | 0.07 |
| `propose` | Waiting | 0.67 | 1.2 | 2.0 | 4.8 | 0.68 | 0.80 | 2.0 | 0.90 |
| `append` | Sending | 0.24 | 0.49 | 0.99 | 2.6 | 0.27 | 0.34 | 1.1 | 0.91 |
| `disk_queue` | Disk | 0.07 | 0.16 | 0.31 | 0.92 | 0.08 | 0.06 | 0.33 | 0.06 |
| `sync` | Disk | 0.54 | 0.84 | 1.5 | 4.7 | 0.59 | 0.89 | 1.5 | 1.2 |
| `commit` | Sending | 0.18 | 0.39 | 1.3 | 4.4 | 0.24 | 0.35 | 1.2 | 0.55 |
| `notify` | Sending | 0.27 | 0.88 | 2.6 | 14.6 | 0.40 | 0.85 | 2.1 | 0.73 |
| `apply_queue` | Waiting | 0.01 | 0.18 | 1.6 | 8.4 | 0.08 | 1.4 | 2.4 | 2.9 |
| `execute` | Computing | 0.12 | 0.26 | 0.80 | 3.8 | 0.15 | 0.32 | 0.73 | 0.39 |
| `publish` | Computing | 0.17 | 0.65 | 1.7 | 6.5 | 0.26 | 0.86 | 1.9 | 1.1 |
| `hold` | Waiting | 0.19 | 1.6 | 5.6 | 37.8 | 0.38 | 7.2 | 7.6 | 8.5 |
| `send` | Sending | 0.30 | 0.53 | 1.8 | 4.6 | 0.32 | 0.68 | 1.6 | 0.58 |
| `receive` | Sending | 0.29 | 1.7 | 4.4 | 20.3 | 0.52 | 3.9 | 3.8 | 2.0 |
| `write` | Computing | 0.00 | 0.03 | 1.0 | 6.5 | 0.03 | 0.14 | 0.60 | 0.11 |
| **Total** | | **4.6** | **7.5** | **13.0** | **40.9** | **4.6** | **18.8** | **15.8** | **21.7** |

### Half of the machines, 90% and the last, with backups

| Step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| The switches of a change with a fan-out above 1,000, steady | 5.1 / 8.1 | 6.9 / 14.7 | 8.4 / 18.8 | 1.5 / 4.1 |
| The same after the crash | 5.7 / 11.2 | 7.8 / 20.8 | 9.3 / 26.0 | 1.5 / 5.2 |

Each cell of the takeover is the median of the run's crashes.

| Step of the takeover | Half | 90% | Last | Last in runs 2; 4 |
|---|---|---|---|---|
| The leader is given up | 2.4 | 2.6 | 2.6 | 6.5; 3.9 |
| A new one is known | 4.6 | 4.7 | 4.7 | 7.9; 6.4 |
| Its first commit is known | 5.5 | 5.7 | 5.7 | 11.3; 7.9 |
| The session has ended | 13.4 | 19.5 | 22.0 | 35.3; 45.3 |
| The new master has the `Hello` | 16.6 | 23.6 | 25.7 | 62.3; 48.1 |
| It has applied the `Acquire` | 28.3 | 32.0 | 35.8 | 70.6; 58.4 |
| It has encoded the snapshot | 29.4 | 34.3 | 36.6 | 71.2; 58.5 |
| The agent has verified it | 29.9 | 35.1 | 43.9 | 71.8; 62.4 |

The first commit was known after 16 to 18 in [the runs](tail-latency.md#fewer-batches-and-a-quiet-election) before the verdict waited for it, on another machine.

### Computing, sending, on disk or waiting, with backups

| The fastest 90% of the steady changes spent | Time | Share | On what |
|---|---|---|---|
| Sending | 2.0 | 45% | Three hops between controllers 0.9; the delta and the agent's wake-up 0.8; the client 0.3 |
| Waiting | 1.4 | 30% | The previous batch 0.7; a writer 0.4; the driver 0.2; the apply queue 0.1 |
| On disk | 0.7 | 15% | One sync 0.6 |
| Computing | 0.5 | 11% | Executing and publishing 0.4 |

Of the 32 cores, 11.8 ran user code, 7.4 the kernel and 2.4 its packet processing; 0.6 were idle with a disk write outstanding, 7.7 were idle, and 0.06 were stolen.

### Why the last are last with backups

Runs 2; 4; 6.

| The slowest 1%, by their longest phase | `hold` | `receive` | Other | Wide | Met a controller's collection | On the controller that had most |
|---|---|---|---|---|---|---|
| Steady, 76; 69; 68 changes | 33; 23; 34 | 37; 29; 20 | 6; 17; 14 | 16; 11; 17 | 6; 9; 21 | 24; 18; 26 |
| After the crash, 112; 100; 100 changes | 78; 84; 64 | 28; 7; 7 | 6; 9; 29 | 19; 7; 18 | 3; 21; 31 | 42; 28; 26 |

They waited for others: for a writer or a moved agent's grant, which `hold` does not tell apart, and for a fleet's core. They no longer gather on one survivor, and under a third met a collection, where half or more did.

### What still stands in the way

| Figure | Target | Run 6 | Obstacle, and the measurement that shows it |
|---|---|---|---|
| Steady p50 | 4 | 4.7 | No phase has a mean above 0.7. The largest is the wait for the previous batch, which saves 0.1 cores per controller. The bare probe takes 1.4. |
| Steady p99 | 12 | 13.2 | `hold` and `receive` are 11.1 of the slowest changes' 18.8, on a machine that is 72% busy. The probe's p99 is 4.4. |
| p99 after the crash | 12 | 15.3 | The steady p99 is already above the target. The crash adds 2 to 3, in `hold` and `apply_queue`. |
| Last sweep | 25 | 44 | The election is over at 5.7, but the last session ends at 22, and the median grant follows the median `Hello` by 12, where a commit takes 2. The cause of either was not isolated. |
| Packets/s | 400,000 | 418,000 | Most are deltas, and only a hold merges those. The runs below the target had stolen cores. |
| Cores per controller | 2 | 2.20 | Those packets: `sendmmsg` was 28% of an [earlier profile](tail-latency.md#what-stands-in-the-way). |

### Single runs of `e852b0d1`

On another machine, whose probe had also passed, in this order. None had a violation, a redundant write or a false failover.

| Run | Stolen cores | Result |
|---|---|---|
| `crash-leader`, three crashes | 9.4 | Steady 24 / 196, with a floor of 4.5 / 36. The p99 after the crashes was 135, 271 and 37. |
| `stalls` | 0.04 | 5.0 / 23.6, with no move and 17 elections |
| `--agent-fraction 0.2 --bulk-load churn` | 8.5 | The tenant 46 / 166, the others 9.1 / 98 |
| `--scale 0.05 --rate 2000 --round-trip 2ms --sync-delay 2ms` | 0.04 | 8.9 / 12.4, with a floor of 6.3 / 8.1 |
| The same with `--sync-delay 10ms` | 7.8 | 21.8 / 38.5, with a floor of 16.5 / 24.0 |
| `--agent-fraction 0.2`, steady | 0.02 | 3.5 / 6.3 |

### Other faults at `0e09e646`

One run each, in this order, on a third machine whose probes had passed. None had a violation, a redundant write, a false election or a false failover. The time ran out before `snapshot-storm` of the release and `pause-follower`.

| Scenario | Commit | Stolen cores | Steady | Floor | p99 after the fault | Last sweep | Moved | Packets/s |
|---|---|---|---|---|---|---|---|---|
| `stalls` | `b605e35` | 16.1 | 181 / 496 | 16 / 65 | | | 0 | 112,000 |
| `stalls` | `0e09e646` | 10.3 | 55 / 233 | 7.2 / 32 | | | 2 | 241,000 |
| `pause-leader` | `b605e35` | 2.0 | 16.8 / 29.4 | 1.9 / 5.0 | 68.3 | 132 | 776 | 260,000 |
| `pause-leader` | `0e09e646` | 1.2 | 5.9 / 49.9 | 1.6 / 7.6 | 21.4 | 329 | 825 | 390,000 |
| `site-loss` | `b605e35` | 4.7 | 24.8 / 56.3 | 2.9 / 8.7 | 349 | 590 | 1,627 | 229,000 |
| `site-loss` | `0e09e646` | 2.8 | 18.0 / 74.7 | 2.5 / 8.3 | 320 | 379 | 1,578 | 284,000 |
| `snapshot-storm` | `0e09e646` | 1.9 | 15.8 / 70.6 | 2.5 / 8.1 | 3,475 | 3,644 | 825 | 321,000 |

**In two pairs the steady p99 was worse than the release's, with fewer stolen cores.** In `site-loss`, 101 of the 111 slowest steady changes and all 50 after the fault waited longest in `hold`, and the packet rate was two thirds of a quiet run's. That fits the CPU throttle, which [has prolonged a shortage before](tail-latency.md#what-failed), but no run had it turned off.

I suspected the agent's changes after `86f56d0e`, so three more runs followed on a fourth machine, whose host was quiet. They show no such regression, and none had a violation, a redundant write or a false failover.

| Scenario | Commit | Stolen cores | Steady | Floor | p99 after the fault | Last sweep | Moved | Packets/s |
|---|---|---|---|---|---|---|---|---|
| `snapshot-storm` | `86f56d0e` | 0.11 | 5.3 / 20.1 | 1.4 / 4.9 | 1,489 | 1,620 | 825 | 399,000 |
| `snapshot-storm` | `0e09e646` | 0.14 | 5.0 / 14.5 | 1.5 / 3.7 | 1,454 | 1,581 | 825 | 405,000 |
| `site-loss` | `0e09e646` | 0.03 | 4.5 / 16.3 | 1.4 / 4.4 | 28.3 | 322 | 1,578 | 406,000 |

So a busy host turns a p99 of 28 after a site's loss into 320. The next experiment is that scenario beside a known competing load, with and without the CPU throttle. The storm misses its 1,500 on a quiet host too, and [its cause](passive-backups.md#the-snapshot-storm) is still unknown.

## Without the convoy

Commit `21eb3d95`: [no convoy at the lock](lock-convoy.md), and [a cheaper takeover with three writers](cheaper-takeover.md). The method is the same. Before the runs, 48 GiB of the machine's memory were touched once, because a fresh virtual machine faults them in from its host.

**On a quiet host a change took 5.0 / 11.9, beside a [limit](#the-limit) of 0.7 / 3 to 4.5, and the p99 after a crash was 14.5, against 35 for the release. The target of 12 is still missed.** The host became busy from run 4 on, which hit two runs of this build and one of the release. No run was discarded, and none had a violation, a redundant write or a false election.

| Run | Commit | Stolen cores | Steady | Floor | p99 after each crash | Last sweeps | False failovers | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `b605e35` | 1.1 | 16.2 / 29.8 | 1.8 / 4.2 | 37.2, 34.9, 58.4, 32.9 | 77, 80, 119, 67 | 0 | 1.81; 11.1 | 263,000 |
| 2 | `21eb3d95` | 0.08 | 5.0 / 11.9 | 1.4 / 3.8 | 13.3, 14.8, 20.6, 14.2 | 25, 25, 30, 33 | 0 | 2.20; 10.6 | 423,000 |
| 3 | `b605e35` | 0.5 | 15.9 / 34.6 | 1.6 / 5.0 | 34.2, 37.1, 33.3 | 60, 62, 57 | 0 | 1.82; 11.2 | 264,000 |
| 4 | `21eb3d95` | 11.0 | 34 / 180 | 5.2 / 38 | 243, 89, 210 | 176, 84, 220 | 0 | 1.70; 7.6 | 251,000 |
| 5 | `b605e35` | 12.7 | 67 / 263 | 7.0 / 30 | 232, 325, 237 | 324, 399, 281 | 1,023 | 1.32; 7.9 | 167,000 |
| 6 | `21eb3d95` | 11.6 | 43 / 166 | 7.0 / 50 | 101, 150, 83 | 141, 30, 88 | 398 | 1.68; 7.5 | 241,000 |

`snapshot-storm` followed, with 7.6 and 7.9 stolen cores: 1,528 for the release and 1,461 for this build, whose steady latencies were 26 / 62 and 21 / 69.

The rest is from run 2: 6,785 steady changes, and 10,001 after the crashes.

| Phase | Activity | p50 | p90 | p99 | Last | Mean of the fastest 90% | Mean of the slowest 1% | After the crash: p99 | Its slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| `schedule` | Waiting | 0.14 | 0.57 | 1.9 | 5.2 | 0.23 | 0.39 | 1.9 | 0.35 |
| `client` | Sending | 0.22 | 0.67 | 1.9 | 4.2 | 0.32 | 0.70 | 1.9 | 0.98 |
| `admit` | Computing | 0.03 | 0.07 | 0.32 | 2.5 | 0.04 | 0.05 | 0.31 | 0.16 |
| `propose` | Waiting | 0.70 | 1.3 | 2.0 | 5.0 | 0.71 | 0.99 | 2.1 | 1.2 |
| `append` | Sending | 0.25 | 0.56 | 1.3 | 3.4 | 0.31 | 0.32 | 1.4 | 0.62 |
| `disk_queue` | Disk | 0.07 | 0.18 | 0.35 | 1.4 | 0.08 | 0.08 | 0.35 | 0.06 |
| `sync` | Disk | 0.55 | 0.89 | 1.8 | 5.1 | 0.61 | 0.69 | 1.8 | 0.81 |
| `commit` | Sending | 0.20 | 0.47 | 1.6 | 3.7 | 0.26 | 0.32 | 1.6 | 0.64 |
| `notify` | Sending | 0.29 | 1.0 | 2.5 | 6.8 | 0.43 | 0.68 | 2.6 | 0.97 |
| `apply_queue` | Waiting | 0.02 | 0.17 | 1.5 | 6.0 | 0.09 | 0.52 | 1.8 | 2.4 |
| `execute` | Computing | 0.14 | 0.30 | 1.1 | 3.1 | 0.18 | 0.37 | 1.1 | 2.1 |
| `publish` | Computing | 0.19 | 0.91 | 2.3 | 6.4 | 0.34 | 0.91 | 2.5 | 1.4 |
| `hold` | Waiting | 0.15 | 1.2 | 4.1 | 13.3 | 0.32 | 3.1 | 6.1 | 6.2 |
| `send` | Sending | 0.30 | 0.56 | 2.1 | 5.4 | 0.34 | 1.0 | 1.9 | 0.90 |
| `receive` | Sending | 0.30 | 1.7 | 3.9 | 9.9 | 0.52 | 2.6 | 4.2 | 4.1 |
| `write` | Computing | 0.00 | 0.03 | 1.5 | 8.4 | 0.03 | 0.68 | 0.84 | 0.12 |
| **Total** | | **4.9** | **7.5** | **11.3** | **24.6** | **4.8** | **13.4** | **15.8** | **23.1** |

Each cell of the takeover is the median of the three crashes that the trace covers.

| Step | Half | 90% | Last |
|---|---|---|---|
| The switches of a change with a fan-out above 1,000, steady | 5.1 / 7.7 | 6.7 / 10.7 | 8.2 / 14.6 |
| The same after the crash | 5.4 / 12.5 | 7.4 / 16.1 | 8.7 / 23.5 |
| The leader is given up | 1.8 | 2.5 | 2.5 |
| A new one is known | 3.9 | 6.2 | 6.2 |
| Its first commit is known | 6.9 | 8.0 | 8.0 |
| The session has ended | 5.9 | 8.8 | 9.9 |
| The new master has the `Hello` | 7.3 | 9.8 | 18.7 |
| It has applied the `Acquire` | 12.9 | 18.5 | 22.0 |
| The agent has verified the snapshot | 15.3 | 19.3 | 25.1 |

The fastest 90% of the steady changes spent 2.2 sending, 1.3 waiting (0.7 for the previous batch), 0.7 on disk and 0.6 computing. Of the 32 cores, 11.8 ran user code, 7.2 the kernel and 2.3 its packet processing; 0.6 were idle with a disk write outstanding, and 7.9 were idle.

| The slowest 1%, by their longest phase | `hold` | `receive` | Wide | Met a controller's collection | On the controller that had most |
|---|---|---|---|---|---|
| Steady, 68 changes | 27 | 15 | 37 | 3 | 24 |
| After the crash, 101 | 50 | 29 | 19 | 26 | 30 |

### What stands in the way without the convoy

- **The steady tail is now more work, and no longer a wait:** over half of the slowest changes are wide. One to 2,400 switches takes about 100 of CPU time, at 30 µs per packet in a fleet and about 13 in a controller. With the 16 cores that other work leaves, that is 6, and two such changes often overlap. Profiles of both sides are flat.
- **After a crash,** the takeover puts 30 to 45 changes above 12, of the 100 that the p99 allows, and the rest of the window [200 to 300](cheaper-takeover.md#the-verdict-no-longer-waits). A quarter of the slowest met a collection. The next steps are less garbage per change, and the combination that had 12.1 with [four controllers](cheaper-takeover.md#the-rest-of-the-window).
- **The last sweep** follows the last `Hello`, which arrives 9 after it was sent. I did not isolate that wait.

## The final code

Commit `82063cab`, with the same method. **A change took 5.2 to 6.4 / 15.8 to 18.2, beside a [limit](#the-limit) of 0.7 / 3 to 4.5. The p99 after a crash was 16.3, as the median of ten, against 32.8 for the release. The target of 12 is missed.** No run was discarded, and none had a violation, a redundant write, a false election or a false failover.

| Run | Commit | Stolen cores | Steady | Floor | p99 after each crash | Last sweeps | Cores per controller; of the fleets | Packets/s |
|---|---|---|---|---|---|---|---|---|
| 1 | `b605e35` | 1.3 | 16.4 / 32.9 | 1.7 / 5.2 | 34.6, 32.5, 33.1, 31.7 | 75, 71, 73, 68 | 1.77; 11.0 | 263,000 |
| 2 | `82063cab` | 0.27 | 5.2 / 15.8 | 1.5 / 4.3 | 17.8, 13.3, 12.6, 14.7 | 20, 23, 27, 31 | 2.21; 10.7 | 423,000 |
| 3 | `b605e35` | 0.46 | 16.1 / 33.5 | 1.6 / 4.3 | 35.1, 37.5, 34.4 | 70, 58, 81 | 1.80; 11.2 | 264,000 |
| 4 | `82063cab` | 0.91 | 6.4 / 18.2 | 1.9 / 5.7 | 17.3, 20.8, 15.2 | 23, 23, 35 | 2.21; 10.6 | 413,000 |
| 5 | `b605e35` | 0.40 | 15.8 / 32.5 | 1.6 / 3.4 | 27.7, 27.4, 28.7 | 57, 56, 69 | 1.81; 11.2 | 264,000 |
| 6 | `82063cab` | 0.70 | 6.1 / 17.6 | 1.7 / 5.5 | 15.0, 18.4, 18.3 | 23, 32, 42 | 2.21; 10.7 | 417,000 |

The rest is from run 2: 6,814 steady changes, and 10,002 after the crashes.

| Phase | Activity | p50 | p90 | p99 | Last | Mean of the fastest 90% | Mean of the slowest 1% | After the crash: p99 | Its slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| `schedule` | Waiting | 0.14 | 0.63 | 2.1 | 4.2 | 0.25 | 0.41 | 2.0 | 0.54 |
| `client` | Sending | 0.23 | 0.77 | 2.2 | 6.3 | 0.34 | 0.77 | 2.0 | 0.75 |
| `admit` | Computing | 0.03 | 0.07 | 0.32 | 1.0 | 0.04 | 0.06 | 0.32 | 0.05 |
| `propose` | Waiting | 0.73 | 1.4 | 2.1 | 6.2 | 0.74 | 1.0 | 2.1 | 1.4 |
| `append` | Sending | 0.26 | 0.61 | 1.4 | 3.6 | 0.31 | 0.57 | 1.5 | 0.51 |
| `disk_queue` | Disk | 0.07 | 0.18 | 0.40 | 4.1 | 0.09 | 0.12 | 0.39 | 0.08 |
| `sync` | Disk | 0.58 | 1.1 | 2.3 | 5.6 | 0.66 | 1.0 | 2.0 | 0.78 |
| `commit` | Sending | 0.20 | 0.45 | 1.6 | 4.7 | 0.26 | 0.48 | 1.6 | 0.40 |
| `notify` | Sending | 0.29 | 1.2 | 3.2 | 8.6 | 0.47 | 1.1 | 2.5 | 0.47 |
| `apply_queue` | Waiting | 0.02 | 0.21 | 1.9 | 7.2 | 0.10 | 0.70 | 1.6 | 0.66 |
| `execute` | Computing | 0.15 | 0.32 | 1.2 | 4.5 | 0.19 | 0.34 | 0.90 | 0.49 |
| `publish` | Computing | 0.20 | 1.0 | 2.5 | 9.1 | 0.35 | 1.2 | 2.5 | 1.4 |
| `hold` | Waiting | 0.18 | 1.4 | 4.9 | 16.6 | 0.38 | 2.7 | 5.9 | 4.6 |
| `send` | Sending | 0.30 | 0.58 | 1.9 | 5.7 | 0.35 | 0.43 | 1.9 | 0.61 |
| `receive` | Sending | 0.37 | 2.2 | 7.8 | 21.9 | 0.63 | 9.0 | 5.1 | 6.2 |
| `write` | Computing | 0.00 | 0.03 | 1.2 | 9.5 | 0.03 | 0.27 | 0.87 | 0.09 |
| **Total** |  | 5.2 | 8.8 | 16.3 | 34.4 | 5.2 | 20.3 | 14.9 | 19.0 |

Each cell of the takeover is the median of the three crashes that the trace covers.

| Step | Half | 90% | Last |
|---|---|---|---|
| The switches of a change with a fan-out above 1,000, steady | 5.2 / 10.5 | 7.0 / 15.3 | 8.6 / 26.4 |
| The same after the crash | 5.5 / 11.1 | 7.4 / 16.4 | 8.9 / 22.2 |
| The leader is given up | 2.3 | 2.3 | 2.3 |
| A new one is known | 4.9 | 8.2 | 8.2 |
| Its first commit is known | 8.2 | 9.6 | 9.6 |
| The session has ended | 5.6 | 7.1 | 8.8 |
| The new master has the `Hello` | 7.9 | 9.0 | 12.4 |
| It has applied the `Acquire` | 14.0 | 15.4 | 15.7 |
| The agent has verified the snapshot | 15.8 | 17.4 | 22.8 |

The fastest 90% of the steady changes spent 2.4 sending, 1.5 waiting (0.7 for the previous batch), 0.7 on disk and 0.6 computing. Of the 32 cores, 11.8 ran user code, 7.3 the kernel and 2.2 its packet processing; 0.6 were idle with a disk write outstanding, and 7.8 were idle.

| The slowest 1%, by their longest phase | `hold` | `receive` | Wide | Met a controller's collection | Met a fleet's | On the controller that had most |
|---|---|---|---|---|---|---|
| Steady, 69 changes | 10 | 45 | 15 | 6 | 19 | 22 |
| After the crash, 101 | 47 | 40 | 24 | 29 | 30 | 38 |

The last ones waited for others: for a core of their fleet in the steady state, and also for a writer after a crash. The crash no longer shows in the p99, so what stands in the way is the steady tail. It moves with the host: on other machines with under 0.1 stolen cores, the steady p99 was 10.0 to 12.6.

### Single comparisons

| Question | With | Without |
|---|---|---|
| Backups, `steady` at `82063cab` (0.07; 0.06 stolen) | 4.5 / 10.0, 2.15 cores | 4.3 / 9.8, 2.06 cores |
| Backups, `steady` at `764c2ca3` (3.5; 2.2) | 7.5 / 24.6 | 6.0 / 27.9 |
| Backups, `--fairness` at `82063cab` (0.27; 0.06) | 130 / 3,485 | 7.7 / 2,313 |
| The load limit, `--bulk-load churn` with all agents at `764c2ca3` (0.65; 0.60): the others; that tenant; packets/s | 17.5 / 53; 65 / 99; 247,000 | 23 / 131; 66 / 236; 399,000 |

The load limit therefore cost nothing there: the fleets lack the cores for more packets. `site-loss` had a p99 of 43.7 at `764c2ca3` too, so its rise from 26 to 30 is older, and was not isolated. That run's tables failed the check only because a later driver computed the digests: "flow: give one flow text one value" changed them at the unreleased feature version 5. A driver of its parent accepts that binary.
