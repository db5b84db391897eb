# A DHCP reply above 576 bytes

**Found by** an independent tester, a model. The limit of 24 routes counted the input, but each next hop in another CIDR adds a route. 16 such routes exceeded 576 bytes, and with 20 BusyBox got no lease.

A reply has 494 bytes for options in its three fields. By calculation:

| Option | Result |
|---|---|
| Only use `file` and `sname` | 24 routes with their own next hops need about 500 bytes. |
| Only a limit on the generated size | Rejects configurations that are stored today, and leaves those without a lease. |
| **Next hops of one CIDR share a route if the option exceeds 255 bytes; the rest continues in `file` and `sname`; a limit of 360 generated bytes** | Chosen. Only next hops in more than 13 CIDRs are rejected. |

The limit reserves two host routes for the agent's services. The option is divided only between routes. A reply that still does not fit loses its last routes, never the default one, because a guest without a lease has none.

`TestEveryAcceptedLeaseFitsIntoTheDefaultMessageSize` ties the limit in `intent` to the encoder.
