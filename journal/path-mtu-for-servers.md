# Path MTU discovery failed for the side that accepted a connection

**Found by** an independent tester, a model. A download from a server hung at 0 of 50,000 bytes behind a path MTU of 1,200.

**Causes.** An ICMP error about the server's packet has the connection's original direction. Table 22 took the error's source for the client, so one from a gateway VM looked like a packet of another owner. On the kernel datapath Open vSwitch also omits the connection's tuple for such an error, so no rule with a protocol matched.

**Fix,** at feature version 4. Table 22 admits a "fragmentation needed" error in that direction if conntrack relates it to an entry of the port's zone.

**Test.** `TestPathMTUDiscoveryOfAServer`, on both datapaths.

**Cost.** That one error passes without a rule while the entry exists, also after its rule was deleted.

**The other errors of routers** skip only the comparison of owners, so a gateway VM's "time exceeded" or "prohibited" arrives if the connection's rule exists. `TestServerGetsTheErrorsOfAGatewayPort` shows that. A new owner of the client's address can send those too. "Port unreachable" and "protocol unreachable" keep both checks.

**What remains.** On the kernel datapath no rule with a protocol or a remote matches these errors. The kernel reports them as related only, and `is_ct_valid` of Open vSwitch 3.1.0 accepts a tuple only with the state new, established or reply, so no flow can read it. No code was tried. Admitting them on the entry alone would let them outlive the rule, so the pipeline fails closed. `TestKernelDatapathPassesAnErrorToAServerUnderItsRule` is expected to fail.
