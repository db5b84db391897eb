"""Each state that Neutron accepts is either refused before its commit, or enforced."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from holdfast_neutron.locks import lock_names
from testbed.hypervisor import PHYSICAL_NETWORK
from testbed.neutron_server import ApiError


def assert_refused(message, function, *arguments, **fields):
    with pytest.raises(ApiError, match=message) as caught:
        function(*arguments, **fields)
    assert caught.value.status == 400


def test_unsupported_subnets(neutron, project):
    network = project.create_resource("network")
    assert_refused("gateway_ip is 127.0.0.1", project.create_subnet, "10.0.1.0/24", network, gateway_ip="127.0.0.1")
    assert_refused("cidr is 64.0.0.0/2", project.create_subnet, "64.0.0.0/2", network)
    subnet = project.create_subnet("10.0.1.0/24", network)
    assert_refused("mtu is 500", neutron.update_resource, "network", network, mtu=500)
    routes = [{"destination": "0.0.0.0/0", "nexthop": "0.0.0.0"}]
    assert_refused("a default route on the link", neutron.update_resource, "subnet", subnet, host_routes=routes)
    assert [(found["id"], found["host_routes"]) for found in neutron.list_resources("subnet", project_id=project.id)] == [
        (subnet["id"], [])
    ]


def test_fields_of_hidden_extensions(project):
    subnet = project.create_subnet("10.0.1.0/24")
    assert_refused("stateful", project.create_resource, "security_group", name="stateless", stateful=False)
    assert_refused("extra_dhcp_opts", project.create_port, subnet, extra_dhcp_opts=[{"opt_name": "mtu", "opt_value": "1400"}])
    assert_refused("segments", project.create_resource, "network", segments=[{"provider:network_type": "geneve"}])
    assert_refused("vlan_transparent", project.create_resource, "network", vlan_transparent=True)


def test_unsupported_rules_and_ports(neutron, project):
    group = project.create_resource("security_group", name="web")
    assert_refused("protocol is ipv6-frag", project.create_rule, group, ethertype="IPv6", protocol="ipv6-frag")
    assert_refused("protocol is hopopt", project.create_rule, group, ethertype="IPv6", protocol="hopopt")
    assert_refused("protocol is udplite", project.create_rule, group, protocol="udplite", port_range_min=5, port_range_max=6)
    address_group = project.create_resource("address_group", addresses=["192.0.2.0/24"])
    assert_refused("support address groups", project.create_rule, group, remote_address_group_id=address_group["id"])
    subnet = project.create_subnet("10.0.1.0/24")
    port = project.create_port(subnet)
    assert_refused("224.0.0.18", neutron.update_resource, "port", port, allowed_address_pairs=[{"ip_address": "224.0.0.18"}])
    assert [found["allowed_address_pairs"] for found in neutron.list_resources("port", network_id=subnet["network_id"])] == [[]]


def test_unsupported_routers(cloud, neutron, project):
    gateway = {"network_id": cloud.external_network["id"]}
    [external_subnet] = neutron.list_resources("subnet", **gateway)
    two_addresses = gateway | {"external_fixed_ips": [{"subnet_id": external_subnet["id"]}] * 2}
    port_count = len(neutron.list_resources("port", **gateway))
    assert_refused("external_fixed_ips", project.create_resource, "router", external_gateway_info=two_addresses)
    assert neutron.list_resources("router", project_id=project.id) == []
    router, second_router = project.create_resource("router", external_gateway_info=gateway), project.create_resource("router")
    assert_refused("external_fixed_ips", neutron.update_resource, "router", router, external_gateway_info=two_addresses)
    assert neutron.get_resource("router", router)["external_gateway_info"] == router["external_gateway_info"]
    assert len(neutron.list_resources("port", **gateway)) == port_count + 1

    subnet = project.create_subnet("10.0.1.0/24", enable_dhcp=False)
    project.add_interface(router, subnet_id=subnet["id"])
    # A random address could be the 10.0.1.5 that the interface asks for below.
    port = project.create_port(subnet, fixed_ips=[{"ip_address": "10.0.1.20"}])
    assert_refused("several routers", project.add_interface, second_router, port_id=port["id"])
    assert neutron.get_resource("port", port)["device_owner"] == ""
    provider = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK, "provider:segmentation_id": 7}
    vlan_subnet = project.create_subnet("10.0.3.0/24", project.create_resource("network", **provider))
    assert_refused("flat and vlan", project.add_interface, router, subnet_id=vlan_subnet["id"])
    assert neutron.list_resources("port", network_id=vlan_subnet["network_id"]) == []
    project.add_interface(router, subnet_id=project.create_subnet("10.0.4.0/24")["id"])
    # It overlaps the last subnet, but has no interface.
    project.create_subnet("10.0.4.0/25", {"id": subnet["network_id"]}, enable_dhcp=False)

    routes = [{"destination": "10.9.0.0/16", "nexthop": next_hop} for next_hop in ("10.0.1.5", "10.0.1.6")]
    assert_refused("several next hops", neutron.update_resource, "router", router, routes=routes)
    neutron.update_resource("router", router, routes=[{"destination": "10.9.0.0/16", "nexthop": "198.51.100.254"}])
    neutron.update_resource("router", router, routes=routes[:1])
    [interface] = neutron.list_resources("port", device_id=router["id"], network_id=subnet["network_id"])
    assert_refused("not behind an enabled", neutron.update_resource, "port", interface, admin_state_up=False)
    link_local_routes = [{"destination": "169.254.7.0/24", "nexthop": "10.0.1.5"}]
    assert_refused("169.254.7.0/24", neutron.update_resource, "router", router, routes=link_local_routes)
    assert_refused("own address", neutron.update_resource, "port", interface, fixed_ips=[{"ip_address": "10.0.1.5"}])
    policy = neutron.call_api("POST", "qos/policies", {"policy": {"project_id": project.id}})["policy"]
    assert_refused("QoS policies", neutron.update_resource, "port", interface, qos_policy_id=policy["id"])


def test_unsupported_floating_ips(cloud, neutron, project):
    def create_external_network(cidr, **fields):
        network = project.create_resource("network", **{"router:external": True} | fields)
        return network, project.create_subnet(cidr, network, enable_dhcp=False)

    def create_floating_ip(network, **fields):
        return project.create_resource("floatingip", floating_network_id=network["id"], **fields)

    def set_gateway(network):
        neutron.update_resource("router", router, external_gateway_info={"network_id": network["id"]})

    subnet, router = project.create_subnet("10.0.1.0/24"), project.create_resource("router")
    interface, port = project.add_interface(router, subnet_id=subnet["id"]), project.create_port(subnet)
    overlay, _ = create_external_network("10.0.5.0/24")
    set_gateway(overlay)
    assert_refused("type geneve", create_floating_ip, overlay, port_id=port["id"])
    assert neutron.list_resources("port", network_id=overlay["id"], device_owner="network:floatingip") == []
    assert_refused("type geneve", neutron.update_resource, "floatingip", create_floating_ip(overlay), port_id=port["id"])

    provider = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK, "provider:segmentation_id": 8}
    network, external_subnet = create_external_network("10.0.6.0/24", **provider)
    floating_ip = create_floating_ip(network, floating_ip_address="10.0.6.10")
    routes = [{"destination": "10.9.0.0/16", "nexthop": next_hop} for next_hop in ("10.0.6.10", "10.0.6.11")]
    assert_refused("10.0.6.10 is both", neutron.update_resource, "subnet", external_subnet, host_routes=routes[:1])
    neutron.update_resource("subnet", external_subnet, host_routes=routes[1:])
    assert_refused("10.0.6.11 is both", create_floating_ip, network, floating_ip_address="10.0.6.11")
    neutron.update_resource("subnet", external_subnet, host_routes=[])
    set_gateway(network)
    assert_refused("ports of routers", neutron.update_resource, "floatingip", floating_ip, port_id=interface["port_id"])
    [own_port] = neutron.list_resources("port", device_id=floating_ip["id"])
    assert_refused("changing the fixed_ips", neutron.update_resource, "port", own_port, fixed_ips=[])

    neutron.update_resource("floatingip", floating_ip, port_id=port["id"])
    for kind, resource in (("port", own_port), ("network", network)):
        for is_enabled in (False, True):
            neutron.update_resource(kind, resource, admin_state_up=is_enabled)
            cloud.wait_until_idle()
            assert ("port" in cloud.cluster.find_resource("floating_ip", floating_ip["id"])) == is_enabled


def test_concurrent_requests_cannot_break_a_rule_together(cloud, project):
    subnet = project.create_subnet("10.0.1.0/24")
    attachments = [(project.create_resource("router"), project.create_port(subnet)) for _ in range(2)]
    # Both requests take their snapshots before either commits.
    with ThreadPoolExecutor() as executor, cloud.database.engine.begin() as connection:
        lock_names(connection, [subnet["network_id"]])
        requests = [executor.submit(project.add_interface, router, port_id=port["id"]) for router, port in attachments]
        cloud.database.wait_for_lock_waits(2)
    [error] = [request.exception() for request in requests if request.exception()]
    assert "several routers" in str(error)


def test_every_update_reaches_holdfast(cloud, neutron, project):
    def update_and_compare(kind, resource, **fields):
        neutron.update_resource(kind, resource, **fields)
        cloud.assert_no_drift()

    network = project.create_resource("network")
    subnet = project.create_subnet("10.0.1.0/24", network, dns_nameservers=["0.0.0.0"])
    update_and_compare("subnet", subnet, dns_nameservers=["192.0.2.54", "192.0.2.53"])
    update_and_compare("subnet", subnet, host_routes=[{"destination": "10.9.0.0/16", "nexthop": "10.0.1.9"}])
    update_and_compare("network", network, mtu=1400)
    resource = cloud.cluster.find_resource("network", network["id"])
    assert resource["mtu"] == 1400
    assert resource["subnets"][0]["dhcp"] == {
        "gateway": "10.0.1.1",
        "dns_servers": ["192.0.2.54", "192.0.2.53"],
        "routes": [{"destination": "10.9.0.0/16", "next_hop": "10.0.1.9"}],
    }
    routes = [{"destination": "10.9.0.0/16", "nexthop": "0.0.0.0"}, {"destination": "10.7.0.0/16", "nexthop": "10.8.0.1"}]
    update_and_compare("subnet", subnet, host_routes=routes)
    update_and_compare("subnet", subnet, host_routes=[])
    project.create_subnet("10.0.6.0/24", gateway_ip="10.8.0.1")
    ipv6_routes = [{"destination": "2001:db8:9::/64", "nexthop": "2001:db8::9"}]
    assert project.create_subnet("2001:db8::/64", ip_version=6, host_routes=ipv6_routes)["host_routes"] == ipv6_routes
    update_and_compare("subnet", subnet, enable_dhcp=False)

    group, remote_group = (project.create_resource("security_group", name=name) for name in ("web", "clients"))
    rule = project.create_rule(group, protocol="tcp", port_range_min=80, port_range_max=90, remote_group_id=remote_group["id"])
    for fields in ({"protocol": "vrrp"}, {"protocol": "0"}, {"protocol": "icmp", "port_range_min": 0, "port_range_max": 0}):
        project.create_rule(group, **fields)
    port = project.create_port(subnet, fixed_ips=[{"ip_address": "10.0.1.50"}])
    update_and_compare("port", port, security_groups=[group["id"]])
    update_and_compare("port", port, fixed_ips=[{"ip_address": "10.0.1.50"}, {"ip_address": "10.0.1.40"}])
    assert cloud.cluster.find_resource("port", port["id"])["ips"] == ["10.0.1.50", "10.0.1.40"]
    update_and_compare("port", port, mac_address="FA:16:3E:00:00:0A")
    pairs = [{"ip_address": "10.0.1.99/28"}, {"ip_address": "10.0.1.7", "mac_address": "00:00:5e:00:01:07"}]
    update_and_compare("port", port, allowed_address_pairs=pairs)
    update_and_compare("port", port, allowed_address_pairs=[], security_groups=[])
    neutron.delete_resource("security_group", remote_group)
    cloud.assert_no_drift()
    assert cloud.cluster.find_resource("security_rule", rule["id"]) is None

    router, second_subnet = project.create_resource("router"), project.create_subnet("10.0.2.0/24", network, enable_dhcp=False)
    project.add_interface(router, subnet_id=second_subnet["id"])
    interface_port = project.create_port(subnet, fixed_ips=[{"ip_address": "10.0.1.254"}])
    project.add_interface(router, port_id=interface_port["id"])
    update_and_compare("router", router, routes=[{"destination": "10.9.0.0/16", "nexthop": "10.0.1.50"}])
    assert len({interface["mac"] for interface in cloud.cluster.find_resource("router", router["id"])["interfaces"]}) == 1
    update_and_compare("port", interface_port, fixed_ips=[{"ip_address": "10.0.1.253"}])
    update_and_compare("router", router, routes=[])
    update_and_compare("port", interface_port, admin_state_up=False)
    neutron.call_api("PUT", f"routers/{router['id']}/remove_router_interface", {"subnet_id": second_subnet["id"]})
    neutron.delete_resource("subnet", second_subnet)
    neutron.delete_resource("security_group", group)


def test_qos_policies(cloud, neutron, project):
    def create_policy(rule_type, **rule):
        policy = neutron.call_api("POST", "qos/policies", {"policy": {"project_id": project.id}})["policy"]
        path = f"qos/policies/{policy['id']}/{rule_type}_rules"
        return policy["id"], f"{path}/{neutron.call_api('POST', path, {f'{rule_type}_rule': rule})[f'{rule_type}_rule']['id']}"

    def get_bandwidth():
        cloud.assert_no_drift()
        return cloud.cluster.find_resource("port", port["id"]).get("bandwidth")

    subnet = project.create_subnet("10.0.1.0/24")
    network, port = {"id": subnet["network_id"]}, project.create_port(subnet, cloud.hypervisors[0])
    network_policy_id, network_rule_path = create_policy("bandwidth_limit", max_kbps=1000, max_burst_kbps=900)
    port_policy_id, port_rule_path = create_policy("bandwidth_limit", max_kbps=2000, direction="ingress")
    neutron.update_resource("network", network, qos_policy_id=network_policy_id)
    assert get_bandwidth() == {"egress_kbps": 1000, "burst_kbit": 900}
    neutron.call_api("PUT", network_rule_path, {"bandwidth_limit_rule": {"max_kbps": 1500}})
    assert get_bandwidth() == {"egress_kbps": 1500, "burst_kbit": 900}
    neutron.update_resource("port", port, qos_policy_id=port_policy_id)
    assert get_bandwidth() == {"ingress_kbps": 2000}
    neutron.call_api("DELETE", port_rule_path)
    assert get_bandwidth() is None
    neutron.update_resource("port", port, qos_policy_id=None)
    assert get_bandwidth() == {"egress_kbps": 1500, "burst_kbit": 900}
    neutron.update_resource("network", network, qos_policy_id=None)
    assert get_bandwidth() is None
    with pytest.raises(ApiError, match="QosRuleNotSupported"):
        neutron.update_resource("port", port, qos_policy_id=create_policy("dscp_marking", dscp_mark=26)[0])
    neutron.delete_resource("port", port)


def test_default_values_of_hidden_extensions(neutron, project):
    group = project.create_resource("security_group", name="stateful", stateful=True)
    assert neutron.update_resource("security_group", group, stateful=True)["stateful"] is True
    assert_refused("stateful is false", neutron.update_resource, "security_group", group, stateful=False)
    network = project.create_resource("network", availability_zone_hints=[])
    project.create_resource("router", availability_zone_hints=[])
    for kind in ("network", "router"):
        assert_refused("availability_zone_hints", project.create_resource, kind, availability_zone_hints=["nova"])
    port = project.create_port({"network_id": network["id"]}, extra_dhcp_opts=[])
    neutron.update_resource("port", port, extra_dhcp_opts=[])
    assert_refused(
        "extra_dhcp_opts", neutron.update_resource, "port", port, extra_dhcp_opts=[{"opt_name": "mtu", "opt_value": "1"}]
    )


def create_vlan_network(project, segmentation_id, *, is_external=True):
    provider = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK}
    return project.create_resource(
        "network", **provider, **{"provider:segmentation_id": segmentation_id, "router:external": is_external}
    )


def test_refused_update_of_a_router_changes_nothing(cloud, neutron, project):
    network = create_vlan_network(project, 901)
    subnet = project.create_subnet("172.16.1.0/24", network)
    project.create_port(subnet, fixed_ips=[{"ip_address": "172.16.1.9"}])
    router = project.create_resource("router", external_gateway_info={"network_id": cloud.external_network["id"]})
    project.add_interface(router, subnet_id=project.create_subnet("10.0.1.0/24")["id"])
    cloud.wait_until_idle()
    router, routes = neutron.get_resource("router", router), [{"destination": "10.9.0.0/16", "nexthop": "10.0.1.5"}]
    # The driver refuses the first, and Neutron the second.
    for addresses, expected_status in ((["172.16.1.10", "172.16.1.11"], 400), (["172.16.1.9"], 409)):
        gateway = {
            "network_id": network["id"],
            "enable_snat": False,
            "external_fixed_ips": [{"ip_address": ip} for ip in addresses],
        }
        with pytest.raises(ApiError) as caught:
            neutron.update_resource("router", router, routes=routes, external_gateway_info=gateway)
        assert (caught.value.status, neutron.get_resource("router", router)) == (expected_status, router)

    updated = neutron.update_resource("router", router, routes=routes, external_gateway_info={"network_id": network["id"]})
    assert (updated["routes"], updated["external_gateway_info"]["network_id"]) == (routes, network["id"])
    assert [
        port["network_id"]
        for port in neutron.list_resources("port", device_id=router["id"], device_owner="network:router_gateway")
    ] == [network["id"]]


def test_external_network_gives_a_gateway_one_ipv6_address(neutron, project):
    network, slaac = create_vlan_network(project, 902), {"ip_version": 6, "ipv6_address_mode": "slaac"}
    subnet = project.create_subnet("2001:db8:701::/64", network, **slaac)
    project.create_resource("router", external_gateway_info={"network_id": network["id"]})
    for fields in (slaac, {"ip_version": 6}):
        assert_refused("several IPv6 addresses", project.create_subnet, "2001:db8:702::/64", network, **fields)
    assert [found["id"] for found in neutron.list_resources("subnet", network_id=network["id"])] == [subnet["id"]]
    project.create_resource("router", external_gateway_info={"network_id": network["id"]})

    internal_network = create_vlan_network(project, 903, is_external=False)
    for cidr in ("2001:db8:703::/64", "2001:db8:704::/64"):
        project.create_subnet(cidr, internal_network, **slaac)
    assert_refused("several IPv6 addresses", neutron.update_resource, "network", internal_network, **{"router:external": True})
