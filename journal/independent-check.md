# Independent check of the promises

This is a model-run check, by a model that had written none of the code. It found no violation of P1 to P5, and two wrong answers in the CLI.

## Promises and checks

The harness is Python, outside the repository, and shares no code with it. It uses the binary, `holdfast dev` (5 controllers, 12 agents), `cluster.json`, the JSON API, the CLI and switch inspection. Fifteen concurrent clients record every call, and `/switches` is polled about 20 times a second.

| | Promise | Check |
|---|---|---|
| P1 | Nothing acknowledged is lost | The final `List` has each acknowledged port at its acknowledged version. |
| P1 | A `request_id` applies once | Repeats, at once and after all faults, return the first version. |
| P1 | Linearizability | Versions agree with real time. A read of a contended register returns the last write at or below its version. |
| P1 | Delivery within 5 s | The polled versions and flow text contain each change in time. The bound restarts after an outage. |
| P1 | Recovery without an operator | Five current voters after each fault. |
| P2 | No redundant write | An idle failover writes nothing. Switches of an idle tenant get no write under load. The others' counters stay within what their changes explain. |
| P3 | Fencing | Epochs and versions only rise, no version is below its epoch, and no batch is rejected. |
| P4 | No wipe | At every poll, ten switches have exactly the flow count that their version implies. |
| P5 | No write without a majority | No call is both sent and acknowledged within an outage. From 1 s on, live controllers refuse within 1 s, with the `Refused` detail. No refused write appears. |

Every run also doctors its record once for each of the 13 checks, and requires that check to fail.

| Schedule | Faults, under load |
|---|---|
| Processes | SIGKILL, SIGSTOP for 10 s and SIGTERM of the leader and of a follower; three killed or stopped, with and without the leader; all killed; the fleet stopped while the leader dies; `dev` restarted. |
| Disks | Wiped, corrupted, truncated and rolled back, with and without the runtime directory; the same, except corruption, for the only survivor that has the latest writes; two wiped; a power loss with one old disk; the disk of a retired member ID. |
| Random | A leader that cannot write files; two stopped; all terminated; disk recoveries interrupted by killing or stopping the recovering controller and the leader. |

Another 105 checks call the interface with `curl` and the CLI: field names, error codes, letter case, 10,000 operations, 50,000 ports in a network, 1,000 router interfaces, and malformed or oversized input on each listener. Four replayed workloads of about 1,500 changes use a router of 300 networks, 12 groups per port, cross-group rules, wide port ranges, unbound ports, `tunnel_ip` changes, recreated IDs, reused addresses, transactions of thousands of operations, CRLF files and overlapping faults of every action. Their verdict is that of `holdfast bench`, so it is not independent.

## Runs

Ten cores of a shared 32-core machine, at load averages between 15 and 180.

| Commit | Faults | Calls | Slowest delivery | Slowest refusal | Longest harness stall | Result |
|---|---|---|---|---|---|---|
| `0bae394`, two schedules | 32 | 59,827 | 0.39 s | 0.01 s | Under 0.11 s | Harness error 1 |
| `befedd6` | 56 | 89,522 | 0.35 s | 0.04 s | Under 0.11 s | Pass |
| `27a29d6` | 49 | 65,554 | 0.76 s | 0.61 s | 0.20 s | Harness error 2 |
| `27a29d6` | 53 | 74,183 | 1.18 s | 0.10 s | 0.19 s | Pass |

1. The P2 check allowed no modify. A port that is deleted and created again within one batch gets a new slot, which rightly modifies one flow. The check now allows one for each such pair, on that port's hypervisor only.
2. The P5 check started an outage when `kill` returned, but SIGSTOP is asynchronous. A write and a read completed within 10 ms of that time, and one of the "stopped" controllers answered the write itself. The outage now starts when every thread is stopped.

No second checker has reviewed these two corrections. One more run of the random schedule ended on an exception in the harness and gave no verdict.

## Findings

| Finding | Action |
|---|---|
| `apply` exited with 5 when the majority was lost. Its repeat with `--request-id` was refused and exited with 4, "never takes effect". The first attempt then committed. | Fixed: with a request ID from the caller, a refusal exits with 5. |
| After `apply --wait` timed out, the same command printed "live on 0 affected switches" while the switch still lacked the change. | The timeout now prints the `--request-id` that resumes the wait, and a transaction that alters no switch says so. It still exits with 0. |
| The guarantees page said that a change and its reversal write nothing, which is false for a recreated resource. | Corrected. |
| Each of six 15 MiB transactions took 3 to 4 s, and the term rose by one with each after the first. The likely cause is the handover of a leader whose apply backlog exceeds 1 s. All were applied. | Measured at a load average of 130. That handover was later reproduced in the simulation and [fixed](fast-election.md). |
| A replayed change that fails validation is a violation and is not retried, so dependent changes must share an ordering key. | Changed later: a failed precondition is repeated for 30 s. |

Reading the main paths of `agent`, `session`, `view`, `reconcile`, `controller` and `client` found no other defect. It missed the client's buffer reuse that `0329610` fixes.

## Changed tests

| Commit | Change | Verdict |
|---|---|---|
| `00bdc6d` | `TestCommandSizeLimit` retries | Less strict: it also retried refusals and a wrong result. It now retries only a lost leader. The original failed 1 of 34 runs that way under load, so no test asserts that a 32 MiB command keeps the leader. |
| `68fc625` | 12 seeds to 5, and 16 to 10, in two property tests | Less coverage, for run time. The dropped seeds pass. |
| `7e7bd64` | The bridge test compares the table instead of counting adds, and has a second case | As strict. |
| `0202c72` | The simulation draws delays differently | Same assertions. |
| `e139777` | Any move up the preference order is no false failover | A looser figure, but no promise check changed. |
| `4c053e6` | `RunInParallel` limits the loaded clusters that run at once | Same workloads, seeds, bounds and assertions. The runs lose only the contention that they caused each other. |
| `f5ec454` | The planted defects' partition lasts 4 s instead of 1 s | Same assertions. After 1 s an agent could resume its session, so `apply-before-end` sometimes had nothing to write early (2 of 9 runs). Not reviewed by a second checker. |

## Not covered

Open vSwitch, packet forwarding, full-size clusters, real loss of unsynced writes, and clock faults. Partitions and lag occur only in the replayed workloads. Polling cannot see a state that lasts under about 50 ms, though the counters show its writes.

## Repeat after the last fix

The same harness, unchanged, was run on `1b1564d` by an author of the product: P1 to P5, the interface checks and the four replays pass, and each check still fails on its doctored record.
