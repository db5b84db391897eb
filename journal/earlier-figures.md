# Figures of earlier commits

These left [docs/performance.md](../docs/performance.md) when newer commits were measured. The first three sections are of `d6d0af3`
and `3394536`, and [recovery-series.md](recovery-series.md) has their runs. Times are in ms, at `nalora` on default settings. Commas
separate runs, and `a / b` is the median and the worst of ten faults.

## Separate machines

Five controllers and the driver each had a virtual machine with 8 vCPUs and 32 GiB, and ten with 4 vCPUs ran the fleets. Their network is a userspace tunnel on their own cores, with an MTU of 1,500, a round trip of at least 2 ms and a few hundred Mbit/s per machine. Their hosts are shared, and took up to 2.7 cores from a controller, averaged over a run. Equal runs differ by a factor of two.

[Separate machines](../docs/benchmark.md#separate-machines) has the commands. A crash is SIGKILL of the leader every 20 s, with a restart after 6 s. A pause is SIGSTOP of the leader for 10 s, every 24 s. Loss is in each direction between all machines.

| Recovery | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| `agent-partition`: convergence | 5,000 | 2,553, 3,213, 4,528 | 46,779, 52,333, not under load | Yes |
| Its elections | 0 | 0, 0, 0 | 1, 2, 6 | Yes |
| Its acknowledgement p99 | 150 | 145, 72, 70 | 11,774, 21,538, 31,109 | Yes |
| Its snapshot bytes; the wasted share | 10% wasted | 83 to 84 MB; under 0.01% | 3.2 to 6.0 GB | Yes |
| Its violations | 0 | 0 | 3,553 to 4,000 | Yes |
| `cold-start`, under load: convergence; late changes | 5,000; 0 | 7,977; 456 | | **No** |
| Cold start before the load of the steady runs | 5,000 | 5,240, 5,427, 5,884 | 25,986, 32,361 | **No** |

| Latency and cost | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| Steady p99, 15 s | 40 | 48, 62, 78 | 92, 66 | **No** |
| Leader crash: fault-window p99 | 60 | 97 / 3,993 | 100 / 207 | **No** |
| Its recovery-window p99 | 60 | 85 / 663 | 74 / 425 | **No** |
| Its worst single change | 400 | 224 / 4,149 | 260 / 535 | By the median only |
| Leader pause: fault-window p99 | 150 | 137 / 454 | 171 / 803 | By the median only |
| Its worst single change | 400 | 222 / 3,104 | 277 / 1,232 | By the median only |
| Steady p99 between the crashes; between the pauses | 40 | 197; 2,101 | 133; 92 | **No** |
| With 0.5% loss: steady p99 between crashes | 75 | 208 | 68 | **No** |
| With 0.5% loss: leader crash | 100 | 120 / 3,040 | Collapsed within five crashes | **No** |
| False failovers in the runs with crashes; pauses; loss | 0 | 1,794; 802; 0 | 2,010; 627; 5,176 | **No** |
| Mbit/s per controller, steady, by all of its machine's interfaces, which count a tunnelled packet more than once | | 160 to 164 | 337, 347 | |
| Controller CPU, steady; memory | 1 core | 1.2 to 1.4; 775 MiB | 1.3 to 1.4; 874 MiB | **No** |

**The worst cases are worse than `abd0186`'s without loss.** Each series of ten faults had delays of 3 to 4.5 s, while no acknowledgement took more than 327 ms. The delay is therefore after the commit; its cause is not established.

### Fairness

The p99 of all other tenants, against a target of 30, which no row meets: `--duration 16s --fairness --bulk-load PART`, one run each, with no violation and no election.

| Beside | p99 | False failovers |
|---|---|---|
| `flood`: a 10,000-port tenant migrates single ports from 10,000 callers | 54 | 0 |
| `transaction`: 10,000 migrations of small tenants in one transaction, every 5 s. One controller's host took 2.7 of its cores. | 1,086 | 796 |
| `both`: all ports of the large tenant in one transaction. `abd0186` collapsed, with a p99 of 85 s. | 3,065 | 1,065 |
| `large-flood`: 5,000 at a time from 16 callers | 2,221 | 2,219 |

## One machine

`holdfast bench --profile nalora --underlay --scenario NAME`, with `--binary` for `abd0186`. Controllers, agents and the load share one 32-core AMD EPYC virtual machine with 128 GiB, whose host has other tenants. The two commits ran on different machines of that kind, not alternately.

| Figure | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| `agent-partition --link-rate 400`: convergence | 3,000 | 3,817, 2,395, 2,274 | Not under load, 17,576 | In two of three runs |
| Its elections | 0 | 0, 0, 0 | 3, 0 | Yes |
| Its acknowledgement p99 | 100 | 407, 204, 149 | 8,058, 3,662 | **No** |
| Its snapshot bytes; the wasted share | 10% wasted | 83 to 85 MB; under 0.01% | 2.3 GB, 1.9 GB | Yes |
| Its violations | 0 | 0 | 4,002, 3,833 | Yes |
| `cold-start --link-rate 1000`: convergence | 5,000 | 7,426 | 7,649 | **No** |
| Its elections; acknowledgement p99 | 0; 100 | 0; 40 | 0; 54 | Yes |
| Its snapshot bytes; the wasted share | 10% wasted | 391 MB; 4.4% | 2.0 GB | Yes |
| `steady --duration 15s`: p99 | 20 | 22 | 28 | **No** |
| Its Mbit/s per controller | 100 | 72 | 165 | Yes |
| Its packets/s in all | 300,000 | 259,000 | 287,000 | Yes |
| Its controller CPU, mean | 1.2 cores | 1.8 | 1.8 | **No** |
| Its controller memory | 1,024 MiB | 763 | 769 | Yes |
| Its cold start, before the load | 5,000 | 4,151 | 5,360 | Yes |

Convergence after a 5-minute outage, whose target is 5,000, has not been measured at this size.

## Scaling

One run of commit `3394536` at `nalora-10x`: 40,000 agents and 20,000 changes/s, on 110 machines of the kind [above](#separate-machines). Five voters and the driver had 8 vCPUs, 40 non-voters 6 or 8, and 64 fleets 4.

```sh
GOMEMLIMIT=28GiB holdfast bench --topology run --profile nalora-10x --voter-weight 0 --duration 75s
```

From 15 to 30 s after `load started`, the leader, another voter and 16 non-voters reached only each other.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Longest time without a commit | Under 1,000 | 610, with one election | Yes |
| Violations | 0 | 32,582 late and 38,861 undelivered changes | **No** |
| p99 through the site's loss | 300 | No convergence: 40 s after the heal, 31,000 agents had a master | **No** |
| Steady p99 | 100 | Not separable from the failure | **No** |
| False failovers | 0 | 8,867 | **No** |
| Controller CPU, mean; peak memory | | 2.0 cores; 5.8 GiB | |
| Import; cold start | | 79 s; 18 s | |

The surviving non-voters fell behind the log, and took about 45 s to catch up. [scaling.md](scaling.md#a-site-loss-with-the-egress-budget) has the cause.

## One machine at `c689e32`

`holdfast bench --profile nalora --underlay --scenario NAME` at `c689e32`. Controllers, agents and the load share one 32-core AMD EPYC virtual machine with 128 GiB, whose host has other tenants.

These runs alternated with `abd0186`, through `--binary`. In the first round the host took 2.2 cores on average from `c689e32` and 1.1 from `abd0186`, and in the others at most 0.12.

| Figure | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| `agent-partition --link-rate 400`: convergence | 3,000 | 2,356, 2,111, 2,212 | 14,281, 16,110, 24,613 | Yes |
| Its elections | 0 | 0, 0, 0 | 0, 1, 0 | Yes |
| Its acknowledgement p99 | 100 | 107, 115, 71 | 5,720, 8,706, 12,106 | **No** |
| Its snapshot bytes; the wasted share | 10% wasted | 84 MB; under 0.01% | 1.7 to 1.8 GB | Yes |
| Its violations | 0 | 0, 0, 0 | 2,698, 3,323, 3,097 | Yes |
| `steady --duration 15s`: p99 | 20 | 171, 19.4, 19.6 | 34, 30, 26 | By the median only |
| Its Mbit/s per controller | 100 | 56, 71, 73 | 166, 168, 167 | Yes |
| Its thousands of packets/s in all | 300 | 177, 266, 269 | 278, 287, 286 | Yes |
| Its controller CPU, mean | 1.2 cores | 1.5, 1.8, 1.8 | 1.8, 1.8, 1.8 | **No** |
| Its controller memory | 1,024 MiB | 771 to 782 | 756 to 765 | Yes |

The following are single runs on another machine of that kind, whose host took up to 0.4 cores.

| Figure | Target | Measured | Met |
|---|---|---|---|
| `crash-leader --fault-count 10`: fault-window p99; recovery-window p99 | 25; 25 | 43 / 69; 32 / 40 | **No** |
| `pause-leader --fault-count 10`: fault-window p99; recovery-window p99 | 100; 25 | 65 / 71; 24 / 36 | Yes; by the median only |
| Worst single change in those crashes; pauses | 250 | 107 / 154; 133 / 150 | Yes |
| Steady p99 between those crashes; pauses | 20 | 31; 23 | **No** |
| Ten crashes with `--packet-loss 0.5`: fault-window p99 | 75 | 51 / 102 | By the median only |
| Steady p99 between them | 50 | 53 | **No** |
| False failovers, false elections and violations in those three series | 0 | 0 | Yes |

## Before `abd0186`

### `3f17e69` to `7ec2d18`

These commits preceded `abd0186`. [one-machine-series.md](one-machine-series.md) and [separate-machines.md](separate-machines.md) have the runs. The figures are from one machine unless noted.

| Figure | Target | Measured |
|---|---|---|
| `crash-leader`: fault-window p99; recovery-window p99; worst change | 25; 25; 250 | 34 / 42; 28 / 33; 79 / 115 |
| `pause-leader`: fault-window p99 | 100 | 83 / 95 |
| `--packet-loss 0.5`: steady p99; `crash-leader` | 50; 75 | 39, 44, 41; 53 / 55 |
| One degraded controller (five scenarios, two faults each): fault-window p99; from its second second | 150; 30 | 47 to 152; 29 to 96 |
| The same on separate machines (80 ms of delay, 10% loss, or 100 disk operations/s) | 200; 60 | 115 / 183; 77 / 103 |
| Steady p99 of four agents on Open vSwitch | | 27 |
| Packets/s at 10 changes/s | 50,000 | 35,000 |
| Fleet memory per flow | 128 B | 97 to 121 |

### `263e271`

The first release, on one machine's loopback unless noted.

| Figure | Measured |
|---|---|
| Highest rate with a p99 under 250 ms (`steady --duration 10s --rate N`; the target is 40,000/s) | 25,000/s, at a p99 of 75 (one run) |
| `snapshot-storm`: last sweep of about 800 agents and 25 million entries (the target is 1,500) | 458 / 477 |
| Snapshot bytes per moved agent after a crash (the target is 10,000) | 1,391 / 1,488 |
| `rolling-restart` p99 | 23 / 26 |
| False failovers in one hour of 150 ms stalls (`soak --duration 1h`), with that release's 250 ms timeouts | 0, in 3,112 stalls |

#### Slower hardware

`crash-leader --fault-count 3`:

| Condition | Steady-window p99 | Fault-window p99 | Worst change |
|---|---|---|---|
| 10 ms added to each fsync (`--sync-delay 10ms`) | 47 | 54 / 62 | 137 / 147 |
| 2 ms between controllers (`--round-trip 2ms`) | 31 | 40 / 50 | 95 / 103 |
| Everything on 2 cores, at the `small` profile | 11 | 9 / 10 | 20 / 20 |

#### Against flush and reinstall

`--scenario crash-leader --baseline flush --fault-count 2` makes agents flush their table when they lose their master.

| | Flush and reinstall | Mark and sweep |
|---|---|---|
| Redundant writes per crash, the agents' return included | 100 million | 0 |
| Fault-window p99 | 228 and 235 | 26 |
| Packets lost on Open vSwitch | See [component costs](component-costs.md#packet-loss-on-open-vswitch) | 0 |

#### Other operations

Single runs. At `nalora` size, the commands ran against `holdfast dev --hypervisors 4000` with no change load. At ten times the intent, each process had a virtual machine with 6 or 8 vCPUs.

| Operation | `nalora` | Ten times the intent |
|---|---|---|
| Restart of a controller, until it is current | 1.7 s under load (median of ten) | 20 s, with 730,000 changes to replay |
| `status` | 0.02 to 0.04 s | 0.09 s |
| `get ID`, `apply --wait`, `delete --wait`, `verify HYPERVISOR` | 0.02 to 0.04 s | |
| `flows`, `trace`, `get --tenant` | 0.07 to 0.17 s | |
| `backup` | 0.4 s | 5.6 s |
| `drain` | 0.9 s | |
| Power loss of all controllers for 3.5 s: worst change | 6.6 s | |
| `get ports` | 1.5 s | 23 s |
| `get all` as YAML; as JSON | 2.3 s; 4.2 s | |
| `verify` of all switches | 1.8 s | |
| The benchmark's import, without agents | 4.3 s (median) | 66 s |
| `import --wait` into an empty cluster, until all switches are programmed | 9.4 and 9.5 s | |

## Ten times Nalora before `b605e35`

One run of commit `0a10f5a` at `nalora-10x`: 40,000 agents and 20,000 changes/s, on 114 machines of the kind [above](../docs/performance.md#separate-machines). Five voters with weight 0, 40 non-voters and the driver had 8 vCPUs, and 68 fleets 4 or 8.

```sh
holdfast bench --topology run --profile nalora-10x --scenario steady --voter-weight 0 --duration 75s --fault-log faults.jsonl
```

From 18 to 33 s after `load started`, the leader, another voter and 16 non-voters reached only each other. **The cluster collapsed.** Every surviving non-voter was stale within 4 s. Writes went on for 10 s and then stopped, and had not resumed 37 s after the heal. The machines were released before the evidence was collected, so the run has no report.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Longest time without a commit | Under 1,000 | No acknowledgement for at least 35 s, through 12 further terms | **No** |
| Violations | 0 | Not counted; at the end, 14,700 of 40,000 agents had a master | **No** |
| p99 through the site's loss | 300 | No convergence | **No** |
| Steady p99; false failovers | 100; 0 | Not measured. The cluster kept up with 20,000 changes/s before the fault. | Not shown |
| Import | | 88 s | |

Two runs with the same intent, rate and fault had fewer non-voters, with 6 vCPUs and 1,000 agents each:

| Commit | Non-voters | Violations | Longest time without a commit | Fault-window p99 | False failovers | Restart until ready (the target is 5 s) |
|---|---|---|---|---|---|---|
| `1dea3b9` | 15 | 0 | 97 | 2,069 | 6,734 | 26 s after SIGKILL |
| `9645aa4` | 18 | 10,375 late changes | 283 | 41,094 | 13,986, of which 1,562 left the controller that got SIGTERM | 34 s after SIGKILL, 13 s after SIGTERM |

In the second, the non-voters received the log but fell behind in applying it while the displaced agents connected. [journal/window-series.md](window-series.md#ten-times-nalora) has the observations. A [limit on packets](../docs/performance.md#a-site-loss-on-links-that-limit-packets) gave the same symptoms on one machine, and [journal/congestion-collapse.md](congestion-collapse.md) has the causes and their repair.

## The manual's tables at `d5737584`

These mixed many commits, which each table names. `a / b` is the median and the worst of ten faults.

### Separate machines

Five controllers and the driver each had a virtual machine with 8 vCPUs and 32 GiB, and ten with 4 vCPUs ran the fleets. Their network is a userspace tunnel on their own cores, with an MTU of 1,500, a round trip of about 3 ms and a few hundred Mbit/s per machine. Their hosts are shared. The controllers' machines were chosen for low steal time, from 12 candidates in all, but it changed within minutes. **Steal** is the most that a host took from one controller, in cores, averaged over the run. Equal runs differ by more than a factor of two.

[Separate machines](../docs/benchmark.md#separate-machines) has the commands, and [journal/window-series.md](window-series.md) every run. The commits are `73e1fc8` for `agent-partition`; `4e65b5b` for `cold-start`, loss, degradations and `both`; and `ea64f05` for the rest. Each completed check of these commits found no violation.

| Recovery, alternately with `abd0186` | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| `agent-partition`: convergence | 5,000 | 2,482, 2,317, 2,561 | 38,311, 38,694, 43,633 | Yes |
| Its elections | 0 | 0, 0, 0 | 2, 2, 2 | Yes |
| Its acknowledgement p99 | 150 | 47, 58, 32 | 6,859, 13,380, 15,493 | Yes |
| Its snapshot bytes; the wasted share | 10% wasted | 83 MB; under 0.01% | 3.3 to 3.8 GB | Yes |
| Its violations | 0 | 0, 0, 0 | 3,856, 3,934, 3,764 | Yes |
| Cold start before the load of those runs | 5,000 | 3,802, 3,327, 4,431 | 17,650, 19,880, 18,835 | Yes |
| `cold-start` under load, one run: convergence; acknowledgement p99; elections | 5,000; 150; 0 | 4,439; 52; 0 | | Yes |

A crash is SIGKILL of the leader every 19 s, with a restart after 6 s. A pause is SIGSTOP of the leader for 10 s, every 23 s. Loss is in each direction between all machines. A degradation lasts 10 s and rotates over the controllers: 80 ms of delay, 10% loss, or a disk with 100 operations/s. Four of the ten hit the leader.

| Latency and cost | Target | Measured | Steal | Met |
|---|---|---|---|---|
| Steady p99, 20 s | 40 | 169, 459, 149 | 3.6, 1.2, 2.9 | **No** |
| Steady p99 between the crashes; between the pauses | 40 | 54; 87 | 1.0; 0.9 | **No** |
| Leader crash: fault-window p99 | 60 | 102 / 130 | 1.0 | **No** |
| Its recovery-window p99 | 60 | 62 / 77 | | **No** |
| Its worst single change | 400 | 204 / 228 | | Yes |
| Leader pause: fault-window p99 | 150 | 174 / 248 | 0.9 | **No** |
| Its worst single change | 400 | 284 / 347 | | Yes |
| False failovers in those two series | 0 | 0; 0 | | Yes |
| With 0.5% loss: steady p99; leader crash | 75; 100 | 233; 259 / 476 | 3.1 | **No** |
| Its false failovers; false elections | 0; 0 | 1,749; 1 | | **No** |
| Degraded controller: fault-window p99; from its second second | 200; 60 | 254 / 647; 170 / 452 | 3.4 | **No** |
| Its worst single change | 400 | 397 / 1,269 | | By the median only |
| Its false failovers | 0 | 2,802 | | **No** |
| False failovers in the steady runs | 0 | 1,353, 0, 0 | 3.6, 1.2, 2.9 | **No** |
| Controller CPU, steady; memory | 1 core | 1.65; 768 MiB | | **No** |

A change waits for the slowest of five controllers, so one whose host takes its cores sets the p99. With 3 cores taken, it is also silent for more than the failure timeout, and its agents leave it: every false verdict of the degradation series was against that controller. The lowest steady p99 on these machines was 46, at `bf9a2ee`. In the steady run with 459, the driver sent the first second's changes up to 572 ms late. `263e271` was not run beside these series.

The median fleet machine's p99 should be within three times the floor's of the same run. One run each at `b92a5b68`, on the same machines with five vCPUs for a fleet and no choice by steal time, with two crashes of the leader. Neither had a violation or a false failover.

| [Backups](../docs/internals/architecture.md#backups) | Steady p99; its floor | Fault-window p99; its floor | Overall steady p99 | Steal | Met |
|---|---|---|---|---|---|
| On | 31; 11.0 | 52; 10.8 | 178, set by a fleet with 2.8 stolen cores | 1.2 | Only steady |
| Off | 109; 22.8 | 71; 31.4 | 140 | 1.2 | Only the fault window |

#### Fairness

The p99 of all other tenants, against a target of 30, which no row meets: `--duration 16s --fairness --bulk-load PART`, one run each.

| Beside | p99 | False failovers | Steal |
|---|---|---|---|
| `flood`: a 10,000-port tenant migrates single ports from 10,000 callers | 159 | 0 | 2.1 |
| `transaction`: 10,000 migrations of small tenants in one transaction, every 5 s | 183 | 307 | 2.2 |
| `both`: all ports of the large tenant in one transaction | 3,730 | 2 | 1.2 |
| `large-flood`: 5,000 at a time from 16 callers. Its check was stopped after the latencies. | 2,921 | 0 | 1.9 |

In `both`, nearly every switch rewrites thousands of flows at once. A fleet machine runs 400 agents on 4 vCPUs, and is saturated for about 3 s after each transaction.

#### Soak

`bench --scenario soak --duration 1h --scale 0.2` at `846b4ea`, with all roles on one machine with 5 vCPUs and 20 GiB, which swapped in the second half. Each run had 3,093 stalls of 150 ms, no election and no violation. The p99 of `263e271`, which is the target for latency, was not measured.

| Settings | Target | Measured | p99 | Met |
|---|---|---|---|---|
| Default | No false failover | 0; 818 moves from a stalled controller | 217 | Yes |
| `--failure-timeout 250ms`, `--master-timeout 250ms` | No move | 32 moves, 14 of them false | 204 | **No** |

### One machine

`holdfast bench --profile nalora --scenario NAME`, alternately with `b605e35` under the same driver, through `--binary`. Controllers, agents and the load share one 32-core AMD EPYC virtual machine with 128 GiB, whose host has other tenants. **Stolen** is the cores that the host withheld during the load. No run was discarded.

#### The leader crashes

`crash-leader` at `21eb3d95`: ten crashes of each build, in three runs with `--fault-count` 4, 3 and 3. None had a violation. **The host became busy halfway, so only four crashes of this build had a quiet host, against seven of the release.** Over all ten, the fault-window p99 is 86 / 243 against 37 / 325. [journal/where-the-time-goes.md](where-the-time-goes.md#without-the-convoy) has every crash and the phases.

| Figure | Target | Quiet host | `b605e35` | Met | Busy host | `b605e35` |
|---|---|---|---|---|---|---|
| Stolen | | 0.08 | 1.1, 0.5 | | 11.0, 11.6 | 12.7 |
| Steady p50 | 4 | 5.0 | 16.2, 15.9 | **No** | 34, 43 | 67 |
| Steady p99 | 12 | 11.9 | 30, 35 | In this run; earlier builds had 12.5 to 14.5 | 180, 166 | 263 |
| Fault-window p99 | 12 | 14.5 / 20.6 | 35 / 58 | **No** | 126 / 243 | 237 / 325 |
| Last sweep | 25 | 28 / 33 | 67 / 119 | **No** | 114 / 220 | 324 / 399 |
| Recovery-window p99 | 25 | 15 / 17 | 32 / 33 | Yes | 226 / 786 | 542 / 2,134 |
| Worst single change | 250 | 34 / 54 | 77 / 134 | Yes | 405 / 1,262 | 818 / 2,503 |
| False failovers | 0 | 0 | 0, 0 | Yes | 0, 398 | 1,023 |
| Thousands of packets/s in all | 400 | 423 | 263, 264 | **No** | 251, 241 | 167 |
| Controller cores, mean | 2 | 2.20 | 1.81, 1.82 | **No** | 1.70, 1.68 | 1.32 |
| Controller memory, peak, in MiB | 1,024 | 862 | 833, 803 | Yes | 872, 881 | 814 |
| Fleet memory per flow, in bytes | 128 | 118 | 102, 99 | Yes | 117, 118 | 101 |

| Missed target | What stands in the way, in the quiet run |
|---|---|
| Steady p50 | Hops and wake-ups on a machine with 8 idle cores of 32: no phase has a mean above 0.7, and a bare probe takes 1.4, with a p99 of 3.8. |
| Fault-window p99 | The steady p99 leaves no margin, and four controllers then do the sending of five. |
| Last sweep | Half of the agents have moved after 15, and 90% after 19. The last `Hello` arrives only after 19. |
| Packets and cores | Each delta is sent at once. `b605e35` merged them by holding each for about 10. |

#### Other faults

Single runs, none with a violation or a false failover. Builds before `0bf6a154` suffered far more from a busy host: their steady p99 was 50 to 75 with 1 to 3 cores stolen. With three controllers beside a load that takes 30% of each core, it is now 42, against 57 before and 44 for `b605e35`. [journal/lock-convoy.md](lock-convoy.md) has the cause.

| Figure | Target | Commit | Measured | `b605e35` | Stolen | Met |
|---|---|---|---|---|---|---|
| `stalls`: p99; agents that move | 25; 0 | `e852b0d1` | 23.6; 0 | | 0.04 | Yes |
| | | `0e09e646` | 233; 2 | 496; 0 | 10.3; 16.1 | **No** |
| `pause-leader`: fault-window p99 | 25 | `0e09e646` | 21.4 | 68 | 1.2; 2.0 | Yes |
| `pause-follower`: fault-window p99 | 15 | After `0bf6a154` | 18.0 | | 0.1 | **No** |
| `site-loss`: fault-window p99 | 40 | `0e09e646` | 320 | 349 | 2.8; 4.7 | **No** |
| | | After `0bf6a154` | 26.2 | | 0.04 | Yes |
| | | `63a2e385` | 29.8 | | 0.2 | Yes |
| The same with `--rate 100` | 40 | Before `a03d7770` | 12.5 | | 0.04 | Yes |
| `starved-master`: fault-window p99 | | Before `a03d7770` | 17.3 | | 0.05 | |
| `snapshot-storm`: last sweep | 1,500 | `21eb3d95` | 1,461 | 1,528 | 7.9; 7.6 | Yes |
| The same, not alternately | 1,500 | With the lock of `0bf6a154` | 931 | 982 | 0.2; 0.3 | Yes |

The following are one run of each build at `9b712a8`. The steady bandwidth per controller was 56 to 73 Mbit/s at `c689e32`, against a target of 100.

| Figure | Target | Measured | `b605e35` | Stolen | Met |
|---|---|---|---|---|---|
| `agent-partition --link-rate 400`: convergence | 3,000 | 2,421 | 2,174 | 0.03; 0.03 | Yes |
| Its elections; acknowledgement p99 | 0; 100 | 0; 157 | 0; 95 | | Yes; **no** |
| That p99 in a [later pair](tail-latency.md#changes-each-by-itself) of `agent-partition` | 100 | 54 | 54 | | Yes |
| Its snapshot bytes; the wasted share | 10% wasted | 84 MB; under 0.01% | The same | | Yes |
| Its Mbit/s per controller, as the mean of the whole run | | 101 | 77 | | |
| Two crashes with `--packet-loss 0.5`: fault-window p99 | 75 | 74.9, 47 | 48, 49 | 2.3; 0.1 | Yes |
| Steady p99 in that run | 50 | 40 | 50.2 | | Yes |

#### Heavy tenants and slow disks

`holdfast bench --profile nalora --agent-fraction 0.2 --scenario steady --duration 12s --bulk-load NAME`, on 32 cores. Figures are the p99 of the other tenants unless a row says otherwise, with the stolen cores in parentheses. The rows of `churn` without a crash are of a build shortly before `9adbc5f6`, with that commit's sender; the others are of `35cbd08a` unless they name a commit. [journal/work-conserving-admission.md](work-conserving-admission.md) and [journal/sliced-views.md](sliced-views.md) have every run.

| Load | Target | Measured | Met |
|---|---|---|---|
| None | | 6.7 (0.05), 8.2 (0.27) | |
| `churn` | 1.5 times that | 7.8 (0.04), 8.4 (0.13), 11.9 (2.4) | On a quiet host |
| Its 10,000-port tenant | 100 | 46, 47, 49 | Yes |
| `churn` with `crash-leader`: the fault window | 1.5 times 15.7 (9.5) | 22.7 (11) | Yes, in one pair |
| The steady window of that run; its large tenant, in all windows | 1.5 times 16.7; 100 | 119; 118 | **No** |
| `launch` for 20 s; its 20,000 ports, and the slowest of them | 30; 1,000 | 9.6; 47, 55 (0.02) | Yes |
| `flood` | 30 | 19.6 (0.02), 83 (12). Shortly before `9adbc5f6`: 18, 27, 57 (about 0.1). | In three of four quiet runs |
| `transaction`, at `dac694e8` | 30 | 20.5 (0.6) | Yes |
| `both`; `large-flood` | 30 | 343 (0.04); 191 (0.22) | **No** |
| `both` with `--agent-fraction 0.005`, shortly before `9adbc5f6` | | 11.9 (0.01) | |
| The worst delay on Open vSwitch while a 50,000-port tenant enters, with `--agent-fraction 0.02`, at `f4519a6` | 150 | 88 | Yes |

In `both` and `large-flood`, one atomic transaction reaches 740 simulated switches, which share the machine's cores, and later changes follow it in order. With 20 agents, each has a core. The slowest changes beside `flood` follow its first 10,000 calls on the same stream.

The slow disks have `--scale 0.05 --rate 2000`.

| Figure | Target | Measured | Runs | Met |
|---|---|---|---|---|
| `--round-trip 2ms --sync-delay 2ms`: steady p50; p99 | 8; 16 | 8.9; 12.4. A bare probe's median is 6.3. | One, [`e852b0d1`](where-the-time-goes.md#single-runs-of-e852b0d1), with 0.04 stolen | Only the p99 |
| The same with `--sync-delay 10ms` | 22; 40 | 21.8; 38.5 | One, `e852b0d1`, with 7.8 stolen | Yes |

#### A sustained rate, and listings under load

[`internal/testbed/sustained`](../internal/testbed/sustained/doc.go) has the commands. Each is one run with three controllers and 8 agents, on 32 cores.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Changes/s for 10 minutes at `nalora`, in each 30 s. It ran at `d6b9862e`, with 1.3 to 7.7 stolen. | 50,000 | 49,763 to 50,146, of 50,000 offered | Yes |
| Their acknowledgement p99, in each 30 s; the slowest | | 43 to 1,496; 47 s | |
| Requests that were repeated, up to 165 s later; those with another outcome | 0 | 300,000; 0 | Yes |
| A controller's peak memory after 5 and after 10 minutes | Bounded | 4,388 MiB; 4,596 MiB | Yes |
| All pages of `List` at `nalora-10x` with 20,000 changes/s, from one controller. It ran at `35cbd08a`, with 3.4 stolen. | It finishes | 38 s | Yes |
| `get all` at `nalora-10x`, and its memory. It ran at `764c2ca3` with 5,000 changes/s and `GOGC=50`, on only 4 cores. | It finishes at 20,000 changes/s | 223 s; 244 MiB | Only at this rate; a [run at 20,000](paged-list.md#with-three-controllers-on-a-busy-host) failed before a fix |
| `get all --watch` in that run: until it is current; its lag afterwards; its memory | Likewise | 159 s; 979; 265 MiB | Only at this rate |

#### Cold start and a long outage

These are of the earlier commit `c689e32`, with `--underlay`. The cold starts alternated with `abd0186`. In the first round the host took 2.2 cores on average from `c689e32` and 1.1 from `abd0186`, and in the others at most 0.12.

| Figure | Target | Measured | `abd0186` | Met |
|---|---|---|---|---|
| `cold-start --link-rate 1000`: convergence | 5,000 | 7,214, 3,657, 3,959 | 8,178, 8,163, 7,663 | By the median only |
| Its elections; acknowledgement p99 | 0; 100 | 0; 106, 44, 47 | 0; 71, 55, 58 | By the median only |
| Its snapshot bytes; the wasted share | 10% wasted | 371 to 375 MB; under 0.01% | 2.0 GB | Yes |

The outage is a single run, in which the host took up to 0.4 cores.

| Figure | Target | Measured | Met |
|---|---|---|---|
| `agent-partition --outage 5m --link-rate 1000`: convergence; late changes | 5,000; 0 | 8,243; 1,781 | **No** |
| Its elections; acknowledgement p99; false failovers | 0; 100; 0 | 0; 104; 20 | **No** |

After five minutes, the 431 MB of snapshots need under a second on those links. The rest is mostly the CPU time of 4,000 switches on one machine, which real hypervisors do not share. One controller with its share of 800 agents (`--controllers 1 --agent-fraction 0.2 --outage 4m`) converged in 1.5, 1.6 and 1.9 s, with no late change.

#### A site loss on links that limit packets

One run of `--non-voters 5 --voter-weight 0 --scenario site-partition --link-rate 300 --packet-rate 13000 --seed 2` at `c49ceebe`, with 1.5 stolen cores. Each survivor can then send 10 packets per second and agent. [journal/packet-budget.md](packet-budget.md) has the design.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Late changes | 0 | 0 | Yes |
| Fault-window p99; worst change | | 2,499; 3,266 | |
| False failovers | 0 | 4, each from a voter without weight | **No** |
| Rebalancing after the return | | 35,718 | |
