"""Binding, port status and Nova's plugged event."""

import signal
from concurrent.futures import ThreadPoolExecutor

from holdfast_neutron import kinds, tables
from holdfast_neutron.client import UnavailableError
from holdfast_neutron.kinds import Key
from holdfast_neutron.status_writer import StatusChange, read_revisions, write_statuses
from testbed.hypervisor import Guest
from testbed.processes import wait_until


def wait_for_state(cloud, port, field_name, states):
    """Waits for Holdfast's status, and then until the driver has acted on all that it has queued."""

    def has_state():
        try:
            statuses = next(cloud.cluster.client.watch_port_statuses(cloud.deployment.owner_labels))
        except UnavailableError:
            return False
        return any(status["id"] == port["id"] and status.get(field_name) in states for status in statuses)

    wait_until(f"{field_name} of the port is in {states}", has_state)
    cloud.wait_until_idle()


def wait_for_plugged_events(cloud, port, statuses):
    wait_until(f"Nova has {len(statuses)} plugged events", lambda: len(cloud.nova.list_plugged_events(port)) >= len(statuses))
    assert cloud.nova.list_plugged_events(port) == statuses


def test_port_is_active_only_while_it_has_an_interface(cloud, neutron, project):
    hypervisor = cloud.hypervisors[0]
    port = project.create_port(project.create_subnet("10.0.1.0/24"), hypervisor)
    assert port["binding:vif_type"] == "ovs"
    assert (
        port["binding:vif_details"].items() >= {"bridge_name": "br-int", "datapath_type": "netdev", "port_filter": True}.items()
    )
    wait_for_state(cloud, port, "state", {"down"})
    port = neutron.get_resource("port", port)
    assert (port["status"], cloud.nova.list_plugged_events(port)) == ("DOWN", [])

    refusal_count, cloud.nova.is_available = cloud.nova.refusal_count, False
    try:
        guest = Guest(hypervisor, port)
        neutron.wait_for_status("port", port, "ACTIVE")
        wait_until("Nova has refused the event twice", lambda: cloud.nova.refusal_count >= refusal_count + 2)
    finally:
        cloud.nova.is_available = True
    wait_for_plugged_events(cloud, port, ["completed"])
    assert neutron.get_resource("port", port)["revision_number"] == port["revision_number"] + 1

    # Neutron sets the port DOWN for a new profile, although nothing changes in Holdfast.
    version = cloud.cluster.client.get_resource("port", port["id"])["version"]
    assert neutron.update_resource("port", port, **{"binding:profile": {"key": "value"}})["status"] == "DOWN"
    neutron.wait_for_status("port", port, "ACTIVE")
    assert cloud.cluster.client.get_resource("port", port["id"])["version"] == version

    guest.unplug_interface()
    neutron.wait_for_status("port", port, "DOWN")


def read_activation(connection, port):
    key = Key(kinds.PORT, port["id"])
    return StatusChange(key, "ACTIVE", read_revisions(connection, [key])[key])


def test_status_of_the_former_host_does_not_outlast_a_rebinding(cloud, neutron, project):
    source, target = cloud.hypervisors
    port, engine = project.create_port(project.create_subnet("10.0.1.0/24"), source), cloud.database.engine
    with cloud.pause_worker(tables.STATUS_LEASE):
        with engine.begin() as connection:
            outdated_change = read_activation(connection, port)
        neutron.update_resource("port", port, **{"binding:host_id": target.name})
        with engine.begin() as connection:
            write_statuses(connection, [outdated_change])
        assert neutron.get_resource("port", port)["status"] == "DOWN"

        # In this order the request reads the status DOWN, and then waits for the transaction that changes it.
        with ThreadPoolExecutor() as executor, engine.begin() as connection:
            write_statuses(connection, [read_activation(connection, port)])
            request = executor.submit(neutron.update_resource, "port", port, **{"binding:host_id": source.name})
            cloud.database.wait_for_lock_waits(1)
        request.result()
        assert neutron.get_resource("port", port)["status"] == "DOWN"


