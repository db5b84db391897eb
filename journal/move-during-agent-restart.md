# A port that moved during its former agent's restart could lose the direction of its connections

**Found by** reading, by a model, as a part of the [move without a former agent](move-without-target.md).

**Symptom.** An agent that returned while the connections were still in the port's zone could flush it and send nothing. With real processes that did not happen in three runs.

**Cause.** It noted its ports up to 20 ms after its first write, and later on a busy host. The new master's snapshot could remove the port before that.

**Fix.** The agent reads its ports from the retained view before it connects, and defers the flush of their zones from then on.

**Tests.** `TestFirstWriteOfARestartedAgentKeepsTheZoneOfAMovedPort` forces that order. `TestRestartedAgentTransfersTheConnectionsOfAPortThatMovedMeanwhile` has real packets.

**Cost.** One more scan of the view at the start. An agent that crashes between the move's write and the transfer still loses the connections.
