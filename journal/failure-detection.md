# Failure detection among the controllers

## Problem

A frozen leader cost 230 to 320 ms, and a degraded one was never replaced. In
`holdfast bench --scenario mtu-leader`, heartbeats passed and appends did not, so no
write was acknowledged for 10 s while `status` showed five current controllers.

The p99 of a 5 s window leaves out 50 ms of changes. A target of 100 ms therefore allows
an outage of 150 ms, and one of 150 ms allows 200. An election takes 2 to 5 ms and a
handover about 40, which leaves 60 to 100 ms to detect silence and 150 for a degradation.

[docs/internals/failure-detection.md](../docs/internals/failure-detection.md) describes the result. The sections up to
"Second design" are those of `abd0186`.

## Choices

**Who decides.** The leader cannot judge itself, and a log entry cannot commit in the
very fault at hand. Every voter sends its opinions in its probes, and every member counts
them. The hold-down is inside the opinion, not applied to the count, so that all members,
restarted ones too, compute the list from the same inputs. No voter has an opinion on
itself: a verdict then implies a majority that can elect without the suspect.

**MTU.** Watching the progress of the append stream finds a leader's black hole, but a
follower's has only one witness. Padded probes on that stream would queue behind a 16 MiB
entry. They have a third connection, on the same port, and are exactly one segment long,
because a black hole may begin 4 bytes below the MTU.

**Loss.** Followers exchange only 133 segments a second, so three voters would each need
about 400 ms of evidence. Instead the member sums a CUSUM score over its own links, each
capped below the threshold so that one bad peer cannot make it look lossy. Loss towards a
member is still judged link by link, and is slow. The kernel's counters for the whole host
would be ten times faster, but include dead hypervisors.

**Slow disk.** Detecting it in 150 ms would move 800 agents for one slow sync. So the disk
was taken off the path: a member applies committed entries from its writes in flight, which
etcd raft does not offer with asynchronous storage. The verdict can then wait for 1 s.

**Overload or starvation.** Both delay timers, and the leader is overloaded first. An
overloaded process uses more CPU than its peers and a starved one less, so probes carry
the CPU rate. The price: a controller that spins from a defect is left only when it is silent or stale.

**Transfer or election.** A transfer needs the successor to have the whole log, which a
black hole prevents, and crosses a slow link twice. Followers therefore drop the suspect's
messages for 250 ms and elect. To Raft that is message loss.

**Promises do not depend on it.** A leader that has committed nothing for 2 s while entries
wait steps down. Half of the 2,000 random schedules run with invented verdicts, which
differ between members and arrive up to 300 ms late.

## Wrong guesses and failures

- *One deposition per term is a bound.* With every member suspected, each new leader was
  deposed at once and nothing committed for a minute of simulated time. The bound is now
  two leaders in 3 s.
- *An echo of the padded probe covers both directions.* When only the member's own large
  packets were dropped, it alone noticed, and no majority formed. The simulation found it.
- *A shared condition looks the same everywhere.* A black hole on all links appeared on each
  up to 30 ms apart, and two members were suspected. Links that are nearly overdue now count.
- *The leader's loop never stalls.* 70 ms after a paused member resumed, the leader was
  suspected, rightly: it was silent for about 100 ms. Reading the code gave the likely cause:
  400 queued heartbeat responses, each answered with an append. They are now thinned out.
  The first fix missed a former leader, which had never answered its successor, and the false
  election recurred. It has not since, in four resumes. I did not profile that stall.
- *A loss score of 5.5 is out of reach at 0.5%.* It was reached once in 3 simulated hours.
  7.5 was not in 24 (`-run Uniform -uniform-loss-duration 24h`), and costs 20 ms.
- *Applying ahead of the disk touches nothing else.* It had two defects. Two checkpoints could
  compact entries that Raft had not read yet, and it panicked; a simulation found that. And a
  removal was answered while the member was still listed; an end-to-end test found that.
  Checkpoints and membership entries now wait for the disk.
- *A 16 MiB entry only fills the link.* It also stalled the leader beyond the timeout, at a
  load average of 170. A transfer now raises the timeout.

## Detection times

Simulated, median of five seeds, from the fault to the verdict
(`go test ./internal/consensus/health -run FaultIsDetected -v`), in ms:

| Fault | Leader | Follower | Non-voter |
|---|---|---|---|
| Pause, isolation | 66 | 66 | 66 |
| Receives nothing | 106 | 106 | 106 |
| Black hole, inbound | 114 | 109 | 124 |
| 10% of sent packets lost (worst) | 54 (69) | 94 (436) | 58 (296) |
| 10% of received packets lost | 64 | 536 | 416 |
| 40 ms of delay | 156 | 156 | 156 |
| Runs once in 25 ms | 156 | 156 | 156 |
| Applies 200 ms late | 286 | 286 | 286 |
| Syncs take 100 ms | 1,036 | 1,036 | 1,036 |

