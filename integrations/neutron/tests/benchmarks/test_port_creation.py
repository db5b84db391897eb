"""./test.sh -s tests/benchmarks/test_port_creation.py"""

import statistics
import time

import pytest

from testbed.cloud import Project
from testbed.hypervisor import Guest
from testbed.neutron_server import NeutronServer

ROUND_COUNT = 5


@pytest.fixture(scope="module")
def servers(cloud):
    baseline = NeutronServer(cloud.database, cloud.cluster, api_port=9697, has_driver=False)
    baseline.wait_until_listening()
    return {"driver": cloud.neutron, "no driver": baseline}


def measure_round(cloud, servers, ports_per_request, request_count):
    """The servers take turns with each request, so that other load on the machine affects both alike."""
    bodies, durations = {}, {name: [] for name in servers}
    for name in servers:
        project = Project(cloud)
        port = {"project_id": project.id, "network_id": project.create_subnet("10.0.0.0/22")["network_id"]}
        bodies[name] = {"port": port} if ports_per_request == 1 else {"ports": [port] * ports_per_request}
    for _ in range(request_count):
        for name, neutron in servers.items():
            # The driver's background work must not delay the request of the other server.
            cloud.wait_until_idle()
            started_at = time.perf_counter()
            neutron.call_api("POST", "ports", bodies[name])
            durations[name].append(1000 * (time.perf_counter() - started_at))
    return durations


def format_durations(durations):
    return f"median {statistics.median(durations):.1f} ms, mean {statistics.mean(durations):.1f} ms, max {max(durations):.0f} ms"


@pytest.mark.parametrize(("ports_per_request", "request_count"), [(1, 30), (20, 3)])
def test_driver_adds_at_most_a_tenth(cloud, servers, ports_per_request, request_count):
    durations = {name: [] for name in servers}
    measure_round(cloud, servers, ports_per_request, request_count // 3)
    for _ in range(ROUND_COUNT):
        for name, round_durations in measure_round(cloud, servers, ports_per_request, request_count).items():
            durations[name] += round_durations
            print(f"{ports_per_request} per request, {name}: {format_durations(round_durations)}")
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
