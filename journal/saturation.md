# Saturation: masters that lag because of their own work

[One rule for late agents](late-agents.md) has since replaced the shedding and the transfers.

## Problem

Two faults had one cause: an agent judged its master by staleness alone, and took any controller that looked better.

- **All masters lag.** In the [region's runs](region.md#separate-machines) a burst put them seconds behind. The agents left for the next master and for the voters without weight. The work followed them, handshakes and snapshots added to it, the voters lost their leader, and nothing recovered.
- **One master lags.** A master whose host took half of its cores got no verdict, because its own load explained the delay. One change took [6.9 s](passive-backups.md#sixteen-machines). When the verdict came, it moved all agents at once.

## Reproduction

`testbed/convergence` had no cost for computation. Each controller there can now have two cores with a FIFO run queue, which its apply loop, handshakes, writes to agents and reads from peers wait for. The costs are scaled so that 60 agents and 20 changes/s keep the apply loop busy for half of the time, as 1,333 agents and 6,000 changes/s did. The model shows the feedback loops, and predicts no latency.

Three voters without weight, four masters and 240 agents. One run of each; "before" has only the model.

| Case | | Moves | Most agents on a voter | Elections | Longest delay | At the end |
|---|---|---|---|---|---|---|
| All are 8 times slower for 6 s | Before | 480 | 111 | 1 | 6.3 s | Three masters have 124, 100 and 16, one none |
| | After | 12 to 18 | 0 | 0 | 4.4 s | Drained 6 s later |
| 4 times slower for 6 s, and a master is cut off | Before | 102 | 36 | 0 | 7.4 s and rising | Not recovered after 8 s |
| | After | 61 to 80, for 61 lost | 0 | 0 | 4.5 s | Drained 6 s later |
| One master is 4 times slower | Before | All 61, after 3 s | 0 | 0 | 1.25 s | |
| | After | 41 to 56, within 3 s | 0 | 0 | About 0.3 s | It has all again 9 to 12 s after its recovery |

## Options

| Option | Result |
|---|---|
| Longer timeouts in the agent | Not built. Any timeout is shorter than some burst, and a stuck master must be left within the 5 s. |
| The agent compares the lags of its master and its standbys | Not built. All agents decide on the same stale figure, and move together. |
| **The successor admits each move** | Chosen. It knows its own lag, and the rate is low enough for that to end the moves. Returns had such a handshake already. |
| A replicated weight for a slow master | Not built. It needs commits just when they are slow, and changes every agent's ranking. |
| **The master sheds by a hash** | Chosen. The same agents leave each time, and the share needs no count. It falls while the lag does not, so it ends near what the master can serve. |

The progress reports of the backups carry each master's lag to every controller. That tells a shared saturation from a single one, and feeds admission.

## What it costs

**Voters that could have helped stay idle.** If only the masters are slowed and the voters keep their speed, the earlier rules end the delay after 3.3 s, by moving all 240 agents to the voters and back. The new ones wait for the masters, 4.3 s in that case. In a burst an agent costs a voter as much as a master, and five voters cannot replace fifteen masters. Voters therefore take agents under a shared saturation only if they outnumber the masters.

## Wrong guesses

- *A master that publishes nothing for 2 s is stuck.* Once waiting batches merged, that held for all masters together, and the collapse was back: 454 moves. A master is now stuck only while most others are not saturated.
- *The lag's slope over 250 ms shows whether it drains.* It falls in steps, one for each batch, so the master that drained last shed a quarter of its agents. The lag is now compared with a slowly falling maximum.
- *Any lag of 100 ms above three times the median is a slow host.* At a region's size each master's limiter dipped for about a second now and then, and each dip moved hundreds of agents. Five masters shed nearly all of theirs during the cold start. A lag of the sender alone must now last 1.5 s, and arrivals excuse any lag.
- *Then every lag may wait 1.5 s.* A starved apply loop passed the agents' own limit of 2 s before it had shed enough, and lost all of them.
- *Doubling the time to regain a share is enough.* At ten times Nalora a host with 3 to 4 stolen cores got agents back four times in 50 s. It is now four times as long.
- *A return needs the same spare capacity as a transfer.* On links that limit packets every master is congested, so in one simulation a returned one stayed at 52 of its 70 agents for over 5 s. It now takes them while it lags no more than the median master. That simulation is no test, because in another run the earlier rule also reached 63.
- *A shed agent may go to any controller with room.* Some went to the voters, and left them again.

## Verdicts at a sudden load

The site loss at 13,000 packets/s had [1,493 false failovers](packet-budget.md#at-full-size). `TestSuddenLoadOnPacketLimitedLinksMovesFewAgents` shows the cause: 90 ms after the load starts, two masters are `silent`, because their probes wait behind lost segments, and no limiter has noticed yet. Moves of 240 agents in 5 s:

| Change | Moves |
|---|---|
| None | 121 |
| A non-voter whose reports show new versions is not silent, and its other faults must last 400 ms | 6 to 9. Rejected: a lossy link or an MTU black hole then took 500 ms to detect, instead of 150. |
| Instead, no verdict while its reports show an overflow | 76 to 136. The limiter sees the overflow after the verdict. |
| Both kinds of evidence, for a second | 1 to 16 |
| Also: an agent stays with a congested master that delivers, and a congested controller admits no transfer | 1 to 3 |

The rest follow a link that drops all probes and all reports for 60 ms, which no observer can tell from a stall. That recurs whenever a limiter at its peak rate meets a full link: in one simulation, a master that had just taken its agents back lost 34 of 70 that way.

At ten times Nalora the logs showed two more faults. With three of five voters left, each stall of one ended the others' majority, so the lost site "recovered" three times and was then called `flapping`. And 1,067 agents left on a false verdict, probably that on a master which stalled for 240 ms. A voter now keeps a silence that it has already observed, and the stay grows with the cluster. That has unit tests, and has not been measured at that size.

## Liveness rules that backups do not replace

I looked for rules to delete, and found none. A backup sends only when the master's *reports* are late, and it exists only from feature version 5, with UDP between the controllers.

| Rule | Still needed for |
|---|---|
| The gap timer, `silent`, and the idle notice that quiets it | A broken path between one agent and a master that reports in time |
| `stalled` and `late` | The same for large packets; a backup leaves large deltas to the master |
| `stale` | A backup's budget ends after 400 ms if several masters are late, and a verdict needs three voters |
| Frequent heartbeats | Agents of protocol 3, and clusters of fewer than three voters |

## At full size

Single runs on one 32-core machine, in ms. Steal is in cores. The first five rows precede the changes to the server's lock.

| Run | Steady p50 / p99 | Fault p99; worst | False failovers | Steal |
|---|---|---|---|---|
| `pause-follower` | 6.9 / 22.3 | 21.5; 36 | 0 | 0.5 |
| `site-loss --outage 2s` | 7.9 / 17.8 | 50.5; 213 | 0 | 1.0 |
| The same with `--rate 100` | 2.9 / 8.1 | 12.5; 29 | 0 | 0.04 |
| `stalls`; no agent moved | 6.5 / 30.8 | | 0 | 0.4 |
| `starved-master` | 4.7 / 11.7 | 17.3; 30 | 0 | 0.05 |
| `site-loss --outage 2s` | 5.4 / 12.7 | 29.8; 174 | 0 | 0.2 |
| `steady`, with backups; without | 6.0 / 14.3; 4.8 / 10.8 | | 0 | 0.4; 0.06 |
| `--fairness --agent-fraction 0.2`, with backups; without | 3.9 / 402; 3.9 / 399 | | 0 | 0.03 |
| `--profile region --scale 0.05 --scenario zone-loss` | 6.9 / 12.9 | 16.1; 35 | 0 | 0.3 |
| The site loss at 13,000 packets/s | 255 / 949 | 9,379; 10,200 | 0 | 3.0 |

- **A follower's pause adds nothing to the steady p99,** which is what misses the 15.
- **The quiet pair does not rank backups,** because its steal differs sixfold. It does not show that they cost nothing.
- **The zone's switches were current 618 after its return,** with no late change. That second is the only disturbance: each later one has a p99 of at most 25, through the leader's crash and all returns. The earlier 173 late changes were on five loaded cores, so the two runs do not compare.
- **The packet-limited run had three late changes, from two of my rules.** An agent waited 10 s instead of 3 for a silent master that had been saturated, and three agents missed the verdict. And no agent dialed while most masters were saturated, so the site got none back for the remaining 64 s. A silence now counts as a backlog only if a standby answers without a verdict, and an agent always dials a controller that it prefers. Both have tests in the agents' model. I inferred the causes from the figures and the code, not from the agents' logs.
- **With those fixed, at `c49ceebe`,** and 1.5 stolen cores: no late change, a steady p99 of 1,035, a fault p99 of 2,499 and a worst change of 3,266. Four agents left a voter without weight, which counts as false, and the masters were balanced again after 36 s. The fault p99 is worse than the 959 of the [earlier run](packet-budget.md#at-full-size). [The agents' logs](packet-limiter-noise.md#the-site-loss-at-13000-packetss) later showed a few agents that had missed the verdict.

## Sixteen machines

The question was whether the median fleet machine's p99 is within three times the floor's, without a false failover. One machine has no steal per controller, and no link that drops packets. One run each on the same machines, with two crashes of the leader in 55 s:

| Backups | Median fleet: steady p99; its floor | Fault p99; its floor | Most stolen cores of a controller | Its limiter's slowdown |
|---|---|---|---|---|
| On | 31.4; 11.0 | 52; 10.8 | 1.2 | 14 |
| Off | 109; 22.8 | 71; 31.4 | 1.2 | 9 |

The steady ratio is 2.9 with backups and 4.8 without, and that of the fault window 4.8 and 2.3. The floors differ twofold, so one pair ranks nothing. No master shed an agent. A controller used 2.6 to 3.2 of its 8 cores. The overall p99 of 178 was one fleet with 2.8 stolen cores: all of the slowest 1% waited there, in `receive`. The report has no phases for the median fleet, so the cause of its fault p99 is not known.
