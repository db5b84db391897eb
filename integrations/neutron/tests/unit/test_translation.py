import dataclasses

import pytest

from holdfast_neutron import translation, validation
from holdfast_neutron.errors import UnsupportedError
from holdfast_neutron.records import (
    AddressPair,
    BandwidthLimit,
    Binding,
    Gateway,
    Network,
    Port,
    Route,
    Router,
    RouterInterface,
    SecurityGroup,
    SecurityRule,
    Segment,
    Subnet,
)

MAC = "fa:16:3e:00:00:01"
BINDING = Binding("hv-0", vif_type="ovs", is_host_registered=True)


def create_subnet(**fields):
    return dataclasses.replace(Subnet("subnet", "10.0.1.0/24", "10.0.1.1", enable_dhcp=True), **fields)


def create_network(*subnets, **fields):
    return dataclasses.replace(
        Network("net", "acme", "ACTIVE", 1450, False, [Segment("geneve", None, 7)], list(subnets)), **fields
    )


def create_port(**fields):
    return dataclasses.replace(
        Port("port", "net", "acme", MAC, "compute:nova", "DOWN", True, True, BINDING, ["10.0.1.5"]), **fields
    )


def create_rule(**fields):
    return dataclasses.replace(SecurityRule("rule", "group", "acme", "ingress", "IPv4"), **fields)


def create_router(*interfaces, **fields):
    return dataclasses.replace(Router("router", "acme", "ACTIVE", True, None, True, list(interfaces)), **fields)


def create_gateway(**fields: object) -> Gateway:
    gateway = Gateway("gateway", "public", "DOWN", True, ["198.51.100.5"], ["198.51.100.0/24"], ["hv-1", "hv-0"])
    return dataclasses.replace(gateway, **fields)


def create_interface(ip_address, mac_address=MAC, network_id="net"):
    return RouterInterface(f"port-{ip_address}", network_id, ip_address, mac_address, "DOWN", is_enabled=True)


def test_network_has_the_options_of_its_subnet():
    subnet = create_subnet(dns_nameservers=["192.0.2.54", "192.0.2.53"], host_routes=[Route("10.9.0.1/16", "10.0.1.9")])
    assert translation.translate_network(create_network(subnet, mtu=1400)) == {
        "tenant": "acme",
        "cidrs": ["10.0.1.0/24"],
        "shared": True,
        "trusted_tenants": ["*"],
        "mtu": 1400,
        "subnets": [
            {
                "cidr": "10.0.1.0/24",
                "dhcp": {
                    "gateway": "10.0.1.1",
                    "dns_servers": ["192.0.2.54", "192.0.2.53"],
                    "routes": [{"destination": "10.9.0.0/16", "next_hop": "10.0.1.9"}],
                },
            }
        ],
    }


def test_default_host_route_replaces_the_gateway():
    fields = translation.translate_network(create_network(create_subnet(host_routes=[Route("0.0.0.0/0", "10.0.1.9")])))
    assert fields["subnets"][0]["dhcp"] == {"gateway": "10.0.1.9", "dns_servers": [], "routes": []}


def test_each_subnet_has_its_own_options():
    subnets = [
        create_subnet(cidr="10.0.3.0/24", enable_dhcp=False),
        create_subnet(cidr="10.0.2.0/24", gateway_ip=None),
        create_subnet(),
    ]
    fields = translation.translate_network(create_network(*subnets))
    assert [subnet.get("dhcp", {}).get("gateway") for subnet in fields["subnets"]] == ["10.0.1.1", "", None]


@pytest.mark.parametrize(("is_external", "has_dhcp"), [(False, False), (True, True)])
def test_only_an_external_network_keeps_its_gateway_without_dhcp(is_external, has_dhcp):
    network = create_network(
        create_subnet(enable_dhcp=False), segments=[Segment("vlan", "internet", 100)], is_external=is_external
    )
    fields = translation.translate_network(network)
    assert (fields["provider"], "dhcp" in fields["subnets"][0]) == ({"physical_network": "internet", "vlan": 100}, has_dhcp)


