"""./test.sh -s tests/benchmarks/test_port_creation.py"""

import statistics
import time

from testbed.cloud import Project
from testbed.hypervisor import Guest
from testbed.neutron_server import NeutronServer

ROUND_COUNT, PORTS_PER_ROUND = 5, 60


def measure_creations(cloud, neutron):
    project = Project(cloud)
    project.neutron = neutron
    subnet, durations = project.create_subnet("10.0.0.0/22"), []
    for _ in range(PORTS_PER_ROUND):
        started_at = time.perf_counter()
        project.create_port(subnet)
        durations.append(1000 * (time.perf_counter() - started_at))
    cloud.wait_until_idle()
    return durations


def format_durations(durations):
    return f"median {statistics.median(durations):.1f} ms, mean {statistics.mean(durations):.1f} ms, max {max(durations):.0f} ms"


def test_driver_adds_at_most_a_tenth(cloud):
    servers = {
        "driver": cloud.neutron,
        "no driver": NeutronServer(cloud.database, cloud.cluster, api_port=9697, has_driver=False),
    }
    servers["no driver"].wait_until_listening()
    durations = {name: [] for name in servers}
    for neutron in servers.values():
        measure_creations(cloud, neutron)
    for _ in range(ROUND_COUNT):
        for name, neutron in servers.items():
            round_durations = measure_creations(cloud, neutron)
            durations[name] += round_durations
            print(f"{name}: {format_durations(round_durations)}")
    ratio = statistics.median(durations["driver"]) / statistics.median(durations["no driver"])
    print(*(f"all, {name}: {format_durations(values)}" for name, values in durations.items()), f"ratio {ratio:.3f}", sep="\n")
    assert ratio <= 1.1


def test_time_to_the_plugged_event(cloud):
    project, durations = Project(cloud), []
    subnet, hypervisor = project.create_subnet("10.0.0.0/24"), cloud.hypervisors[0]
    for _ in range(30):
        port = project.create_port(subnet)
        Guest(hypervisor, port)
        binding = {"binding:host_id": hypervisor.name, "device_owner": "compute:nova", "device_id": port["id"]}
        cloud.neutron.update_resource("port", port, **binding)
        started_at = time.perf_counter()
        while not cloud.nova.list_plugged_events(port):
            assert time.perf_counter() - started_at < 30
            time.sleep(0.002)
        durations.append(1000 * (time.perf_counter() - started_at))
    print(f"from the binding's response to Nova's event: {format_durations(durations)}")
