# A port from before the raise could keep a physical machine's MAC

**Found by** the author of the [aliases](shared-network-addresses.md), a model. Another tenant's port that had the gateway's MAC at feature version 3 still cut its hypervisor off from the gateway at version 4. An independent tester, a model, showed the same for a port that became foreign by a change of tenant alone.

**Cause.** A port kept its MAC so that the raise would not interrupt it.

**Fix.** The raise gives every foreign port of a provider network its alias, and the agents announce it. The port's switch still delivers frames to the former MAC if they are for the port's own IP, so a machine that ignores the announcement keeps its connections. If another port has the alias as its MAC, the raise selects a free one.

**Not chosen.** Passing only the local frames on to the physical network leaves its switches learning the gateway's MAC on the wrong link.

**Tests.** `TestPortWithTheGatewayMACFromBeforeTheRaiseInterruptsNobody`, `TestConnectionsOfAProviderNetworkSurviveTheRaise` and `TestForeignPortOfAProviderNetworkHasAnAlias`.

The first of them failed after the fix in its original form: the mapped bridge had learned the gateway's MAC from the port before the raise, and keeps that until the gateway sends a frame or the entry ages out. A version in which the gateway pinged first was weaker, as a second reader, a model, noted. The test now flushes that bridge's table, as aging would, and has the port send. The gateway sends nothing, and the next datagram must reach it.

**Cost.** The raise rewrites the stored ports of provider networks. While only some switches have the raise, the other ports of the provider network can lose packets to such a port; that was not measured. A tester, a model, showed that with `--allow-unchecked` it lasted as long as the port's agent was down, so the raise now refuses that case and names the port (`TestRaiseWaitsForTheAgentOfAPortThatGetsAnAlias`). An agent that stops between that check and its write still leaves the port cut off from them. A physical network that admits only known MACs must admit the aliases first. Each aliased IP has one more local flow.
