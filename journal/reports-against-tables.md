# Reports of success against the switches' tables

`TestSwitchesAgreeWheneverAWaitSucceeds` [covers the waits](repeated-wait.md). `TestSwitchesAgreeWheneverVerifyTraceOrPortStatusSucceeds` covers the other reports, with real processes and in-memory switches.

Each round pauses half of the agents, applies seeded transactions until one has the round's resource kind, and asks three times: at once, again (in some rounds after the controller was killed and restarted), and while the agents return.

| Report | The switch's actual table must be the desired one of |
|---|---|
| `verify` lists no difference | The current version |
| `trace` has any verdict but `unknown` | The current version, on every switch of the path |
| A port is `active` in `Get`, `List`, `WaitForPort`, `WatchPortStatus` or `Trace` | The port's version or a later one |

It found no bug. These were planted, one at a time, and both seeds failed for each:

| Planted bug | First failure, for seeds 0 and 1 |
|---|---|
| `verify` ignores that an agent could not be asked | Rounds 6 and 1 |
| `trace` confirms a drop on a switch that lacks the version | Round 0 |
| `trace` confirms a delivery on such a switch | Rounds 0 and 1 |
| A port's status ignores the switch's version | Round 0 |
| A port without an agent is `active` | Round 1, after the restart |

**Not covered.** A table that differs from what its own agent has written, a restarted agent, and masters other than the called controller.
