"""Resources that are created through Neutron's API forward real packets."""

from testbed.cloud import Project
from testbed.hypervisor import PHYSICAL_GATEWAY
from testbed.processes import wait_until


def wait_for_drop(source, address):
    wait_until(f"{source.name} no longer reaches {address}", lambda: not source.can_ping(address))


def test_hypervisors_register_with_their_tunnel_ips(cloud):
    for hypervisor in cloud.hypervisors:
        assert cloud.cluster.find_resource("hypervisor", hypervisor.name)["tunnel_ip"] == hypervisor.tunnel_ip


def test_default_tenant(cloud, neutron, project):
    subnets = [project.create_subnet(cidr) for cidr in ("10.0.1.0/24", "10.0.2.0/24")]
    router = project.create_resource("router", external_gateway_info={"network_id": cloud.external_network["id"]})
    assert router["external_gateway_info"]["enable_snat"] is True
    interfaces = [project.add_interface(router, subnet_id=subnet["id"]) for subnet in subnets]
    web = project.boot_guest(subnets[0], cloud.hypervisors[0], fixed_ips=[{"ip_address": "10.0.1.10"}])
    peer = project.boot_guest(subnets[0], cloud.hypervisors[1], fixed_ips=[{"ip_address": "10.0.1.11"}])
    database = project.boot_guest(subnets[1], cloud.hypervisors[1])
    assert "mtu 1450" in web.run_command("ip link show eth0").stdout
    for address in (peer.address, subnets[0]["gateway_ip"], database.address):
        web.wait_for_ping(address)
    for interface in interfaces:
        neutron.wait_for_status("port", {"id": interface["port_id"]}, "ACTIVE")

    floating_ip = project.create_resource("floatingip", floating_network_id=cloud.external_network["id"], port_id=web.port["id"])
    public_address = floating_ip["floating_ip_address"]
    neutron.wait_for_status("floatingip", floating_ip, "ACTIVE")
    web.wait_for_ping(PHYSICAL_GATEWAY)
    assert not cloud.physical_machine.can_ping(public_address), "the default group admits only its members"
    rule = project.create_rule({"id": web.port["security_groups"][0]}, protocol="icmp", remote_ip_prefix="198.51.100.7/24")
    cloud.physical_machine.wait_for_ping(public_address)
    neutron.delete_resource("security_group_rule", rule)
    wait_for_drop(cloud.physical_machine, public_address)

    neutron.update_resource("router", router, admin_state_up=False)
    wait_for_drop(web, database.address)
    neutron.wait_for_status("floatingip", floating_ip, "DOWN")
    neutron.update_resource("router", router, admin_state_up=True)
    web.wait_for_ping(database.address)
    neutron.wait_for_status("floatingip", floating_ip, "ACTIVE")

    for address, status in (("10.0.1.250", "DOWN"), (web.address, "ACTIVE")):
        neutron.update_resource("port", web.port, fixed_ips=[{"ip_address": address}])
        neutron.wait_for_status("floatingip", floating_ip, status)
        cloud.assert_no_drift()

    neutron.delete_resource("port", web.port)
    wait_until("the port is gone", lambda: cloud.cluster.find_resource("port", web.port["id"]) is None)
    neutron.wait_for_status("floatingip", floating_ip, "DOWN")
    cloud.assert_no_drift()

    neutron.delete_resource("floatingip", floating_ip)
    for guest in (peer, database):
        neutron.delete_resource("port", guest.port)
    for subnet in subnets:
        neutron.call_api("PUT", f"routers/{router['id']}/remove_router_interface", {"subnet_id": subnet["id"]})
        neutron.delete_resource("network", {"id": subnet["network_id"]})
    neutron.delete_resource("router", router)


def test_port_of_another_project_in_a_provider_network(cloud, project):
    guest = project.boot_guest({"network_id": cloud.external_network["id"]}, cloud.hypervisors[1])
    guest.wait_for_ping(PHYSICAL_GATEWAY)
    assert cloud.cluster.find_resource("port", guest.port["id"])["tenant"] == project.id