## Measurements

`holdfast bench --profile nalora --scenario NAME` at e9acda1, on a quiet 32-core AMD EPYC virtual
machine, with agents and clients following the verdicts. One fault each and two pauses, so these
are samples and not medians. No violation, false election or false failover. In ms:

| Scenario | Steady p99 | Fault p99 | From the second second | Worst change | Last agent moved |
|---|---|---|---|---|---|
| `pause-leader` | 34 | 70 | 29 | 155 | 132 |
| `mtu-leader` | 29 | 36 | 31 | 138 | 210 |
| `slow-link-leader` | 27 | 86 | 31 | 148 | 176 |
| `slow-disk-leader` | 25 | 34 | 32 | 66 | 1,147 |
| `lossy-master` | 26 | 51 | 28 | 199 | 288 |
| `starved-leader` | 24 | **243** | 26 | **306** | 309 |

`starved-leader` misses its target. The verdict came after about 240 ms, for silence. My guess is
that the throttle's first pauses are short, so timers are only a few milliseconds late while the
throughput is already a tenth. The confirmation then went from 150 to 100 ms. Three runs each with 150
and 70 ms, at `--scale 0.05` and a load average of 350, gave 130, 156 and 205 against 64, 89 and 212,
which proves nothing. The age of the oldest unanswered API call would be a more direct signal.

Stability, one run each on a busy machine, with 100 to 200 agents:

| Run | Elections | False elections or failovers | p99 |
|---|---|---|---|
| `--packet-loss 0.5 --rate 2000`, 50 s | 0 | 0 | 27 |
| `--sync-delay 60ms --round-trip 40ms`, 25 s | 0 | 0 | 246 |
| `--rate 60000`, above capacity, 8 s | 0 | 0 | 9,944 |
| `soak`, 50 s | 2 | 0 | 134 |
| `soak` with `--failure-timeout 250ms` and `--master-timeout 250ms`, 50 s; no move at all | 0 | 0 | 148 |

Replication packets per second at 10 changes/s (`--underlay --rate 10`, load average 120):

| | Packets/s |
|---|---|
| With probes, and follow-up segments on the control lane | 11,013 |
| Periodic reads confirmed every 12 ms instead of 5 | 9,758 |
| And no follow-ups on the control lane, where a probe follows within 10 ms | 8,275 |

## Second design: two triggers

The first design had a rule for each cause, and its gaps lay between the rules:

| Observed on `abd0186` | Change | Test |
|---|---|---|
| A black hole between sites: the healthy majority committed nothing for 25 s, because faulty non-voters made the fault "widespread" | Voters and non-voters have separate limits. A member reports that it reaches no majority, and a suspect campaigns last. | `TestConnectedMajorityCommitsWithinASecond` |
| Two drained voters and a slow third: 289 to 621 elections in 30 s | Voters wait for a chosen successor; a drained leader backs off | `TestDrainedVotersDoNotKeepElectingASlowOne` |
| A busy or transferring leader was exempt for ever | Load delays a verdict, by at most two hold-downs | `TestEveryExemptionEnds` |
| No verdict at MTU 9,216; a CPU quota read `silent` | Padding follows the segment size; the cause follows the timers | `TestPaddingFollowsEveryEthernetMTU`, `TestCPUQuotaIsNamedStarved` |
| 3,058 moves for `lossy_link` on shared hosts (cause not proven) | Retransmissions around a stall do not count; non-voters are compared with all members | `TestStalledHostIsNotLossy` |
| A follower with a stalled path to the leader stayed current | Staleness is measured on the proposals' path | `TestFollowerThatCannotRelayIsNotCurrent` |

A member is now *unresponsive* or *slow*. The five delays are rows of one table with one outlier
test, and the cause is a label. One exponential backoff replaces the limit of six verdicts a minute,
under which congestion had replaced each new leader in turn. The package did not shrink: about 930
lines against 916, now including the check of single links for `--safe-to-stop`.

### Was failover slower?

Single runs on a busy host said so: a fault p99 of 93 against 71 ms for a pause, and 129 against 46
for `lossy-master`. The guess was the new detector. It was wrong: the simulated times for silence, a black
hole and starvation are equal. On ten quiet cores, `--scale 0.25`, one run each, in ms:

