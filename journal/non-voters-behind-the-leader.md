# Non-voters that reached only the leader stopped replicating

**Found by** an independent tester, a model.

**Symptom.** With their links to all members but the leader cut, four of six non-voters were not current for over 5 s, some for the whole observation.

**Cause.** The leader served at most two non-voters, whatever the others could reach.

**Fix.** A non-voter is *unserved* after four upstreams in a row were late or had no connection, or if it is behind and has none left. The leader gives its two subscriptions to those, the shortest log first, and each keeps its turn until it has caught up. One delivery from an upstream resets the count.

The first version served all of them at once. Its longest lag in the simulation was 284 ms, but it gave up the limit on the leader's copies, which a second reader rejected.

**Cost.** Between its turns a non-voter is not current. The longest lag in the simulation is 0.5 s with 6 such members and 1.1 s with 24. That needs reads of the real size: with the simulation's default of 8 entries for each read, 24 members fell behind without end. So will any number whose sum of log rates exceeds the rate of one catch-up.

**Second fix.** Such members were thus never current, although the leader sent each a whole copy of the log anyway. A non-voter that has heard from nobody but the leader for 1.5 s now leaves the tree, and Raft replicates to it directly, with the usual pacing of a catch-up. The first probe from a follower brings it back. Late upstreams alone do not have that effect, so the limit on the leader's copies still holds when followers are overloaded, and non-voters that reach each other still form a tree. With 24 members the lag is then below 100 ms. The cost is that the leader sends a large entry to all of them at once, as it does without cascading.

**Tests.** `TestManyNonVotersThatReachOnlyTheLeaderStayCurrent`, `TestNonVotersThatReachNoFollowerServeEachOther`, `TestNonVotersThatReachOnlyTheLeaderKeepReplicating`, `TestLeaderServesUnservedMembersInTurns`.
