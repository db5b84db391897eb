# Congestion collapse on a link that limits packets

## Problem

The run at ten times Nalora stopped all writes 10 s into a site loss, and its logs were lost ([window-series.md](window-series.md#run-4)).
Every earlier test on one machine had limited bytes. That network limits packets, and with such a limit one machine fails too:

```sh
holdfast bench --profile nalora --non-voters 5 --voter-weight 0 --scenario site-partition --link-rate 300 --packet-rate 20000
```

Three survivors then have 1,333 agents each. Their deltas need about five full packets per second each, so the link has room.
`a384edc` was unstable before the fault, and had not converged 65 s after it. At 13,000 packets/s, even with the first four
changes below, writes stopped and the term went from 2 to 18, as in the large run. **That the large run had the same causes is an
inference: it was not repeated.**

Sampling each controller's metrics, `nstat` and `tc -s` once a second showed five loops.

1. `holdfast_congestion_slowdown` was 1 while the link dropped half of all packets. The limiter's floor, one packet per session in 80 ms,
   was above the link's rate. Congestion therefore persisted at the floor, became the baseline, and the rate returned to its peak.
2. A session whose changes had waited 80 ms got a heartbeat with those changes, outside the limit. A failing controller also sent every
   session 25 heartbeats a second, and so did each open `Acquire`.
3. Deltas fill any link that limits them, so bulk got 300 KB/s. Over 1,000 sessions waited for it, for more than 20 s.
4. A controller's own deltas gave it a `slow_link` verdict. Its agents overloaded the next one, and so on, every few seconds.
5. Searching agents opened 2,400 connections and sent 4,000 probes a second to each voter. Voters without weight are last in every
   agent's order. By the backoff's arithmetic, 40,000 agents reach them together 5 to 6 s into a search, which fits the large run.

## Steps

Single runs, each with the changes above it, so a row's own gain is only the difference. The runs are bimodal: one verdict at the start of the load changes the outcome.

| Change | Packets/s | Convergence | Late changes | False failovers |
|---|---|---|---|---|
| None | 20,000 | None | 3,881 | 17,152 |
| A floor of 400 ms after an overflow or starved bulk; no heartbeat after 80 ms | 20,000 | 4.0 s | 2,007 | 4,126 |
| An overflow halves the rate | 20,000 | 13.0 s | 2,721 | 6,936 |
| No frequent heartbeats for a change of health | 20,000 | 14.1 s | 1,436 | 6,079 |
| A new baseline does not restore the peak; additive growth; an `Acquire` counts as queued | 20,000 | At once | 0 | 0 |
| One halving per loss episode | 13,000 | None; writes stopped, 16 terms | | |
| The agents' search budget | 13,000 | None; writes continued, 1 election | | |
| Fewer requests for a `Status`, without tail loss probes | 13,000 | None; at most 120 calls outstanding in the samples, against 5,700 | | |
| Rare heartbeats behind a long queue; no floor for waiting sessions | 13,000; 16,000; 20,000 | None; none; at once | 0 at 20,000 | 0 at 20,000 |
| The detector is told of a full link; deltas tolerate 10 ms of bulk's queue | 13,000; 16,000 | 16.3 s; 9.2 s | 3,512; 2,577 | 7,162; 6,300 |
| The rules against noise, below | 20,000 | At once | 0 | 0 |
| The second reader's corrections | 20,000 | 0.4 s | 65 | 4,511 |

With 10,000 agents (`--scale 2.5 --rate 3000 --non-voters 10 --packet-rate 25000`), `a384edc` did not converge and had 10,000 late changes.
Before the last two rows it converged in 9.8 s with 1,309. [docs/performance.md](../docs/performance.md#a-site-loss-on-links-that-limit-packets) has the final runs.

## Failures and wrong guesses

- **I suspected the clients' retries.** `majority-loss` at 20,000 changes/s drained 200,000 outstanding calls in 17 s, with one election.
- **My first floor sent a heartbeat every 80 ms** once a change had waited 400 ms, which was more than the deltas had been.
- **A low floor lets noise hold the rate down,** as it did in [the first limiter](egress-budget.md). In the model, stalls after an overload left 18% of the load.
  Ending the overload after 10 s fixed that, and gave a slow link a burst every 10 s, with a mean queue of up to 317 ms. The rate now stops
  rising after those 10 s. If the signals then end, they were the deltas'; if not, the rate reaches the floor and they become the baseline.
- **The model's loss had no variance.** With independent losses of 2% beside stalls, the second reader measured 11% of the load. An overload now needs twice the excess loss.
- **Health probes queued without limit.** Seed 20 of the [simulation](convergence.md) has links of 6.4 Mbit/s, of which probes take three quarters.
  Votes waited 7 s behind them, and no leader was elected. I took one converging run with fewer probes for a fix. The [sixth check](independent-check.md#sixth-check-overloaded-links) showed that it was none, and completed it.

## Costs, and what is left

| Noise, in the model | Share of the load sent before | Now |
|---|---|---|
| Stalls with 5% loss; with 10% | 96%; 95% | 75%; 53% |
| 30% loss | 100% | 6% |
| 50 ms of 50% loss in each second | 100% | 76% |
| A link at half of the load, and a stall every 700 ms | 49% | 31% |

A lower share means more coalescing and up to 400 ms of latency, not lost changes.

- **If only controllers without weight can serve, a large fleet misses the 5 s bound.** In the selector's model the slowest agent takes 3.5 s
  with 4,000 hypervisors, 8.2 s with 10,000 and 33 s with 40,000. It took at most 1 s without the budget, but that model's controllers never overload.
- A full link defers verdicts for a slow or lossy link by up to 10 s, and those for silence by 200 ms. On a voter it also defers that voter's votes on others.
- Replication has no priority on the link. A sudden load can still cause one verdict, and 30% of loss makes a controller look silent.
  A verdict during a site loss gives the rest more agents than their links carry, and changes are late until the site returns.
- An agent stays in a transfer queue that advances, even if its standby is idle.
- Seven of the limiter's rules can be reverted without failing a test of its model. Some were added for the runs above, and none was removed again to measure it alone.

## Verdicts and handshakes on overloaded links

The logs of the runs that still failed had two more loops.

1. While all survivors were overloaded, one of them got a verdict, mostly because TCP had delayed its padded probes. Nobody could take its agents.
   Each probe now says whether its sender's link is overloaded. While most of a group say so, a slow member gets no verdict, and a stalled one only after a second.
2. In the second after the loss, a survivor tried to send 36,000 TCP segments on a link for 13,000, and accepted 1,700 connections. The present agents lost
   their deltas, and dialed too. Handshakes now get as many packets as the deltas, and TCP gets no tail loss probes there.
   The second reader showed in a model that the listener's queue then grows to the agents' timeout, so that 158 of 1,500 handshakes succeed. It is now cut at 3 s.

Single runs with seed 2, each with the changes above it, on a build with [speed work that was left out](abandoned-speed-work.md). The first row at 15,000 also had two verdicts at the start of the load, which neither change prevents, so it overstates the second row's gain.

| Packets/s | Change | Convergence | Fault p99, ms | Late changes | False failovers |
|---|---|---|---|---|---|
| 15,000 | None | 11.2 s | 24,651 | 2,595 | 7,008 |
| | No move onto overloaded links | At once | 3,882 | 0 | 777 |
| | Paced handshakes, no tail loss probes | At once | 2,469 | 0 | 0 |
| 13,000 | None | 14.8 s | 28,648 | 3,530 | 5,870 |
| | No move onto overloaded links | 11.9 s | 25,958 | 3,210 | 4,161 |
| | Paced handshakes, no tail loss probes | 12.7 s | 26,573 | 2,353 | 4,571 |

**At 13,000 the survivors still do not recover until the site returns.** Replication and one cycle of deltas need about 85% of that link. What fills the rest is what the
controller does not limit: the kernel's SYN-ACKs and acknowledgements, and answers to agents that ask for a `Status`, 2,000 a second, each with all unacknowledged deltas.
A load that starts at once still causes a verdict within about 150 ms, before any limiter has noticed it.

Alternately on 32 idle cores, at 13,000 packets/s with seed 2:

| Commit | Violations | Convergence after the site's return, s |
|---|---|---|
| `7c16761` | 2,649; 3,026; 3,211 | 16.2; 18.1; 17.4 |
| `6331de7` | 454; 805; 1,324 | 13.4; 12.3; 10.4 |

Before these two changes, at 20,000 packets/s, the seeds 1, 2 and 3 had 0, 2 and 66 late changes (the worst 5,848 ms), and 595, 4,816 and 3,780 false failovers. Their fault-window p99 was 705, 4,732 and 5,384 ms, the longest time without a commit 63, 68 and 78 ms, and each had converged when the site returned.

## A small model, and three changes that did not help

`TestSiteLossOnSimulatedPacketLimitedLinksDelaysNoChange` runs three real voters and 200 agents in [virtual time](convergence.md), at 100 changes/s. The leader is cut off, and at that moment each link gets a packet limit. It differs from the large run: the voters serve the agents, and replication and probes take a larger share. With 600 agents a run took four minutes, because the runtime visits every goroutine at each step of its clock.

The figure is the greatest age, in seconds, of a submitted change that some switch lacked, sampled once a second for 16 s. Each number is one run.

| Change, while the link is overloaded | 1,800 packets/s | 1,650 | 1,500 |
|---|---|---|---|
| None | 8.9; 8.0 | 12.1; 8.0 | 16; 16 |
| A requested `Status` is sent as a datagram, not on TCP | 8.0; 7.0 | | 13.1 |
| A datagram path falls back to TCP only after 2 s | 6.1; 6.1 | | 11.1 |
| An agent asks a silent master only after its longest gap (at any load) | 8.1; 8.1 | | 16 |
| All three | 6.0; 9.1 | 15.0; 9.0 | 16 |

None meets the 5 s bound, so none was kept, and none was run at full size. At the test's 1,600 packets/s, 18 runs without a change had 7.1 to 16 s. In single runs whose limit fell gradually, the age stayed at 4.5 s or less down to 1,650, and reached 9.3 s at 1,500, so the test is close to the links' capacity.

In the one run that I traced, the sessions' TCP traffic filled the queue in the first seconds, and the voters' own traffic fell to a third. No write was acknowledged for 5 s, and voters suspected each other as silent, which moved agents again. The limiter governs only deltas, and learns of an overload only from their acknowledgements. A fix would need one packet budget for all that a controller sends, or priority for the voters' traffic on the link.
