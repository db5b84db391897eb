# A DHCP renewal could not reach the agent

**Found by** an independent tester, a model. Without a gateway the server identifier has no route, and after a change of its IP a guest's ARP request for the gateway is dropped. The guest then saw a change only when it rebound, 4.5 hours late by default.

**Partial fix.** The lease now sets the rebinding time to a minute after the renewal. Rebinding is a broadcast, which always reaches the agent. `TestRebindingFollowsSoonAfterTheRenewal` checks the options; no real client was run against them.

**Not chosen.** Answering ARP from any sender IP would weaken port security, and would not help where the gateway is a physical machine.

**What remains.** The unicast renewal itself still fails, which matters for a client that ignores option 59. `TestGuestReachesItsDHCPServerToRenew` is expected to fail.
