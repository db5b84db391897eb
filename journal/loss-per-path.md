# Loss per path

## Problem

On sixteen machines, one fleet machine was starved of CPU time, and its sockets overflowed. Three losses within 10 s turned redundancy on for all sessions of a controller: 21 MB/s beside 24 MB/s of deltas. The same losses exceeded 3% of the packets, and the rate for all agents fell up to 17-fold. The limiter bounded each report to two losses, but that machine had a tenth of the sessions.

## Options

These were compared by reasoning, and the last was built.

| Option | Why not |
|---|---|
| A limiter per session | A session gives two samples a second. The controller's own link would be full for seconds before 800 limiters had each noticed. |
| Redundancy only per session | At 0.5% loss a session loses a packet every 2 s, or every few minutes at a low rate. The first loss of each would be repaired late, and a wide change meets one of them. |
| Count the sessions with losses | A machine with many agents looks like many independent receivers. |
| **Group the sessions by IP address, and attribute each loss** | Chosen. |

A loss counts for the link if enough paths have had one within 10 s, and if its path does not lose four times as much per session as the others. The second condition keeps a starved host out of the rate on a network that also has random loss. With a single address, as in a benchmark on one machine, every loss counts as before.

Any other loss affects its own path: its sessions repeat earlier messages, and their deltas are spaced. A tail loss probe takes queued changes along, so a session whose packets are not acknowledged still gets one every 20 ms.

Delay needed no change. The limiter reads the second percentile of all round trips, without the time in the agent's socket, and one host cannot raise that.

## Result

`paths_test.go` has 800 sessions at 100 packets a second, in a model. It was not run on separate machines.

| Losses | Other sessions |
|---|---|
| One of 2, 4, 10 or 800 hosts loses 80% | Full rate, no redundancy |
| The same with 10 hosts, and 0.5% on all others | Full rate, redundancy for the 0.5% |
| 0.5% on all paths | Redundancy within 200 ms |
| 40% on all paths | An overload within 200 ms |

It costs a lock and two stores per acknowledgement. At low rates of changes, random loss now turns on redundancy for all only once 33 hosts have had one; until then the first loss of a session is repaired after 60 ms and not 20.
