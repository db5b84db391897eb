# Replicas could differ in silence

**Found by** an independent tester (a model), through two bugs that made a replay reject an acknowledged transaction.

**Symptom.** After a restart, a controller answered `Get` with a port's former address, while the others had the new one. It stayed `current` and `ready`, and served agents.

**Cause.** The controllers compared their logs, by term and digest, but nothing that they computed from them. Any bug of determinism was therefore silent and permanent.

**Fix.** [Comparing the replicas' states](../docs/internals/state-comparison.md) has the mechanism. These were the choices:

| Question | Chosen | Rejected |
|---|---|---|
| What to digest | The stored tables, as a sum that each write updates | A chain of outcomes. It needs a common start, so it cannot see replicas that differed before the upgrade. |
| Where to compare | In the reports of each second, and in each ReadIndex answer | In log entries, which needs a feature version and would miss the upgrade. With the reports alone, a replica that has caught up wrongly answers reads for up to a second. |
| How to recover | Replace the checkpoint, and keep the log | Set the directory aside and rejoin, as for a diverged log. That costs the vote, so it cannot repair a majority. The leader's checkpoint may also precede the difference, and the leader may be the one that differs. |
| Who is right | The record, then the controller that answered, then the majority | The majority alone. Two followers that miss a speculation outvote the controller that has acknowledged the transaction. |
| A difference at the upgrade | The minority stops and waits for an operator. The majority stops too if it lacks a write of the minority. | Always stopping both sides, which lets any one bad replica stop the cluster. Never stopping the majority, which was built first: with two of three controllers made to differ by `92ef98e`, they went on answering with the former address. |

An answer counts as evidence only if both states were equal just before it. Otherwise a replica that is already wrong could refute the majority by rejecting one request.

At first the record of a chosen state was written only periodically. A run on real processes killed the controller before that, and it stopped again. `resume` now syncs the record before it returns.

The upgraded controllers cannot be compared with those of `92ef98e`: it has no digest, and only an admin may read its backup.

**On real processes.** `92ef98e` was made to differ on one and on two of three controllers, which then wrote checkpoints. Both upgrades found the difference, and after `resume --state-of` all three answered with the acknowledged address within 1.5 s. The scenarios `chaos`, `power-loss`, `old-disk` and `rolling-restart`, two of them with large transactions, raised no alarm.

**Cost.** `BenchmarkApply` at 220,000 ports, on 3 cores of a machine with other load, three alternating runs of each:

| | Before | After | The digest's share of one CPU profile |
|---|---|---|---|
| CPU per transaction, batches of 1 | 15 to 27 µs | 16 to 26 µs | 0.4%, about 0.1 µs |
| CPU per transaction, batches of 500 | 17 to 30 µs | 19 to 29 µs | 0.9%, about 0.25 µs |
| CPU to load a checkpoint | 0.9 to 1.3 s | 1.2 to 1.6 s | 2%, about 30 ms |

The load hides the difference between the runs, and each share rests on 2 to 5 samples. A controller also holds 1.1 MiB more, and while its state changes it writes 33 bytes ten times a second and syncs them once a second.

**Tests.** The tests in `internal/controller/state_comparison_test.go` plant a difference without a hook: a recorded outcome in one controller's checkpoint makes it reject one request. They cover a leader, a follower, a non-voter, a minority that has answered, a replay, a catch-up, a single voter and directories without a record. `TestVerdictFollowsTheAnswers` has the rules. `TestReplayHasTheDigestOfTheReleaseThatExecutedTheLog` covers releases 2 to 5. Every test that uses `clustertest.Start` now fails if a controller logs a difference.
