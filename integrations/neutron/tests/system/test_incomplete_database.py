"""A database that is foreign, emptied or partly loaded changes nothing in Holdfast."""

import dataclasses
import itertools

import pytest

from holdfast_neutron import comparison, guard, kinds, tables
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
