# Non-voters that reached only the leader stopped replicating

**Found by** an independent tester, a model.

**Symptom.** With their links to all members but the leader cut, four of six non-voters were not current for over 5 s, some for the whole observation.

**Cause.** The leader served at most two non-voters, whatever the others could reach.

**Fix.** The leader also serves a non-voter after four upstreams in a row were late or had no connection, or when it avoids every other. One delivery resets the count, so a congested upstream does not move its subscribers to the leader. The non-voter tries another upstream every 250 ms, and so leaves the leader when the links return.

**Cost.** In such a partition the leader sends one copy of the log for each of them. In the simulation, with 6 and 24 non-voters, the longest lag is 284 ms on silent links and 22 ms without connections.

**Tests.** `TestNonVotersThatReachOnlyTheLeaderKeepReplicating`, `TestLeaderServesMembersThatAvoidAllOthers`. `checkTree` exempts such members from the leader's limit.
