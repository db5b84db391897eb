"""A prefix that a gateway routes without source NAT belongs to one project, in Neutron's API and on the switches."""

import itertools
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from holdfast_neutron import routed_prefixes, tables
from holdfast_neutron.client import JSON, RejectedError
from holdfast_neutron.translation import get_ip_version, parse_prefix
from testbed.cloud import Cloud, Project
from testbed.hypervisor import PHYSICAL_NETWORK, Guest, Hypervisor
from testbed.neutron_server import ApiError, NeutronServer
from testbed.processes import wait_until

EXTERNAL_CIDRS = ("198.18.0.0/24", "2001:db8:100::/64")
OTHER_PROJECT = "a prefix that another project routes there"
vlans = itertools.count(700)


def create_external_network(cloud: Cloud, cidrs: tuple[str, ...] = EXTERNAL_CIDRS) -> JSON:
    segment = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK}
    operator = Project(cloud)
    network = operator.create_resource("network", **segment, **{"provider:segmentation_id": next(vlans), "router:external": True})
    network["subnets"] = [create_subnet(operator, cidr, network)["id"] for cidr in cidrs]
    return network


def create_subnet(project: Project, cidr: str, network: JSON | None = None) -> JSON:
    return project.create_subnet(cidr, network, ip_version=get_ip_version(cidr), enable_dhcp=False)


def create_router(project: Project, external: JSON, *subnets: JSON, enable_snat: bool = True) -> JSON:
    router = project.create_resource("router", external_gateway_info={"network_id": external["id"], "enable_snat": enable_snat})
    for subnet in subnets:
        project.add_interface(router, subnet_id=subnet["id"])
    return router


def set_gateway(neutron: NeutronServer, router: JSON, external: JSON, **fields: object) -> None:
    neutron.update_resource("router", router, external_gateway_info={"network_id": external["id"], **fields})


def assert_conflict(cloud: Cloud, detail: str, request: Callable[[], object]) -> None:
    """The request fails, and changes no gateway, subnet or router's port."""

    def read_state() -> list[list[tuple[object, ...]]]:
        statements = (
            "SELECT id, gw_port_id, enable_snat FROM routers ORDER BY id",
            "SELECT id FROM subnets ORDER BY id",
            "SELECT id, device_owner, ip_address FROM ports JOIN ipallocations ON port_id = id ORDER BY id, ip_address",
        )
        with tables.open_snapshot(cloud.database.engine) as connection:
            return [list(map(tuple, connection.exec_driver_sql(statement))) for statement in statements]

    state = read_state()
    with pytest.raises(ApiError, match=f"409.*without source NAT, because that prefix overlaps {detail}"):
        request()
    assert read_state() == state


