# Saturation: masters that lag because of their own work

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
| | After | 41 to 46, within 2 s | 0 | 0 | About 0.3 s | It has all again 9 to 11 s after its recovery |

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

The rest follow a link that drops all probes and all reports for 60 ms, which no observer can tell from a stall.

At ten times Nalora the logs showed two more faults. With three of five voters left, each stall of one ended the others' majority, so the lost site "recovered" three times and was then called `flapping`. And 1,067 agents left on a false verdict, probably that on a master which stalled for 240 ms. A voter now keeps a silence that it has already observed, and the stay grows with the cluster. That has unit tests, and has not been measured at that size.

## Liveness rules that backups do not replace

I looked for rules to delete, and found none. A backup sends only when the master's *reports* are late, and it exists only from feature version 5, with UDP between the controllers.

| Rule | Still needed for |
|---|---|
| The gap timer, `silent`, and the idle notice that quiets it | A broken path between one agent and a master that reports in time |
| `stalled` and `late` | The same for large packets; a backup leaves large deltas to the master |
| `stale` | A backup's budget ends after 400 ms if several masters are late, and a verdict needs three voters |
| Frequent heartbeats | Agents of protocol 3, and clusters of fewer than three voters |

## Question for separate machines

On sixteen shared machines, is the median fleet machine's p99 within three times the floor's, and does a master whose host takes half of its cores now keep the 5 s without a false failover? One machine has no steal per controller, and no link that drops packets.
