# An agent that missed 8,192 elections was held as a fork

**Found by** an independent tester, a model.

**Symptom.** After 8,400 leader changes during its absence, an agent held its table with "the cluster's log has forked", although it had not.

**Cause.** The history table kept 16,384 segments. An older version had the ID 0, which differs from the switch's.

**Fix.** The table drops no segment. Taking an unknown ID for a match would have let a switch follow a real fork. The IDs themselves are unchanged, so releases agree on them. A cluster that has already dropped segments still needs `adopt` for such a switch.

**Cost.** 32 bytes per leadership, in memory and in each checkpoint, without a limit: 3 MiB after 100,000.

**Test.** `TestVersionKeepsItsIDAfterAnyNumberOfElections`, which replaces the test of the limit. The tester's run of 34 minutes was not repeated.
