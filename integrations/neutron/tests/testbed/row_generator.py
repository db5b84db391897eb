"""Writes straight into Neutron's tables, because its API would need most of a day for a large cloud."""

import ipaddress
import itertools
import random
import uuid
from collections import defaultdict
from datetime import datetime

from holdfast_neutron import reader

HYPERVISOR_COUNT = 4000
NETWORKS_PER_PROJECT, PORTS_PER_PROJECT, GROUPS_PER_PROJECT, RULES_PER_GROUP = 3, 11, 2, 4


class RowGenerator:
    def __init__(self, first_number=1_000_000):
        self.rows, self.numbers, self.generator = defaultdict(list), itertools.count(first_number), random.Random(first_number)

    def add_row(self, table, **values):
        self.rows[table].append(values)

    def add_resource(self, table, **values):
        number, resource_id = next(self.numbers), str(uuid.UUID(int=self.generator.getrandbits(128)))
        self.add_row(
            reader.TABLES["standardattributes"], id=number, resource_type=table.name, revision_number=1, updated_at=datetime.now()
        )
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
            device_id=str(uuid.UUID(int=self.generator.getrandbits(128))) if host else "",
            device_owner=device_owner,
        )
        self.add_row(
            reader.allocations, port_id=port_id, ip_address=str(prefix[host_number]), subnet_id=subnet_id, network_id=network_id
        )
        self.add_row(
            reader.bindings, port_id=port_id, host=host, vif_type="ovs" if host else "unbound", profile="", vif_details=""
        )
        self.add_row(reader.port_security, port_id=port_id, port_security_enabled=bool(host))
        return port_id

    def add_subnet(self, project_id, cidr, physical_network=None):
        prefix = ipaddress.ip_network(cidr)
        network_id = self.add_resource(reader.networks, project_id=project_id, status="ACTIVE", admin_state_up=True, mtu=1450)
        network_type = "flat" if physical_network else "geneve"
        self.add_resource(reader.segments, network_id=network_id, network_type=network_type, physical_network=physical_network)
        if physical_network:
            self.add_row(reader.external_networks, network_id=network_id)
        options = {"ip_version": 4, "cidr": cidr, "gateway_ip": str(prefix[1]), "enable_dhcp": True}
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

    def add_project(self, project_id, external_subnet, external_host_number):
        """Its gateway and its floating IP get external_host_number and the next one."""
        subnets = [self.add_subnet(project_id, f"10.0.{index}.0/24") for index in range(NETWORKS_PER_PROJECT)]
        group_ids = [self.add_group(project_id) for _ in range(GROUPS_PER_PROJECT)]
        gateway_port_id = self.add_port("", external_subnet, external_host_number, "network:router_gateway")
        router_id = self.add_resource(
            reader.routers, project_id=project_id, status="ACTIVE", admin_state_up=True, gw_port_id=gateway_port_id
        )
        for subnet in subnets:
            port_id = self.add_port(project_id, subnet, 1, "network:router_interface")
            self.add_row(reader.router_ports, router_id=router_id, port_id=port_id)
        for index in range(PORTS_PER_PROJECT):
            host = f"host-{self.generator.randrange(HYPERVISOR_COUNT)}"
            subnet = self.generator.choice(subnets)
            port_id = self.add_port(project_id, subnet, 10 + index, "compute:nova", host)
            for group_id in group_ids[: 1 + index % 2]:
                self.add_row(reader.memberships, port_id=port_id, security_group_id=group_id)
        self.add_resource(
            reader.floating_ips,
            project_id=project_id,
            floating_network_id=external_subnet[0],
            floating_ip_address=str(external_subnet[2][external_host_number + 1]),
            floating_port_id=self.add_port("", external_subnet, external_host_number + 1, "network:floatingip"),
            fixed_port_id=port_id,
            fixed_ip_address=str(subnet[2][10 + index]),
            router_id=router_id,
            status="DOWN",
        )

    def insert_rows(self, engine):
        with engine.begin() as connection:
            connection.exec_driver_sql("SET foreign_key_checks = 0")
            for table, rows in self.rows.items():
                connection.execute(table.insert(), rows)
            connection.exec_driver_sql("SET foreign_key_checks = 1")
        self.rows.clear()
