# Zones, and an agent that loses its master and its standby

## Problem

When two of five voters went silent, the fault p99 was 317 ms at `nalora` and 710 to 738 ms at a low rate, against 44 to 71 for the leader alone. A verdict reaches an agent only through its standby. A quarter of the displaced agents had the other silent voter as their standby, and waited for their own gap timer: 100 ms under load and 600 ms when idle, then 40 ms for an answer, 100 ms for the standby, and a handshake.

## Options

| Option | Why, or why not |
|---|---|
| Zones alone | They cover the common cause, but only once an operator has set them, and not two unrelated faults. |
| A shorter gap timer | An idle master would have to send every agent a heartbeat each 20 ms: 200,000 packets/s, which [handover.md](handover.md) removed. |
| Any controller sends the verdict as a datagram | It knows neither the agent's address nor a key, and the agent would still need a handshake before its `Hello`. |
| **Zones and a second standby** | At most two of five voters are suspects, so one of three connections is always alive. With non-voters, three zones give the same. It costs one idle connection and one probe in 3 to 4 s per agent. |

## Design

- **Zones are an order, not a rule of the agent.** `RankControllers` takes the zones in turn, and the selector keeps its next two usable choices as before. First choices are unchanged, so setting a zone moves no agent, and earlier agents agree on the masters. The price: with zones of four controllers and one, the single one is the first standby of four fifths of the agents.
- **The zone is a replicated setting,** beside the weight. Health probes could have carried it without a feature version, but non-voters exchange none, and a controller that is down would have no zone.
- **A controller commits its flag once per start.** A loop that enforced it would let two processes of one name alternate for ever.

## Wrong guesses

- *Any standby that reports the verdict will do.* The two reports race, so half of the agents would take their third choice, and move again five seconds later. The agent now waits up to 10 ms for the first standby. A drain had the same race, between the answers to two probes: `TestAgentLeavesMonitoredMaster/stopping` found it.
- *The second standby's report names the dead first standby too.* Their last probes have different phases, so the two verdicts can be a tick apart, and only the master's is pushed.

## Measurements

In virtual time (`TestMonitoredMasterAndStandbyFallSilentTogether`), the agent has a new master within 100 ms at any load. The test's limits were 300 ms under load and 800 ms when idle.

`holdfast bench --scenario site-loss --outage 3s` at `small`, without zones or backups, seeds 1 to 3, in ms. Both builds ran at the same time on four cores of a busy machine, so the steady figures are high.

| Build | Steady p99 | Fault p99 | Worst change | Last sweep |
|---|---|---|---|---|
| `b605e35` | 62, 53, 35 | 229, 218, 204 | 309, 318, 296 | 338, 322, 301 |
| Two standbys, with the leader timeout and a faster sender | 60, 89, 45 | 89, 69, 62 | 152, 110, 82 | 105, 114, 86 |

The target is a p99 of 40, and was not shown. What remains is the verdict's 60 ms, up to 10 ms of waiting for the first standby, and the handover. It was not run at full size without backups, or with zones.
