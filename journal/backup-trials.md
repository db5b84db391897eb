# Trials of the backups

An independent tester, a model that wrote none of the code, tried to break the [backups](passive-backups.md) on the real programs. It found no defect in them, and one in the benchmark's checker. All runs had five controllers and two cores of a loaded machine, so no latency counts here.

## Method

**Stalls.** A script sent SIGSTOP to one or two random controllers for 10 to 160 ms, waited up to 200 ms, and repeated that: 130 to 240 stalls a run. The controllers' counters show that backups sent deltas in each run at feature version 5. In the replays those had about 20 to 120% of the bytes of the masters' small deltas.

**Load.** 24 hypervisors, 37 tenants of 6 ports, and three of 300 to 20,000 ports, each with a self-referencing group. Moving single ports of the large ones made their views enter and leave switches, in [slices](sliced-views.md).

## Results

| Trial | Oracle | Result |
|---|---|---|
| `bench --scenario stalls --bulk-load churn` | The checker | No violation. |
| Five replays of 2,917 changes, with stalls and 72 agent restarts. In three, controllers also lagged, were isolated, paused or killed, or got an old disk. | The checker | All five failed: see below. |
| Seven more after that fix, four of them with the same workloads; one had no fault but the stalls | The checker | No violation in 8.8 million writes. |
| One replay with five agents on Open vSwitch | The checker | No violation. |
| `WaitForVersion`, also with `resources`, and `WaitForPort`, on a random controller, with stalls of up to 2.5 s: about 2,800 waits | The switch's listing, or its version and flow count, read at the return | None was early, and none timed out. Without the wait, the count showed an incomplete table in 57 of 60 reads of the largest view. |
| SIGKILL of an agent 150 ms into its master's stall, and a restart while all controllers were stopped: 16 times | Its flows and version before and after | Equal each time. Eight trials recorded the version during the stall, and it advanced in seven. |
| Rolling upgrade from b605e35 during stalls, with agents of both releases, then the raise to 5 | The waits, `verify`, the switches' counters | The raise was refused while old agents ran. No backup sent before it, and all five controllers did after it. |
| The busiest backup was killed, forced into a cluster of its own on the same addresses, and given 2,828 other changes | The waits; six switches' listings, read 25 times | None had a flow of the fork. `verify` refused to run, and named both clusters. |
| `bench --scenario chaos --seed 77 --rate 100`, twice | The checker | 27 late changes and one outage of 6.1 s while it shared the two cores with the run on Open vSwitch. No violation alone. |

In the trials with waits, a poll of the fleets every 50 ms saw no version or epoch decrease, no identical write and no rejected batch. No process crashed.

## The checker's false alarm

**Symptom.** `hv-9 deferred flows at version 527 that its active port or gateway in slot 12 needs`, together with one redundant write.

**Wrong guess.** A new port had taken the slot of another within one batch. A workload that tried this passed, and the port in the report had not changed.

**Cause.** The checker kept the partitions of a closed view under that view's ID. A restarted agent numbers its views from 1 again, so a new view inherited them.

**Fix.** Closing a view deletes them. **Test.** `TestReusedViewIDsAreNoViolation`.

## Not covered

- A fork under the same cluster ID. The forced quorum has another ID, so it does not exercise the history check. `TestBackupOnAForkedLog` does, in virtual time.
- A restart that keeps a half-written switch but not the saved input. The killed agent had an in-memory switch, which ended with it.
- Lost or reordered packets together with the stalls, and more than 100 agents.
- The listing of flows waits up to 1 s for slices, and so cannot show a wait that returns between two of them. Only the last two runs, with about 1,000 waits, also read the flow count.