def test_ipv6_prefix_has_one_project_in_any_order_of_calls(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    external, ipv4_external = create_external_network(cloud), create_external_network(cloud, EXTERNAL_CIDRS[:1])
    owner = Project(cloud)
    owner_subnet = create_subnet(owner, "2001:db8:1::/64")
    owner_router, router = create_router(owner, external, owner_subnet), create_router(project, external)
    # A disabled router has no gateway in Holdfast, and keeps its prefix.
    neutron.update_resource("router", owner_router, admin_state_up=False)
    subnet = create_subnet(project, "2001:db8:1::/64")
    assert_conflict(cloud, OTHER_PROJECT, lambda: project.add_interface(router, subnet_id=subnet["id"]))
    port = project.create_port(subnet)
    assert_conflict(cloud, OTHER_PROJECT, lambda: project.add_interface(router, port_id=port["id"]))
    neutron.update_resource("router", owner_router, admin_state_up=True)

    # The subnet comes last, and needs no interface.
    attached = create_subnet(project, "2001:db8:2::/64")
    network = {"id": attached["network_id"]}
    project.add_interface(router, subnet_id=attached["id"])
    assert_conflict(cloud, OTHER_PROJECT, lambda: create_subnet(project, "2001:db8:1::/48", network))
    assert_conflict(cloud, OTHER_PROJECT, lambda: create_subnet(project, "2001:db8:1::100/120", network))
    assert_conflict(cloud, "that network's subnet", lambda: create_subnet(project, "2001:db8:100::/56", network))
    assert_conflict(cloud, "that network's subnet", lambda: create_subnet(owner, "2001:db8:2::/64", external))

    # The gateway comes last, or its IPv6 address does.
    late_router = create_router(project, ipv4_external, subnet)
    assert_conflict(cloud, OTHER_PROJECT, lambda: set_gateway(neutron, late_router, external))
    fixed_ips = [{"subnet_id": subnet_id} for subnet_id in external["subnets"]]
    set_gateway(neutron, late_router, external, external_fixed_ips=fixed_ips[:1])
    assert_conflict(cloud, OTHER_PROJECT, lambda: set_gateway(neutron, late_router, external, external_fixed_ips=fixed_ips))
    [gateway_port] = neutron.list_resources("port", device_id=late_router["id"], network_id=external["id"])
    assert_conflict(cloud, OTHER_PROJECT, lambda: neutron.update_resource("port", gateway_port, fixed_ips=fixed_ips))
    assert_conflict(cloud, "2001:db8:1::/64, which router", lambda: create_subnet(owner, "2001:db8:101::/64", external))

    neutron.update_resource("router", owner_router, external_gateway_info={})
    set_gateway(neutron, late_router, external, external_fixed_ips=fixed_ips)
    assert_conflict(cloud, OTHER_PROJECT, lambda: set_gateway(neutron, owner_router, external))
    # One project may route a prefix twice, but another project's network may not use its router for that.
    project.add_interface(router, subnet_id=create_subnet(project, "2001:db8:1::/64")["id"])
    visitor_subnet = create_subnet(owner, "2001:db8:3::/64")
    project.add_interface(late_router, subnet_id=visitor_subnet["id"])
    assert_conflict(cloud, OTHER_PROJECT, lambda: create_subnet(owner, "2001:db8:2::/64", {"id": visitor_subnet["network_id"]}))


def test_ipv4_prefix_has_one_project_only_without_source_nat(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    external, owner = create_external_network(cloud), Project(cloud)
    subnet = create_subnet(project, "10.0.0.0/16")
    owner_router = create_router(owner, external, create_subnet(owner, "10.0.1.0/24"), enable_snat=False)
    router = create_router(project, external, subnet)
    assert_conflict(cloud, OTHER_PROJECT, lambda: set_gateway(neutron, router, external, enable_snat=False))
    set_gateway(neutron, owner_router, external, enable_snat=True)
    set_gateway(neutron, router, external, enable_snat=False)
    assert_conflict(cloud, OTHER_PROJECT, lambda: set_gateway(neutron, owner_router, external, enable_snat=False))
    assert_conflict(cloud, "that network's subnet", lambda: create_subnet(owner, "10.0.9.0/24", external))

    cloud.assert_no_drift()
    resource = cloud.cluster.find_resource("router", owner_router["id"])
    resource["gateway"]["snat_disabled"] = True
    with pytest.raises(RejectedError, match="of another tenant routes to network"):
        cloud.cluster.client.apply_operations([{"put": {"router": resource}}])


def test_concurrent_requests_cannot_route_one_prefix_for_two_projects(cloud: Cloud) -> None:
    external, projects = create_external_network(cloud), [Project(cloud), Project(cloud)]
    cidrs = ["2001:db8:1:7::/64", "2001:db8:1::/48"]
    attachments = [
        (project, create_router(project, external), create_subnet(project, cidr))
        for project, cidr in zip(projects, cidrs, strict=True)
    ]
    # Both requests take their snapshots before either commits.
    with ThreadPoolExecutor() as executor, cloud.database.engine.begin() as connection:
        routed_prefixes.lock_prefixes(connection, external["id"], routed_prefixes.list_lock_indexes(parse_prefix(cidrs[0])))
        requests = [
            executor.submit(project.add_interface, router, subnet_id=subnet["id"]) for project, router, subnet in attachments
        ]
        cloud.database.wait_for_lock_waits(2)
    [error] = [request.exception() for request in requests if request.exception()]
    assert OTHER_PROJECT in str(error)


def boot_static_guest(project: Project, network_id: str, hypervisor: Hypervisor, next_hop: str, **fields: object) -> Guest:
    guest = Guest(hypervisor, project.create_port({"network_id": network_id}, hypervisor, **fields))
    project.neutron.wait_for_status("port", guest.port, "ACTIVE")
    guest.run_command("sysctl -w net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.eth0.disable_ipv6=0")
    guest.run_command(f"ip address add {guest.address}/{64 if ':' in guest.address else 24} dev eth0")
    guest.run_command(f"ip route add default via {next_hop}")
    return guest


@pytest.mark.parametrize(
    ("external_cidr", "cidr", "spoofed_cidr", "nested_cidr"),
    [
        (EXTERNAL_CIDRS[0], "10.0.1.0/24", "10.0.2.0/24", "10.0.8.0/24"),
        (EXTERNAL_CIDRS[1], "2001:db8:1::/64", "2001:db8:2::/64", "2001:db8:8::/64"),
    ],
    ids=["IPv4", "IPv6"],
)
def test_pair_and_route_give_no_source_of_another_project(
    cloud: Cloud, neutron: NeutronServer, project: Project, external_cidr: str, cidr: str, spoofed_cidr: str, nested_cidr: str
) -> None:
    def count_packets(source: str) -> int:
        return int(re.findall(rf"saddr {source} counter packets (\d+)", outside.run_command("nft list ruleset").stdout)[0])

    def send_ping(source: str) -> bool:
        return guest.run_command(f"ping -c 1 -W 1 -I {source} {outside.address}", check=False).returncode == 0

    external, owner = create_external_network(cloud, (external_cidr,)), Project(cloud)
    create_router(owner, external, create_subnet(owner, spoofed_cidr), enable_snat=False)
    subnet = create_subnet(project, cidr)
    router = create_router(project, external, subnet, enable_snat=False)
    gateway_ip = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
    # Another project's port without port security needs the external network's trust.
    outside = boot_static_guest(owner, external["id"], cloud.hypervisors[0], gateway_ip, port_security_enabled=False)
    family, any_prefix = ("ip6", "::/0") if ":" in cidr else ("ip", "0.0.0.0/0")
    pairs = [{"ip_address": any_prefix}]
    guest = boot_static_guest(
        project, subnet["network_id"], cloud.hypervisors[1], subnet["gateway_ip"], allowed_address_pairs=pairs
    )
    routes = [{"destination": destination, "nexthop": guest.address} for destination in (spoofed_cidr, nested_cidr)]
    neutron.update_resource("router", router, routes=routes)
    # A wider subnet makes a prefix behind a guest the project's own.
    create_subnet(project, str(parse_prefix(nested_cidr).supernet()), {"id": subnet["network_id"]})

    spoofed_address, nested_address = (str(parse_prefix(text)[9]) for text in (spoofed_cidr, nested_cidr))
    outside.run_command("nft add table inet test ; add chain inet test input { type filter hook prerouting priority 0 ; }")
    for address in (spoofed_address, nested_address):
        guest.run_command(f"ip address add {address} dev eth0")
        outside.run_command(f"nft add rule inet test input {family} saddr {address} counter")
    wait_until("the prefix behind the guest reaches the outside", lambda: send_ping(nested_address))
    assert not send_ping(spoofed_address)
    wait_until("a later packet has arrived", lambda: send_ping(nested_address))
    assert count_packets(nested_address) >= 2
    assert count_packets(spoofed_address) == 0