| Scenario | Fault p99: `abd0186`; `6ca4652` | Last agent moved |
|---|---|---|
| `pause-leader` | 45; 54 | 94; 111 |
| `starved-master` | 45; 19 | 114; 88 |
| `lossy-master` | 23; 108 | 127; 500 |

The last row fits a tail that both designs had, and that five seeds had hidden. Two followers exchange
133 segments a second, and the leader's link alone may not decide. A member whose score has passed 3 now
probes the voters every 2 ms, until the score falls or reaches 8. A follower that loses 10%, 60 seeds:

| | Median | p90 | Worst | Probes at 0.5% loss |
|---|---|---|---|---|
| `abd0186` | 144 | 206 | 635 | 37,384 |
| Two triggers | 142 | 206 | 635 | 37,384 |
| With faster sampling | 82 | 124 | 135 | 37,480 |

Twenty simulated minutes at 0.5% gave no verdict. The price: a member with one lossy link keeps the
higher rate, since its score stays at 4.

### A site partition on slow links

`--scale 0.25 --scenario site-partition --non-voters 10 --voter-weight 0 --link-rate 25` never recovers on
`abd0186`. At `3394536` (one run, busy host) the longest commit gap was 141 ms, the site caught up in
3.8 s, and the partition cost one election. A second, false one (`slow_link`) came after the load,
while the benchmark collected its evidence: the detector does not know of the API's responses.

Nor did it know of snapshots: 3 of 9 cold starts on 16 machines had a false `slow_link`. Each new
session now counts as a transfer. That alone would suspend the verdict on a failed member as soon as its
agents arrived elsewhere, so only a transfer that precedes a silence explains it.

## False failovers

The second design still moved 800 to 2,200 agents in runs without a fault of their master. The log said only
that a member was suspected, so the first change was to log the evidence, and each stall of the process.
The runs below are at `--scale 0.25` on eight cores of a machine with a load average of 30 to 160. They
show which mechanism acts, and their latencies mean little.

| Observed | Cause | Change | Test |
|---|---|---|---|
| `--bulk-load both`: 63 moves as `stale`, and no verdict at all | The agent left a master that was 250 ms stale for any that had been current for 50 ms, which is the first to finish the transaction. | `Status.backlog_ms` tells execution from lost contact. Only the latter is left promptly. No `stale` in the next two runs. | `TestWideTransactionMovesNoAgent...` |
| The same: 108, 184 and 213 moves as `silent` | The fleet was overloaded. In 17 of 19 sampled moves the master's bytes were in the socket, unread for up to 1.6 s, while timers were on time. | Unread bytes mean that the agent is busy. The next run had one false failover, as `late`. | `TestMasterWhoseBytesAreUnreadIsNotSilent` |
| `soak`: 135 moves that ended long after their stall | The leader resumed as its verdict formed. Two followers had seen it, too few to elect, and ignored the leader for 250 ms. | A withdrawn verdict ends that. | `TestFollowerReturnsToALeader...` |
| An election for `disk is stalled`, after one sync of 257 ms | A rule from before entries were applied ahead of the disk | It waits 2 s, behind the `slow_disk` verdict. | `TestOneSlowSyncKeepsTheLeader` |
| Series of SIGSTOPs of 10 to 40 ms: `starved`, after the series had ended | A moving average outlasts its cause. | A delay is confirmed only while it still rises, or holds its peak. | `short_series_of_stalls` |
| By reading: one burst of losses is `lossy_link` at once | Eight lost segments sufficed, in one sample. | A sample adds at most 1.5, so losses must continue for six. | `overflow_of_a_queue` |
| By reading: 30 ms of delay during a slow sync is `slow_link` | The confirmation ran from the start of any fault. | Each signal has its own start. | `short_delay_during_a_slow_sync` |
| By reading: a controller without a speculation is `slow_apply` | Its peers had finished and were sending, so it was not the busiest. | Any busy process may be executing. Receiving late is a signal of its own. | `wide_transaction_without_a_speculation_on_one` |
| A long `List` caused a `slow_link` election | The detector did not know of API responses. | They are announced as bulk traffic. | `TestSessionsAndLargeResponses...` |

The bounded loss score has a price. In the simulation, a follower that loses 10% is suspected after a median of
100 ms (p90 136) instead of 82 (124), and a leader after 78 instead of 54.

The benchmark excused every move to a controller that the agent prefers, also one for `stale`. It now excuses only a return.
It also blamed the healthy master when a return failed because its target had just failed: 57 agents in one `chaos`, all for one target.

### What failed

- *Leave staleness to the detector while it runs.* That needed no new field, but a master that is cut off must be
  left in 400 ms even if its verdict is lost, and a test said so.
