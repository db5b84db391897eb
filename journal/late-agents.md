# Late agents beside a healthy controller

**Found by** independent testers, models.

## Symptoms

| Faults | Before | Now |
|---|---|---|
| Three of five controllers keep a fifth of their CPU time or less, at Nalora's size | 389 switches late, by up to 13.8 s | 1.1 s; 2.9 s on a host that stole about five cores |
| Four controllers are starved in turn, and then the fifth, with 200 agents | All switches late, by up to 12.3 s | 1.0 to 1.3 s |
| The same at Nalora's size | 1.8 to 7.0 s | 1.5 and 1.9 s |
| One agent's path to its master carries 800 kbit/s, and it gets a view of 100,000 ports | The next change took 8.0 s | 1.4 to 2.0 s |

## Cause

Each rule of [saturation.md](saturation.md) protected a controller by refusing or deferring a move, and none had a deadline.

1. While most masters were saturated, an agent dialed only controllers that it preferred to its master.
2. A starved controller lowered its share to 0, also without agents, and regained an eighth in 2 to 60 s. Meanwhile it refused every transfer.
3. An agent left a saturated master only by a transfer, at 200 a second, after 2 s, and dialed after 0.4, 2 and 9 s.
4. Any transfer of 64 KiB/s was progress, and so was any queue that advanced.
5. No `Status` showed a sender's lag, and frames that arrived late counted as progress.
6. The hold-down of a verdict grew to 320 s. It now ends at 20 s.
7. The first dial of a controller without weight could wait 1 s per 1,000 hypervisors.

## Fix

`internal/agent/lag.go` has one rule above all preferences: an agent that is about 1 s behind asks every controller, and moves to any that is fresher. `protocol.IsFresher` is the comparison, which a full controller repeats for the `Hello`.

I had expected to keep the transfer as the rate of admissions. Two random draws of each agent replace it, and work with controllers of the previous release too: the lag at which it leaves, and the time for which the other must have been fresher. The first makes a slow master's agents leave gradually. The second keeps the first controller that recovers from getting all of them.

Asking everyone costs handshakes when all lag. A standby that lags therefore passes on the lags in the others' progress reports, and the agent skips those controllers.

## Each mechanism alone

In the CPU model of `testbed/convergence`: three voters without weight, four masters, 240 agents, two runs each. The figures are the 90th percentile and the maximum of the age of the oldest change that some switch lacked, in seconds, and the moves.

| Variant | One master is 4 times slower for 40 s | Then it has all its agents after | All are 8 times slower for 6 s | 4 times slower, and a master is cut off |
|---|---|---|---|---|
| Release 5 | 0; 0.35 to 0.45; 91 to 100 | 25 s; over 40 s | 3.7; 4.4; 15 to 17 | 2.3 to 3.3; 3.3 to 4.8; 61 to 66 |
| With the rule | 0 to 0.05; 0.25 to 0.35; 111 to 144 | Over 40 s | 3.4; 4.6; 374 to 383 | 1.7 to 1.8; 2.4 to 2.6; 296 to 317 |
| The rule, no relapse factor | 0.05; 0.3 to 0.5; 202 to 257 | 4 s; 9 s | 3.5; 4.5 to 4.6; 386 to 394 | 1.7; 2.4 to 2.8; 289 to 296 |
| The rule, no shedding | 0.2 to 0.25; 0.55 to 0.6; 291 to 327 | 1 s; 3 s | 3.2 to 3.5; 4.6; 392 | 1.7; 2.4 to 2.7; 298 to 306 |
| The rule, no transfer from a failed master | 0; 0.35 to 0.55; 120 to 138 | Over 40 s | 3.3 to 3.4; 4.5 to 4.6; 381 to 398 | 2.5 to 2.8; 4.1 to 4.3; 305 to 312 |
| The rule, no shared saturation | 0; 0.3 to 0.4; 99 to 111 | 25 s; over 40 s | 3.6; 4.6; 431 to 439 | 3.0; 4.6; 344 to 391 |
| The final code | 0.15; 0.55 to 0.65; 355 to 372 | 1 s; 6 s | 3.4; 4.3 to 4.5; 303 to 320 | 1.6 to 1.8; 2.2 to 3.0; 313 to 386 |

| Mechanism | Decision |
|---|---|
| The relapse factor | Deleted. It halved the moves under a host that stays slow, and was the penalty that outlasted its cause. |
| Shedding | Deleted. Without the relapse factor it gained 0.15 s at the 90th percentile under such a host, and nothing elsewhere. With it went the share, and the rule that a controller below its share is no backup. |
| Transfers | Deleted. Their gain in the last column has another source now: only a verdict or a closed connection moves an agent to a controller that lags and is not fresher. A controller still answers the requests of release 5's agents. |
| Shared saturation | Kept as a permission: the agents of a lost master accept a standby that lags as most do. Its prohibitions are deleted. |
| The dial budget | Kept, with a deadline. Without it, 40,000 modeled agents dial each lagging voter 41,000 times a second at first and 8,000 later, instead of 2,000 and 1,000. The one run without it on real processes timed out on a host that stole eight cores, and shows nothing. |

