"""A database that is foreign, emptied or partly loaded changes nothing in Holdfast."""

import dataclasses
import itertools
import time

import pytest

from holdfast_neutron import comparison, guard, kinds, reader, tables
from holdfast_neutron.client import JSON
from testbed.cloud import Cloud, Project
from testbed.processes import wait_until

REFUSAL = "database is incomplete, so Holdfast is left unchanged"


def list_owned_resources(cloud: Cloud) -> list[JSON]:
    pages = [(kind, page) for kind in kinds.KINDS for page in cloud.cluster.client.list_pages(kind)]
    resources = [(kind, resource) for kind, page in pages for resource in page.get("resources", [])]
    return [resource for kind, resource in resources if resource[kind].get("labels") == cloud.deployment.owner_labels]


def assert_repair_is_refused(cloud: Cloud) -> None:
    result = cloud.neutron.run_driver_command("repair")
    assert (result.returncode, REFUSAL in result.stderr) == (2, True), result


def request_comparison(cloud: Cloud) -> None:
    with cloud.database.engine.begin() as connection:
        comparison.request_comparison(connection)


def wait_for_comparison(cloud: Cloud) -> None:
    wait_until("the comparison has ended", lambda: not cloud.get_variable(tables.COMPARED_AT).startswith("0 "))


def wait_for_healthy_status(cloud: Cloud) -> None:
    wait_until("status exits with 0", lambda: cloud.neutron.run_driver_command("status").returncode == 0)


def test_dump_is_loaded_while_the_workers_run(cloud: Cloud, project: Project) -> None:
    subnet = project.create_subnet("10.0.1.0/24")
    project.create_port(subnet)
    cloud.wait_until_idle()
    resources, dump = list_owned_resources(cloud), cloud.database.dump_tables()
    names = list(dump)
    assert (names[0], names[-1]) == (tables.first_marker.name, tables.last_marker.name)
    wait_until("the marker has changed", lambda: cloud.get_variable(tables.MARKER) not in dump[names[0]][-1])

    # The load pauses with one table empty, before and after it has reached the driver's variables.
    loaded_count = 0
    try:
        for name in ("dnsnameservers", "ports", "subnets"):
            index = names.index(name)
            cloud.database.load_statements([*itertools.chain(*map(dump.get, names[loaded_count:index])), *dump[name][:2]])
            loaded_count, refusal_count = index, len(cloud.neutron.list_log_lines(REFUSAL))
            request_comparison(cloud)
            assert_repair_is_refused(cloud)
            wait_until("a worker has refused", lambda count=refusal_count: len(cloud.neutron.list_log_lines(REFUSAL)) > count)
    finally:
        cloud.database.load_statements(itertools.chain(*map(dump.get, names[loaded_count:])))

    wait_for_comparison(cloud)
    cloud.wait_until_idle()
    assert list_owned_resources(cloud) == resources
    port = project.create_port(subnet)
    wait_until("the workers have resumed", lambda: cloud.cluster.find_resource("port", port["id"]))
    wait_for_healthy_status(cloud)


@pytest.mark.parametrize("name", ["securitygrouprules", "subnets"])
def test_emptied_table(cloud: Cloud, project: Project, name: str) -> None:
    project.create_port(project.create_subnet("10.0.1.0/24"))
    cloud.wait_until_idle()
    resources, statements = list_owned_resources(cloud), cloud.database.dump_tables()[name]
    cloud.database.load_statements(statements[:2])
    try:
        assert_repair_is_refused(cloud)
        request_comparison(cloud)
        wait_until("the comparison has failed", lambda: REFUSAL in cloud.get_variable(tables.COMPARISON_ERROR))
        result = cloud.neutron.run_driver_command("status")
        assert (result.returncode, "stuck: comparison" in result.stdout) == (1, True)
    finally:
        cloud.database.load_statements(statements[2:])
    assert cloud.neutron.run_driver_command("repair").returncode == 0
    # Otherwise the postponed comparison would run during another test.
    request_comparison(cloud)
    wait_for_comparison(cloud)
    assert list_owned_resources(cloud) == resources
    wait_for_healthy_status(cloud)


