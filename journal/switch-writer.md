# The agent's reader and writer

## Problem

One goroutine read each delta, encoded it again to save it, and wrote it as a bundle of its own.

- Open vSwitch takes about 80,000 writes a second. A rule that names a group of 10,000 ports, added and deleted
  40 times a second, asks for 400,000, and other tenants waited behind that without bound.
- During a write of 250 ms nothing acknowledged datagrams, so the session fell back to TCP.
- Saving allocated 1,896 B for three entries. A fleet collected garbage about eight times as often, and that set its p99.

## Design

The reader verifies, saves and appends the change to a backlog. A writer takes the whole backlog.

| Question | Choice | Rejected |
|---|---|---|
| Summing changes | Append them. Sort and cancel equal pairs when taken, or when the lists have tripled. | A hash table allocates as it grows, and costs the usual single change too. |
| Where | After verification, on the input's changes | Staging unverified deltas would stop verification during a write. |
| In-memory switches | The same two goroutines | An inline write would be cheaper in a fleet, but is not what production runs. |
| A backlog at a handover | Written before the next `Hello` | Merged with the next snapshot, it would wait for a controller. |
| Saving a delta | The received frames, from a pooled buffer | Snapshots are still encoded: their frames may depend on an earlier session. |

The file's format is unchanged. Tests load every prefix of one, and the files of both releases.

## The net difference

One agent on Open vSwitch (netdev), on a shared machine, 10 s and one run each:
`go test ./internal/testbed/ovscluster -run FloodOfOneTenant -flood-duration 10s -v`.

| Flood | Another tenant's worst delay, `abd0186` | Now |
|---|---|---|
| A rule with a group of 10,000 ports, 40/s | 7.0 s | 235 ms |
| A port of such a network moves, 40/s | 7.1 s | 525 ms |
| Such a network joins and leaves a router, 40/s | 5.3 s | 514 ms |
| 16 local ports, 1,000/s | 27 ms | 26 ms |

What remains is the bundle in flight and the next. The last row does not reproduce the delay that was seen
with local ports, so the gain of reading two partitions instead of the whole input is not measured.

`holdfast_stale_agents` had shown 0 meanwhile. The controller tracked one sent version at a time, and started
its 5 s again whenever the switch reached that one. It now keeps a sample for each second.

## No allocation, and the handoff

`holdfast bench --profile nalora --scenario crash-leader --controller-flag=--hold-down=1s --duration 22s`,
alternately on a quiet 32-core machine. Both builds are `f3f34ed`, the first with the previous package `agent`.

| | Previous agent | New agent |
|---|---|---|
| Steady p99, ms | 53.7, 30.7, 30.7 | 23.1, 26.3, 20.0 |
| Fault p99, ms | 59.4, 41.7, 37.4 | 42.8, 24.7, 29.2 |
| Last agent moved, ms | 85, 64, 78 | 95, 60, 51 |
| Fleet, cores | 10.9, 11.5, 11.7 | 11.3, 11.7, 12.0 |
| Fleet, GiB | 12.1, 12.0, 11.9 | 11.3, 11.2, 11.3 |

The first pair waited 121 and 70 s for the host's CPUs, and the others 4 to 33 s. No run had a violation or a redundant write.

This measures the [selector](controller-selection.md), the writer and the saving together. A prototype of the saving alone had
given 17 to 19 ms against 26 to 32, so that is probably the whole gain, and the second goroutine costs about 2 to 4% of
the fleet's CPU beyond it. **The gain is mostly an effect of many agents in one process:** their
garbage is collected together, and a wide change waits for the slowest fleet. A real hypervisor's single agent has a small heap, and gains little.

The allocation test found a second source: the stage's tables allocated whenever a delta had
two blocks for one partition. Up to 24 entries, they now grow within their old memory. An input that grows still allocates.
