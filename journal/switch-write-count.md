# Counting each switch write once

## Problem

`holdfast_switch_writes_total` is the operator's evidence that a failover rewrites nothing. A master added the growth between two probes of one session, so whatever a switch wrote after its last probe and before the next session's first was never counted. A paused fleet does nearly all its writes there: it resumes, applies the deltas in its sockets, and finds its sessions gone. 1,000 writes showed as 50. `TestSwitchWriteMetricEqualsTheSwitchesCounters` never reaches equality on the first release.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Export the switches' absolute counters from their masters | The sum falls and rises with each move, so it is no counter. |
| Every controller exports the cluster's total | Existing `sum()` queries would show five times the value. |
| The next session counts from the last probe that the agent sent | Loses the probes that never arrived. |
| It counts from the last probe that was echoed | Counts twice when the echo was lost, or a paused master reads the probe later. |
| Put the counter into `Acquire` | The old master keeps counting after that entry is proposed, and it needs feature version 2. |
| **The agent assigns writes to a controller process, cumulatively** | Chosen. |

No acknowledgement can settle whether the old master counted a probe. So the agent decides alone and never takes an assignment back. Every probe, on a standby connection too, repeats the total for that process, and the controller keeps the maximum. A lost report is made up at the next contact.

- `Welcome.process_id` resets the account when the controller restarts. Without it the new process would count the old total again.
- Only writes from before the last echoed nonce are assigned. Otherwise the resumed fleet would assign its writes to a master that died during the pause. This delays the metric by one or two probe intervals.
- The assignments are saved in the runtime directory before they are reported, because Open vSwitch's counters survive the agent.

## What is left

- What was assigned to a process as it crashed, at most about a second of writes, is lost with that process's counter.
- Writes assigned to a controller that the agent never contacts again stay uncounted if the last probe was lost.
