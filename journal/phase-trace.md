# Measuring the phases, the floor and the parts of a run

Times are in ms, and a / b is p50 / p99. [where-the-time-goes.md](where-the-time-goes.md) has the results.

## The problem

The report had one latency per change. It could not say which stage to speed up. On shared hosts it measured the worst fleet machine: a probe that did nothing had nearly the same p99 as the product. A replay's p99 was the length of the agent outage that the replay itself injected. And a pooled p99 hid any tenant with under 1% of the changes.

## How the phases are recorded

Only the chosen option was built for the product. The others were rejected for the reason given, without a measurement.

| Option | Result |
|---|---|
| Timestamps that travel with the change | It changes the log's entries and the agent protocol, and a coalesced delta carries many changes. |
| A histogram per stage | It cannot say which stage made a given change slow, nor follow the path to the last switch. |
| Events in memory, served on request | The crashed leader's events are lost, and with them the whole steady window. |
| Events for a sample of the versions or of the time | The slowest 1% after a crash lie within about 50 ms, which such a sample mostly misses. The last switch is known only afterwards. |
| **Every event, in a memory-mapped file of fixed size** | Chosen. It survives SIGKILL, and each hook is one line. The driver samples afterwards. |

- An event costs 51 ns, and a hook 1.3 ns when no trace is started (`BenchmarkRecordSwitch`). At `nalora` a controller sends about 50,000 packets/s with two events each, which comes to under 1% of its CPU time.
- At full size, a controller used 1.78, 1.67 and 1.75 cores with the trace, and 1.77 and 1.75 without. The fleets used 11.3, 10.6 and 11.1, against 11.3 and 11.2. A third run without it lost half of its cores to the host. The cost is below the spread of these runs.
- The file is written in full when it is created. A store to a sparse mapping on a full tmpfs raises SIGBUS, and a container's `/dev/shm` often has 64 MiB.
- A full file stops recording, so a run of several minutes has phases only for its first minute or so. A ring would have only the last. A longer run would need the driver to drain it.
- The end of `send` is read after the system call for a whole batch. A packet early in the batch can be received before that, and then counts as `send` alone.
- A phase's activity is a fixed label. The trace does not separate a wait for a core from the work that follows it.

## Timers

The Go runtime waits in whole milliseconds when it is idle. That error counted as latency, because latency runs from the scheduled time. A timerfd wakes the same network poller on time. At 500 changes/s on three shared cores, alternately, with the same controller:

| The driver's timer | `send_delay_ms` in three runs | Driver's cores |
|---|---|---|
| The runtime's | 0.44 / 1.6; 0.42 / 1.9; 0.38 / 1.4 | 0.23 to 0.25 |
| A timerfd | 0.10 / 1.9; 0.09 / 1.9; 0.09 / 0.7 | 0.26, with the floor's probe |

The expectation that the p99 would fall too was wrong: on busy cores it is presumably the wait for a core, and it includes the wait for a predecessor with the same ordering key. The simulated round trip and sync delay had the same timers and now use a timerfd as well. So an earlier release is comparable only under the new driver, with `--binary`.

## The floor

The probe takes the earlier of two voters at each fleet, and changes the pair with each probe. One voter would charge the floor for stalls that a backup hides, and all five would assume five times the packets. It sends at most 50 probes a second, because its syncs share the controllers' disk. On one machine its roles are goroutines of the driver, so that it also works with an earlier `--binary`; there it shares the driver's scheduler and overstates the limit a little. It sends one packet per fleet, so it understates the limit of a wide change.

## Unreachable switches

A switch is left out for a change only if its agent was stopped or cut off at some time between the change's first attempt and its arrival there. Changes that are sent after the agent's return count, so a slow reconnection still shows in `recovery`. Agents that reach only a lagging controller count too, because that delay is the controllers'. Convergence, the 5 s bound and the check of `WaitForVersion` still cover every switch. The last of these shared its tally with the latency, and would silently have lost those switches; `TestWaitMustCoverAnUnreachableSwitch` guards it.
