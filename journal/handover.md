# Verdicts, rare heartbeats and early handover

## Problem

Each of 4,000 agents judged its master from one TCP connection. That cost 205,000 packets/s when idle, took 250 ms, and was wrong under loss: with 0.5%, 21 to 33 agents moved in 15 s, all for silence, because a 50 ms gap plus TCP's 200 ms timeout exceeds the timer. A degraded master that still sent heartbeats was never left.

## Design

[Architecture](../docs/internals/architecture.md#liveness) describes the result. [controller-selection.md](controller-selection.md) has since replaced the agent's penalties and read timers. The choices:

| Question | Choice | Why |
|---|---|---|
| Who gets an unsolicited message? | Only the standby agents of a master that starts or stops failing | 800 packets instead of 4,000. The others read the list in their master's next `Status`. |
| When are heartbeats rare? | At feature version 2, with three voters | "Every member has sent a probe" stays false while one is down, which is when the load matters. |
| What about a standby that fails with the master? | A gap timer that adapts to the stream, and only asks | A second standby costs 4,000 more connections. Asking moves nobody, so the timer can be short. |
| What does `--master-timeout` mean? | The first release's behavior, without verdicts | One setting keeps the promise of no move in a 150 ms stall. |
| How do receipts stay current? | 200 early heartbeats a second per controller | Only the highest receipt counts. Sending each version to every agent restores the old packet rate. |

## What the tests found

1. `Hello` first carried the consent to rare heartbeats. When detection began during a session, the master slowed down before the agent knew, and the agent left it as silent. The consent is now in `Probe`, after the agent has seen `detects_failures`.
2. A suspect that answered was first penalized like a lagging controller. With a wrong verdict against the only current controller, the agent went from one stale controller to the next and missed the 5 s bound. A suspect now ranks after the healthy controllers and before the penalized ones.
3. The 3 s abandonment counted wall time, so a long stall of the agent's host ended the session. All timers of a monitored session now count time in reads, at most 20 ms each.

## Early handover or deltas from the standby

Commit `e9b637b` has the other design: the standby serves under the old epoch without a commit, and the agent acquires an epoch about a second later. It does not keep the old session open. `744dc82` is the same tree with early handover. They ran alternately on an otherwise idle 32-core machine, two faults a run:

```sh
holdfast bench --profile nalora --scenario NAME --fault-count 2 --controller-flag=--hold-down=1s
```

| Scenario, ms | Design | Steady p99 | Fault p99 | Worst change | Verdict to median sweep | To last sweep |
|---|---|---|---|---|---|---|
| `crash-leader` | Early handover | 29 | 42; 29 | 116; 74 | 49; 47 | 105; 58 |
| | Old epoch | 30 | 36; 33 | 76; 98 | 28; 38 | 64; 87 |
| `pause-leader` | Early handover | 27 | 59; 62 | 130; 140 | 44; 45 | 66; 68 |
| | Old epoch | 27 | 69; 68 | 143; 147 | 37; 34 | 75; 69 |
| `pause-follower` | Early handover | 46 | 77; 90 | 173; 183 | 45; 49 | 96; 101 |
| | Old epoch | 29 | 61; 52 | 145; 139 | 31; 25 | 73; 63 |

The early handover's `pause-follower` run is not comparable: its CPUs waited 211 s for the host, against 4 to 34 s in the others. No run had a violation or a redundant write.

The old epoch saves the median agent 10 to 20 ms, but a wide change waits for the last one, and that is set by the subscriptions, which both designs need. It also takes two snapshots per agent, and lets two controllers serve one epoch, which weakens the check for a rolled-back cluster. Early handover stays.

## Where a handover's time goes

From timestamps added to the same runs, in ms after the verdict: the last agent has left at 10 to 24, a new leader exists at 5 to 15, and the last `Acquire` is applied at 38 to 53. A subscription takes 105 to 126 µs (median), or 23 to 34 ms per survivor. That is the roofline unless views are traversed in parallel.

| Finding | Change |
|---|---|
| After a crash the agents left over 50 ms, and the verdict came at 40. Linux closes a dead process's sockets from the highest descriptor down, and the peers' were the lowest. | `fastexit.CloseFirst`. The verdict now precedes 94% of the agents' resets, and the last agent leaves at 13 to 24 ms. The earlier figures are from a busy machine. |
| A snapshot whose `Acquire` committed first queued behind every later subscription. | It waits for its own. Not measured alone. |
| The subscriptions ended at 55 to 105 ms, twice their sum or more, because each queued for the hub's lock. | One goroutine makes them in slices of 3 ms. They then ended at 34 and 65 ms, in the `crash-leader` run below. That machine was busy and the run had loss, so the gain is not established. |

## Packets and loss

`nalora` with `--underlay`, one run each, at a high priority on a machine with a load of 70 to 400:

| Run | Result |
|---|---|
| `steady --rate 10` | 35,300 packets/s in all, of which 8,300 are replication and 1,600 the API |
| `partial-master --packet-loss 0.5` | No false failover. The worst change took 1.3 s. |
| `crash-leader --packet-loss 0.5 --fault-count 2 --controller-flag=--hold-down=1s` | No false failover under load. Fault p99 53 and 64 ms, against a steady p99 of 46. |

At `small`, 30 s of `soak` had 57 moves on a verdict and none false. With `--master-timeout 250ms` and `--failure-timeout 250ms` it had no move and no election.

## Left open

An agent whose master and standby fall silent together asks the others 140 ms later under load, 640 ms when idle, and needs 100 ms more for each silent one. After the loss of a site, those agents follow the rest by 200 to 300 ms.

In two cold starts of 4,000 agents on the busy machine, one agent each left a healthy master as silent, 3 to 4 s after its first snapshot and before the load began. The cause is not known.

## Thousands of agents to one controller

In `chaos --profile nalora --seed 4`, 2,000 agents moved to a controller that had 2,000 already. It served 520 a second, and was paused
before it had finished: 606 changes were late. With that many sessions, publishing and the sender hold the hub's lock most of the time. Every other
goroutine needed a turn of its own between them, and a handover needs about seven. A patch above 4 KiB also reserved a quarter of the bulk window while it waited.

`--non-voters 2 --voter-weight 0 --scenario site-partition --outage 3s` has the same move. One run each:

| Change | Last sweep, ms |
|---|---|
| None | 2,455 |
| One goroutine runs the waiting calls under one acquisition, for up to 1 ms | 1,091 |
| A short transfer also reserves only its own size | 959 |

That seed of `chaos` then had no violation. It also had none on `a384edc`, where the agents spread differently, so it does not separate the builds.
