"""./test.sh -s tests/benchmarks/test_many_ports.py

One network and one group have all ports, which are on in-memory switches and become ACTIVE at once.
"""

import os
import time

from holdfast_neutron import change_queue, kinds, reader, tables
from testbed.cloud import Project
from testbed.hypervisor import start_memory_agent
from testbed.processes import wait_until
from testbed.row_generator import RowGenerator

PORT_COUNT = int(os.environ.get("PORT_COUNT", "20000"))
HOST_COUNT = 2
TIMEOUT_SECONDS = 600


def measure_until(description, started_at, condition):
    wait_until(description, condition, TIMEOUT_SECONDS)
    duration = time.perf_counter() - started_at
    print(f"{description}: {duration:.2f} s")
    return duration


def test_launch_and_changes_of_a_large_network(cloud):
    hosts = [f"memory-{index}" for index in range(HOST_COUNT)]
    for index, host in enumerate(hosts):
        start_memory_agent(cloud.cluster, host, f"192.0.2.{50 + index}")
    wait_until(
        "the hosts are registered", lambda: cloud.count_rows(tables.hypervisors, tables.hypervisors.c.id.in_(hosts)) == HOST_COUNT
    )
    project, generator = Project(cloud), RowGenerator(first_number=100_000_000)
    subnet, group_id = generator.add_subnet(project.id, "10.0.0.0/16"), generator.add_group(project.id)
    port_ids = [
        generator.add_port(project.id, subnet, 2 + index, "compute:nova", hosts[index % HOST_COUNT])
        for index in range(PORT_COUNT)
    ]
    for port_id in port_ids:
        generator.add_row(reader.memberships, port_id=port_id, security_group_id=group_id)
    keys = [kinds.Key(name, row["id"]) for name, kind in kinds.KINDS.items() for row in generator.rows.get(kind.table, [])]
    generator.insert_rows(cloud.database.engine)
    cloud.database.analyze_tables()
    network = {"id": subnet[0]}

    def measure_statuses(description, started_at):
        def count_events():
            return sum(event["name"] != "network-changed" for event in cloud.nova.events)

        for percent in (50, 90, 100):
            expected_count = PORT_COUNT * percent // 100
            measure_until(f"{description}, {percent}% of Nova's events", started_at, lambda: count_events() >= expected_count)  # noqa: B023
        measure_until(f"{description}, empty queues", started_at, lambda: cloud.count_rows(tables.changes) == 0)
        assert count_events() == PORT_COUNT
        cloud.nova.events.clear()

    started_at = time.perf_counter()
    with cloud.database.engine.begin() as connection:
        change_queue.add_keys(connection, change_queue.INTENT, keys)
    measure_statuses("launch", started_at)
    assert cloud.count_rows(reader.ports, reader.ports.c.network_id == network["id"], reader.ports.c.status != "ACTIVE") == 0

    # These statuses change without a write of intent, as after the reboot of a host.
    with cloud.pause_worker(tables.STATUS_LEASE), cloud.database.engine.begin() as connection:
        connection.execute(reader.ports.update().where(reader.ports.c.network_id == network["id"]).values(status="DOWN"))
        change_queue.add_keys(connection, change_queue.STATUS, kinds.create_keys(kinds.PORT, port_ids))
    measure_statuses("statuses alone", time.perf_counter())

    requests = {
        "a rule for the group": lambda: project.create_rule({"id": group_id}, protocol="icmp", remote_group_id=group_id),
        "a port leaves the group": lambda: cloud.neutron.update_resource("port", {"id": port_ids[0]}, security_groups=[]),
        "the network's MTU": lambda: cloud.neutron.update_resource("network", network, mtu=1400),
    }
    for description, send_request in requests.items():
        started_at = time.perf_counter()
        send_request()
        print(f"{description}, response: {time.perf_counter() - started_at:.2f} s")
        measure_until(f"{description}, empty queues", started_at, lambda: cloud.count_rows(tables.changes) == 0)

    started_at = time.perf_counter()
    cloud.neutron.update_resource("network", network, admin_state_up=False)
    print(f"disabling the network, response: {time.perf_counter() - started_at:.2f} s")
    measure_statuses("disabling the network", started_at)
    cloud.assert_no_drift()
