"""A router's external gateway, and a floating IP on a virtual IP, with real packets."""

from holdfast_neutron.client import JSON
from testbed.cloud import Cloud, Project
from testbed.hypervisor import PHYSICAL_GATEWAY, Guest
from testbed.neutron_server import NeutronServer
from testbed.processes import wait_until

# The physical machine has no route to a tenant's network, so a reply proves a translation.
REMOTE_ADDRESS = "203.0.113.7"


def create_routed_subnet(cloud: Cloud, project: Project) -> tuple[JSON, JSON]:
    cloud.physical_machine.run_command(f"ip address replace {REMOTE_ADDRESS}/32 dev eth0")
    subnet = project.create_subnet("10.0.1.0/24")
    router = project.create_resource("router", external_gateway_info={"network_id": cloud.external_network["id"]})
    project.add_interface(router, subnet_id=subnet["id"])
    return router, subnet


def get_gateway(cloud: Cloud, router: JSON) -> JSON:
    return (cloud.cluster.find_resource("router", router["id"]) or {}).get("gateway", {})


def set_gateway_label(cloud: Cloud, hypervisor_id: str, value: str) -> None:
    hypervisor = cloud.cluster.find_resource("hypervisor", hypervisor_id)
    hypervisor["labels"]["gateway"] = value
    cloud.cluster.client.apply_operations([{"put": {"hypervisor": hypervisor}}])


def wait_for_drop(guest: Guest) -> None:
    wait_until(f"{guest.name} no longer reaches the outside", lambda: not guest.can_ping(REMOTE_ADDRESS))


def test_guests_reach_the_outside_through_source_nat(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    router, subnet = create_routed_subnet(cloud, project)
    [port] = neutron.list_resources("port", device_id=router["id"], device_owner="network:router_gateway")
    address = port["fixed_ips"][0]["ip_address"]
    neutron.wait_for_status("port", port, "ACTIVE")
    guests = [project.boot_guest(subnet, hypervisor) for hypervisor in cloud.hypervisors]
    for guest in guests:
        guest.wait_for_ping(REMOTE_ADDRESS)
    cloud.physical_machine.wait_for_ping(address)

    first, second = get_gateway(cloud, router)["hypervisors"]
    try:
        set_gateway_label(cloud, first, "false")
        wait_until("the gateway has moved", lambda: get_gateway(cloud, router)["hypervisors"] == [second])
        for guest in guests:
            guest.wait_for_ping(REMOTE_ADDRESS)
        set_gateway_label(cloud, second, "false")
        neutron.wait_for_status("port", port, "DOWN")
        wait_for_drop(guests[0])
    finally:
        for hypervisor_id in (first, second):
            set_gateway_label(cloud, hypervisor_id, "")
    wait_until("both hypervisors are back", lambda: get_gateway(cloud, router).get("hypervisors") == [first, second])
    neutron.wait_for_status("port", port, "ACTIVE")
    guests[0].wait_for_ping(REMOTE_ADDRESS)

    neutron.update_resource("router", router, routes=[{"destination": "203.0.113.0/24", "nexthop": "198.51.100.254"}])
    wait_for_drop(guests[0])
    neutron.update_resource("router", router, routes=[{"destination": "203.0.113.0/24", "nexthop": PHYSICAL_GATEWAY}])
    guests[0].wait_for_ping(REMOTE_ADDRESS)

    neutron.update_resource("router", router, external_gateway_info=router["external_gateway_info"] | {"enable_snat": False})
    wait_for_drop(guests[0])
    cloud.physical_machine.run_command(f"ip route add {subnet['cidr']} via {address}")
    guests[0].wait_for_ping(REMOTE_ADDRESS)
    cloud.physical_machine.run_command(f"ip route delete {subnet['cidr']}")

    for guest in guests:
        neutron.delete_resource("port", guest.port)
    neutron.call_api("PUT", f"routers/{router['id']}/remove_router_interface", {"subnet_id": subnet["id"]})
    neutron.delete_resource("router", router)
    wait_until("the address is released", lambda: not cloud.physical_machine.can_ping(address))


def test_floating_ip_follows_a_virtual_ip(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    """The reserving port is disabled, as Octavia's is."""
    _, subnet = create_routed_subnet(cloud, project)
    reservation = project.create_port(subnet, admin_state_up=False)
    virtual_ip = reservation["fixed_ips"][0]["ip_address"]
    project.create_rule({"id": reservation["security_groups"][0]}, protocol="icmp")
    floating_ip = project.create_resource(
        "floatingip", floating_network_id=cloud.external_network["id"], port_id=reservation["id"]
    )
    pairs = [[{"ip_address": virtual_ip}], [{"ip_address": f"{virtual_ip}/32"}]]
    guests = [project.boot_guest(subnet, host, allowed_address_pairs=pairs.pop()) for host in cloud.hypervisors]
    neutron.wait_for_status("floatingip", floating_ip, "ACTIVE")
    for guest in guests:
        guest.run_command(f"ip address add {virtual_ip}/32 dev eth0")
        guest.run_command(f"busybox arping -U -c 1 -I eth0 {virtual_ip}", check=False)
        cloud.physical_machine.wait_for_ping(floating_ip["floating_ip_address"])
        guest.run_command(f"ip address delete {virtual_ip}/32 dev eth0")

    neutron.delete_resource("port", guests[1].port)
    for port_pairs, status in (([], "DOWN"), ([{"ip_address": virtual_ip}], "ACTIVE")):
        neutron.update_resource("port", guests[0].port, allowed_address_pairs=port_pairs)
        neutron.wait_for_status("floatingip", floating_ip, status)
    cloud.wait_until_idle()
    neutron.delete_resource("port", guests[0].port)
    neutron.wait_for_status("floatingip", floating_ip, "DOWN")
