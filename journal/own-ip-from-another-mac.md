# A guest could not use its port's own IP from another MAC

**Found by** an independent tester, a model. A guest without port security that had its IP on a Linux bridge reached no physical machine.

**Cause.** The check of a pair's ARP took the port's own IP for another port's, and the agent learned no MAC for it.

**Fix,** at feature version 4. The check exempts the port's own addresses, and the agent delivers to the MAC from which the guest uses one, if a pair covers it. It probes the guest every 30 s, so the address also returns to the port's MAC.

**Tests.** `TestPortUsesItsOwnIPFromAnotherMACInAProviderNetwork` and `TestOwnIPReturnsToThePortsMAC`.

**Cost.** One more flow for each port with pairs. A guest that returns to its port's MAC can lose its packets until the next probe.
