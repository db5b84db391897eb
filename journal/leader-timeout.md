# Replacing a silent leader before any verdict

## Problem

A leader that is descheduled stops every commit. With each controller stopped for 20 to 100 ms every 2 s, the acknowledgements' p99 was 66 to 73 ms. Most of those stalls end before the 60 ms of a verdict, and the recurring ones raise that timeout further. A verdict must be slow, because it moves 800 agents. An election takes 2 to 5 ms and moves none.

## Options

| Option | Result |
|---|---|
| A constant 15 ms since the leader's last message or probe (a prototype) | Acknowledgement p99 of 15 to 24 ms under stalls. Two false elections in 30 s beside large transactions, and nothing for slow disks, distance or a loaded host. |
| The verdict's adaptation, with a smaller constant | By calculation: its peak of all gaps would be 20 to 60 ms under those stalls, so it would never act where it is needed. |
| **A margin that follows only the short lateness** | Below |

## Design

[Failure detection](../docs/internals/failure-detection.md#leadership) has the rules. The choices:

- **Jitter is lateness up to 20 ms; more is a stall.** An election during a shorter delay gains nothing, so those delays set the margin. A loaded host has many of them and turns the timeout off. A host that is descheduled now and then has few.
- **The margin includes the election's duration.** That is the rule for renting or buying: wait as long as the alternative costs.
- **Silence is counted in steps of 1 ms.** The replica's clock omits only stalls above 10 ms of lateness. A stall of a whole machine of 15 ms can be 25 ms of silence with a timer that is 5 ms late, at every follower at once. A step counts as at most 2 ms.
- **An idle cluster waits for a verdict.** It has nothing to gain, and each leadership adds 32 bytes to the history table for good.
- **It starts off.** A new link is assumed to be jittery, so the margin reaches its minimum after about 5 s.
- **Elections back off by their own count,** which falls by one a second. If the load stalls whichever member leads, the cluster settles at about one election a second.

## Measurements

Simulated (`go test ./internal/consensus/replica -run FrozenLeader -v`), from the freeze to the next commit, with syncs of 0.5 ms: median 17 ms, worst of twelve 23 ms.

On one 32-core virtual machine at `nalora`, in ms:

| Run | Result |
|---|---|
| `stalls`, 30 s, six runs | 12 to 16 elections, none false. The timeout was mostly 20 to 25, and up to 46, or off, in a few samples. Acknowledgement p99 24, 26, 28, 30, 41 and 56; the last had 133 core-seconds of steal. `b605e35` had 65 to 73 under the same kind of stalls, with another sender and log. |
| `site-loss`, one run | The leader was given up after 19, a successor elected after 21, and the first entry committed after 24. |
| `steady`, and `steady --fairness --agent-fraction 0.3`, 15 s, two runs each | No election |

`small`, `steady`, 60 s on two cores beside 0, 2 and 6 intermittent busy loops: no election, one run each. Of five later runs with faults, in which two clusters shared four busy cores, one had an election that no injected fault explains. Its cause was not recorded.

## Open

- The agents of a frozen leader depend on their [backups](passive-backups.md) until the verdict.
- Under load the leader sends every millisecond, so a follower need not wait until a probe is due. That would save about 4 ms, and tolerate less jitter. It was not tried.
- Slow disks and long round trips were only simulated.
