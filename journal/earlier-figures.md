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