@pytest.mark.parametrize(
    ("network", "message"),
    [
        (create_network(segments=[Segment("vxlan")]), "network_type is vxlan"),
        (create_network(segments=[Segment("geneve")] * 2), "has 2"),
        (create_network(create_subnet(cidr="0.1.0.0/16")), "cidr is 0.1.0.0/16"),
        (create_network(create_subnet(gateway_ip="10.0.1.255")), "gateway_ip is 10.0.1.255"),
        (create_network(create_subnet(dns_nameservers=["2001:db8::53"])), "another IP version"),
        (create_network(create_subnet(dns_nameservers=[f"192.0.2.{host}" for host in range(1, 10)])), "more than 8"),
        (
            create_network(create_subnet(host_routes=[Route(f"10.9.{octet}.0/24", "10.0.1.9") for octet in range(25)])),
            "more than 24",
        ),
        (
            create_network(create_subnet(host_routes=[Route(f"10.9.{octet}.0/24", f"10.8.0.{octet}") for octet in range(24)])),
            "more than 360 bytes",
        ),
        (create_network(mtu=575), "mtu is 575"),
    ],
)
def test_unsupported_network(network, message):
    with pytest.raises(UnsupportedError, match=message):
        translation.translate_network(network)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, {"hypervisor": "hv-0"}),
        ({"vif_type": "unbound"}, {"hypervisor": "hv-0"}),
        ({"migrating_to": "hv-1", "is_target_registered": True}, {"hypervisor": "hv-0", "migration_target": "hv-1"}),
        ({"migrating_to": "hv-1"}, {"hypervisor": "hv-0"}),
        ({"vif_type": "binding_failed"}, {}),
        ({"vnic_type": "direct", "vif_type": "unbound"}, {}),
        ({"is_host_registered": False}, {}),
    ],
)
def test_binding(changes, expected):
    assert translation.translate_binding(create_port(binding=dataclasses.replace(BINDING, **changes))) == expected


def test_instance_id_comes_only_with_the_ports_own_project():
    def translate_identity(**fields):
        port = translation.translate_port(create_port(**fields))
        return port.get("tenant"), port.get("instance_id")

    assert translate_identity(project_id="acme", device_id="vm") == (None, "vm")
    assert translate_identity(project_id="other", device_id="vm", port_security_enabled=False) == ("other", "vm")
    assert translate_identity(project_id="", device_id="vm") == (None, None)
    assert translate_identity(project_id="acme", device_id="vm\n") == (None, None)


def test_network_with_the_metadata_address_has_no_service():
    networks = [create_network(create_subnet(), metadata_address=address) for address in (None, "192.0.2.80", "10.0.1.80")]
    assert [translation.translate_network(network).get("metadata_address") for network in networks] == [None, "192.0.2.80", None]


def test_bandwidth():
    assert translation.translate_bandwidth([BandwidthLimit("egress", 0, 900)]) == {}
    assert translation.translate_bandwidth([BandwidthLimit("egress", 2**31 - 1, 0), BandwidthLimit("ingress", 500, 900)]) == {
        "bandwidth": {"egress_kbps": 1_000_000_000, "ingress_kbps": 500, "burst_kbit": 900}
    }


def test_address_pairs_are_normalized():
    pairs = [
        AddressPair("10.0.1.99/24", MAC),
        AddressPair("10.0.1.0/24", MAC.upper()),
        AddressPair("10.0.1.7", "00:00:5E:00:01:07"),
    ]
    assert translation.translate_port(create_port(address_pairs=pairs))["allowed_address_pairs"] == [
        {"cidr": "10.0.1.0/24", "mac": ""},
        {"cidr": "10.0.1.7/32", "mac": "00:00:5e:00:01:07"},
    ]


@pytest.mark.parametrize(
    ("port", "message"),
    [
        (create_port(security_group_ids=[f"group-{index}" for index in range(33)]), "more than 32"),
        (create_port(address_pairs=[AddressPair("ff02::12", MAC)]), "cannot carry unicast"),
        (create_port(address_pairs=[AddressPair("10.0.1.99", "03:bf:0a:00:01:63")]), "multicast"),
    ],
)
def test_unsupported_port(port, message):
    with pytest.raises(UnsupportedError, match=message):
        translation.translate_port(port)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, {"protocol": "any"}),
        ({"protocol": "0", "remote_ip_prefix": "0.0.0.0/0"}, {"protocol": "any"}),
        ({"protocol": "vrrp", "remote_ip_prefix": "10.0.0.5/24"}, {"protocol": "112", "remote_cidr": "10.0.0.0/24"}),
        ({"protocol": "6", "port_range_min": 80, "port_range_max": 90}, {"protocol": "tcp", "port_min": 80, "port_max": 90}),
        ({"protocol": "1", "port_range_min": 0}, {"protocol": "icmp", "icmp_type": 0}),
        ({"remote_group_id": "peers"}, {"protocol": "any", "remote_group": "peers"}),
    ],
)
def test_rule(fields, expected):
    assert translation.translate_security_rule(create_rule(**fields)) == {
        "security_group": "group",
        "direction": "ingress",
        **expected,
    }


