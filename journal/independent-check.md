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

## Third check: old disks, upgrades and degraded controllers

Another model, which had written none of the code, ran this check. Its harness is `internal/testbed/audit`, and stays in the repository.

```sh
go test ./internal/testbed/audit -v -all -timeout 1h    # as root, with Open vSwitch and nftables
```

### Method

Real controllers, two fleets and two agents on Open vSwitch take 200 writes/s through the Go client, 10 writes and 20 reads per second directly at each controller, and a transaction of 1,500 ports every 2 s, which is uploaded in slices. Each write gives ports a MAC that no other write uses, so a table's text names the writes that it holds. It also creates a resource that nothing overwrites. `/switches` is polled every 20 ms, and each process gives one whole table every 100 ms. The harness declares the outages from what it injected, never from what a controller reports. It shares only the launcher and the fault injection with the benchmark.

| | Promise | Check |
|---|---|---|
| P1 | Nothing acknowledged is lost, and a request applies once | Each write's own resource is in the final `List` at its version. Repeats return that version. |
| P1 | Linearizability | Versions follow real time, and each read equals the replay at its version. |
| P1 | Delivery and availability within 5 s; a truthful wait | Polled versions, against the switches that the harness's model says are affected. |
| P2 | No redundant write | No identical write. The counters rise by at most what the changes explain: nothing without a change. `ovs-ofctl monitor` sees no write on an idle tenant's switch, through agent restarts and the upgrade, until the raise. |
| P3 | Fencing | Epoch and version only rise, and no batch is rejected. |
| P4 | No wipe, and no fork | Each table has exactly the ports and locations of its version, and the same flow count for the same local ports. No hold without a cause. |
| P5 | No write without a majority | Nothing is answered, running controllers refuse within 1 s, and no refused write appears. |
| | Replicas agree | Every controller desires the same flows, and `verify` passes. |
| | Bounded work | Over-limit requests fail, other tenants' writes take under 1 s, and no controller passes 1.5 GiB. |
| | The manual's procedures work | Exit codes of `resume`, `force-quorum`, `adopt`, `member` and `feature-version raise`. Recovery without an operator otherwise. |

| Schedule | Faults |
|---|---|
| `short`, `processes` | SIGKILL, SIGSTOP and SIGTERM of leaders, minorities, majorities and all; agents paused or restarted, also without controllers |
| `partitions` | Isolation, one-way cuts, partial cuts, no majority, a replica that lags by 3 s |
| `disks`, `three-voters` | Wiped, corrupt and old disks, with and without a reboot or the runtime directory; an intact copy that stays away; power cuts that drop unsynced writes; a true and a false `resume` |
| `members`, `fork` | Disks of an earlier membership; a forced quorum on the worse and the better log; every disk restored, until the fork passes the switches' versions |
| `overlap` | Random overlapping faults with frequent checkpoints; failures during conflicting uploads |
| `non-voters` | Three voters and nine non-voters, with failures of both |
| `upgrade` | From `263e271`, with a leader failure in each mixed state, and the raise |
| `degraded`, `links`, `packet-loss` | Slow and stalled disks, starvation, over-limit requests; delay, loss, an MTU black hole, flapping and lost datagrams, also on top of 0.5% loss |

The harness can fail. With two old disks, `263e271` violates 12 checks, lost writes and wrong tables among them, and a test requires two of those. The short run also corrupts its own record once for each of 23 checks.

### Results

No run on main broke a safety promise. The machine was shared, at load averages of 70 to 370, so runs are of two kinds.

| Runs | Result |
|---|---|
| 17 at a high priority, with no stall of the harness; each schedule at least once | No violation. Slowest delivery 0.75 s, refusal 16 ms, write beside over-limit requests 0.12 s. The figures exclude declared outages. |
| 45 at the normal priority; in most, the harness itself was stalled for 15 to 50% of the time | Five missed a time bound: deliveries of 5.2 to 6.2 s, controllers that were not ready within 30 s, and 1.2 s beside over-limit requests. The same schedules and seeds pass at the high priority. |

The last run, of eight schedules on `9e061c0`, passed. On the starved machine the failure detector's suspect alternated between two controllers six times in 0.4 s, which broke no promise. One start failed because a proxy's port was in use. The probable cause is a concurrent fork that inherited the launcher's probe socket, which the launcher now excludes.

Harness errors, all corrected: it expected an agent's write counters to restart with the agent; it wrote the fork too slowly for its own timeout (in those two starved runs, switches also stayed held past the allowance); and it expected an unattended recovery after four of five disks were restored without a reboot. Those disks are then known to be old and count as lost, so the cluster refuses and asks for a forced quorum, although every member answers. With a reboot the same disks recover unattended.