def test_port_is_not_bound_without_an_agent_or_with_another_vnic_type(cloud, project):
    subnet = project.create_subnet("10.0.1.0/24")
    for fields in (
        {"binding:host_id": "hv-9"},
        {"binding:host_id": "HV-0"},
        {"binding:host_id": "hv-0", "binding:vnic_type": "direct"},
    ):
        port = project.create_port(subnet, **fields)
        assert port["binding:vif_type"] == "binding_failed"
        cloud.wait_until_idle()
        assert "hypervisor" not in cloud.cluster.find_resource("port", port["id"])


def test_plugged_event_of_a_migration_waits_for_the_target(cloud, neutron, project):
    source, target = cloud.hypervisors
    subnet = project.create_subnet("10.0.1.0/24")
    peer, guest = project.boot_guest(subnet, source), project.boot_guest(subnet, source)
    port = guest.port
    wait_for_plugged_events(cloud, port, ["completed"])
    migrated_guest = Guest(target, port)
    target.configure_switch(f"wait-until Interface {migrated_guest.name} ofport>0")
    migrated_guest.run_command(f"ip address add {guest.address}/24 dev eth0")

    target.switch_process.send_signal(signal.SIGSTOP)
    try:
        neutron.call_api("POST", f"ports/{port['id']}/bindings", {"binding": {"host": target.name}})
        neutron.update_resource("port", port, **{"binding:profile": {"migrating_to": target.name}})
        wait_for_state(cloud, port, "target_state", {"pending", "down", "unknown"})
        wait_for_state(cloud, port, "state", {"active"})
        guest.wait_for_ping(peer.address)
        assert neutron.get_resource("port", port)["status"] == "DOWN"
        assert cloud.nova.list_plugged_events(port) == ["completed"]
    finally:
        target.switch_process.send_signal(signal.SIGCONT)
    wait_for_plugged_events(cloud, port, ["completed"] * 2)
    guest.unplug_interface()
    migrated_guest.wait_for_ping(peer.address)
    wait_for_state(cloud, port, "state", {"down"})
    assert neutron.get_resource("port", port)["status"] == "ACTIVE"
    assert cloud.nova.list_plugged_events(port) == ["completed"] * 2

    neutron.call_api("PUT", f"ports/{port['id']}/bindings/{target.name}/activate")
    neutron.call_api("DELETE", f"ports/{port['id']}/bindings/{source.name}")
    neutron.wait_for_status("port", port, "ACTIVE")
    resource = cloud.cluster.find_resource("port", port["id"])
    assert (resource["hypervisor"], resource.get("migration_target")) == (target.name, None)
    migrated_guest.wait_for_ping(peer.address)


def test_rejected_port_fails_the_boot_and_delays_no_other(cloud, neutron, project):
    hypervisor, subnet = cloud.hypervisors[0], project.create_subnet("10.0.1.0/24")
    cloud.wait_until_idle()
    obstacle = {"id": "not-from-neutron", "network": subnet["network_id"], "mac": "02:00:00:00:00:01", "ips": ["10.0.1.99"]}
    cloud.cluster.client.apply_operations([{"put": {"port": obstacle}}])
    port = project.create_port(subnet, hypervisor, fixed_ips=[{"ip_address": "10.0.1.99"}])
    Guest(hypervisor, port)
    project.boot_guest(subnet, hypervisor)
    wait_for_plugged_events(cloud, port, ["failed"])
    neutron.wait_for_status("port", port, "ERROR")
    result = neutron.run_driver_command("status")
    assert result.returncode == 1
    assert f'rejected: port {port["id"]}: port "{port["id"]}": ips[0] "10.0.1.99": is already used' in result.stdout

    cloud.cluster.client.apply_operations([{"delete": {"kind": "port", "id": obstacle["id"]}}])
    wait_for_plugged_events(cloud, port, ["failed", "completed"])
    neutron.wait_for_status("port", port, "ACTIVE")
    assert cloud.count_rows(tables.rejections) == 0
