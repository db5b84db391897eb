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

The second check reviewed both corrections and agrees with them. One more run of the random schedule ended on an exception in the harness and gave no verdict.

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
| `f5ec454` | The planted defects' partition lasts 4 s instead of 1 s | Same assertions. After 1 s an agent could resume its session, so `apply-before-end` sometimes had nothing to write early (2 of 9 runs). The second check agrees: the run without a defect has the same partition. |
| `4212a82` | Two client tests enable hedging and wait 20 s; a denial, not a 2 s timeout, ends one call | As strict, and it also asserts that the retry was sent. |

## Not covered

Open vSwitch, packet forwarding, full-size clusters, real loss of unsynced writes, and clock faults. Partitions and lag occur only in the replayed workloads. Polling cannot see a state that lasts under about 50 ms, though the counters show its writes.

## Repeat after the last fix

The same harness, unchanged, was run on `1b1564d` by an author of the product: P1 to P5, the interface checks and the four replays pass, and each check still fails on its doctored record.

## Second check: streams, execution, views and non-voters

Another model, which had written none of the code, ran the harness again and extended it for the changes since `fd3fc96`. It found no violation of P1 to P5, and one departure from the version-skew policy.

The new parts have their own Python model of validation and of the addresses in tables 32, 33, 50, 60 and 65. A Go driver uses only the public `api` and `client` packages. It opens streams in both the Connect and the gRPC protocol.

| Promise | Check | Size of the final run |
|---|---|---|
| A streamed call has the outcomes of `Apply` | 1,500 writes/s by the Go client, by raw streams, or by both with one `request_id`. Acknowledged versions are in the final `List` and agree with real time. No refused write appears. | 195,063 calls |
| P5 on a stream | No call is acknowledged within an outage. From 1 s on, live controllers refuse within 1 s. | 1,790 refusals |
| A controller that stops answers what it has read | No call that SIGTERM left unanswered appears. | Each SIGTERM |
| Stream limits and access | Invalid calls among valid ones, compared with the unary code; 1,025 calls; over 1 MiB; malformed envelopes; 1,025 streams; half-close; roles; revocation and expiry on an open stream; a client that does not read, also during SIGTERM (exit after 5.1 s). | 202 checks |
| Only the end state is validated | Random transactions on small sets of IDs and addresses, with swaps, cascading deletes, tenant moves and `expected_version`. The model predicts each acceptance and rejection. | 19,428 transactions, 25% rejected |
| Replicas are equal | After restarts from checkpoints written under load, each controller's `List` and filtered lists equal the model, and its desired flows equal the switches'. | 221 checkpoints, about 15,000 ports |
| A backup is one consistent copy | Taken under load. The restored state equals the model at the backup's version. Tables are held until `adopt`, and are then exact. | 1 |
| An outcome is kept for 3 minutes | Repeats for 245 s across restarts, with `issued_at` absent or 150 s behind to 50 s ahead. Each gets the first outcome, or `out_of_range` after the window. | 29,173 repeats |
| P2 across a gap | While the agents are stopped, their masters die, hypervisors are deleted and registered again, and a transaction of 15,000 operations commits. The counters must equal the difference between the two tables. | 31 comparisons, 5,941 writes |
| P4 with a subscription on `Hello` | Partitions are emptied and refilled during failovers. Tables equal the model, and no agent reports a digest mismatch. | 581 snapshots |
| Non-voters | Two join under load, take agents, are paused, killed, wiped and drained. One is removed while it runs, serves no read, and joins again. | 1 schedule |

The faults are SIGKILL, SIGSTOP and SIGTERM of the leader, of a follower and of three voters; SIGKILL and SIGTERM of all; and wiped disks.

| Commit | Parts | Result |
|---|---|---|
| `d8b4356` | The first harness, unchanged | Pass |
| `d8b4356` | Streams, model, non-voters | The finding below, and two harness errors: `verify` included hypervisors that have no agent, and a log pattern matched "verified a snapshot". |
| `ed10834` | All, in 246 s on 16 shared cores | Pass. The first harness had 59 faults and 97,855 calls; its slowest delivery took 0.41 s and its slowest refusal 0.02 s. |
| `ed10834` with `-race` | Model, non-voters | No data race in about 4 minutes each, but no verdict. At a load average of about 70, one run exceeded the 40 s timeout for all members to be current, and the other was ended early. |

**Finding.** `ApplyStream` ignored an unknown binary field in `ApplyCall` or `ApplyStreamRequest`, and applied the write. `ed10834` rejects it.

Two defects were planted to test the new checks:

| Defect | Result |
|---|---|
| The page tree writes to pages that a checkpoint shares | Caught: a controller panicked. |
| A partition that was empty is published as `Put`, not `Replace` | Missed at first, because few changes fall between a `Hello` and its snapshot. The P4 check above was added for it, and caught it once in 21 rounds, so its sensitivity is low. |

**Not covered.** The limits of the first check still apply. In addition: overload of the write pool, rates above about 2,000 transactions/s, more than two non-voters, promotion and replacement of members, and the client's hedge budget. Rule flows, routes and allocated numbers are compared between replicas and by `verify`, not with the model. The model's prefixes are all /24, and it predicts that a transaction is rejected but not which error is reported. Revocation is checked 0.3 s after the command returns.

## After the last fix

The whole harness, old and new parts, was run again on `97a3a27` and found nothing. Only documents changed afterwards.
