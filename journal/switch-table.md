# One table of the switches

## Problem

A wait, the status and port status each asked every master for all of its switches, and kept their own record of the answers. Their cost grew with the fleet, although most switches are simply current.

## Options

| Option | Result |
|---|---|
| Each master pushes the version of every switch once a second | Rejected. Under load nearly all versions change each second, so the cost still grows with the fleet. |
| Each master reports one floor for its current switches, and numbered changes for the others | Chosen. A quiet fleet costs one number per master. |
| A long poll to every master that is always open | Rejected. Each failover would be sent to all controllers, when they have the least CPU time to spare. |
| The changes travel with the report that controllers exchange each second, and a long poll is open only during a watch | Chosen. |

[The architecture](../docs/internals/architecture.md#the-table-of-the-switches) describes the result. A master of an earlier release is still polled for all of its switches.

## Measurements

`internal/testbed/callcost` starts real controllers and agents, and sums the CPU profile of the called controller and those of four masters. Each figure is one run on 5 cores of a loaded machine, in ms of CPU time as *called + masters*. The build before is `887f071`.

| | 400 hypervisors, before | after | 4,000, before | after |
|---|---|---|---|---|
| A write with a wait | 2.2 + 1.6 | 1.3 + 1.5 | 8.2 + 2.0 | 1.6 + 1.5 |
| Status | 2.6 + 2.6 | 3.2 + 3.0 | 8.6 + 14.1 | 2.1 + 4.6 |
| The status of one port | 1.6 + 1.9 | 1.6 + 0.3 | 2.8 + 10.0 | 1.3 + 0.3 |
| One second of a watch of all ports | 55 + 20 | 8 + 20 | 150 + 268 | 18 + about 0 |
| One idle second | 8 + 28 | 5 + 10 | 5 + 48 | 0 + 50 |

The profile has a resolution of 10 ms, so the last two rows are within noise below about 30 ms. **40,000 hypervisors were not measured:** their agents do not fit the machine. A first method, the difference of whole processes' CPU time, failed because the agents' heartbeats dwarf the calls.

The profile also showed that a wait with `only_resources` searched for all switches that its version affects, and then ignored them. Without that search it takes 1.56 ms, and with it 2.26 ms.

## Limits

- The status reads all switches while the feature version could be raised.
- The first query after a change of a hypervisor resource reads all hypervisors.
- The table replaced the port status tracker, the removals' confirmed versions and the final versions of ended sessions. A master's progress tracker, its epoch history and the receipts remain separate. The receipts count when no controller has a leader or a table. The other two date a lag for the master's own sessions, so their cost follows those and not the fleet, and they were left alone.
