"""Each test asserts the correct behavior for a row of docs/known-issues.md, and leaves the cloud without a difference."""

import dataclasses
from unittest import mock

import pytest

from holdfast_neutron import change_queue, synchronizer, tables
from holdfast_neutron.client import JSON
from holdfast_neutron.hypervisors import HypervisorRegistrar
from testbed.cloud import Cloud, Project
from testbed.hypervisor import PHYSICAL_NETWORK, Guest
from testbed.neutron_server import ApiError, NeutronServer


class KnownBugError(Exception):
    """Any other exception fails the test."""


def expect_failure(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=KnownBugError, reason=reason)


def check_behavior(is_correct: object, description: str) -> None:
    if not is_correct:
        raise KnownBugError(description)


def create_external_network(project: Project, vlan_id: int) -> JSON:
    provider = {"network_type": "vlan", "physical_network": PHYSICAL_NETWORK, "segmentation_id": vlan_id}
    fields = {f"provider:{name}": value for name, value in provider.items()}
    return project.create_resource("network", **fields, **{"router:external": True})


@expect_failure("changes that are valid only together must fit in one batch")
def test_renumbering_that_exceeds_a_batch_is_written(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    former_subnet = project.create_subnet("10.0.1.0/24")
    ports = [project.create_port(former_subnet) for _ in range(2)]
    with cloud.pause_worker(tables.INTENT_LEASE), mock.patch.object(synchronizer, "BATCH_SIZE", 1):
        subnet = project.create_subnet("10.0.2.0/24", {"id": former_subnet["network_id"]})
        for port in ports:
            neutron.update_resource("port", port, fixed_ips=[{"subnet_id": subnet["id"]}])
        neutron.delete_resource("subnet", former_subnet)
        for _ in range(cloud.count_rows(tables.changes) + 1):
            synchronizer.synchronize_batch(cloud.deployment)
        differences = cloud.list_differences()
    check_behavior(not differences, f"the differences {differences} remain")


@expect_failure("each hypervisor is a transaction of its own, which conflicts with the other's former tunnel_ip")
def test_hosts_that_exchange_tunnel_ips_are_followed(cloud: Cloud) -> None:
    initial_ips = {"exchanged-0": "192.0.2.230", "exchanged-1": "192.0.2.231"}
    expected_ips = dict(zip(initial_ips, reversed(initial_ips.values()), strict=True))
    client, labels = cloud.cluster.create_client(), cloud.deployment.owner_labels
    registrar = HypervisorRegistrar(dataclasses.replace(cloud.deployment, client=client))
    agents = [{"hypervisor": name, "reported_tunnel_ip": tunnel_ip} for name, tunnel_ip in expected_ips.items()]
    hypervisors = [{"id": name, "tunnel_ip": tunnel_ip, "labels": labels} for name, tunnel_ip in initial_ips.items()]
    client.apply_operations([{"put": {"hypervisor": hypervisor}} for hypervisor in hypervisors])
    try:
        # The tables are left to the worker.
        with (
            mock.patch.object(client, "list_agents", return_value=agents),
            mock.patch.multiple(registrar, _store_ids=mock.DEFAULT, _store_gateway_hosts=mock.DEFAULT),
        ):
            for _ in range(3):
                registrar.synchronize_hypervisors()
        tunnel_ips = {name: cloud.cluster.find_resource("hypervisor", name)["tunnel_ip"] for name in initial_ips}
    finally:
        client.apply_operations([{"delete": {"kind": "hypervisor", "id": name}} for name in initial_ips])
    check_behavior(tunnel_ips == expected_ips, f"Holdfast has {tunnel_ips}, expected {expected_ips}")


@expect_failure("the deletion of a subnet is not validated against the routes of the network's gateways")
def test_route_into_a_deleted_external_subnet_blocks_no_network(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    network = create_external_network(project, 3071)
    former_subnet, subnet = (project.create_subnet(f"172.29.{index}.0/24", network, enable_dhcp=False) for index in (1, 2))
    gateway = {"network_id": network["id"], "external_fixed_ips": [{"subnet_id": former_subnet["id"]}]}
    router = Project(cloud).create_resource("router", external_gateway_info=gateway)
    neutron.update_resource("router", router, routes=[{"destination": "172.30.0.0/16", "nexthop": "172.29.1.1"}])
    neutron.update_resource(
        "router", router, external_gateway_info=gateway | {"external_fixed_ips": [{"subnet_id": subnet["id"]}]}
    )
    cloud.wait_for_queue(change_queue.INTENT)
    try:
        neutron.delete_resource("subnet", former_subnet)
        cloud.wait_for_queue(change_queue.INTENT)
        differences = cloud.list_differences()
    finally:
        neutron.update_resource("router", router, routes=[])
    check_behavior(not differences, f"the differences {differences} remain")


@expect_failure("the second router of a network is refused, whoever owns the network")
def test_router_of_another_project_does_not_block_the_owner(cloud: Cloud, project: Project) -> None:
    subnet, other_project = project.create_subnet("10.0.1.0/24", project.create_resource("network", shared=True)), Project(cloud)
    other_project.add_interface(other_project.create_resource("router"), port_id=other_project.create_port(subnet)["id"])
    try:
        project.add_interface(project.create_resource("router"), subnet_id=subnet["id"])
    except ApiError as error:
        check_behavior("several routers on one network" not in str(error), str(error))
        raise


@expect_failure("a route's next hop must be behind an enabled interface")
def test_network_with_a_next_hop_can_be_disabled(neutron: NeutronServer, project: Project) -> None:
    subnet, router = project.create_subnet("10.0.1.0/24"), project.create_resource("router")
    project.add_interface(router, subnet_id=subnet["id"])
    neutron.update_resource("router", router, routes=[{"destination": "10.244.0.0/24", "nexthop": "10.0.1.10"}])
    try:
        neutron.update_resource("network", {"id": subnet["network_id"]}, admin_state_up=False)
    except ApiError as error:
        check_behavior("not behind an enabled interface" not in str(error), str(error))
        raise


@expect_failure("DHCP offers only a port's first address, and the driver sorts the addresses as text")
def test_port_with_an_address_in_a_subnet_without_dhcp_gets_a_lease(cloud: Cloud, project: Project) -> None:
    subnet, hypervisor = project.create_subnet("192.168.1.0/24"), cloud.hypervisors[0]
    static_subnet = project.create_subnet("10.0.2.0/24", {"id": subnet["network_id"]}, enable_dhcp=False)
    fixed_ips = [{"subnet_id": subnet["id"]}, {"subnet_id": static_subnet["id"]}]
    guest = Guest(hypervisor, project.create_port(subnet, hypervisor, fixed_ips=fixed_ips))
    cloud.neutron.wait_for_status("port", guest.port, "ACTIVE")
    result = guest.run_command("busybox udhcpc -i eth0 -f -q -n -t 3 -T 1 -s /bin/true", check=False)
    check_behavior("lease of 192.168.1." in result.stdout + result.stderr, "the guest gets no lease")


@expect_failure("a floating IP follows only the gateway of its own subnet, which the driver leaves empty")
def test_floating_ip_in_a_subnet_without_gateway_ip_has_a_default_route(cloud: Cloud, project: Project) -> None:
    network = create_external_network(project, 3072)
    project.create_subnet("172.29.3.0/24", network, enable_dhcp=False)
    subnet = project.create_subnet("172.29.4.0/24", network, enable_dhcp=False, gateway_ip=None)
    project.create_resource("floatingip", floating_network_id=network["id"], subnet_id=subnet["id"])
    cloud.wait_for_queue(change_queue.INTENT)
    [fields] = [
        item for item in cloud.cluster.find_resource("network", network["id"])["subnets"] if item["cidr"] == subnet["cidr"]
    ]
    check_behavior(fields.get("dhcp", {}).get("gateway"), f"Holdfast's subnet {fields} has no gateway")


@expect_failure("a floating IP's status ignores the bridge mappings of its port's hypervisor")
def test_floating_ip_without_a_bridge_mapping_is_not_active(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    provider = {"provider:network_type": "flat", "provider:physical_network": "unmapped", "router:external": True}
    network, subnet = project.create_resource("network", **provider), project.create_subnet("10.0.1.0/24")
    project.create_subnet("172.29.5.0/24", network, enable_dhcp=False)
    router = project.create_resource("router", external_gateway_info={"network_id": network["id"]})
    project.add_interface(router, subnet_id=subnet["id"])
    guest = project.boot_guest(subnet, cloud.hypervisors[0])
    floating_ip = project.create_resource("floatingip", floating_network_id=network["id"], port_id=guest.port["id"])
    cloud.wait_until_idle()
    check_behavior(neutron.get_resource("floatingip", floating_ip)["status"] != "ACTIVE", "the floating IP is ACTIVE")
