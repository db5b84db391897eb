# A guest could not use its port's own IP from another MAC

**Found by** an independent tester, a model. A guest without port security that had its IP on a Linux bridge reached no physical machine.

**Cause.** The check of a pair's ARP took the port's own IP for another port's, and the agent learned no MAC for it.

**Fix,** at feature version 4. The check exempts the port's own addresses, and the agent delivers to another MAC if a pair covers the IP and the guest answers a probe only from that MAC. It repeats the probe every 30 s, so the address also returns to the port's MAC.

**Failed attempt.** A first version believed any ARP request. A tester, a model, showed that keepalived's macvlan device can send one from the own IP, and that the guest was offline for 28 s once that device was deleted.

**Tests.** `TestPortUsesItsOwnIPFromAnotherMACInAProviderNetwork` and `TestOwnIPReturnsToThePortsMAC`.

**Cost.** One more flow for each port with pairs. A guest that had only the other MAC and returns to its port's loses its packets until the next probe, which needs the agent.
