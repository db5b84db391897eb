# The benchmark's design

All figures here are from a 32-core machine that other work kept at a load average of 40 to 180. They compare options; docs/performance.md has the product's figures.

## Load: one client is not enough at 20,000 changes/s

The dispatcher sleeps until each change's scheduled time and starts a goroutine for it. Against an `Apply` that returns at once, at 20,000 changes/s, it sends 0.5 ms late at p50 and 1.2 ms at p99, for 15 to 17 µs of CPU per change. That delay is part of every reported latency.

The first version sent everything through one `client.Client`, and we guessed that the cluster limited it. It was the client: one HTTP/2 connection writes its requests one at a time. `small`, `steady`, `--rate 20000 --duration 5s --agent-fraction 0.1`, 18 shared cores, run alternately:

| `--clients` | Changes/s achieved | Acknowledgement p50 (ms) |
|---|---|---|
| 1 | 11,918; 11,566; 6,710 | 1,051; 928; 5,725 |
| 10 | 16,415; 18,467; 19,806 | 88; 21; 16 |

The default is now one client per 2,000 changes/s, so `nalora` still has one. The driver needs about 2.9 cores at 20,000 changes/s.

The workload has a limit of its own. At 20,000 changes/s the busiest ordering key of `nalora` gets 56 changes/s, so it queues without bound once an acknowledgement takes over 18 ms. `send_delay_ms` shows this.

After a refusal only 256 changes are retried at a time. Otherwise 10 s without a majority at 2,000 changes/s would leave 20,000 retry loops running against the survivors.

## Faults come from outside

- Peer proxies exist only in runs that need them, and only agents that may be partitioned get a relay.
- A blocked link holds bytes and closes, and delivers them on heal, as TCP does. Resetting the connection would tell both sides about the fault at once, and would never deliver a stale frame.
- Ports come from below the ephemeral range and are reserved through abstract Unix sockets. With port 0, an agent's outgoing connection could take a controller's port while it is down.
- `chaos` loses one disk at a time. Two lost disks and a reboot need an operator by design.

## When the run ends

A fixed schedule must either waste time or cut the recovery window short. The runner computes each agent's first choice, and keeps the load going until every controller has exactly its share. It generates a generous amount of load first, and warns if that ran out.

## Which intervals suspend a promise

Two sets of intervals come from the same fault records, each erring toward no false alarm. The 5 s bound is suspended while a majority *may* be missing: from just before the injection until the voter answers with a proven disk. Writes must fail only while it is *certainly* missing: from just after the injection until just before the repair, not counting lag and one-way partitions. `no_majority_ms` reports the first, so that a large exemption is visible.

On separate machines the driver knows only what its polls show. A majority that is stale because of a defect looks like a partition there, and P5 is not checked. The runs on one machine cover both.

## Wrong guesses

- We first counted every move that was not to an agent's first choice, and had no fault behind it, as a false failover. `snapshot-storm` and `majority-loss` then reported 6 and 12. Agents also rebalance to their second choice, so now a move up the agent's order is never false.
- A fault's worst change was first the maximum of its window. The worst is often one that was scheduled just before the fault, which the windows put in `steady`. `worst_change_ms` covers it.
- Five of six `chaos` seeds reported late changes while a full-size run at raised priority shared the machine. In the one whose log we read, the driver's own progress lines were late at the same time. The report now has `driver_stall_ms` and warns.

## Failures on a starved machine

Four runs that shared one 15 s period of CPU starvation reported `late_change`: `chaos` seeds 5, 6 and 7, and `TestReplayWithEveryAction` on two cores. In the replay, one agent applied a change 5.4 s past its deadline. We did not find a cause other than the starvation. The `chaos` logs show agents without a master for 4 to 5 s after a refusal, and the agent's search has since changed. On that later code and a quieter machine, the three seeds passed once each and the replay four times of four, with no change to the tests.
