# A next hop was asked from a floating IP of another CIDR

**Found by** an independent tester, a model, as a lead from reading. It was not shown with a real router.

**Cause.** The agent sent each ARP request for a next hop from the hypervisor's first floating IP in that network. In a network with several CIDRs, a router that ignores senders outside its subnet, such as Linux with `arp_ignore=2`, would not answer.

**Fix.** The sender is the local floating IP with the longest prefix in common with the next hop, which is in its CIDR if any is. This applies at every feature version, and costs nothing. A hypervisor without a floating IP in that CIDR still asks from another.

**Test.** `TestNextHopIsAskedFromAFloatingIPOfItsCIDR` failed without the fix.
