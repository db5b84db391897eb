# Agents might never return to a distant controller

**Found by** an independent tester, a model, by reading `7c16761`.

**Cause.** A controller accepts a return only while it is current, which a follower with a long round trip to its leader never was.

**Fix.** None of its own: [long-round-trips.md](long-round-trips.md) adds the distance to that limit. `TestDistantControllersServeClientsAndAgents` now also restarts a controller, with 120 ms between voters, and waits for its agents' return.
