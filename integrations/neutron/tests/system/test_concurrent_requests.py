"""A resource starts to depend on a row, and reaches Holdfast, after the snapshot of the request that deletes that row.

The test's own transaction stands for the other request, and its direct write to Holdfast for the worker's.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from holdfast_neutron import reader
from holdfast_neutron.locks import lock_names
from testbed.cloud import Cloud, Project
from testbed.neutron_server import NeutronServer


def write_fields(cloud: Cloud, kind: str, resource_id: str, **fields: object) -> None:
    cloud.cluster.client.apply_operations([{"put": {kind: cloud.cluster.find_resource(kind, resource_id) | fields}}])


@pytest.mark.parametrize("field_name", ["security_groups", "security_group_id", "remote_group_id"])
def test_group_is_first_used_during_its_deletion(cloud: Cloud, project: Project, field_name: str) -> None:
    group, other_group = (project.create_resource("security_group", name=name) for name in ("deleted", "other"))
    if field_name == "security_groups":
        resource = project.create_port(project.create_subnet("10.0.1.0/24"), security_groups=[])
    else:
        resource = project.create_rule(other_group, protocol="icmp")
    cloud.wait_until_idle()
    with ThreadPoolExecutor() as executor, cloud.database.engine.begin() as connection:
        if field_name == "security_groups":
            connection.execute(reader.memberships.insert().values(port_id=resource["id"], security_group_id=group["id"]))
            write_fields(cloud, "port", resource["id"], security_groups=[group["id"]])
        else:
            connection.execute(reader.rules.update().where(reader.rules.c.id == resource["id"]).values({field_name: group["id"]}))
            write_fields(cloud, "security_rule", resource["id"], **{field_name.removesuffix("_id"): group["id"]})
        request = executor.submit(cloud.neutron.delete_resource, "security_group", group)
        cloud.database.wait_for_lock_waits(1)
    request.result()
    cloud.wait_until_idle()
    assert cloud.list_differences() == []


def test_floating_ip_is_associated_during_an_update_of_its_port(cloud: Cloud, neutron: NeutronServer, project: Project) -> None:
    subnet, external_id = project.create_subnet("10.0.1.0/24"), cloud.external_network["id"]
    router = project.create_resource("router", external_gateway_info={"network_id": external_id})
    project.add_interface(router, subnet_id=subnet["id"])
    port = project.create_port(subnet, fixed_ips=[{"ip_address": "10.0.1.10"}])
    floating_ip = project.create_resource("floatingip", floating_network_id=external_id)
    cloud.wait_until_idle()
    with ThreadPoolExecutor() as executor, cloud.database.engine.begin() as connection:
        statement = reader.floating_ips.update().where(reader.floating_ips.c.id == floating_ip["id"])
        connection.execute(statement.values(fixed_port_id=port["id"], fixed_ip_address="10.0.1.10", router_id=router["id"]))
        lock_names(connection, [port["id"]])
        write_fields(cloud, "floating_ip", floating_ip["id"], port=port["id"], port_ip="10.0.1.10")
        fields = {"name": "readdressed", "fixed_ips": [{"ip_address": "10.0.1.11"}], "security_groups": []}
        request = executor.submit(neutron.update_resource, "port", port, **fields)
        cloud.database.wait_for_lock_waits(1)
    request.result()
    cloud.wait_until_idle()
    assert cloud.list_differences() == []