On `7ec2d18`, the last change of product code, all 13 schedules ran once, by mistake beside the whole test suite (load 150). None broke P1 to P5. In `degraded`, three writes beside over-limit requests took up to 1.7 s, while the harness itself was stalled for 3.8 s in all. The same schedule and seed alone gave 69 ms. Two tests of the benchmark runner had late changes in the same overlap, and passed alone.

### Changed tests

| Test | Verdict |
|---|---|
| `TestOldDiskSchedules`: a removed and re-added member starts within 1.5 s | **A bug, not an assumption.** The member was in `peers`, and the model waits for every seed: the code had an exception that the model lacked. Without the narrowing, seed 350 and a new directed test lose a committed entry. `2324a61` removes the exception and the narrowing, and 2,000 schedules pass. The cost: with a stale `peers` entry, a power cut needs most agents or `resume`. The test that required the opposite now requires that. |
| The same: a refused removal is accepted | Less strict, since every removal could have been refused. A repeat after 1 s must now succeed. |
| The same: no recovery is required after a restore | Left. 280 of 2,000 schedules end in a refusal; in the eight that I read, voters' disks were from before their membership. Liveness after a restore rests on directed tests and on this harness. |
| `TestRandomSchedules` | Stricter on safety, because receipts always miss every write. It no longer covers the wait for discovery. |
| `TestPowerLossNeedsFourOfFiveAndTheAgents` | The rule changed. It asserts all that it did, and a refusal until receipts arrive. The `disks` schedule does it with real agents. |
| The soak's false failovers | As specified: a stall explains only a move from that controller, or an election if it led. A fleet's stall explained a snapshot without a previous master; fixed. In one minute of 52 stalls on `small`, the defaults give no false failover or election, and `--master-timeout 250ms` with `--failure-timeout 250ms` gives no move and no election at all. No test or exit code enforces either count. |
| Outage allowances | Stricter: they only shorten what the controllers' own status excused before. |
| `TestOpenReportsOccupiedTunnelNumber`, removed | The agent now repairs that conflict, and `settings_test.go` asserts the repair. The trace test only gained a first write. |
| `intent.txtar` | Stricter: a repeated `--wait` must exit with 7, where it used to exit with 0. |
| Full snapshot, +2 to +7 entries | Exact: the host, one port zone, and three prefixes for tunnel IPs .1 to .4. |
| Tests with addresses that are now rejected | Same assertions on valid addresses. The intent model gained the new rules. |
| `TestFailoverDuration`, 100 to 500 trials in one case | Same limits on a superset of the seeds. Over 2,000 seeds the median is 59.2 ms, and 59.1 ms in `263e271`. |
| `TestSubscribersReceiveTheComputedView`, seed 1 to 2 | Odd seeds now select the concurrent path. Seed 1 passes too. |
| The checker's faster model | Its diff removes no check and no sample. |
| `TestAcknowledgedWritesAreAuditedAfterAKill` | As strict: each kill now follows 300 acknowledgements instead of 300 attempts, with the other writers still in flight. |
| `congestion_test.go`, rewritten | It has a counterpart for each old case except the heartbeat gap of a congested round. Restoring that case found a gap of up to 130 ms behind a long queue; `9061477` fixes it. |
| `TestLargeTransactionsWithAFaultBetweenUploadAndCommit`, new | Its author widened the faults from 2 s to 5 s apart after failures on a starved machine. They are 2 s apart again with 8 cores or more. On two cores that saturates the machine, and three changes took 5.1 s, so it keeps 5 s there. No third reader checked this. |

### Not covered

Twelve switches and about 300 writes/s, so nothing about scale. No packets, routers, deletions, backups or clock faults. The P2 bound is loose on the two switches of the large transactions, and a state that lasts under 20 ms is seen only through the counters. The benchmark's wait check leaves out its Open vSwitch agents; this one includes them.

## Fourth check: limited links, resumed snapshots and saved receipts

Another model, which had written none of the product code, extended the audit for the changes since `abd0186`.

| Promise | Schedule | Evidence that it reaches the mechanism |
|---|---|---|
| Delivery within 5 s after a partition of all agents, also if the controllers restarted meanwhile. A majority commits beside an MTU black hole. | `limited-links`, at 40 Mbit/s per controller | An instrumented agent applied 4 patches from sketches. |
| A resumed snapshot gives the exact table. | `resumed-snapshots`: TCP resets at random segments | An instrumented agent resumed at least 35 times. |
| Four of five voters recover after a power cut that includes the hypervisors, but not on two old disks. | `saved-receipts` | An agent that saves only its first receipt violates 12 checks, with 232 lost writes. |
| One `request_id` has one outcome. | The same: limits change while leaders are paused | A corrupted record fails the check. |
| Releases mix, and can be downgraded before the raise. | `mixed-releases`, with `abd0186` | Each fault follows a new assignment of binaries. |

