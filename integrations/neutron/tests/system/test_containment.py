"""One resource, project, server or request holds up no other, and status reports what is stuck."""

import contextlib
import dataclasses
import threading

import pytest

from holdfast_neutron import change_queue, lease, reader, tables
from holdfast_neutron.client import Client
from holdfast_neutron.fence import Fence
from holdfast_neutron.jobs import Job, Task, start_task
from holdfast_neutron.kinds import PORT, Key
from holdfast_neutron.synchronizer import synchronize_batch
from testbed.cloud import Cloud, Project
from testbed.hypervisor import Guest
from testbed.neutron_server import ApiError, NeutronServer
from testbed.processes import wait_until


def test_ids_in_other_spellings_are_enforced(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    group, remote_group = (project.create_resource("security_group", name=name) for name in ("web", "remote"))
    rule = project.create_rule({"id": group["id"].upper()}, remote_group_id=remote_group["id"].upper())
    network = project.create_resource("network")
    subnet = project.create_subnet("10.0.1.0/24", {"id": network["id"].upper()})
    port = project.create_port({"network_id": network["id"].upper()}, security_groups=[group["id"]])
    router = project.create_resource("router")
    project.add_interface({"id": router["id"].upper()}, subnet_id=subnet["id"].upper())
    cloud.assert_no_drift()
    assert cloud.cluster.find_resource("security_rule", rule["id"])["remote_group"] == remote_group["id"]
    assert cloud.cluster.find_resource("port", port["id"])["network"] == network["id"]
    assert [interface["network"] for interface in cloud.cluster.find_resource("router", router["id"])["interfaces"]] == [
        network["id"]
    ]

    # Neutron does not validate the ID in a path. It may refuse these requests, but what it saves must be enforced.
    for index, spelling in enumerate((port["id"].upper(), f"{port['id']}%20", port["id"].replace("a", "%C3%A1"))):
        with contextlib.suppress(ApiError):
            neutron.update_resource("port", {"id": spelling}, allowed_address_pairs=[{"ip_address": f"10.9.0.{index + 1}"}])
        cloud.assert_no_drift()


def test_references_are_read_as_mariadb_resolves_them(cloud: Cloud, project: Project) -> None:
    group = project.create_resource("security_group", name="web")
    rule = project.create_rule(group, remote_group_id=group["id"])
    for spelling in (group["id"].upper(), group["id"].translate(str.maketrans("acde", "áÇďÈ"))):
        with cloud.database.engine.begin() as connection:
            connection.execute(reader.rules.update().where(reader.rules.c.id == rule["id"]).values(remote_group_id=spelling))
            assert reader.load_security_rules(connection, [rule["id"]])[rule["id"]].remote_group_id == group["id"]
        cloud.assert_no_drift()


def test_device_owner_is_compared_exactly(cloud: Cloud, project: Project) -> None:
    port = project.create_port(project.create_subnet("10.0.1.0/24"), device_owner="Network:FloatingIP")
    cloud.wait_until_idle()
    cloud.cluster.run_admin_command(f"delete port {port['id']}")
    assert [difference.key for difference in cloud.list_differences()] == [Key(PORT, port["id"])]
    assert cloud.neutron.run_driver_command("repair").returncode == 0


def test_migration_target_that_sql_cannot_hold(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    port = project.create_port(project.create_subnet("10.0.1.0/24"), cloud.hypervisors[0])
    for target in ("\U0001f310", "\ud800"):
        neutron.update_resource("port", port, **{"binding:profile": {"migrating_to": target}})
        cloud.assert_no_drift()


def test_unreadable_record_delays_no_other(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    subnet = project.create_subnet("10.0.1.0/24")
    port = project.create_port(subnet, cloud.hypervisors[0])
    cloud.wait_until_idle()

    def store_profile(profile: str) -> None:
        with cloud.database.engine.begin() as connection:
            connection.execute(reader.bindings.update().where(reader.bindings.c.port_id == port["id"]).values(profile=profile))
            for queue in (change_queue.INTENT, change_queue.STATUS):
                change_queue.add_keys(connection, queue, [Key(PORT, port["id"])])

    store_profile("not JSON")
    try:
        project.boot_guest(subnet, cloud.hypervisors[0])
        for command in ("status", "diff", "repair"):
            result = neutron.run_driver_command(command)
            assert (result.returncode, f"port {port['id']}: cannot be read" in result.stdout) == (1, True), result
        assert cloud.cluster.find_resource("port", port["id"])
    finally:
        store_profile("")


def test_quota_of_one_project_separates_no_changes_of_another(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    limited_project, former_subnet = Project(cloud), project.create_subnet("10.0.1.0/24")
    group, port = limited_project.create_resource("security_group", name="web"), project.create_port(former_subnet)
    with cloud.pause_worker(tables.INTENT_LEASE):
        cloud.cluster.run_admin_command(f"quota set resources 1 --tenant {limited_project.id}")
        try:
            limited_project.create_rule(group, protocol="icmp")
            subnet = project.create_subnet("10.0.2.0/24", {"id": former_subnet["network_id"]})
            neutron.update_resource("port", port, fixed_ips=[{"subnet_id": subnet["id"], "ip_address": "10.0.2.9"}])
            neutron.delete_resource("subnet", former_subnet)
            synchronize_batch(cloud.deployment)
            assert cloud.cluster.find_resource("port", port["id"])["ips"] == ["10.0.2.9"]
        finally:
            cloud.cluster.run_admin_command(f"quota reset resources --tenant {limited_project.id}")


def test_holder_without_a_path_to_holdfast_loses_the_lease(cloud: Cloud, project: Project) -> None:
    client = Client(["https://127.0.0.1:1"], *cloud.cluster.get_credential_files("admin-test"))
    terms, stopped = [], threading.Event()

    def probe_cluster() -> None:
        Fence(dataclasses.replace(cloud.deployment, client=client))

    job = Job(cloud.database.engine, client, tables.INTENT_LEASE, lambda term: terms.append(term) or [Task(probe_cluster, 1)])
    try:
        with cloud.pause_worker(tables.INTENT_LEASE):
            start_task(Task(job.maintain_lease, lease.RENEWAL_INTERVAL_SECONDS), stopped)
            wait_until("the process without a path has the lease", lambda: terms)
        port = project.create_port(project.create_subnet("10.0.1.0/24"))
        wait_until("the port is written", lambda: cloud.cluster.find_resource("port", port["id"]))
    finally:
        stopped.set()
        job.release_lease()


def test_unfinished_transaction_delays_no_deletion_of_queue_rows(cloud: Cloud) -> None:
    keys = [Key(PORT, f"port-{index}") for index in range(50)]
    with cloud.database.engine.connect() as request, request.begin() as transaction:
        for batch_size in (1, 8, len(keys)):
            with cloud.database.engine.begin() as connection:
                change_queue.add_keys(request, "unread", keys[:1])
                change_queue.add_keys(connection, "unread", keys[:batch_size])
                change_queue.add_keys(request, "unread", keys[:1])
                # The deletion fails if it waits for a lock.
                connection.exec_driver_sql("SET innodb_lock_wait_timeout = 5")
                try:
                    change_queue.delete_rows(connection, change_queue.read_keys(connection, "unread"))
                finally:
                    connection.exec_driver_sql("SET innodb_lock_wait_timeout = DEFAULT")
                assert change_queue.count_rows(connection, "unread") == 0
        transaction.rollback()


def test_status_fails_for_a_paused_worker(cloud: Cloud, neutron: NeutronServer) -> None:
    with cloud.pause_worker(tables.STATUS_LEASE):
        result = neutron.run_driver_command("status")
    assert (result.returncode, "stuck: status queue" in result.stdout) == (1, True)


@pytest.mark.parametrize("fault_name", ["failing_port_ids", "unanswered_port_ids"])
def test_event_that_nova_never_accepts_delays_no_other(cloud: Cloud, project: Project, fault_name: str) -> None:
    hypervisor, subnet, nova = cloud.hypervisors[0], project.create_subnet("10.0.1.0/24"), cloud.nova
    port, refusal_count = project.create_port(subnet, hypervisor), nova.refusal_count
    getattr(nova, fault_name).add(port["id"])
    try:
        Guest(hypervisor, port)
        wait_until("Nova has received the event", lambda: nova.refusal_count > refusal_count)
        result = cloud.neutron.run_driver_command("status")
        assert (result.returncode, "stuck: nova queue" in result.stdout) == (1, True), result
        guest = project.boot_guest(subnet, hypervisor)
        wait_until("Nova has the other port's event", lambda: nova.list_plugged_events(guest.port))
    finally:
        getattr(nova, fault_name).clear()
    wait_until("Nova has the postponed event", lambda: nova.list_plugged_events(port))
