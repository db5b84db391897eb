"""./test.sh -s tests/benchmarks/test_full_comparison.py

The rows go straight into Neutron's tables, because its API would need most of a day.
"""

import itertools
import os
import random
import time
import uuid
from collections import defaultdict

from holdfast_neutron import reader, tables
from holdfast_neutron.change_tracking import SOURCES
from testbed.processes import wait_until

HYPERVISOR_COUNT = 4000
REPAIRED_COUNT = 10_000
PROJECT_COUNT = int(os.environ.get("PROJECT_COUNT", "20000"))
NETWORKS_PER_PROJECT, PORTS_PER_PROJECT, GROUPS_PER_PROJECT, RULES_PER_GROUP = 3, 11, 2, 4


class RowGenerator:
    def __init__(self):
        self.rows, self.numbers, self.generator = defaultdict(list), itertools.count(1_000_000), random.Random(0)

    def add_row(self, table, **values):
        self.rows[table].append(values)

    def add_resource(self, table, **values):
        number, resource_id = next(self.numbers), str(uuid.UUID(int=self.generator.getrandbits(128)))
        self.add_row(reader.TABLES["standardattributes"], id=number, resource_type=table.name, revision_number=1)
        self.add_row(table, id=resource_id, standard_attr_id=number, **values)
        return resource_id

    def add_port(self, project_id, subnet, host_number, device_owner, host=""):
        network_id, subnet_id, prefix = subnet
        mac_address = "fa:16:" + next(self.numbers).to_bytes(4, "big").hex(":")
        port_id = self.add_resource(
            reader.ports,
            project_id=project_id,
            network_id=network_id,
            mac_address=mac_address,
            admin_state_up=True,
            status="DOWN" if host else "ACTIVE",
            device_id="",
            device_owner=device_owner,
        )
        self.add_row(
            reader.allocations, port_id=port_id, ip_address=f"{prefix}.{host_number}", subnet_id=subnet_id, network_id=network_id
        )
        self.add_row(
            reader.bindings, port_id=port_id, host=host, vif_type="ovs" if host else "unbound", profile="", vif_details=""
        )
        self.add_row(reader.port_security, port_id=port_id, port_security_enabled=bool(host))
        return port_id

    def add_subnet(self, project_id, prefix):
        network_id = self.add_resource(reader.networks, project_id=project_id, status="ACTIVE", admin_state_up=True, mtu=1450)
        self.add_resource(reader.segments, network_id=network_id, network_type="geneve")
        options = {"ip_version": 4, "cidr": f"{prefix}.0/24", "gateway_ip": f"{prefix}.1", "enable_dhcp": True}
        subnet_id = self.add_resource(reader.subnets, project_id=project_id, network_id=network_id, **options)
        self.add_row(reader.name_servers, subnet_id=subnet_id, address="192.0.2.53")
        return network_id, subnet_id, prefix

    def add_group(self, project_id):
        group_id = self.add_resource(reader.groups, project_id=project_id)
        for index in range(RULES_PER_GROUP):
            ports = {"protocol": "tcp", "port_range_min": 80 + index, "port_range_max": 80 + index}
            remote = {"remote_group_id": group_id if index % 2 else None, "remote_ip_prefix": None if index % 2 else "10.0.0.0/8"}
            self.add_resource(reader.rules, security_group_id=group_id, direction="ingress", ethertype="IPv4", **ports, **remote)
        return group_id

    def add_project(self, project_id):
        subnets = [self.add_subnet(project_id, f"10.0.{index}") for index in range(NETWORKS_PER_PROJECT)]
        group_ids = [self.add_group(project_id) for _ in range(GROUPS_PER_PROJECT)]
        router_id = self.add_resource(reader.routers, project_id=project_id, status="ACTIVE", admin_state_up=True)
        for subnet in subnets:
            port_id = self.add_port(project_id, subnet, 1, "network:router_interface")
            self.add_row(reader.router_ports, router_id=router_id, port_id=port_id)
        for index in range(PORTS_PER_PROJECT):
            host = f"host-{self.generator.randrange(HYPERVISOR_COUNT)}"
            port_id = self.add_port(project_id, self.generator.choice(subnets), 10 + index, "compute:nova", host)
            for group_id in group_ids[: 1 + index % 2]:
                self.add_row(reader.memberships, port_id=port_id, security_group_id=group_id)

    def insert_rows(self, engine):
        with engine.begin() as connection:
            connection.exec_driver_sql("SET foreign_key_checks = 0")
            for table, rows in self.rows.items():
                connection.execute(table.insert(), rows)
        self.rows.clear()


def run_timed_command(cloud, command):
    started_at = time.perf_counter()
    result = cloud.neutron.run_driver_command(command)
    duration = time.perf_counter() - started_at
    print(f"{command}: {duration:.1f} s, {result.stdout.splitlines()[-1:]} {result.stderr}")
    assert result.returncode == 0
    return duration


def test_comparison_takes_under_a_minute(cloud):
    hypervisors = [
        {"id": f"host-{index}", "tunnel_ip": f"10.255.{index // 250}.{1 + index % 250}"} for index in range(HYPERVISOR_COUNT)
    ]
    cloud.cluster.client.apply_operations([{"put": {"hypervisor": hypervisor}} for hypervisor in hypervisors])
    wait_until("Neutron knows the hypervisors", lambda: cloud.count_rows(tables.hypervisors) >= HYPERVISOR_COUNT)
    generator = RowGenerator()
    for index in range(PROJECT_COUNT):
        generator.add_project(f"project-{index}")
        if index % 1000 == 999 or index == PROJECT_COUNT - 1:
            generator.insert_rows(cloud.database.engine)
    # The statistics of a bulk load say that the tables are empty, and MariaDB then scans them for each page.
    cloud.database.run_statement(f"USE neutron; ANALYZE TABLE {', '.join(table.name for table in SOURCES)}")
    started_at, operations = time.perf_counter(), [difference.operation for difference in cloud.list_differences()]
    print(f"comparison with an empty Holdfast: {time.perf_counter() - started_at:.1f} s, {len(operations)} resources")
    for start in range(0, len(operations) - REPAIRED_COUNT, 2000):
        cloud.cluster.client.apply_operations(operations[start : min(start + 2000, len(operations) - REPAIRED_COUNT)])
    del operations
    run_timed_command(cloud, "repair")
    cloud.wait_until_idle()
    assert max(run_timed_command(cloud, "diff") for _ in range(3)) < 60
