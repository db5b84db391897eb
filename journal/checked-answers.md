# Commands that check what they claim

## Safe to stop

`status --safe-to-stop` counted the ready voters. Readiness needs only small packets to and from the leader, and no local disk. With three voters it therefore approved a stop, and the quorum ended, when one follower had an MTU black hole, when the two followers could not reach each other, or when one had a stalled disk.

| Option | Result |
|---|---|
| Also exclude suspects | It covers the black hole. A fault of one link gives no verdict by design, and verdicts are limited to a minority. |
| Commit a large entry without the candidate | The only real proof, but a reader's status call would write to the log and move the leadership. |
| Exclude suspects, and have each voter report its links from the probes (chosen) | No new traffic. A link counts only if a full-size probe passed in each direction within about 280 ms and a round trip. |

The remaining voters must contain a majority in which all reach each other. One voter that reaches a majority is not enough: it cannot be elected while a neighbor has a longer log, and that neighbor may reach no majority. A link between two controllers of `abd0186` is assumed to work, or the first step of a rolling upgrade would never be safe.

## Other commands

| Command | Finding |
|---|---|
| `member remove` | The leader checked only its own links, with small packets. It now uses the same check, and is refused only if it would end a working quorum: without one, a removal may be the repair. |
| `drain` | It waits for the controller's own report of no sessions, and for another leader. Its help omitted that it keeps a leadership that no other voter can take. |
| `member promote`, `replace` | They wait for the membership entry, which follows the catch-up. Unchanged. |
| `backup` | It reads after a barrier, and replaces the file only after the stream's success and a sync. Unchanged. |
| `apply --wait`, `verify` | They use the agents' own reports, at a version after a barrier, and fail for a held, duplicate or degraded switch. Unchanged. A port without an interface counts as live, because it may precede its VM. |

These were reviewed by reading. Only the removal has a new test.

## Raising the feature version

The raise checked releases only. Feature version 2 sends tunnel packets from `tunnel_ip`, so a host behind 1:1 NAT lost all tunnel traffic after `status` and the dry run had approved, with no way back but a restore.

Agents now answer a query with the problems that their hosts would have at the new version and do not have at the active one. A view at version 1 lacks the host's own address, so the query carries it. Reporting this in every probe instead would have needed that address in the view, and a raise would have used an old result.

| Host | Decision | Why |
|---|---|---|
| It has a new problem | Refused, with no override | Correct the host, or stop its agent and accept it as unchecked. |
| Its agent is down, of `abd0186`, or cannot examine its switch | Refused unless `--allow-unchecked` | A warning would come with the irreversible step. A large fleet always has some hosts down, so there must be an override. |
| It has never had an agent | Accepted | It has no traffic to lose. |

`status` must answer promptly and is polled, so it reuses a check for ten times that check's duration, at most 30 s. The raise always runs its own.

## Three tests that had lost their power

| Test | Why it passed | Now | Planted defect, on 2 cores |
|---|---|---|---|
| Concurrent transactions at a quota, at feature version 1 | Fair admission serialized one tenant's transactions. | Each caller is charged to another tenant, and syncs take 300 ms. | The gate is released before the commit: 6 of 6 runs fail, and 6 of 6 on 32 cores. |
| Faults between an upload and its commit | Fixed delays, a lighter load below 8 cores, and no check that a fault hit | The same load everywhere. Each fault waits for `holdfast_pending_uploads`, and all five must hit. | A commit ends the oldest upload, which differs only after an abandoned one: 3 of 3 runs fail, one for each load below. No transaction is uploaded: 0 of 5 hits, in one run. |
| A majority of disks that are known to be old | The case was removed when its expectation proved wrong. | It requires refusals for 6 s, although every member runs, and then a forced quorum. It runs by default. | A disk that the runtime record shows to be old counts as rebooted: 1,275 answers without a majority, in one run. |

Once every fault hit, five controllers executed each large transaction twice, and the unmodified product missed the 5 s bound on two cores of a machine with a load average of 35 to 70. With 10,000 ports every 2 s, 1 of 3 runs had late changes; every 5 s, 1 of 4. With 5,000 ports every 5 s, which the test now uses on every machine, the worst change of two runs took 3.1 s. That is lighter than the former load on 8 cores or more.

The upload test does not detect two other planted defects. An abandoned upload that never releases its tenants passed, and a commit that skips deduplication showed no violation of its own: the workload's large transactions are idempotent puts to tenants with no other changes.
