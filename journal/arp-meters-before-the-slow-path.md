# The kernel datapath applied no meter to ARP before its upcall

**Found by** independent testers, models.

**Symptoms.** Each ARP request that the switch answers was an upcall, so one port's flood delayed other tenants' DHCP and new connections. A port with an alias sent up to 2,669 of 5,000 requests to the physical network, despite its meter. That meter was also the one for the port's DHCP, and 7 of 10 offers arrived during a scan.

**Cause.** The kernel cannot change an ARP packet, so Open vSwitch installs a datapath flow that only passes packets to `ovs-vswitchd`. A meter of the same translation runs there, and covers only the next output.

**Fix,** at feature version 4. A recirculation after the meter gives it a datapath flow of its own. `ct` is refused for ARP, and a group would be a new kind of object. `pop_mpls` forces a recirculation before the next lookup, and directly after `push_mpls` it changes no packet. The source of Open vSwitch 3.1.0 and of its main branch both do that.

- All ARP of a port passes a new meter of 1,000 packets per second first. Its datapath flow matches no address, so a scan is metered too. The limit for the agent, 50, would have failed a guest that resolves a few hundred neighbors at once.
- The requests for a physical network have a third meter, with the former rate and a recirculation. A pair's requests pass it too, because the switch rewrites their MAC as well.

**Tests.** `TestKernelDatapathMetersARPBeforeItsUpcall` and `TestKernelDatapathMetersTheARPOfAForeignPort` were expected failures. The first now requires a first datapath flow of only the meter and the recirculation, because the answer behind it still takes the slow path. `TestARPForAPhysicalNetworkDoesNotUseTheMeterOfDHCP` is new.

**Cost.** One more flow for each port, and one or two recirculations for each ARP packet. A port has two meters, or three in a provider network, so a host reaches the [defect of Open vSwitch 3.1](refused-and-changed-meters.md) with about 500 or 340 ports instead of 1,012. The raise changes one more entry of each bound port.

**What remains.** A guest still causes an upcall with each new destination IP and each ping for its router, as on any Open vSwitch. The delay that a flood causes was not measured after the fix.