def test_interrupted_load_of_a_dump_with_the_current_marker(cloud: Cloud, project: Project) -> None:
    project.create_port(project.create_subnet("10.0.1.0/24"))
    cloud.wait_until_idle()
    resources, dump = list_owned_resources(cloud), cloud.database.dump_tables()
    # A table's creation time has a resolution of 1 s.
    time.sleep(1.1)
    first_name = tables.first_marker.name
    copy_marker = f"REPLACE INTO {first_name} SELECT * FROM {tables.last_marker.name}"
    cloud.database.load_statements([*dump[first_name][:2], copy_marker, *dump["ipallocations"][:2]])
    try:
        assert_repair_is_refused(cloud)
    finally:
        cloud.database.load_statements(dump["ipallocations"][2:])
        assert cloud.neutron.run_driver_command("repair --assume-complete").returncode == 0
    assert list_owned_resources(cloud) == resources
    with cloud.deployment.open_snapshot() as connection:
        guard.check_integrity(connection, kinds.KINDS)
    wait_for_healthy_status(cloud)


def test_emptied_database_with_a_new_resource(cloud: Cloud, project: Project) -> None:
    project.create_resource("network")
    cloud.wait_until_idle()
    with cloud.database.engine.connect() as connection, connection.begin() as transaction:
        connection.exec_driver_sql("SET foreign_key_checks = 0")
        for table in (*reader.INTENT_TABLES, reader.attributes):
            connection.execute(table.delete())
        connection.exec_driver_sql("SET foreign_key_checks = 1")
        connection.execute(reader.attributes.insert().values(resource_type=reader.groups.name))
        with pytest.raises(guard.IncompleteDatabaseError):
            guard.check_integrity(connection, [kinds.NETWORK])
        transaction.rollback()


def test_rolled_back_database_is_repaired_only_by_the_operator(cloud: Cloud, project: Project) -> None:
    group = project.create_resource("security_group", name="web")
    cloud.wait_until_idle()
    batch_count = cloud.get_variable(tables.BATCH_COUNT)
    rule = project.create_rule(group, protocol="icmp")
    cloud.wait_until_idle()
    try:
        with cloud.database.engine.begin() as connection:
            connection.execute(reader.rules.delete().where(reader.rules.c.id == rule["id"]))
            tables.set_variable(connection, tables.BATCH_COUNT, batch_count)
            comparison.request_comparison(connection)
        wait_for_comparison(cloud)
        # A later write replaces the fence's label, and must not end the refusal.
        project.create_rule(group, protocol="tcp")
        cloud.wait_until_idle()
        request_comparison(cloud)
        wait_for_comparison(cloud)
        cloud.wait_until_idle()
        assert cloud.cluster.find_resource("security_rule", rule["id"])
        assert "older than Holdfast's intent" in cloud.get_variable(tables.COMPARISON_ERROR)
    finally:
        assert cloud.neutron.run_driver_command("repair").returncode == 0
    assert not cloud.cluster.find_resource("security_rule", rule["id"])
    request_comparison(cloud)
    wait_for_comparison(cloud)
    wait_for_healthy_status(cloud)


def test_worker_of_a_former_database_deletes_nothing(cloud: Cloud) -> None:
    former, client = dataclasses.replace(cloud.deployment, id="former"), cloud.cluster.client
    client.apply_operations([{"put": {"security_group": {"id": "former", "tenant": "former", "labels": former.owner_labels}}}])
    with pytest.raises(guard.ReplacedDatabaseError):
        comparison.repair_if_due(former, 0)
    assert cloud.cluster.find_resource("security_group", "former")


def test_operator_declares_a_dump_without_markers_complete(cloud: Cloud) -> None:
    cloud.database.load_statements([f"DELETE FROM holdfast_variables WHERE name IN ('{tables.MARKER}', '{tables.NOVA_LEASE}')"])
    try:
        assert_repair_is_refused(cloud)
    finally:
        assert cloud.neutron.run_driver_command("repair --assume-complete").returncode == 0
    wait_for_healthy_status(cloud)