A wrong guess: the first version of the resets passed and resumed nothing. Its snapshots had 40 KB, and one frame holds about 55 KB. The schedule with 6,000 ports was added for that.

### Results

| Commit | Run | Result |
|---|---|---|
| `d6d0af3` | All 19 schedules, seed 101, ten at a time on 32 cores | No violation in 203,311 writes. Slowest delivery 1.4 s, refusal 0.11 s, write beside over-limit requests 0.46 s. The harness stalled for at most 0.7 s of a schedule. |

### Changed tests

These verdicts come from reading, except where they give figures.

| Test | Verdict |
|---|---|
| `congestion_test.go`, replaced by the tests of `egress` | **Less strict, and it hid a regression.** With the old cases on the new model, an idle link carried 3.5% of the delta packets under stalls of 20 ms (limit 80%), 6.4% under 10% loss and 93% after a longer path (limits 97%). The allowed drops on a full link also rose from 2% to 6%. |
| The concurrent quota test, the upload fault test, the old majority | Stricter. The upload test has its full load again. |
| The slow snapshot | It never asserted that it was slow. It now must outlast the progress timeout. |
| Scattered MACs, the point of interruption, history expiry | As strict: they follow the packed size and the history's bound in bytes. |
| The blocked agent | It bounds the bytes sent and forbids a new session, where it used to count one overflow. |
| Silence, verdict series | The same limits. |
| Connection limits | Stricter. The flood at the default table size, and the check for repeated SYNs, need `-full-size`. |
| `TestStatedLimitsFitTheDefaults` | The promise changed: 50,000 ports in two groups are tested only at feature version 2, and 60,000 in one group at version 3. |
| Tests of `263e271`'s agents and peers, removed | That release no longer runs beside this one. Protocol 1 is still accepted, and a verdict no longer drains such an agent. |

### Not covered

The limits of the third check apply. An agent's power cut is a SIGKILL, which keeps unsynced writes. The audit has no DNS faults and no connection limits.

## Fifth check: watches, port status, relays and restarts

Another model, which had written none of the product code, extended the audit for the changes since `d5ec27d`. It then fixed the three faults that it found, so those fixes have only the audit and two unit tests as their check.

Every schedule now also has two watchers and a watcher of port status through the Go client. Five times a second it resumes a stream on one controller from an earlier position, and reads a `List` with each page from another controller. A tenth of the writes asks for its port's status.

| Promise | Check | A planted defect that it catches |
|---|---|---|
| A watch has no gap and no repeat, on any controller and from any position that is not refused. | Each stream equals the replay of the acknowledged writes, with `enter` and `leave`. The Go client gives up only in an outage, and ends at the last version. | A stream that starts one version late: 53 gaps |
| A watch never follows a fork. | The same, in `fork` | `history_id` is ignored: 87 writes that were never acknowledged |
| A `List` is current, and has one version. | All pages together equal the replay at the first page's version. | Later pages read the current state: 65 wrong lists |
| `active` is true. | The port has that version and hypervisor, the switch's next sample has that version, and no port without an interface is active. | The switch's version is ignored: 704 statuses |
| A failover changes no status, and a silent agent's ports become `unknown`. | The idle ports stay active outside outages. `restarts` pauses their agent for 7 s. | Findings 2 and 3 |
| An agent restores its table from the saved frames. | `restarts` kills a busy agent four times, then all controllers, then the agent and `ovs-vswitchd`. `ovs-ofctl dump-flows` must be the same as before. | Deltas are not appended: 276 wrong tables |
| No member depends on its upstream, and one that is behind catches up. | `relays` has 14 non-voters. It fails a follower and four of them, or cuts them into halves. Every other member must answer reads within 5 s. | None. One run logged 48 late upstreams and 9 installed checkpoints. |
| A checkpoint before a stop, or by direct I/O, loses nothing. | `restarts` requires such a checkpoint in the log, and cuts the power during the other stops. Checkpoints reach 1.1 to 1.8 MB on ext4, so their first MiB is direct. | None |

The existing schedules cover the egress window (`limited-links`, `resumed-snapshots`), the client's retries (`saved-receipts`, and every write) and the upgrade from `abd0186` (`upgrade`, `mixed-releases`). The short run corrupts its record once for each of the 12 new checks.

### Findings

| | Finding | Fix |
|---|---|---|
| 1 | **A port without an interface was `active`,** for one round, 67 to 511 times in a run. The report was newer than the binding: the port had left the switch, so its bit was clear. | A port becomes active only if a linearizable read after the report shows that it has not changed. That costs one ReadIndex per call or round. |
| 2 | **The ports of a paused agent were still `active` after 7 s.** Its report counted for 5 s on its master, and for 5 s more as a departure. | The departure carries the report's age. |
| 3 | `member remove` made the ports of that member's agents `unknown` until they had reported again. Seen once, on an overloaded host. | Its reports expire like those of a restarted master. |

