# A returned port lost the connections with a new owner in its next move

**Found by** an independent tester, a model.

**Symptom.** While a port was unbound, its peer's port was created again. The guest used its 40 UDP sockets after its return, and moved 0.5 s later. The peer then reached only 12 to 15 of them.

**Cause.** The agent merges the entries that it has not [installed](returning-port.md) yet with those of the new zone, and preferred the earlier one of each tuple. That had the former owner, so the receiver dropped it, and the live one was never sent.

**Fix.** Two entries are the same connection only if their owners are equal too. Otherwise both are sent, and the receiver's filter decides.

**Test.** `TestMergeKeepsTheConnectionOfANewOwner`.

**Cost.** One more entry in the transfer for each such tuple.
