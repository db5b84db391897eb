# Bandwidth limits are OpenFlow meters

Open vSwitch has three ways to limit a port: `ingress_policing_rate` and `QoS` rows in its database, which it turns into Linux traffic control, and meters. Holdfast uses a meter for each direction.

- A meter is part of the datapath, so it behaves alike on both datapaths and for every type of interface. Policing depends on the host kernel. On the test machine, with the userspace datapath and `ingress_policing_rate=10000`, Open vSwitch installed no filter, and TCP ran at 507 Mbit/s against 522 without it.
- The database rows belong to an interface, which Nova creates, and creates again at each migration. The guest would have no limit until the agent had seen the new one.
- The flow that applies a meter states the rate in a `note` action. A new rate is therefore a flow write, which waits, `verify` and the adoption after a restart already cover.

The costs:

- A meter drops and does not queue, so TCP needs a burst. The default is the amount of 0.8 s, as in Neutron's agent.
- A meter that drops a packet ends all its actions. An ingress meter on a multicast packet would drop it for the later receivers too, so multicast is exempt.
- A limited port's packets take one more lookup in that direction. Other ports' packets take none.
- If the kernel datapath refuses meters, the port has no limit. The agent reports that.

## Measurements

| Traffic | Limit | Arrived | The limit and burst admit |
|---|---|---|---|
| UDP flood, userspace datapath | 800 kbit/s, burst 600 kbit | 890 kbit | 908 to 916 kbit |
| UDP flood, kernel datapath in QEMU | The same | 880 to 920 kbit | 898 to 945 kbit |
| One TCP connection for 8 s, userspace datapath, one run | 10,000 kbit/s, default burst | 10,232 kbit/s of payload | 11,000 kbit/s with headers |

## A reserve for control packets

**Found by** an independent tester (a model), by reading. ARP was exempt from a limit, but neighbor discovery, DHCP and VRRP were not, so a guest at its limit could lose its neighbors, its lease or its virtual IP.

From feature version 6 those packets skip the limit's meter, and all packets then pass a second one with 64 kbit/s more. Data cannot empty the second, and no protocol gains more than the reserve. Two simpler designs fail. A plain exemption lets a guest send its data as VRRP. A small packet meter of their own lets another tenant's solicitations make a guest spend it on the answers.

`TestGuestAtItsBandwidthLimitKeepsItsLeaseAndItsNeighbors` runs on both datapaths. For each limited direction the cost is four more flows, and for its packets two more lookups and a second meter. There are 12 static flows.
