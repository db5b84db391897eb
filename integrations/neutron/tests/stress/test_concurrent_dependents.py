"""A resource starts to depend on a row between the snapshot and the commit of the request that changes that row."""

from concurrent.futures import ThreadPoolExecutor

from testbed.cloud import Cloud, Project


def test_port_that_gets_a_policy_during_an_update_of_its_rule() -> None:
    cloud = Cloud()
    neutron, project = cloud.neutron, Project(cloud)
    port = project.create_port(project.create_subnet("10.0.1.0/24"))
    policy = neutron.call_api("POST", "qos/policies", {"policy": {"project_id": project.id}})["policy"]
    path = f"qos/policies/{policy['id']}/bandwidth_limit_rules"
    rule = neutron.call_api("POST", path, {"bandwidth_limit_rule": {"max_kbps": 1000}})["bandwidth_limit_rule"]
    with ThreadPoolExecutor() as executor, cloud.database.engine.begin() as connection:
        connection.exec_driver_sql("SELECT id FROM qos_bandwidth_limit_rules WHERE id = %s FOR UPDATE", (rule["id"],))
        request = executor.submit(neutron.call_api, "PUT", f"{path}/{rule['id']}", {"bandwidth_limit_rule": {"max_kbps": 2000}})
        cloud.database.wait_for_lock_waits(1)
        neutron.update_resource("port", port, qos_policy_id=policy["id"])
        cloud.wait_until_idle()
    request.result()
    cloud.assert_no_drift()
