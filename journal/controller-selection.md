# How an agent chooses and leaves a controller

## Problem

In `abd0186`, two goroutines decided this, with four search modes, penalties, a dial
limiter with a reserve, and two retry counters. Each rule was reasonable, and together they failed:

- With an MTU black hole towards six of nine controllers, some switches lacked a change after 40 s.
  An attempt took 1.1 s and a penalty 4 s, so the failed ones were back in front before the others were tried.
- A starting agent waited 2 s for each controller that was powered off.
- An agent whose master did not serve dialed without a limit, with up to four sockets per dial. One fleet of 625 agents had 19,808.
- It left a snapshot that had not begun after 2.5 s, so a controller could not queue them.
- Dial timeouts ended before the resolver tried its second name server, and no answer was reused.

## Design

One state machine without I/O or clock (`selector.go`, `search.go`, `master.go`). [Limits](../docs/limits.md#agents) has its values.

| Question | Choice | Rejected |
|---|---|---|
| Order of attempts | Untried in this outage first, then the least recent. Attempts expire only under a healthy master. | A longer penalty fails again with more controllers. |
| Backoff | The outage's age divided by 8 | A counter per kind of retry, each with its own rule for a reset. |
| Bound | Three contacts, of which the oldest unanswered keeps its 5 s | If the oldest is evicted, no handshake ends on a controller whose queue is longer than the rotation. |
| A lagging controller | Stays connected and is probed | Redialing costs a handshake, just when there is no majority. |
| Stalls of the own host | The clock omits a timer's lateness | Each timeout had counted time spent in reads, in its own way. |
| Who runs it | The goroutine that has the event, under a mutex | A goroutine of its own would wake once per delta. |
| Finding a black hole | 500 ms of silence after the `Hello` | A padded probe would be faster, but needs a new controller and 9 KB per probe. Not built. |

## Each change's gain

The first three rows are simulated, with real agents and hubs in virtual time (`internal/testbed/simulation/search_test.go`).

| Case | Before | After | From |
|---|---|---|---|
| Black hole towards the first six of nine | Not within 5 s | 4.1 s, and about 2.1 s in later rounds | The order, and the 500 ms |
| The first six of nine are powered off | Over 1 s (2 s each) | Under 1 s | The next dial follows an unconnected one after 100 ms |
| A partition of 20 s | 4 or more dials at once, of 4 sockets | 3 dials of 2 sockets; back within 100 ms once a dial passes | The bound |
| A silent first name server, `holdfast status` | Fails after 2 s | Answers after 5 s | The lookup precedes the probe's timeout |
| The same, a starting agent (one run) | 7 s | 6 s | The lookup outlives its dial |

8,000 seeded schedules of six kinds of fault, on 1 to 9 modeled controllers, each ended with a
served agent within 5 s of a majority's return. The test suite runs 300 of them.

Alone, it does not shorten a recovery on a limited link: `agent-partition --scale 0.25 --link-rate 100`
took 11.5 s on a busy machine, against 11.2, while the controllers still sent all snapshots at once.
It is what lets them queue.

The files for selection and sessions went from 1,618 to about 1,560 lines, and from 46 to 24 numeric constants.

## Wrong guesses

- *The black-hole test passes.* Its hole dropped reads above 1,400 bytes, and there were none. I noticed
  only because the previous agent passed too. With a real hole, the new agent failed in the fourth round: it returned
  to a bad controller with a snapshot of 87 bytes, which cleared that controller's record, and
  timeouts had doubled for the others. A record now lasts until a session outlasts the hold-down, and timeouts grow only with whole rounds.
- *A fixed minimum rate is safe.* If every path is slower, the agent moves forever. The rate now halves with each slow transfer.
- *An agent that is handling a read is busy, so its master is not at fault.* Each heartbeat then counted as
  progress, and a master that never committed the `Hello` was never left.

## A last resort during a recovery

Of five runs of `chaos --scale 0.25` on eight cores of a busy machine, two had changes up to 0.7 s past the 5 s bound. In both,
all agents returned from a partition while two controllers were restarting and a fifth of the switches were empty. A fifth to a third of the agents
took a restarting controller as a last resort, and needed up to 4 s to leave it. By reading, they waited for a controller that was current
within 100 ms, whereas an agent without a master accepts 500 ms. Both now accept the same. The model shows the gain; these runs were
limited by the CPU too. The next three had no late change, which is too few to prove it.

## Left open

An agent behind a black hole still returns to its preferred controller every 32 s, and the next large delta is then 2 s late.
