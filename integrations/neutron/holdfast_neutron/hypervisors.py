"""Registers the hypervisors whose agents have connected, and tells the API workers which ones exist."""

import sqlalchemy as sa
from oslo_log import log

from holdfast_neutron import change_queue, gateway_hosts, kinds, reader, tables
from holdfast_neutron.client import JSON, RejectedError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.difference import is_owned
from holdfast_neutron.gateway_hosts import GatewayHost
from holdfast_neutron.spelling import is_storable

LOG = log.getLogger(__name__)
HYPERVISOR = "hypervisor"


def plan_registration(agent: JSON, resource: JSON | None, owner_labels: dict[str, str]) -> JSON | None:
    """Returns the operation that registers agent or follows its --tunnel-ip. resource is its hypervisor, if any."""
    tunnel_ip = agent.get("reported_tunnel_ip")
    if not tunnel_ip or agent.get("duplicate"):
        return None
    hypervisor = resource[HYPERVISOR] if resource else {"id": agent["hypervisor"], "labels": owner_labels}
    if hypervisor.get("tunnel_ip") == tunnel_ip or not is_owned(hypervisor, owner_labels):
        return None
    return {
        "put": {HYPERVISOR: hypervisor | {"tunnel_ip": tunnel_ip}},
        "expected_version": resource["version"] if resource else 0,
    }


class HypervisorRegistrar:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._logged_errors: dict[str, str] = {}

    def synchronize_hypervisors(self) -> None:
        client = self._deployment.client
        pages = client.list_pages(HYPERVISOR)
        resources = {resource[HYPERVISOR]["id"]: resource for page in pages for resource in page.get("resources", [])}
        hypervisors = {hypervisor_id: resource[HYPERVISOR] for hypervisor_id, resource in resources.items()}
        agents = client.list_agents()
        for agent in agents:
            hypervisor_id = agent["hypervisor"]
            operation = plan_registration(agent, resources.get(hypervisor_id), self._deployment.owner_labels)
            if operation and self._register_hypervisor(hypervisor_id, operation):
                hypervisors[hypervisor_id] = operation["put"][HYPERVISOR]
        self._store_gateway_hosts(hypervisors, agents)
        self._store_ids(set(filter(is_storable, hypervisors)))

    def _register_hypervisor(self, hypervisor_id: str, operation: JSON) -> bool:
        try:
            self._deployment.client.apply_operations([operation])
        except RejectedError as error:
            if self._logged_errors.get(hypervisor_id) != str(error):
                self._logged_errors[hypervisor_id] = str(error)
                LOG.error("Cannot register hypervisor %s: %s", hypervisor_id, error)
            return False
        LOG.info("Registered hypervisor %s with tunnel_ip %s", hypervisor_id, operation["put"][HYPERVISOR]["tunnel_ip"])
        return True

    def _store_ids(self, ids: set[str]) -> None:
        table = tables.hypervisors
        with self._deployment.open_transaction() as connection:
            stored_ids = set(connection.execute(sa.select(table.c.id)).scalars())
            if removed_ids := stored_ids - ids:
                connection.execute(table.delete().where(table.c.id.in_(removed_ids)))
            if added_ids := ids - stored_ids:
                connection.execute(table.insert(), [{"id": hypervisor_id} for hypervisor_id in added_ids])
            port_ids = reader.fetch_ids(connection, reader.PORTS_OF_HOSTS, removed_ids | added_ids)
            change_queue.add_keys(connection, change_queue.INTENT, kinds.create_keys(kinds.PORT, port_ids))

    def _store_gateway_hosts(self, hypervisors: dict[str, JSON], agents: list[JSON]) -> None:
        table = tables.gateway_hosts
        with self._deployment.open_transaction() as connection:
            stored = {GatewayHost(*row) for row in connection.execute(sa.select(table))}
        hosts = {host for host in gateway_hosts.select_hosts(hypervisors, agents, stored) if all(map(is_storable, host))}
        if hosts == stored:
            return
        routers = self._list_routers(stored ^ hosts)
        router_ids = gateway_hosts.find_affected_routers(routers, stored, hosts)
        with self._deployment.open_transaction() as connection:
            if removed := stored - hosts:
                connection.execute(table.delete().where(sa.tuple_(*table.c).in_([tuple(host) for host in removed])))
            if added := hosts - stored:
                connection.execute(table.insert(), [host._asdict() for host in added])
            change_queue.add_keys(connection, change_queue.INTENT, kinds.create_keys(kinds.ROUTER, router_ids))
        # A gateway that was set meanwhile may have been written with the former hosts.
        late_ids = {router_id for router_id, _ in self._list_routers(stored ^ hosts) - routers}
        with self._deployment.connect_without_transaction() as connection:
            change_queue.add_keys(connection, change_queue.INTENT, kinds.create_keys(kinds.ROUTER, late_ids))

    def _list_routers(self, hosts: set[GatewayHost]) -> set[tuple[str, str]]:
        """Returns the ID and the physical network of each router with a gateway in a physical network of hosts."""
        names = {host.physical_network for host in hosts}
        with self._deployment.open_transaction() as connection:
            return {(row[0], row[1]) for row in reader.fetch_rows(connection, reader.GATEWAY_ROUTERS_OF_PHYSICAL_NETWORKS, names)}