- *An overloaded agent sees slow answers from its standby too,* so a silence should be compared with that round trip.
  It changed nothing: the standby mostly answered within 5 to 40 ms while the master's reader did not run.

### Not built

- *Remembering a wrong verdict,* by raising the timeout to the stall's length for minutes. It would end the moves for stalls of
  60 to 220 ms, and add up to 160 ms to the next real failure, whose target leaves no such room. A move rewrites nothing.
- *A prompt verdict on a master that half of its agents cannot reach.* The master asks for an acknowledgement only every 500 ms, so it
  knows no sooner than that. The agent cannot tell it from a master that is publishing a wide transaction, so it waits 1.1 s.

### Many members

Probes are linear: a non-voter exchanges them with the voters only, and a voter sends at most 1,600 a second to
non-voters. Each carries the voter's votes, at most 22 of 45 members, so a site's loss adds about 6 Mbit/s per
voter (computed). A change of votes costs one probe per member. 45 simulated members with 60 stalls below the timeout,
each with a burst of losses, reach no verdict.

On real machines at ten times the load, with 5 voters and 15 non-voters (`1dea3b9`), the 6,734 false failovers came from
verdicts on members that were unresponsive for 70 to 150 ms. Their timers were on time, so the machine's network had stopped.
Nine of ten came 0.2 to 2.1 s after that member had finished a checkpoint of 550 MB, which it does every 35 s. The median jitter
does not see such a stall, and their number grows with the members. A fault of less than a sixteenth of a group must therefore
last 100 ms longer. With 40 non-voters one silent member is suspected after 200 ms instead of 100, and a site as soon as before.

A second run (`9645aa4`, 18 non-voters) collapsed after the site's loss, because the survivors' state machines fell behind. The
agents sustained it: once a master was 2 s late they dialed once a second, which cost each survivor 0.66 cores, and 11,120 moved to a
controller that had been current for 50 ms. Under a backlogged master an agent now dials at growing intervals, and moves only to a
controller that has been current for 2 s. In the model, 40 s of such an overload cost at most 6 dials and no move.

In that run the leader had announced a transfer, so its silence waited 200 ms although its whole site was silent. A verdict on
another voter now ends that wait.

### After these changes

On 16 machines at `nalora` (`846b4ea`, one run each), six degraded faults, four crashes with 0.5% loss, `transaction`, `flood`
and `cold-start` had no false failover or election. `both` had 19 and `large-flood` 2, against 1,065 and 2,219 at `d6d0af3`.
Of those 21, 18 were `late`, in bursts within single fleets that were seconds behind, and from all masters alike.

Ten degraded faults on other machines (`4e65b5b`) had 2,802 false failovers and a median fault p99 of 254 ms, at a steady p99 of 156.
All four verdicts without an injected fault were against one controller, whose host took 3.35 of its 8 cores on average: three
silences of over 60 ms, and round trips 84 ms too long. The benchmark knows only the faults that it injects.

`846b4ea` on one quiet 8-core machine, `--scale 0.25 --fault-count 2 --controller-flag=--hold-down=1s`, in ms.
No run had a violation, a false failover or a false election.

| Scenario | Steady p99 | Fault p99 | From the second second | Worst change |
|---|---|---|---|---|
| `pause-leader` | 24 | 58, 73 | 21, 24 | 120, 140 |
| `slow-link-leader` | 33 | 134, 80 | 48, 38 | 194, 139 |
| `slow-link-follower` | 33 | 42, 38 | 32, 27 | 107, 99 |
| `lossy-leader` | 37 | 58, 57 | 28, 35 | 87, 102 |
| `lossy-master` | 26 | 31, 44 | 22, 33 | 128, 108 |
| `starved-leader` | 25 | 99, 151 | 24, 26 | 158, 205 |
| `starved-master` | 32 | 64, 34 | 27, 24 | 129, 100 |
| `mtu-leader` | 30 | 49, 66 | 31, 44 | 103, 128 |
| `mtu-follower` | 46 | 58, 76 | 36, 50 | 102, 149 |
| `flapping-leader` | 25 | 96, 77 | 31, 37 | 155, 129 |
| `slow-disk-leader`, whose steady state was slow too, for an unknown reason | 71 | 164, 141 | 140, 76 | 259, 233 |
| `partial-master` | 36 | **1,099, 1,102** | 83, 61 | **1,252, 1,285** |

## Open

- A verdict that only a minority of voters observes lasts a few milliseconds and has no hold-down.
- An agent whose own host is seconds behind may leave its master as `late`: the wait for an echo includes its own delays.
- A stall of a host beyond the timeout moves its agents. The benchmark counts that as false unless it injected the stall.
