# Ten times Nalora

This continues [scaling.md](scaling.md). Times are in ms, and latencies p50 / p99 at the median fleet machine.

## Question for separate machines

`b605e35` missed every target at 40,000 agents and 20,000 changes/s. Does the present code meet them, where does the time go, and how few controllers serve it? One machine cannot run 45 replicas of 5 GiB that each execute every change.

## Method

Controllers and the driver have 8 vCPUs, and fleets 6, with 625 agents each. Five voters have weight 0. The network is the tunnel of [separate-machines.md](separate-machines.md), at an MTU of 1,500. A **slice** has the whole intent and change rate, 10 masters and `--agent-fraction 0.25`, for a third of the cost.

The load lasts 90 s. From second 21 to 36 the leader, another voter and 40% of the masters reach only each other. At about second 67 one master gets SIGKILL, and starts 1 s later. Each column is one run, and the hosts differ more than the builds.

## Two slices

| | `c9f21d4` | `4dcf2e4` |
|---|---|---|
| Masters whose host took over 2.5 of their 8 vCPUs before the cut | 1 | 3 |
| Steady; the floor | 51 / 240; 5.8 / 14 | 59 / 907; 6.1 / 18 |
| Overall, in the 5 s after the cut | 1,386 / 11,471 | 815 / 5,430 |
| Worst change; late changes | 25,963; 767 | 6,328; 75 |
| False failovers | 5,346 | 8,420, of which 6,188 were shed |
| Changes/s of a member that catches up | 45,000 to 60,000 | 90,000 to 100,000 on quiet hosts, 25,000 to 60,000 on others |
| From the return until those members are current | 9,000 to 11,300 | 5,000 to 16,400 |
| From the start after SIGKILL until it is current | 17,000 | 5,000 |
| From the start after a power cut until the state is restored, five voters without load | 4,600, 6,100, 6,300, 7,400, 9,400 | 3,700, 3,800, 4,600, 4,700, 8,600 |

In the first, the survivors had three idle cores while single agents waited for 10 to 25 s, behind the session server's lock and the window of bulk transfers. [region.md](region.md) and [saturation.md](saturation.md) have those fixes.

## Changes to the replica

| Evidence | Change | Its own gain |
|---|---|---|
| A master stayed 60 to 130 ms behind with idle cores. An entry waited for up to four earlier batches, each with its own wake-ups and its own wait for the session server's lock. | The applier merges the waiting batches, and executes the next during a publication. | In virtual time an entry waits for one earlier batch. On a cluster it was measured only together with the next row, in the rate of a catch-up. |
| A returning member's commit index rose no faster than its applied index. | A slice of a catch-up grows while it takes at most 8 ms longer than the quickest. | See above |
| The log and the checkpoint's checksum took 1 to 3 s on few cores before the restore began. | The restore starts from the latest files at once, and is used if the log confirms them. Tenants' usage is summed beside the views. | On 4 cores, alternately: 8.0, 7.9, 7.9 s before; 7.0, 6.6, 5.7 s after |
| The driver took masters for unreachable while their lock was busy. | `GetLocalStatus` takes no lock. | Not measured |
| The buffer of the next increment was 6% of all allocation. | It starts at the last one's size. | Not measured |

| Tried | Result |
|---|---|
| The executing goroutine prepares the groups that the other has not begun ("statemachine: let the executing goroutine prepare what no other has begun"). Traces of four starved masters showed it waiting for the other stages for 14 to 22% of the time. | Removed. Beside a busy process on each of 4 cores, batches of 100 took 40 to 45 µs per change against 38 to 44. That is no host's steal time, which one machine cannot imitate. |
| Wrong guess: checkpoints cause the steady tail. | They last 1.1 to 2.6 s in every 35, and rarely coincided with a lag. Collections do: see below. |

Backups' progress reports needed no change. Their interval grows with the cluster, to 9 ms at 45 controllers, so each sends and receives at most 5,000 a second.

## The first full run: the leader reads too few messages

At `f036c11` the 40 masters stayed balanced, but only about 15,000 changes a second were committed after the election, and the driver's backlog grew to 310,000. The run was stopped before its report. The driver had 4,096 calls open, and the leader only about 600 in progress, so the rest waited unread in the ten streams. Both slices had shown the onset: 2,500 open calls, which is ten times the count at which a stream began to share messages, and a phase `client` of 112 ms.

The likely cause, which was not traced: two small messages are decoded at a time, and each holds its turn while it waits for the state machine's lock to find its tenant. That allows about 1,500 messages a second, and ten busy streams sent 2,000.

| Option | Result |
|---|---|
| Wrong guess: the driver's ordering keys serialize the hot resources | They cost under 130 changes a second even at a latency of 300 ms. |
| A send interval of up to 12 ms, not 5, from 128 open calls, not 256 | In a model that reads 143 messages a second per stream, the open calls after 10 s fall from 8,190 to 1,416. Single calls refill the queue as soon as it drains. |
| The same, and the stream stays busy for 10 s afterwards | Chosen: under 128. |
| More decoders, or none during the wait for the lock | Not tried. The gate is what keeps a flood of writes off most cores. |

That run also had the only timing of queries at 40,000 hypervisors. Under load, from the start of the command line's process: `status` took 161 to 173, one port's status 168 to 258, and `wait` for a port 219 to 240, against 138 to 244 for `get` of one hypervisor. Its restart after SIGKILL took 5,800.

## The second full run

