"""Random requests from several clients, with one fault in each round. It is not part of CI.

SEED=1 ROUND_COUNT=12 ./test.sh -s tests/stress
"""

import itertools
import os
import random
import re
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from random_client import RandomClient, SharedState

from holdfast_neutron import lease, tables, translation
from testbed.cloud import Cloud
from testbed.faults import run_unreliable_synchronizer
from testbed.hypervisor import start_memory_agent
from testbed.processes import wait_until

SEED, ROUND_COUNT = int(os.environ.get("SEED", "0")), int(os.environ.get("ROUND_COUNT", "12"))
CLIENT_COUNT = 5
LOAD_SECONDS = 6
HOSTS = ["memory-0", "memory-1"]


def kill_controllers(cloud, names, duration_seconds):
    for name in names:
        cloud.cluster.kill_controller(name)
    time.sleep(duration_seconds)
    for name in names:
        cloud.cluster.start_controller(name)


def kill_leader(cloud):
    kill_controllers(cloud, [cloud.cluster.wait_for_leader()], 3)


def kill_majority(cloud):
    kill_controllers(cloud, list(cloud.cluster.processes)[:2], 12)


def kill_workers(cloud):
    cloud.neutron.kill_workers()


def pause_processes(pids, duration_seconds):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(duration_seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def pause_workers(cloud):
    pause_processes(
        [cloud.get_worker_pid(name) for name in (tables.INTENT_LEASE, tables.STATUS_LEASE)], lease.DURATION_SECONDS + 2
    )


def pause_leader(cloud):
    pause_processes([cloud.cluster.processes[cloud.cluster.wait_for_leader()].pid], 5)


def lose_writes(cloud):
    is_finished = threading.Event()
    threading.Timer(8, is_finished.set).start()
    run_unreliable_synchronizer(cloud, is_finished)


def run_round(cloud, clients, inject_fault):
    is_finished = threading.Event()

    def run_client(client):
        while not is_finished.is_set():
            client.run_operation()

    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(run_client, client) for client in clients]
        try:
            time.sleep(LOAD_SECONDS)
            inject_fault(cloud)
            time.sleep(LOAD_SECONDS)
        finally:
            is_finished.set()
    for future in futures:
        future.result()


def list_status_errors(cloud):
    """A port on an in-memory switch forwards as soon as it is bound and enabled."""
    networks = {network["id"]: network for network in cloud.neutron.list_resources("network")}
    ports = {port["id"]: port for port in cloud.neutron.list_resources("port")}
    last_events = {event["tag"]: event for event in cloud.nova.events if event["name"].startswith("network-vif-")}
    errors = []
    for port in ports.values():
        if port["device_owner"] in translation.ROUTING_DEVICE_OWNERS:
            continue
        is_enabled = port["admin_state_up"] and networks[port["network_id"]]["admin_state_up"]
        expected = "ACTIVE" if is_enabled and port.get("binding:vif_type") == "ovs" else "DOWN"
        if port["status"] != expected:
            errors.append(f"expected {expected}: {port}")
        elif expected == "ACTIVE" and port["device_owner"] == "compute:nova" and not cloud.nova.list_plugged_events(port):
            errors.append(f"no plugged event, but {last_events.get(port['id'])}: {port}")
    for floating_ip in cloud.neutron.list_resources("floatingip"):
        has_port = "port" in cloud.cluster.find_resource("floating_ip", floating_ip["id"])
        if floating_ip["status"] == "ERROR" or (floating_ip["status"] == "ACTIVE" and not has_port):
            errors.append(f"expected DOWN: {floating_ip}")
    return errors


def assert_statuses(cloud):
    deadline = time.monotonic() + 30
    while (errors := list_status_errors(cloud)) and time.monotonic() < deadline:
        time.sleep(1)
    assert errors == []


def test_no_drift_under_random_requests_and_faults():
    cloud = Cloud()
    for index, host in enumerate(HOSTS):
        start_memory_agent(cloud.cluster, host, f"192.0.2.{50 + index}")
    wait_until("the hosts are registered", lambda: cloud.count_rows(tables.hypervisors) == len(cloud.hypervisors) + len(HOSTS))
    state, compared_at = SharedState(cloud.neutron, HOSTS), cloud.get_variable(tables.COMPARED_AT)
    clients = [RandomClient(state, f"{SEED} {index}") for index in range(CLIENT_COUNT)]
    faults = [kill_leader, kill_majority, kill_workers, pause_workers, pause_leader, lose_writes]
    random.Random(SEED).shuffle(faults)
    try:
        for inject_fault in itertools.islice(itertools.cycle(faults), ROUND_COUNT):
            print(f"{inject_fault.__name__}, after {sum(counts.total() for counts in state.outcomes.values())} operations")
            run_round(cloud, clients, inject_fault)
            # A later request could remove a rejected state, so the comparison alone would miss it.
            assert cloud.neutron.list_log_lines("Cannot write") == []
            cloud.assert_no_drift()
            assert_statuses(cloud)
    finally:
        for name, counts in sorted(state.outcomes.items()):
            print(name, dict(counts))
        # Neutron has races of its own, which end with status 500.
        exceptions = cloud.neutron.list_log_lines(r" ERROR .*\[.*(failed|Cannot)")
        for line, count in Counter(re.sub(r"^.*?\] |[0-9a-f-]{36}|\d+", "", line)[:200] for line in exceptions).most_common(25):
            print(count, line)
    assert cloud.get_variable(tables.COMPARED_AT) == compared_at, "a full comparison would have hidden a lost change"