def test_groups_separate_projects_until_port_security_is_off(cloud, neutron, project):
    subnet = project.create_subnet("10.0.1.0/24")
    owner = project.boot_guest(subnet, cloud.hypervisors[0])
    visitor = Project(cloud).boot_guest(subnet, cloud.hypervisors[1])
    assert not owner.can_ping(visitor.address)
    neutron.update_resource("port", visitor.port, port_security_enabled=False, security_groups=[])
    owner.wait_for_ping(visitor.address)

    for kind, resource in (("port", visitor.port), ("network", {"id": subnet["network_id"]})):
        neutron.update_resource(kind, resource, admin_state_up=False)
        neutron.wait_for_status("port", visitor.port, "DOWN")
        wait_for_drop(owner, visitor.address)
        neutron.update_resource(kind, resource, admin_state_up=True)
        neutron.wait_for_status("port", visitor.port, "ACTIVE")
        owner.wait_for_ping(visitor.address)


def test_second_subnet_has_its_own_gateway_and_the_networks_mtu(cloud, project):
    network, router = project.create_resource("network", mtu=1300), project.create_resource("router")
    subnets = [project.create_subnet(cidr, network) for cidr in ("10.0.1.0/24", "10.0.2.0/24")]
    project.add_interface(router, subnet_id=subnets[1]["id"])
    guest = project.boot_guest(subnets[1], cloud.hypervisors[0], fixed_ips=[{"subnet_id": subnets[1]["id"]}])
    assert "default via 10.0.2.1 " in guest.run_command("ip route").stdout
    assert "mtu 1300" in guest.run_command("ip link show eth0").stdout
    guest.wait_for_ping("10.0.2.1")


def test_guest_gets_the_metadata_of_its_instance_and_project(cloud, neutron, project):
    subnet, other_project = project.create_subnet("10.0.1.0/24"), Project(cloud)
    owner = project.boot_guest(subnet, cloud.hypervisors[0])
    visitor = other_project.boot_guest(subnet, cloud.hypervisors[0], port_security_enabled=False)
    assert owner.fetch_metadata() == f"{owner.port['device_id']} {project.id} {owner.address}"
    assert visitor.fetch_metadata() == f"{visitor.port['device_id']} {other_project.id} {visitor.address}"
    neutron.update_resource("port", visitor.port, device_id=owner.port["device_id"])
    expected = f"{owner.port['device_id']} {other_project.id} {visitor.address}"
    wait_until("the port names another instance, but its own project", lambda: visitor.fetch_metadata() == expected)


def test_projects_share_a_router_a_group_and_a_virtual_ip(cloud, neutron, project):
    """The service's port has the shape of an Octavia amphora's."""
    service = Project(cloud)
    subnet, service_subnet = project.create_subnet("10.0.1.0/24"), service.create_subnet("10.0.2.0/24")
    router, group = service.create_resource("router"), service.create_resource("security_group", name="balancer")
    for attached in (subnet, service_subnet):
        service.add_interface(router, subnet_id=attached["id"])
    service.create_rule(group, protocol="icmp", remote_group_id=group["id"])
    virtual_ip = project.create_port(subnet, security_groups=[group["id"]])["fixed_ips"][0]["ip_address"]
    pairs = [{"ip_address": virtual_ip}]
    amphora = service.boot_guest(subnet, cloud.hypervisors[0], security_groups=[group["id"]], allowed_address_pairs=pairs)
    amphora.run_command(f"ip address add {virtual_ip}/32 dev eth0")
    member = project.boot_guest(subnet, cloud.hypervisors[1], security_groups=[group["id"]])
    member.wait_for_ping(virtual_ip)

    routed = service.boot_guest(service_subnet, cloud.hypervisors[1])
    assert not routed.can_ping(member.address)
    own_group = project.create_resource("security_group", name="web")
    project.create_rule(own_group, remote_group_id=routed.port["security_groups"][0])
    neutron.update_resource("port", member.port, security_groups=[group["id"], own_group["id"]])
    routed.wait_for_ping(member.address)
