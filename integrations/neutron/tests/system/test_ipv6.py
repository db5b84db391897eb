"""IPv6 subnets that are created through Neutron's API configure guests and forward real packets."""

from testbed.cloud import Cloud, Project
from testbed.hypervisor import PHYSICAL_NETWORK, Guest
from testbed.neutron_server import NeutronServer
from testbed.processes import wait_until

SLAAC = {"ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}


def wait_for_ipv6_address(neutron: NeutronServer, guest: Guest) -> str:
    (address,) = [
        fixed["ip_address"] for fixed in neutron.get_resource("port", guest.port)["fixed_ips"] if ":" in fixed["ip_address"]
    ]
    wait_until(f"{guest.name} has {address}", lambda: address in guest.run_command("ip -6 address show -tentative").stdout)
    return address


def test_slaac_subnet_is_added_to_running_guests(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    router = project.create_resource("router")
    guests, subnets = [], []
    for index, hypervisor in enumerate(cloud.hypervisors[:2], 1):
        ipv4_subnet = project.create_subnet(f"10.0.{index}.0/24")
        guests.append(project.boot_guest(ipv4_subnet, hypervisor))
        guests[-1].run_command("sysctl -w net.ipv6.conf.eth0.disable_ipv6=0")
        subnets.append(project.create_subnet(f"2001:db8:{index}::/64", {"id": ipv4_subnet["network_id"]}, **SLAAC))
        project.add_interface(router, subnet_id=subnets[-1]["id"])
    addresses = [wait_for_ipv6_address(neutron, guest) for guest in guests]
    guests[0].wait_for_ping(addresses[1])
    guests[0].wait_for_ping(subnets[0]["gateway_ip"])
    neutron.update_resource("router", router, routes=[{"destination": "2001:db8:9::/48", "nexthop": addresses[1]}])
    cloud.assert_no_drift()

    group_id = guests[0].port["security_groups"][0]
    (rule,) = neutron.list_resources("security_group_rule", security_group_id=group_id, ethertype="IPv6", direction="ingress")
    neutron.delete_resource("security_group_rule", rule)
    wait_until("the group's rule for IPv4 admits no IPv6", lambda: not guests[0].can_ping(addresses[1]))
    project.create_rule({"id": group_id}, ethertype="IPv6", protocol="icmp", remote_ip_prefix=subnets[0]["cidr"])
    guests[0].wait_for_ping(addresses[1])

    neutron.update_resource("router", router, routes=[])
    neutron.call_api("PUT", f"routers/{router['id']}/remove_router_interface", {"subnet_id": subnets[1]["id"]})
    neutron.delete_resource("subnet", subnets[1])
    cloud.assert_no_drift()


def test_gateway_gets_the_address_of_a_new_subnet(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    segment = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK, "provider:segmentation_id": 606}
    network = project.create_resource("network", **segment, **{"router:external": True})
    project.create_subnet("192.0.2.0/24", network, enable_dhcp=False)
    router = project.create_resource("router", external_gateway_info={"network_id": network["id"]})
    project.create_subnet("2001:db8:100::/64", network, gateway_ip="fe80::1", ip_version=6, ipv6_address_mode="slaac")
    cloud.assert_no_drift()
    assert [":" in ip for ip in sorted(cloud.cluster.find_resource("router", router["id"])["gateway"]["ips"])] == [False, True]

    [ipv6_subnet] = neutron.list_resources("subnet", network_id=network["id"], ip_version=6)
    gateway = {"network_id": network["id"], "external_fixed_ips": [{"subnet_id": ipv6_subnet["id"]}]}
    neutron.update_resource("router", router, external_gateway_info=gateway)
    cloud.assert_no_drift()
    assert [":" in ip for ip in cloud.cluster.find_resource("router", router["id"])["gateway"]["ips"]] == [True]
