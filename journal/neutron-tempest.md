# Tempest against the Neutron driver

`tempest.api.network` of Tempest 33, with IPv6 and its subnet attributes enabled, and with Keystone but no Nova: `integrations/neutron/test.sh -s tests/conformance/test_network_api.py`. The external network has only IPv4, so no gateway routes IPv6. The last run preceded the commit "neutron: queue the dependents that are newer than the request's snapshot", and took 35 minutes with four workers, on 2 cores beside other tests. Much of that is Tempest's own sleep of 10 s for each subnet that it deletes.

**234 passed, none failed and 14 were skipped.** A class that skips in its setup counts once. Afterwards Holdfast equalled Neutron's database, and the driver had logged no rejected write: each unsupported state was refused before its commit.

| Driver | Passed | Failed | Skipped |
|---|---|---|---|
| Without IPv6 and source NAT | 152 | 36 | 16 |
| With them | 229 | 5 | 14 |
| Also accepting a gateway without IPv4, and an unassociated floating IP in a `geneve` network | 231 | 3 | 14 |
| Also accepting `host_routes` in an IPv6 subnet, and checking routed prefixes | 234 | 0 | 14 |

## The last three failures

Three tests of `NetworksIpV6Test` set `host_routes` in an IPv6 subnet. The driver rejected them, because neither DHCPv6 nor a router advertisement can name another next hop. But Neutron's DHCP agent (`agent/linux/dhcp.py`) sends them only for IPv4 as well, and accepts both. They also have a reader outside the driver: Nova writes a subnet's routes of either IP version into `network_data.json` (`nova/virt/netutils.py`). The driver now accepts them and sends nothing. Nova's part was read, not run.

## Skips

| Count | Reason | Tests |
|---|---|---|
| 6 | No Nova | `test_create_port_binding_ext_attr`, `test_list_ports_binding_ext_attr` and `test_update_port_binding_ext_attr`, of `PortsAdminExtendedAttrsTestJSON` and its IPv6 class |
| 2 | The driver hides `extra_dhcp_opt` | `ExtraDHCPOptionsTestJSON` and its IPv6 class |
| 2 | No `dvr` extension: every router is distributed | `RoutersTestDVR`, `DvrRoutersNegativeTest` |
| 2 | No `metering` plugin | `MeteringTestJSON` and its IPv6 class |
| 1 | No DHCP agents, so `dhcp_agent_scheduler` is hidden | `DHCPAgentSchedulersTestJSON` |
| 1 | Neutron 21 lists no extension `tag` | `TagsTest` |
