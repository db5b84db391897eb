# Idle watches counted as a flood

**Found by** reading, by a model.

**Symptom.** Connections take turns only while 2,048 calls are in progress, so that a controller that is merely busy delays nobody. Every open watch was such a call, and the Go client keeps `WatchRouting` open on each controller. With 2,048 idle clients, only the condition on runnable goroutines was left. [combined-floods.md](combined-floods.md) has the delays that this caused at a threshold of 256; they were not measured with watches.

**Cause.** A call counted until its handler returned.

**Fix.** A watch counts until it has been admitted and has had its turn, so a flood of new or refused watches is paced as before. It then counts neither in all nor for its connection.

**Cost.** A flood that includes open watches needs that many more other calls to start the turns.

**Test.** `TestOpenWatchDoesNotCountTowardsAFlood`.