def test_ipv6_rule_does_not_become_an_ipv4_rule():
    assert translation.translate_security_rule(create_rule(ethertype="IPv6"))["ip_version"] == 6


@pytest.mark.parametrize(
    ("segment", "enable_dhcp", "address_mode", "ra_mode", "expected_mode"),
    [
        (Segment("geneve"), False, None, None, None),
        (Segment("geneve"), True, None, None, "dhcpv6_stateful"),
        (Segment("geneve"), True, "slaac", None, "slaac"),
        (Segment("geneve"), True, None, "dhcpv6-stateless", "dhcpv6_stateless"),
        (Segment("flat", "physical"), True, "slaac", None, None),
        (Segment("flat", "physical"), True, "slaac", "slaac", "slaac"),
    ],
)
def test_ipv6_address_mode(segment, enable_dhcp, address_mode, ra_mode, expected_mode):
    subnet = Subnet("subnet", "2001:db8::/64", "2001:db8::", enable_dhcp, ipv6_address_mode=address_mode, ipv6_ra_mode=ra_mode)
    fields = translation.translate_network(create_network(subnet, segments=[segment]))
    assert fields["subnets"][0].get("ipv6_address_mode") == expected_mode


def test_state_from_before_the_driver_is_reported():
    with pytest.raises(UnsupportedError, match="stateless"):
        translation.translate_security_group(SecurityGroup("group", "acme", stateful=False))
    with pytest.raises(UnsupportedError, match="more than 1 external_fixed_ips"):
        translation.translate_router(create_router(gateway=create_gateway(ip_addresses=["198.51.100.5", "198.51.100.6"])))


def test_router_has_one_mac_in_each_network():
    interfaces = [
        create_interface("10.0.1.1"),
        create_interface("10.0.2.1", "fa:16:3e:00:00:02"),
        create_interface("10.0.3.1", "fa:16:3e:00:00:03", "other"),
    ]
    fields = translation.translate_router(create_router(*interfaces))
    assert [interface["mac"] for interface in fields["interfaces"]] == [MAC, MAC, "fa:16:3e:00:00:03"]


def test_route_needs_an_enabled_interface():
    router = create_router(create_interface("10.0.1.1"), routes=[Route("10.9.0.0/16", "10.0.1.9")])
    networks = {"net": create_network(create_subnet())}
    validation.check_router_networks(router, networks)
    router.interfaces[0].is_enabled = False
    with pytest.raises(UnsupportedError, match="not behind an enabled interface"):
        validation.check_router_networks(router, networks)


@pytest.mark.parametrize("enable_snat", [True, False])
def test_gateway(enable_snat: bool) -> None:
    router = create_router(gateway=create_gateway(), enable_snat=enable_snat, routes=[Route("10.9.0.0/16", "198.51.100.9")])
    validation.check_router_networks(router, {})
    fields = translation.translate_router(router)
    expected = {"network": "public", "ips": ["198.51.100.5"], "hypervisors": ["hv-1", "hv-0"], "snat_disabled": not enable_snat}
    assert fields["gateway"] == expected
    assert fields["routes"] == [{"destination": "10.9.0.0/16", "next_hop": "198.51.100.9"}]


@pytest.mark.parametrize("changes", [{"is_enabled": False}, {"ip_addresses": []}, {"hypervisors": []}])
def test_gateway_that_cannot_forward_is_omitted_with_its_routes(changes: dict[str, object]) -> None:
    routes = [Route("10.8.0.0/16", "10.0.1.9"), Route("10.9.0.0/16", "198.51.100.9")]
    router = create_router(create_interface("10.0.1.1"), gateway=create_gateway(**changes), routes=routes)
    fields = translation.translate_router(router)
    assert "gateway" not in fields
    assert fields["routes"] == [{"destination": "10.8.0.0/16", "next_hop": "10.0.1.9"}]
