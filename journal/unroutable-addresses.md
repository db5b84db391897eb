# A router forwarded link-local addresses

**Found** by an independent tester (a model). From a port with a floating IP, a packet to 169.254.169.254 left for the physical network, where any machine could answer a stock image's metadata request.

**Fix.** From feature version 5, routers and floating IPs drop `0.0.0.0/8`, `127.0.0.0/8` and `169.254.0.0/16` as source and destination, and multicast and broadcast as source. A router cannot get a new interface or route in the link-local range. `TestRoutersAndFloatingIPsForwardNoUnroutableAddress` traces both directions at both versions.

**Rejected:** letting a route within the range outrank the drop, which would keep a static route to a metadata appliance working. Routes use every priority, so the drop would tie with one prefix length. The network's `dhcp.routes` reaches such an appliance without the router.

`240.0.0.0/4` stays routable between a tenant's networks, because some clouds use it as private space. Only the default route of a floating IP excludes it. The ICMP errors of outside routers still pass from any address: path MTU discovery needs those from unnumbered links, and they need a connection.
