# Fault trials of the writer

A model that wrote none of the writer tested held writes, [slices](sliced-views.md) and the [background read-back](open-vswitch-read-back.md) on the real programs: three controllers, and an agent on Open vSwitch with the userspace datapath, on two loaded cores. It found two bugs and also wrote their fixes.

## Random trials

```sh
go test ./internal/testbed/ovscluster -run TestWriterSurvivesRandomFaults -v -writer-trials 200s -writer-seed 3
```

Three tenants of 3,500 ports each have two local machines, with the same addresses, which send a packet every 10 ms. A trial commits one to three transactions. These create or delete the local ports of two tenants, so that views enter and leave and slots are reused, and toggle a rule or a member of the third. A fault follows within 300 ms. An odd seed adds 2,000 megaflows, so that writes are held.

Seeds 3 and 4 ran 123 trials before the fixes, and none failed. In 87 slices were pending just before the fault, and 39 began with a restart of the agent, and so with a read-back.

| Fault | Trials |
|---|---|
| The agent is killed | 34 |
| The same, and it starts while all controllers are paused | 14 |
| Its master is killed | 18 |
| `ovs-vswitchd` is killed | 21 |
| A foreign flow is added | 13 |
| An interface gets a new OpenFlow port | 23 |

Each trial checks that:

- table 15 has every port when a wait or the ports' status succeeds, except after a kill of `ovs-vswitchd`, which an earlier report cannot know of;
- `verify` passes, no foreign flow remains, and the agent has counted no identical write;
- admitted traffic arrives, denied traffic has ended, and no packet has reached another tenant;
- in every third trial, an agent without its retained input causes no event in a flow monitor.

## Two bugs that the random trials missed

Both came from reading the code. A switch has a version from the first slice on, and only the agent's memory knew that slices were missing. In both cases the agent is killed during the slices, and the next one reports the version without the inactive ports. A wait then succeeded while table 15 had none of them.

| Condition | Cause | Early successes before; after the fix | Fix | Test |
|---|---|---|---|---|
| The retained input is lost | The session counted as swept before the snapshot was written | 4 of 4, by about 0.3 s; 0 of 8 | A process reports no version before its first successful write | `TestPortIsNotActiveBeforeARestartedAgentHasWrittenItsView` |
| One view leaves and one enters, and the unwritten deletes equal the unwritten adds | The flow count matched, so the agent resumed and left the difference to the background read-back | 4 of 4, by 1.0 to 2.5 s; 0 of 4 | The state file counts the pending views, and such a table is not resumed | `TestTableWithAPendingViewIsNotResumed` |

## Wrong guesses

- A wait might succeed while the agent is dead with pending slices, also after a controller's restart. It named the hypervisor as lagging in 6 of 6 trials.
- Foreign flows that make up for the missing slices might pass the count. The state file has the agent's own count, so the table is written whole.

## Not covered

- The kernel datapath, traffic between hypervisors, IPv6 and gateways.
- Identical writes are the agent's own count, except in the check with the flow monitor.
- Nothing confirms that a given fault hit a held write or a running read-back.