## Costs

- **An overload of all masters now moves agents,** because the voters without weight are fresher at first. In the model they were then saturated as well, so acknowledgements took up to 4 s instead of milliseconds, and the client hedged each call about five times. The worst change from its submission stayed about equal, the backlog ended sooner, and there was no election.
- **A host that stays slow without a verdict** gets its agents back after each hold-down, and loses them again at a lag of about 1 s. Its backups cover most of that.
- **An agent whose own link is slow** can spend four moves on a transfer that would have taken over 4 s anyway. With three, a tester measured 0.6 to 0.9 s more.
- **A wide transaction can move agents,** if it takes over 0.6 s and another controller finishes it 0.3 s before their master. Before, a lead of 1.2 s moved none. That lead is what the rule acts on, so it cannot be restored.
- `holdfast_served_weight_ratio` is always 1. Agents of release 5 keep their rules 1, 3 and 4 until they are upgraded.

At Nalora's size on one machine of 32 cores, in ms. The first four rows are three alternating runs, and this code also had the other fixes of its release.

| Run | Release 5 | This code |
|---|---|---|
| `crash-leader`, fault p99 | 14.6; 11.4; 12.8 | 11.3; 10.9; 12.9 |
| `stalls`, p99 | 30.6; 28.1; 30.0 | 31.8; 29.8; 32.0 |
| `snapshot-storm`, fault p99 | 823; 810; 807 | 826; 880; 866 |
| `cold-start --link-rate 300`, p99 in the recovery | 444; 51; 283 | 1,069; 1,109; 554 |
| The same, once a waiting agent asks only one standby with a long queue | | 536; 590 |
| The site loss at 13,000 packets/s: late changes; worst; false failovers | 0; 3,291; 1, in an earlier run | 0; 3,256; 7 |
| Four masters run for 6% of the time and five voters without weight for 15%, for 12 s: late switches; worst | 3,680; 12,784 | 55; 10,219 |

The storm is about 6% slower, and I did not find the cause. In the last row every controller is starved. A small copy of it showed agents that left a lagging successor before their `Acquire` was applied, and then waited 6 s on the next. That wait now counts as lag. The run was not repeated.

### Tests that are weaker

| Test | Before | Now |
|---|---|---|
| The two saturations of all masters | No agent on a voter, and moves for a quarter of the agents | Two moves per agent, and none on a voter after the recovery. They also assert the 5 s. |
| The wide transaction, and the overload of all controllers | The master finishes 1.2 s after the first, or never | 250 ms after it |
| The shared saturation in the agents' model | No dial | None of a master, and the voters' budget |
| The fleet that spares the voters | 1,500 dials a second in every 4 s | One dial per agent in the first 8 s, then as before |

## What failed

- *Any controller with half the lag is fresher.* After a burst, the first to drain got 124 of 240 agents while it was still 3 s behind, and their switches waited for it. One that lags must now have a quarter.
- *All agents may dial the voters at once if the fleet is small.* The handshakes took all of the voters' simulated cores for 5 s. Those dials are now spread over at least 1.5 s.
- With both corrected, the model still took 9 s and did not recover. It had charged each hedged duplicate the work for all agents, although a duplicate reaches no switch. I corrected the model, and the row for release 5 is with that correction.
- *The median age of a controller's transfers is its queue.* A tester gave 21 agents slow links, and idle controllers then claimed a lag of 10 s, so nobody moved to them. Only the wait for a first turn counts now.
- *Three moves find a fast path.* With four slow paths of five, a tester measured 5.2 to 17.9 s, and agents that returned to a path which they had left. Each is now tried once, and judged sooner: 5.0 to 7.9 s. That is still a known issue. A probe large enough to show a path's rate would end it, and was not built.
- *Counting the wait for any dial as time in which that controller was fresher* moved agents after a wide transaction.

## Voters without weight

Their first dials now end within 2.5 s in any fleet, and later ones keep the budget. In the agents' model five voters then serve 40,000 agents within 5 s. That model has no cost for a handshake, and this was not run on real machines. The price is one wave of 3,200 connections a second on each voter, which its own limit on handshakes paces. An agent whose first voter lags still waits for the budget, and that remains a known issue.

## Tests

`TestLastingFaultsBreakNoPromise` in `testbed/convergence` runs whole clusters through pairs of lasting faults, and asserts only the promises. Release 5 fails 3 of its 15 seeds. This code passed 60, with a worst delay of 2.9 s. `lag_test.go` in `internal/agent` has the rule's cases, and `TestFullControllerAdmitsOnlyAgentsThatItIsFresherThan` the controller's side.