For the first, the agent could instead keep the bit of a port that has left. That needs a retention time, is lost in a restart, and does not cover agents of `abd0186`.

Errors of the new checks, all corrected, and not read by a third model:

- Statuses had to survive a failover before the upgrade was complete, although a master of `abd0186` publishes no reports.
- A `List` that began before the raise had to have one version.
- The table was sampled after the harness itself had emptied it. Sampling now resumes once the table is restored.
- The corruption for "active port is on its switch" could choose a status that stayed true.

### Results

The machine was shared. "Stalled" is the share of a schedule in which the harness itself did not run.

| Commit | Run | Result |
|---|---|---|
| The fixes 1 and 2 | Six schedules, seed 201, load 360, stalled for up to 50% | No wrong answer. Two controllers were not ready within 30 s, and idle ports were once `unknown`. Those controllers got at most 0.2 cores. Those three schedules pass with the same seed on reserved cores. |
| `6de7b31` | All 21, seed 301, load 190, stalled for up to 18% | Finding 3, and the last three errors above. Nine writes beside over-limit requests took up to 1.15 s; 0.27 s with the same seed on reserved cores. |
| `098d4c3` | All 21, seed 302, six at a time | No violation. Slowest delivery 2.2 s, in `mixed-releases`; refusal 94 ms. |
| `098d4c3` | Six schedules, seed 303, `-rate 1500`, which gave 800 to 1,000 writes/s | No violation. Slowest delivery 0.36 s. |

The two default schedules take 65 s on two cores.

### Not covered

The limits of the third and fourth checks apply.

- The load deletes nothing, so `delete`, `removed` and a deletion between two pages are unchecked, as are filters other than `hypervisor`, and JSON streams.
- `out_of_range` comes from restarts and forks only. No watcher is slow, and the feed never fills its 64 MiB.
- No port on Open vSwitch has an interface, so `active` is confirmed only on in-memory switches.
- The saved frames are those of a table of about 400 flows, whose snapshot is one frame.
- The number of copies per upstream, the rate of a catch-up and the size of the egress window are not measured. The power cut is simulated, so it says nothing about a device's cache.
- Maintenance, certificate expiry, and everything in guest-networking.md.

## Sixth check: overloaded links

Another model read `6ee1432`, `f812ccf`, `316443a` and `c689e32`, none of which it had written. It found two faults in the last, the throttling of probes, and fixed them. Those fixes have only tests and the audit as their check.

### Findings

| | Finding | Fix |
|---|---|---|
| 1 | **Throttled probes caused false verdicts.** The receiver kept its limits, so a shared queue made up to 20 of 40 non-voters `silent`, or two of five voters `bulk_stalled`. Of 44 simulated cases, 23 had no verdict before throttling, and 4 with it. | A receiver that sees an old echo scales its limits. 22 cases have no verdict; the one more is a `slow_link` where 16 non-voters had 800 ms of delay. |
| 2 | **Seed 20 of the convergence simulation still failed:** in one of two runs on `23f3d15`, and in both with only the first fix. Throttling ended with the first short round trip, and the probes that sample losses every 2 ms bypassed it. Round trips varied between 0.1 and 2 s. | Throttling lasts another second and includes those probes. Ten of ten runs converge, in 4.5 to 11.75 s of 58, and so do the seeds 1 to 8, in one run each. The added second alone gave 6.25 s in one run. |

The old probes after a pause or a partition caused no verdict and extended none by more than 10 ms, with or without the fixes.

The cost: behind round trips of 300 ms, a paused voter is suspected after 424 ms, and one of 40 non-voters after 793 ms. Without throttling those times are 364 and 483 ms. The longer limits also apply for over a second after a pause or a partition.

### Results

| Commit | Run | Result |
|---|---|---|
| `187efa8` | All 21 schedules, seed 601, once, ten at a time on 32 cores | No violation in 214,044 writes. Slowest delivery 1.15 s, refusal 0.11 s, write beside over-limit requests 0.78 s. The harness stalled for up to 10% of a schedule. |

### Not covered

The limits of the earlier checks apply. No schedule limits packets or is built to hold a queue of 250 ms, so throttling rests on the simulations.

- **An election does not adapt to a long round trip.** By the code, a candidate starts again after about 150 ms, because its round-trip sample is limited to 20 ms and its backoff to 100 ms. One failed run of seed 20 reached term 176. Throttling helps only if probes cause the queue.
- A controller of `abd0186` does not scale its limits, so finding 1 can recur during an upgrade. This was not run.
