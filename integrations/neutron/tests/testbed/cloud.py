"""All components together, and a project that uses them."""

import contextlib
import functools
import os
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import sqlalchemy as sa
from oslo_config import cfg

from holdfast_neutron import change_queue, comparison, config, tables
from holdfast_neutron.deployment import Deployment
from testbed.database import Database
from testbed.fake_nova import FakeNova
from testbed.holdfast_cluster import HoldfastCluster
from testbed.hypervisor import METADATA_ADDRESS, PHYSICAL_CIDR, PHYSICAL_NETWORK, Guest, Hypervisor, create_physical_machine
from testbed.neutron_server import NeutronServer
from testbed.processes import wait_until

# Neutron allocates at random, and the tests name higher addresses as next hops.
PHYSICAL_POOL = {"start": "198.51.100.2", "end": "198.51.100.199"}


class Cloud:
    def __init__(self, create_neutron=NeutronServer):
        # The comparisons of this process need the server's options.
        config.register_options()
        cfg.CONF.set_override("metadata", override=True, group=config.GROUP)
        cfg.CONF.set_override("metadata_address", METADATA_ADDRESS, config.GROUP)
        with ThreadPoolExecutor() as executor:
            database = executor.submit(Database)
            self.cluster, self.nova, self.physical_machine = HoldfastCluster(), FakeNova(), create_physical_machine()
            self.hypervisors = [Hypervisor(index, self.cluster) for index in range(2)]
            self.database = database.result()
        self.neutron = create_neutron(self.database, self.cluster)
        self.neutron.wait_until_listening()
        self.deployment = Deployment(self.database.engine, self.cluster.client, self.get_variable(tables.DEPLOYMENT_ID))
        wait_until("the hypervisors are registered", lambda: self.count_rows(tables.hypervisors) == len(self.hypervisors))
        wait_until("all may hold gateways", lambda: self.count_rows(tables.gateway_hosts) == len(self.hypervisors))
        wait_until("the first comparison has ended", lambda: self.get_variable(tables.COMPARED_AT) != "0")
        for hypervisor in self.hypervisors:
            hypervisor.configure_switch("wait-until Bridge br-int")

    @functools.cached_property
    def external_network(self):
        provider = {"provider:network_type": "flat", "provider:physical_network": PHYSICAL_NETWORK, "router:external": True}
        network = self.neutron.create_resource("network", project_id="operator", **provider)
        fields = {"cidr": PHYSICAL_CIDR, "ip_version": 4, "enable_dhcp": False, "allocation_pools": [PHYSICAL_POOL]}
        self.neutron.create_resource("subnet", project_id="operator", network_id=network["id"], **fields)
        return network

    def get_variable(self, name):
        with self.database.engine.begin() as connection:
            return tables.get_variable(connection, name)

    def count_rows(self, table, *conditions):
        with self.database.engine.begin() as connection:
            return connection.execute(sa.select(sa.func.count()).select_from(table).where(*conditions)).scalar()

    def get_worker_pid(self, lease_name):
        """The lease names a killed worker until its successor takes over."""

        def find_running_holder():
            holder = self.get_variable(lease_name).split()
            return holder and Path("/proc", holder[1]).exists() and int(holder[1])

        return wait_until(f"a running worker holds {lease_name}", find_running_holder)

    @contextlib.contextmanager
    def pause_worker(self, lease_name):
        self.wait_until_idle()
        pid = self.get_worker_pid(lease_name)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def wait_for_queue(self, queue):
        wait_until(f"the {queue} queue is empty", lambda: self.count_rows(tables.changes, tables.changes.c.queue == queue) == 0)

    def wait_until_idle(self):
        wait_until("all queues are empty", lambda: self.count_rows(tables.changes) == 0)

    def list_differences(self):
        return list(comparison.find_differences(self.deployment))

    def assert_no_drift(self):
        """No periodic comparison is due during the tests, so this checks the queue alone."""
        self.wait_for_queue(change_queue.INTENT)
        wait_until("no write is rejected", lambda: self.count_rows(tables.rejections) == 0)
        differences = self.list_differences()
        assert not differences, differences


class Project:
    def __init__(self, cloud):
        self.neutron, self.id = cloud.neutron, uuid.uuid4().hex

    def create_resource(self, kind, **fields):
        return self.neutron.create_resource(kind, project_id=self.id, **fields)

    def create_subnet(self, cidr, network=None, **fields):
        """Creates a network too, unless one is given."""
        return self.create_resource(
            "subnet", network_id=(network or self.create_resource("network"))["id"], cidr=cidr, **{"ip_version": 4} | fields
        )

    def create_port(self, subnet, hypervisor=None, **fields):
        if hypervisor:
            fields |= {"binding:host_id": hypervisor.name, "device_owner": "compute:nova", "device_id": str(uuid.uuid4())}
        return self.create_resource("port", network_id=subnet["network_id"], **fields)

    def create_rule(self, group, **fields):
        return self.create_resource("security_group_rule", security_group_id=group["id"], **{"direction": "ingress"} | fields)

    def add_interface(self, router, **fields):
        return self.neutron.call_api("PUT", f"routers/{router['id']}/add_router_interface", fields)

    def boot_guest(self, subnet, hypervisor, **fields):
        guest = Guest(hypervisor, self.create_port(subnet, hypervisor, **fields))
        self.neutron.wait_for_status("port", guest.port, "ACTIVE")
        guest.request_address()
        return guest
