# The packet limiter on starved hosts

This continues [packet-budget.md](packet-budget.md).

## Problem

In the [region](region.md) and at [ten times Nalora](ten-times-nalora.md), the slowest 1% of the changes waited for the packet budget. Most masters ran at a third to a tenth of their peak rate, and nearly none of them dropped a packet.

The samples were 500 ms apart, so eight masters on separate machines recorded every acknowledgement and adjustment, at 8,000 agents and 3,000 changes/s. Three of them had over 2.5 stolen cores.

| In the trace | Effect |
|---|---|
| The second percentile of an interval's round trips was 3 to 11 ms and the median 7 to 17, at 6,000 packets/s as at 35,000. The tolerance was 4 to 9 ms. | About every tenth interval was "congested", nearly always alone. Each lowered the rate, and restarted 20 intervals of slow growth. |
| A decrease started from the deltas' rate, but the pacer takes the charged packets from the same limit. | A decrease by a tenth cost the deltas up to half. |
| A constant 6,000 packets a second were charged while the rate was low. | The deltas had 6,000 at a floor of 12,000. |

The third row was a feedback loop. A slowed controller serves as no backup, and each of its standby agents then asked again twice a second, not once in three.

After a real overflow, the rate needed 1 to 2 s from its floor to the rate that the link had carried just before.

## Options

The replay gives the recorded round trips to the limiter, with a demand of 40,000 packets/s. It has no queue, so it shows only false decreases. The model is that of the package's tests.

| Change | Its own gain, or why not |
|---|---|
| Tolerate the mean spread within an interval, ignore a single delayed interval, and count the charged packets | Chosen. The five traces were limited for 48, 18, 16, 15 and 1% of the time, and now never. These three were measured together. |
| Ignore a single delayed interval on any network | A full link's mean queue rose from 5.2 to 8.1 ms. The rule now needs 2 ms of spread. |
| Count the difference between intervals as jitter | The limiter's own sawtooth fed it, and the queue rose to 12 ms. |
| Count a delay as jitter if it ended without a decrease | Chosen. Without it, stalls of up to 20 ms left 61% of the load, because the rate no longer reached the floor at which they become the baseline. With it, 99%. |
| Return to the rate that the link has carried, by steps that add at most 10 ms of queue | Chosen: 300 ms from the floor. A step too far halves the rate and the target. |
| Ignore all losses for 400 ms after a halving, since reports arrive with each session's next delta | When a link with a short queue fell to a tenth, 66% of the packets of the next 2 s were dropped, against 22%. |
| Date each loss, and ignore those from before a halving or a drained queue | Chosen: 29%. In a trace of the zone's return, such late reports had ended the recovery for 800 ms. |
| Agents back off their requests for a backup | Chosen: under 55 probes a minute and agent, not 240. On separate machines a master's answers fell from 6,500 a second to 1,500. |

On the model's starved host, the share of the load that is sent rose from 53% to over 99%.

## What it costs

- A full link of 9,000 to 30,000 packets/s has a mean queue of 4.4 to 11 ms, against 3.5 to 8.4. With a starved host it can reach 20 ms.
- Stalls of up to 30 ms leave 92% of the load, against all of it. Those of up to 8 and 12 ms leave all, against 89 and 95%.
- `TestSiteLossOnSimulatedPacketLimitedLinksDelaysNoChange` has a greatest age of 2.8 to 4.0 s in 21 runs, against 3.2 to 4.4 in 9.

## Both builds on the same machines

The full runs had other hosts than the earlier ones, so `764c2ca3` and `e8763360` alternated on one set of machines: six masters, 6,000 agents and 1,500 changes/s. Times are in ms.

| | Before | After |
|---|---|---|
| p99 at the median fleet | 42, 37, 40 | 36, 54, 31 |
| p99 overall | 103, 67, 52 | 66, 64, 113 |
| Most stolen cores of a master | 1.7, 3.2, 2.6 | 1.1, 2.0, 1.9 |
| Greatest slowdown | 1, 9.1, 6.1 | 1, 1, 1.5 |
| False failovers | 0, 0, 0 | 0, 0, 1,004 |

**They show no gain in latency.** These hosts were too quiet for the limiter to matter much, and the steal differed between the builds. The 1,004 are the agents of one master with a verdict of `slow_link` for 60 ms: among six masters, the agents stay for only 40. The [two full runs at ten times Nalora](ten-times-nalora.md#the-third-full-run) had about equal steal, and show the limiter's part.

## The site loss at 13,000 packets/s

Its fault p99 had risen from 959 to 2,499, and I expected the limiter to be the cause. It is not: two runs before these changes had 2,890 and 2,671, and three after them 2,791, 2,600 and 2,658.

In the last of those, 1,607 agents moved within a second of the cut, and 5 only 2 s later, to a voter. Every wide change waited for those. In the run before, those left on `silent`, so no verdict had reached them. I infer that their only standby was in the lost site, because an agent of a congested master dials no second one. That was not changed.

The last agent returned after 37 and 32 s before, and after 133, 47 and 51 s now. In the three runs with samples, 97% were back within about 20 s, and single agents followed while the returned masters' links were full. Whether the longer tail is chance was not settled.