`b48cbce` sustained 19,989 changes a second with exact tables, and **missed every target**; [the manual](../docs/performance.md#scaling) has the table. It is worse than the run of `b605e35`. The hosts took more this time, and the two builds did not alternate, so a regression is neither shown nor excluded. Two elections in its first 12 s left two leaders whose hosts took 3.6 and 2.8 cores, so the cut hit no leader. Since the slices, the early restore waits for the checkpoint's verification, so their restart times may be too low for this build. An attempt to time the first write after a power cut failed: the command ran before any controller listened.

### Where the time goes

The limit is the floor of the same run: 10 / 61 at the median fleet, against 247 / 2,656. It leaves out execution, about 3 ms for a batch, and the 16 ms in which a master's 60,000 packets a second reach its 1,000 agents.

The phase trace of the full run has only 630 steady changes, from its first 1.5 s, when the load started at once. The slice beside it ran on the same build, with five masters of 2,000 agents, three voters and no fault. It had 66 / 517, a floor of 5.1 / 15, no violation, and 192 shed agents.

| Phase | Full: p50; p90; p99 | Its slowest 1% | Slice: p50; p90; p99 | Its slowest 1% |
|---|---|---|---|---|
| Wait in the driver | 92; 263; 440 | 449 | 0.1; 0.9; 6.3 | 0.7 |
| Client to leader | 27; 293; 327 | 24 | 3.4; 10; 52 | 5.0 |
| Admission to commit, the sum of the medians | 14 | 22 | 3.9 | 4.7 |
| The master learns of it | 35; 209; 373 | 127 | 9.5; 23; 86 | 17 |
| Wait for execution | 50; 275; 529 | 336 | 0.1; 18; 132 | 3.1 |
| Execution and publication, the sum of the medians | 14 | 65 | 8.0 | 8.8 |
| Wait for a packet | 36; 214; 724 | 596 | 32; 74; 747 | 876 |
| To the agent | 13; 237; 476 | 95 | 3.0; 22; 56 | 5.7 |
| The fastest 90%: computing; disk; sending; waiting | 26; 3; 264; 264 | | 11; 0.8; 28; 40 | |
| A wide change reaches half; 90%; all switches, p50 | 385; 487; 1,005 | | 50; 74; 107 | |

| The 40 masters before the cut | Median | 90% | Last |
|---|---|---|---|
| Cores busy; stolen | 3.9; 1.0 | 4.5; 3.0 | 4.7; 4.7 |
| Packets sent per second | 36,000 | 47,000 | 50,000 |
| Greatest staleness; greatest backlog | 1,000; 190 | 1,990; 1,770 | 6,470; 3,910 |
| Greatest slowdown of the packet rate | 10 | 50 | 152 |

In both, all of the slowest 1% came from one master.

### What stands in the way

1. **Starved hosts.** Execution takes 16 to 20 µs per change here, a third of one core. With 40% of each runnable vCPU, a replica without agents falls behind: in traces its executing goroutine ran 53 to 81% of the time. Every wide change waits for such a master until its agents have left.
2. **The packet limiter follows the host's delay.** The tunnel runs on the same starved vCPUs, so the rate falls by 10 to 150 times with few or no drops, and a slowed controller is no backup.
3. **Collections.** In the first slice each lifted the median change from 55 to 195 ms for half a second, every 8 s, on all masters at once. That alone exceeds the target. The intent's pages are about two thirds of the objects to mark; a tree without pointers would remove them.
4. **The leader's API** has little headroom at 20,000 calls a second, and its decoders wait for the executing goroutine's lock.

## The third full run

The question was what the [limiter's changes](packet-limiter-noise.md) leave of the gap. `e8763360` had about the steal of the second run, and this time the cut hit the leader. It had no violation, and still missed every target of latency; [the manual](../docs/performance.md#scaling) has the table.

| | Second run | Third run |
|---|---|---|
| Cores stolen from a master, on average; from the median fleet | 1.1; 0.9 | 1.2; 1.1 |
| The floor at the median fleet, which is the limit | 10 / 61 | 10 / 143 |
| The median fleet; overall | 247 / 2,656; 800 / 4,133 | 195 / 2,129; 634 / 2,894 |
| Worst change; late switches | 7,455; 81 | 4,911; 0 |
| False failovers | 3,754 | 5,718, of which 1,946 were shed |
| Masters before the cut, median; 90%; last: greatest slowdown | 10; 50; 152 | 4.8; 18; 58 |
| The same: greatest backlog | 190; 2,380; 3,910 | 80; 460; 1,240 |
| The same: greatest staleness | 1,010; 2,180; 6,650 | 340; 2,690; 3,430 |
| The median master: cores busy; packets a second | 3.9; 35,000 | 4.0; 47,000 |

The phase trace has 479 changes, from the first seconds.

| Phase | p50; p90; p99 | Slowest 1% |
|---|---|---|
| Client to leader | 4.5; 36; 153 | 76 |
| Admission to commit, the sum of the medians | 4.2 | 5.4 |
| The master learns of it | 38; 305; 755 | 533 |
| Wait for execution | 1.3; 146; 632 | 84 |
| Execution and publication, the sum of the medians | 6.9 | 27 |
| Wait for a packet | 47; 584; 1,087 | 291 |
| To the agent | 14; 629; 1,296 | 676 |
| The fastest 90%: computing; disk; sending; waiting | 15; 1; 181; 208 | |

In the 12 wide changes of the steady window, half of the switches had one after 127, 90% after 214, and the last after 1,577.

**Why the last were last.** Four of the five slowest went to one fleet, during its collection. The six masters with over 2.5 stolen cores were up to 2,700 stale at the median, against 240 for the 24 with under 1.5, and most of them lost all their agents. The limiter is therefore no longer the first cause. Starved hosts are, as the first item above says, and the third and fourth still hold.
