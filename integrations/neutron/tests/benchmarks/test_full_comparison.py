"""./test.sh -s tests/benchmarks/test_full_comparison.py"""

import gc
import os
import time

from holdfast_neutron import kinds, tables
from holdfast_neutron.client import PAGE_SIZE
from testbed.processes import wait_until
from testbed.row_generator import HYPERVISOR_COUNT, RowGenerator

REPAIRED_COUNT = 10_000
PROJECT_COUNT = int(os.environ.get("PROJECT_COUNT", "20000"))


def run_timed_command(cloud, command):
    started_at = time.perf_counter()
    result = cloud.neutron.run_driver_command(command)
    duration = time.perf_counter() - started_at
    print(f"{command}: {duration:.1f} s, {result.stdout.splitlines()[-1:]} {result.stderr}")
    assert result.returncode == 0
    return duration


def measure_reads(cloud):
    gc.disable()
    started_at = time.perf_counter()
    with cloud.database.engine.begin() as connection:
        for name, kind in kinds.KINDS.items():
            ids = sorted(kinds.list_ids(connection, name))
            for start in range(0, len(ids), PAGE_SIZE):
                kind.load_records(connection, ids[start : start + PAGE_SIZE])
    gc.enable()
    return time.perf_counter() - started_at


def test_diff_takes_under_a_minute(cloud):
    hypervisors = [
        {"id": f"host-{index}", "tunnel_ip": f"10.255.{index // 250}.{1 + index % 250}"} for index in range(HYPERVISOR_COUNT)
    ]
    cloud.cluster.client.apply_operations([{"put": {"hypervisor": hypervisor}} for hypervisor in hypervisors])
    wait_until("Neutron knows the hypervisors", lambda: cloud.count_rows(tables.hypervisors) >= HYPERVISOR_COUNT)
    generator = RowGenerator()
    external_subnet = generator.add_subnet("operator", "172.16.0.0/16", "large")
    for hypervisor in hypervisors:
        generator.add_row(tables.gateway_hosts, physical_network="large", hypervisor=hypervisor["id"])
    for index in range(PROJECT_COUNT):
        generator.add_project(f"project-{index}", external_subnet, 2 + 2 * index)
        if index % 1000 == 999 or index == PROJECT_COUNT - 1:
            generator.insert_rows(cloud.database.engine)
    cloud.database.analyze_tables()
    started_at, operations = time.perf_counter(), [difference.operation for difference in cloud.list_differences()]
    print(f"comparison with an empty Holdfast: {time.perf_counter() - started_at:.1f} s, {len(operations)} resources")
    for start in range(0, len(operations) - REPAIRED_COUNT, 2000):
        cloud.cluster.client.apply_operations(operations[start : min(start + 2000, len(operations) - REPAIRED_COUNT)])
    del operations
    run_timed_command(cloud, "repair")
    cloud.wait_until_idle()
    durations = [run_timed_command(cloud, "diff") for _ in range(3)]
    print(f"of which reading Neutron's database, in a separate pass: {measure_reads(cloud):.1f} s")
    assert max(durations) < 60
