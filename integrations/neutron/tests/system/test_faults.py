"""Holdfast's intent ends equal to Neutron's database, whatever fails."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from holdfast_neutron import tables
from holdfast_neutron.client import RejectedError, UnavailableError
from holdfast_neutron.synchronizer import synchronize_batch
from testbed.cloud import Project
from testbed.faults import intercept_writes, run_unreliable_synchronizer
from testbed.hypervisor import Guest
from testbed.neutron_server import ApiError
from testbed.processes import wait_until

# Neutron's tables cannot hold the last character.
OPERATOR_NETWORK = "of-an-operator-\U0001f310"


def capture_write(cloud):
    """Returns a function that delivers the write for the queued changes, whose sender has seen a timeout."""
    writes = []

    def hold_write(send):
        writes.append(send)
        raise UnavailableError("timeout")

    with pytest.raises(UnavailableError):
        synchronize_batch(intercept_writes(cloud, hold_write))
    return writes[0]


def test_delayed_writes_are_refused(cloud, neutron, project):
    subnet = project.create_subnet("10.0.1.0/24")
    port = project.create_port(subnet)
    with cloud.pause_worker(tables.INTENT_LEASE):
        # In both cases the later round finds no difference, so the resource's own version cannot stop the write.
        deleted_port = project.create_port(subnet)
        deliver_creation = capture_write(cloud)
        neutron.delete_resource("port", deleted_port)
        synchronize_batch(cloud.deployment)
        with pytest.raises(RejectedError, match="expected_version"):
            deliver_creation()

        neutron.update_resource("port", port, security_groups=[])
        deliver_update = capture_write(cloud)
        neutron.update_resource("port", port, security_groups=port["security_groups"])
        synchronize_batch(cloud.deployment)
        with pytest.raises(RejectedError, match="expected_version"):
            deliver_update()
        assert cloud.list_differences() == []


class ApiLoad:
    """Clients that update the same ports, and create and delete ports that reuse an IP and a MAC."""

    CLIENT_COUNT = 4

    def __init__(self, cloud, project):
        self.cloud, self.project, self.subnet = (
            cloud,
            project,
            project.create_subnet("10.0.1.0/24", allocation_pools=[{"start": "10.0.1.2", "end": "10.0.1.199"}]),
        )
        self.ports = [project.create_port(self.subnet) for _ in range(2)]
        self.groups = [project.create_resource("security_group", name=f"group-{index}") for index in range(3)]
        self.is_finished, self.success_count, self.failures = threading.Event(), 0, []

    def run_client(self, index):
        generator = random.Random(index)
        while not self.is_finished.is_set():
            try:
                self.send_requests(generator, index)
                self.success_count += 1
            except (ApiError, urllib3.exceptions.HTTPError) as error:
                self.failures.append(error)

    def send_requests(self, generator, index):
        neutron, port, group = self.cloud.neutron, generator.choice(self.ports), generator.choice(self.groups)
        match generator.randrange(5):
            case 0:
                neutron.update_resource("port", port, security_groups=[group["id"]])
            case 1:
                neutron.update_resource(
                    "port", port, allowed_address_pairs=[{"ip_address": f"10.9.0.{generator.randrange(1, 255)}"}]
                )
            case 2:
                neutron.update_resource("port", port, **{"binding:host_id": generator.choice(self.cloud.hypervisors).name})
            case 3:
                number = generator.randrange(1, 65536)
                rule = self.project.create_rule(group, protocol="tcp", port_range_min=number, port_range_max=number)
                if generator.random() < 0.5:
                    neutron.delete_resource("security_group_rule", rule)
            case 4:
                fields = {"mac_address": f"02:00:00:00:01:0{index}", "fixed_ips": [{"ip_address": f"10.0.1.{200 + index}"}]}
                for previous in neutron.list_resources(
                    "port", network_id=self.subnet["network_id"], mac_address=fields["mac_address"]
                ):
                    neutron.delete_resource("port", previous)
                self.project.create_port(self.subnet, **fields)

    def wait_for_requests(self, count):
        expected_count = self.success_count + count
        wait_until(f"{count} more requests have succeeded", lambda: self.success_count >= expected_count)


def test_leader_and_workers_are_killed_under_load(cloud, neutron, project):
    load, compared_at = ApiLoad(cloud, project), cloud.get_variable(tables.COMPARED_AT)
    guest = project.boot_guest(load.subnet, cloud.hypervisors[0])
    with ThreadPoolExecutor(load.CLIENT_COUNT + 1) as executor:
        futures = [executor.submit(load.run_client, index) for index in range(load.CLIENT_COUNT)]
        futures.append(executor.submit(run_unreliable_synchronizer, cloud, load.is_finished))
        try:
            load.wait_for_requests(20)
            leader = cloud.cluster.wait_for_leader()
            cloud.cluster.kill_controller(leader)
            load.wait_for_requests(20)
            # Neutron gives up on a request after many conflicts with concurrent updates of the same port.
            assert [error for error in load.failures if getattr(error, "status", None) != 409] == []

            neutron.kill_workers()
            late_guest = Guest(cloud.hypervisors[1], project.create_port(load.subnet, cloud.hypervisors[1]))
            load.wait_for_requests(20)
        finally:
            load.is_finished.set()
        for future in futures:
            future.result()
    neutron.wait_for_status("port", late_guest.port, "ACTIVE")
    wait_until("Nova has the plugged event", lambda: cloud.nova.list_plugged_events(late_guest.port))
    late_guest.request_address()
    late_guest.wait_for_ping(guest.address)
    cloud.cluster.start_controller(leader)
    cloud.assert_no_drift()
    assert cloud.get_variable(tables.COMPARED_AT) == compared_at, "a full comparison would have hidden a lost change"
    result = neutron.run_driver_command("diff")
    assert (result.returncode, result.stdout) == (0, "0 differences found\n")


def test_outcomes_without_a_majority(cloud, neutron, project):
    hypervisor, subnet = cloud.hypervisors[0], project.create_subnet("10.0.1.0/24")
    running = project.boot_guest(subnet, hypervisor)
    group = {"id": running.port["security_groups"][0]}
    names = list(cloud.cluster.processes)[:2]
    for name in names:
        cloud.cluster.kill_controller(name)
    try:
        wait_until("the driver has noticed the outage", lambda: cloud.get_variable(tables.OUTAGE))
        guest = Guest(hypervisor, project.create_port(subnet, hypervisor))
        assert (guest.port["binding:vif_type"], guest.port["status"]) == ("ovs", "DOWN")
        project.create_resource("security_group", name="unused")
        for request in (
            lambda: project.create_rule(group),
            lambda: neutron.update_resource("port", running.port, security_groups=[]),
            lambda: neutron.update_resource("port", running.port, allowed_address_pairs=[{"ip_address": "10.0.1.99"}]),
        ):
            with pytest.raises(ApiError, match=r"503.*Holdfast accepts no writes"):
                request()
        assert neutron.get_resource("port", running.port)["security_groups"] == [group["id"]]
        assert neutron.get_resource("port", running.port)["status"] == "ACTIVE"
        assert neutron.get_resource("port", guest.port)["status"] == "DOWN"
    finally:
        for name in names:
            cloud.cluster.start_controller(name)
    neutron.wait_for_status("port", guest.port, "ACTIVE")
    guest.request_address()
    guest.wait_for_ping(running.address)
    wait_until("the driver has noticed the recovery", lambda: not cloud.get_variable(tables.OUTAGE))
    project.create_rule(group)


def test_repair_changes_only_what_neutron_owns(cloud, neutron, project):
    subnet = project.create_subnet("10.0.1.0/24")
    changed_port, missing_port = project.create_port(subnet), project.create_port(subnet)
    cloud.wait_until_idle()
    client = cloud.cluster.client
    network = {"tenant": project.id, "cidrs": ["10.0.0.0/24"]}
    client.apply_operations(
        [
            {"put": {"port": cloud.cluster.find_resource("port", changed_port["id"]) | {"security_groups": []}}},
            {"delete": {"kind": "port", "id": missing_port["id"]}},
            {"put": {"network": network | {"id": "orphan", "labels": cloud.deployment.owner_labels}}},
            {"put": {"network": network | {"id": OPERATOR_NETWORK}}},
            {"put": {"network": network | {"id": "of-another-neutron", "labels": {"neutron": "another"}}}},
        ]
    )
    untouched = {name: client.get_resource("network", name) for name in (OPERATOR_NETWORK, "of-another-neutron")}

    result = neutron.run_driver_command("diff")
    assert result.returncode == 1
    assert set(result.stdout.splitlines()) == {
        "network orphan: absent from Neutron",
        f"port {changed_port['id']}: security_groups is None, expected {changed_port['security_groups']}",
        f"port {missing_port['id']}: missing in Holdfast",
        "3 differences found",
    }
    assert len(cloud.list_differences()) == 3
    with cloud.pause_worker(tables.INTENT_LEASE):
        assert neutron.run_driver_command("repair").returncode == 0
        assert cloud.list_differences() == []
    assert {name: client.get_resource("network", name) for name in untouched} == untouched


def test_lost_writes_start_a_comparison(cloud, project):
    port = project.create_port(project.create_subnet("10.0.1.0/24"))
    cloud.wait_until_idle()
    compared_at = cloud.get_variable(tables.COMPARED_AT)
    # This is what a restore from a backup without the port and the fence leaves.
    keys = [("port", port["id"]), ("security_group", f"neutron-{cloud.deployment.id}-fence")]
    cloud.cluster.client.apply_operations([{"delete": {"kind": kind, "id": resource_id}} for kind, resource_id in keys])
    wait_until("the port is back", lambda: cloud.cluster.find_resource("port", port["id"]))
    wait_until("the comparison has ended", lambda: float(cloud.get_variable(tables.COMPARED_AT).split()[0]) > float(compared_at))


def test_quota_of_one_project_delays_no_other(cloud, neutron, project):
    subnet, other_project = project.create_subnet("10.0.1.0/24"), Project(cloud)
    other_subnet = other_project.create_subnet("10.0.1.0/24")
    with cloud.pause_worker(tables.INTENT_LEASE):
        cloud.cluster.run_admin_command(f"quota set resources 1 --tenant {project.id}")
        ports = [other_project.create_port(other_subnet), project.create_port(subnet), other_project.create_port(other_subnet)]
        synchronize_batch(cloud.deployment)
        assert [cloud.cluster.find_resource("port", port["id"]) is not None for port in ports] == [True, False, True]
        cloud.cluster.run_admin_command(f"quota reset resources --tenant {project.id}")
