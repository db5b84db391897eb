# Non-voters that reached only the leader stopped replicating

**Found by** an independent tester, a model.

**Symptom.** With their links to all members but the leader cut, four of six non-voters were not current for over 5 s, some for the whole observation.

**Cause.** The leader served at most two non-voters, whatever the others could reach.

**Fix.** A non-voter is *unserved* after four upstreams in a row were late or had no connection, or if it is behind and has none left. The leader gives its two subscriptions to those, the shortest log first, and each keeps its turn until it has caught up. One delivery from an upstream resets the count.

The first version served all of them at once. Its longest lag in the simulation was 284 ms, but it gave up the limit on the leader's copies, which a second reader rejected.

**Cost.** Between its turns a non-voter is not current. The longest lag in the simulation is 0.5 s with 6 such members and 1.1 s with 24. That needs reads of the real size: with the simulation's default of 8 entries for each read, 24 members fell behind without end. So will any number whose sum of log rates exceeds the rate of one catch-up.

**Tests.** `TestNonVotersThatReachOnlyTheLeaderKeepReplicating`, `TestLeaderServesUnservedMembersInTurns`.
