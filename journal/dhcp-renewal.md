# A DHCP renewal could not reach the agent

**Found by** an independent tester, a model. Without a gateway the server identifier has no route, and after a change of its IP a guest's ARP request for the gateway is dropped. The guest then saw a change only when it rebound, 4.5 hours late by default.

**First fix.** The lease sets the rebinding time to a minute after the renewal. That does not help a client that ignores option 59, and its 12 bytes made the largest ordinary reply 578 bytes, above the 576 that a client must accept.

**Fix,** at feature version 4. Without a gateway the lease has a route to the server identifier. ARP for that address, and ARP that port security does not admit, go to the agent, which answers only a request for the port's DHCP server. If the gateway is a physical machine or a virtual IP, it repeats the request from the port's present IP, because any other MAC would cut the guest off. At every version, a reply that is too large uses option overload.

**Tests.** `TestGuestReachesItsDHCPServerToRenew` with a Linux guest's own ARP and routes, and `TestLargeLeaseFitsIntoTheDefaultMessageSize`. No client that renews by itself was run.

**Cost.** A guest's invalid ARP counts toward its port's meter. The answer to a repeated request has the port's present IP as its target, which another system than Linux may ignore; it then rebinds. Many routes with next hops in another CIDR can still exceed 576 bytes.
