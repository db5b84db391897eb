# Tempest against the Neutron driver

`tempest.api.network` of Tempest 33, with IPv6 and its subnet attributes enabled, and with Keystone but no Nova: `integrations/neutron/test.sh -s tests/conformance/test_network_api.py`. It took 25 minutes on 2 shared cores with four workers. Much of that is Tempest's own sleep of 10 s for each subnet that it deletes.

**231 passed, 3 failed and 14 were skipped.** A class that skips in its setup counts once. Afterwards Holdfast equalled Neutron's database, and the driver had logged no rejected write: each unsupported state was refused before its commit.

| Driver | Passed | Failed | Skipped |
|---|---|---|---|
| Without IPv6 and source NAT | 152 | 36 | 16 |
| With them | 229 | 5 | 14 |
| Also accepting a gateway without IPv4, and an unassociated floating IP in a `geneve` network | 231 | 3 | 14 |

## Failures

| Count | Reason | Tests |
|---|---|---|
| 3 | `host_routes` in an IPv6 subnet are rejected with status 400. Neither DHCPv6 nor a router advertisement can name another next hop, so accepting them would ignore them. | Of `NetworksIpV6Test`: `test_create_delete_subnet_all_attributes`, `test_create_delete_subnet_with_host_routes_and_dns_nameservers` and `test_update_subnet_gw_dns_host_routes_dhcp` |

## Skips

| Count | Reason | Tests |
|---|---|---|
| 6 | No Nova | `test_create_port_binding_ext_attr`, `test_list_ports_binding_ext_attr` and `test_update_port_binding_ext_attr`, of `PortsAdminExtendedAttrsTestJSON` and its IPv6 class |
| 2 | The driver hides `extra_dhcp_opt` | `ExtraDHCPOptionsTestJSON` and its IPv6 class |
| 2 | No `dvr` extension: every router is distributed | `RoutersTestDVR`, `DvrRoutersNegativeTest` |
| 2 | No `metering` plugin | `MeteringTestJSON` and its IPv6 class |
| 1 | No DHCP agents, so `dhcp_agent_scheduler` is hidden | `DHCPAgentSchedulersTestJSON` |
| 1 | Neutron 21 lists no extension `tag` | `TagsTest` |
