# Epochs and handover

## Problem

P3: no switch applies a write from a superseded epoch. The hard case is a controller that is paused for 10 s and resumes with deltas in its socket buffers and unread Hellos.

## Options

| Option | Verdict |
|---|---|
| Leases: the leader assigns agents and waits for the old lease to expire | Needs bounded clock drift, and the wait alone exceeds the 100 ms target. |
| The leader reassigns agents when it suspects a controller | The old master can write between the commit and the moment the agent hears of it. A leader failure delays every handover by its detection. |
| The agent leaves first, then acquires a new epoch by compare-and-swap | Chosen. An epoch is superseded only after its agent has left it, with no clock involved. |

The epoch is the log index of the `Acquire`. A controller starts a session only from its apply loop, when it applies that entry, so the snapshot's version is at least the epoch. That makes a lagging master harmless without any check of its lag: refusing a `Hello` above `protocol.LagLimit` only saves time.

Each Hello has a random nonce in its `Acquire`. Without it, proposing again after an unknown outcome would fail its own comparison and cost the agent a round trip.

## When to leave

This was the first design. [controller-selection.md](controller-selection.md) has the current one, and [staging.md](staging.md#the-stage-outlives-its-session) says why the stage is now kept when a session ends.

The first sketch was "leave when the master has been silent for 250 ms". Thinking it through for a CPU-starved host showed a cascade: agents that are not scheduled see silence, leave, and their handshakes and snapshots starve the rest. Three rules replaced it.

1. Trouble starts a search. The agent leaves only after another controller has answered a probe that was sent after the trouble began.
2. Silence is measured to the *start* of the last read that timed out. Go reports an expired deadline even if data arrived meanwhile, so a read that merely ends late proves nothing.
3. Time spent on the agent's own backlog does not count against the echoed nonce.

Without a majority, all 4,000 agents search at once and nobody can serve. A search therefore ends at the first answer, and after two failures it repeats once a second.

## Evidence

`internal/testbed/simulation` runs the real agent and the real hub in virtual time: 2,000 schedules in 12 s on 32 cores. It passed on its first run, so it was checked by mutation on 100 schedules and the scenario tests:

| Mutation | Failed tests |
|---|---|
| No sweep of partitions that the snapshot does not mention | 9 |
| The stage is not discarded when a session ends | 11 |
| `Acquire` without the comparison | 2 of the 100 schedules |

Replay is not exact. With delays drawn from a per-connection generator, 48 of 60 seeds gave the same epochs at the same times twice. Deriving each delay from the seed and the virtual time raised that to 89 of 100, compared to the nanosecond. The rest is the Go scheduler's order within one instant. A single-threaded model would be exact, but would test a copy of the hub instead of the hub.
