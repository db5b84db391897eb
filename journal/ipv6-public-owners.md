# The next port with a public address inherited connections

**Found by** an independent tester (a model), from the manual's limits. In a shared provider network, a port with only an egress rule exchanged UDP over IPv6 with another tenant's port. That port's successor then reached it.

**Cause.** No switch has the owners of all [public addresses](public-addresses.md). In IPv4 their packets name them, and IPv6 lacked that.

**Fix,** at feature version 6. Such a port's IPv6 packets to other ports name its owner in the source MAC, and the first reply stores it in `ct_mark`. They do so for a local receiver too, so the receiver needs no register, of which IPv6 has none to spare. A connection from before the raise gets its owner with its next reply that names one.

**Cost.** 11 static flows, two for each provider network with IPv6, and one for each local public IPv6 address. One unused bit of an entry's key. The sender has one more neighbor lookup, and the first reply one more pass of the datapath. Their time was not measured.

**Tests.** `TestIPv6ConnectionOfAProviderPortEndsWithThePublicOwner`, on both datapaths, and `TestIPv6ConnectionOfAProviderPortGetsThePublicOwnerAtTheRaise`.

## What remains, in both families

Both are reproduced as expected failures. No code was tried for them.

| Connection | Option | Why it was not built |
|---|---|---|
| Without a reply yet | A reply says that its sender's conntrack has the request | The successor's first packet equals that of a simultaneous open, which would stop working. |
| Opened by the public address | Store the opener's owner | That changes no verdict: the server sends before it hears the successor, whose own packets pass the ingress rules anyway. |
| | The server's packet says that it is a reply, and the receiver requires an entry | It would work for UDP, with an inverted bit of the address in the source MAC. Established TCP must keep its real MAC. |
| Both | Every hypervisor with a provider port gets all owners, as at feature version 4 | It took one switch from 3,016 to 63,044 flows. |
