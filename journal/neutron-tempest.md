# Tempest against the Neutron driver

`tempest.api.network` of Tempest 33, with IPv6 enabled, two workers and Keystone but no Nova: `integrations/neutron/test.sh -s tests/conformance`. It took 11 minutes on 2 cores.

**152 passed, 36 failed and 16 were skipped.** A class that fails or skips in its setup counts once. Afterwards Holdfast equalled Neutron's database, and the driver had logged no rejected write: each unsupported state was refused before its commit.

## Failures

| Count | Reason | Tests |
|---|---|---|
| 18 | An IPv6 subnet is rejected | The setup of `AllowedAddressPairIpV6TestJSON`, `NetworksIpV6Test` and `RoutersNegativeIpV6Test`. `BulkNetworkOpsIpV6Test.test_bulk_create_delete_subnet`. `RoutersIpV6AdminTest.test_create_router_set_gateway_with_fixed_ip`. Of `PortsIpV6TestJSON`: `test_create_port_in_allowed_allocation_pools`, `test_create_port_with_no_securitygroups`, `test_create_update_port_with_second_ip`, `test_port_list_filter_by_ip`, `_by_ip_substr` and `_by_router_id`, and `test_update_port_with_security_group_and_extra_attributes` and `_with_two_security_groups_and_extra_attributes`. Of `RoutersIpV6Test`: `test_add_multiple_router_interfaces`, `test_add_remove_router_interface_with_port_id` and `_with_subnet_id`, `test_router_interface_port_update_with_fixed_ip` and `test_update_delete_extra_route`. |
| 7 | An IPv6 rule is rejected | Of `SecGroupIPv6Test`: `test_create_security_group_rule_with_additional_args`, `_with_icmp_type_code`, `_with_remote_group_id` and `_with_remote_ip_prefix`, `test_create_show_delete_security_group_rule` and `test_delete_security_group_clear_associated_rules`. `NegativeSecGroupIPv6Test.test_create_duplicate_security_group_rule_fails`. |
| 4 | `enable_snat: true` is rejected | `test_create_router_with_snat_explicit` and `test_update_router_set_gateway_with_snat_explicit`, of `RoutersAdminTest` and `RoutersIpV6AdminTest` |
| 2 | `enable_snat` is false by default | `test_create_router_with_default_snat_value` of those two classes |
| 3 | A host route's next hop is outside the network, which Holdfast does not accept | Of `NetworksTest`: `test_create_delete_subnet_all_attributes`, `test_create_delete_subnet_with_host_routes_and_dns_nameservers` and `test_update_subnet_gw_dns_host_routes_dhcp` |
| 1 | A floating IP in an external network of the type `geneve` is rejected | `ExternalNetworksTestJSON.test_delete_external_networks_with_floating_ip` |
| 1 | The test server's WSGI pipeline had no list of API versions. It has one now, and the test passes. | `NetworksApiDiscovery.test_api_version_resources` |

## Skips

| Count | Reason | Tests |
|---|---|---|
| 6 | No Nova | `test_create_port_binding_ext_attr`, `test_list_ports_binding_ext_attr` and `test_update_port_binding_ext_attr`, of `PortsAdminExtendedAttrsTestJSON` and its IPv6 class |
| 2 | The driver hides `extra_dhcp_opt` | `ExtraDHCPOptionsTestJSON` and its IPv6 class |
| 2 | No `dvr` extension: every router is distributed | `RoutersTestDVR`, `DvrRoutersNegativeTest` |
| 2 | No `metering` plugin | `MeteringTestJSON` and its IPv6 class |
| 2 | Tempest's `ipv6_subnet_attributes` was left off. These need IPv6 subnets, and would fail. | `NetworksTestDHCPv6`, `NetworksIpV6TestAttrs` |
| 1 | No DHCP agents, so `dhcp_agent_scheduler` is hidden | `DHCPAgentSchedulersTestJSON` |
| 1 | Neutron 21 lists no extension `tag` | `TagsTest` |
