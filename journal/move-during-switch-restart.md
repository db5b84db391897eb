# A port that moved while `ovs-vswitchd` restarted lost its connections

**Found by** an independent tester, a model, on the kernel datapath, which keeps its entries in such a restart.

**Symptom.** The port's download stalled on its new hypervisor.

**Cause.** The agent forgot its ports with the OpenFlow connection, and released their zones. The first write of the next connection flushed the zone of the port that had left, and nothing had listed it.

**Fix.** The next connection inherits the ports, and their zones stay retained until it has read its view, as [after a restart of the agent](move-during-agent-restart.md). Lists that exist already are in the [runtime directory](restart-while-a-port-is-unbound.md).

**Test.** `TestFirstWriteOfANewConnectionKeepsTheZoneOfAMovedPort`.

**Cost.** None beyond that of a move.
