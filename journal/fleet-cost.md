# A fleet's cost per packet

## Problem

The fleets of `nalora` share the machine with the controllers. They took 11 cores for 220,000 datagrams a second, and [sending at once](send-at-once.md) raises that to 350,000. Each agent keeps its own socket, keys and tables, so every packet finds all of them cold, and no function dominates.

## Changes

| Change | Share of a fleet's profile before | Result |
|---|---|---|
| The reader writes a small delta itself, if the switch is in memory | 10% in the channel, the `select` and the wake-up | 1.79, 1.99 and 2.12 cores for 800 agents, against 2.16, 2.17 and 2.26, alternately. The latency did not change beyond the noise. |
| The file of write counts is overwritten, and no longer replaced every second | 7% | Under 1%. Each agent keeps one more descriptor. |

An agent of Open vSwitch keeps its writer, because such a write can block, and the reader must go on reading heartbeats. At full size the fleets now take 11.5 cores for 50% more packets, and 92 to 97 B per flow.

## What failed

Fewer threads save the scheduler's time, but a burst, a collection or a large delta then delays all agents of the process. Single runs at full size:

| Fleets; threads each | Cores | From sending to receiving, p50 / p99 in ms |
|---|---|---|
| 4; 8 (the default) | 11.4 | 0.6 / 13 |
| 4; 5 | 10.7 | 0.3 / 29 |
| 4; 4 | 10.1 | 0.8 / 61 |
| 12; 2 | 11.5 | 1.9 / 27 |
| 20; 1 | 11.3 | 5.5 / 41 |

## What is left

| Part | Share | Why it stays |
|---|---|---|
| Reading and decrypting | 25% | Go's poller needs a second read that finds nothing. |
| The scheduler | 17% | One wake-up per packet. |
| Verifying the delta | 16% | Cache misses. |
| Saving the input | 14% | It must precede the write. A mapped window saves the system call: see [tail-latency.md](tail-latency.md). |
| Writing the switch | 8% | |
| The selector and its timer | 7% | |
