"""Reads records from Neutron's tables.

The plugins' get_* methods build ORM objects with all their relationships, which is too slow
for a full comparison, and for a check in every transaction. Each load_* function returns the
records that exist, by ID.
"""

import json
from collections import defaultdict
from collections.abc import Collection
from typing import Any

import sqlalchemy as sa
from neutron.db.migration.models import head
from neutron_lib import constants
from sqlalchemy.engine import Connection

from holdfast_neutron import config, records
from holdfast_neutron.gateway_hosts import HostRing
from holdfast_neutron.spelling import cast_to_bytes, copy_tables, is_storable
from holdfast_neutron.tables import gateway_hosts, hypervisors

TABLES = copy_tables(head.get_metadata())
networks, subnets, segments = TABLES["networks"], TABLES["subnets"], TABLES["networksegments"]
external_networks, name_servers, subnet_routes = TABLES["externalnetworks"], TABLES["dnsnameservers"], TABLES["subnetroutes"]
ports, allocations, pairs = TABLES["ports"], TABLES["ipallocations"], TABLES["allowedaddresspairs"]
bindings, port_security = TABLES["ml2_port_bindings"], TABLES["portsecuritybindings"]
groups, rules, memberships = TABLES["securitygroups"], TABLES["securitygrouprules"], TABLES["securitygroupportbindings"]
routers, router_ports, router_routes = TABLES["routers"], TABLES["routerports"], TABLES["routerroutes"]
floating_ips = TABLES["floatingips"]
port_policies, network_policies = TABLES["qos_port_policy_bindings"], TABLES["qos_network_policy_bindings"]
bandwidth_rules = TABLES["qos_bandwidth_limit_rules"]
attributes = TABLES["standardattributes"]
INTENT_TABLES = (
    *(networks, subnets, segments, external_networks, name_servers, subnet_routes, ports, allocations, pairs, bindings),
    *(port_security, groups, rules, memberships, routers, router_ports, router_routes, floating_ips),
    *(port_policies, network_policies, bandwidth_rules),
)


def match_device_owner(table: Any, *device_owners: str) -> Any:
    """The comparison is exact, as those of the translation and of Neutron are."""
    return cast_to_bytes(table.c.device_owner).in_([device_owner.encode() for device_owner in device_owners])


IDS = sa.bindparam("ids", expanding=True)
IS_INTERFACE = match_device_owner(ports, constants.DEVICE_OWNER_ROUTER_INTF)
IS_ENABLED = sa.and_(ports.c.admin_state_up, networks.c.admin_state_up)
PORTS_WITH_NETWORKS = ports.join(networks, networks.c.id == ports.c.network_id)
GATEWAY_PORTS = routers.join(
    ports, sa.and_(ports.c.id == routers.c.gw_port_id, match_device_owner(ports, constants.DEVICE_OWNER_ROUTER_GW))
)


def select_columns(table: Any, names: str, *further_columns: Any) -> Any:
    return sa.select(*(table.c[name] for name in names.split()), *further_columns)


def fetch_rows(connection: Connection, statement: Any, ids: Collection[Any]) -> list[Any]:
    return list(connection.execute(statement, {"ids": list(ids)}).all()) if ids else []


def fetch_ids(connection: Connection, statement: Any, ids: Collection[str]) -> set[str]:
    return {row[0] for row in fetch_rows(connection, statement, ids)}


def fetch_latest_ids(connection: Connection, statement: Any, ids: Collection[str]) -> set[str]:
    """A locking read also returns the rows that were committed after the snapshot, and delays new ones until the commit."""
    return fetch_ids(connection, statement.with_for_update(read=True), ids) if ids else set()


NETWORK_ROWS = (
    select_columns(networks, "id project_id status mtu", external_networks.c.network_id.isnot(None))
    .select_from(networks.outerjoin(external_networks))
    .where(networks.c.id.in_(IDS))
)
SEGMENT_ROWS = select_columns(segments, "network_id network_type physical_network segmentation_id").where(
    segments.c.network_id.in_(IDS)
)
SUBNET_ROWS = select_columns(subnets, "network_id id cidr gateway_ip enable_dhcp ipv6_address_mode ipv6_ra_mode").where(
    subnets.c.network_id.in_(IDS)
)
NAME_SERVER_ROWS = (
    select_columns(name_servers, "subnet_id address").where(name_servers.c.subnet_id.in_(IDS)).order_by(name_servers.c.order)
)
HOST_ROUTE_ROWS = select_columns(subnet_routes, "subnet_id destination nexthop").where(subnet_routes.c.subnet_id.in_(IDS))


def load_networks(connection: Connection, ids: Collection[str]) -> dict[str, records.Network]:
    result = {row[0]: records.Network(*row) for row in fetch_rows(connection, NETWORK_ROWS, ids)}
    for network in result.values():
        network.metadata_address = config.get_metadata_address()
    for network_id, *values in fetch_rows(connection, SEGMENT_ROWS, result):
        result[network_id].segments.append(records.Segment(*values))
    subnets_by_id = {}
    for network_id, *values, address_mode, ra_mode in fetch_rows(connection, SUBNET_ROWS, result):
        subnet = subnets_by_id[values[0]] = records.Subnet(*values)
        subnet.ipv6_address_mode, subnet.ipv6_ra_mode = address_mode, ra_mode
        result[network_id].subnets.append(subnet)
    for subnet_id, address in fetch_rows(connection, NAME_SERVER_ROWS, subnets_by_id):
        subnets_by_id[subnet_id].dns_nameservers.append(address)
    for subnet_id, *values in fetch_rows(connection, HOST_ROUTE_ROWS, subnets_by_id):
        subnets_by_id[subnet_id].host_routes.append(records.Route(*values))
    return result


PORT_ROWS = (
    sa.select(
        *(ports.c.id, ports.c.network_id, networks.c.project_id, ports.c.mac_address, ports.c.device_owner, ports.c.status),
        IS_ENABLED,
        # Without the extension driver port_security, no port has a row.
        sa.func.coalesce(port_security.c.port_security_enabled, True),
        *(ports.c.project_id, ports.c.device_id, port_policies.c.policy_id, network_policies.c.policy_id),
    )
    .select_from(
        PORTS_WITH_NETWORKS.outerjoin(port_security, port_security.c.port_id == ports.c.id)
        .outerjoin(port_policies, port_policies.c.port_id == ports.c.id)
        .outerjoin(network_policies, network_policies.c.network_id == ports.c.network_id)
    )
    .where(ports.c.id.in_(IDS))
)
ALLOCATION_ROWS = select_columns(allocations, "port_id ip_address").where(allocations.c.port_id.in_(IDS))
PAIR_ROWS = select_columns(pairs, "port_id ip_address mac_address").where(pairs.c.port_id.in_(IDS))
MEMBERSHIP_ROWS = select_columns(memberships, "port_id security_group_id").where(memberships.c.port_id.in_(IDS))
BANDWIDTH_ROWS = select_columns(bandwidth_rules, "qos_policy_id direction max_kbps max_burst_kbps").where(
    bandwidth_rules.c.qos_policy_id.in_(IDS)
)
BINDING_ROWS = select_columns(bindings, "port_id host vnic_type vif_type profile").where(
    bindings.c.port_id.in_(IDS), bindings.c.status == constants.ACTIVE, bindings.c.host != ""
)
REGISTERED_HOSTS = sa.select(hypervisors.c.id).where(hypervisors.c.id.in_(IDS))


def load_ports(connection: Connection, ids: Collection[str]) -> dict[str, records.Port]:
    result, ports_by_policy = {}, defaultdict(list)
    for *values, project_id, device_id, port_policy_id, network_policy_id in fetch_rows(connection, PORT_ROWS, ids):
        port = result[values[0]] = records.Port(*values)
        port.project_id, port.device_id, port.qos_policy_id = project_id, device_id, port_policy_id
        # Neutron applies a network's policy only to the ports of guests.
        is_guest = not port.device_owner.startswith(constants.DEVICE_OWNER_NETWORK_PREFIX)
        if policy_id := port_policy_id or (is_guest and network_policy_id):
            ports_by_policy[policy_id].append(port)
    for policy_id, *values in fetch_rows(connection, BANDWIDTH_ROWS, ports_by_policy):
        for port in ports_by_policy[policy_id]:
            port.bandwidth_limits.append(records.BandwidthLimit(*values))
    for port_id, ip_address in fetch_rows(connection, ALLOCATION_ROWS, result):
        result[port_id].ip_addresses.append(ip_address)
    for port_id, *values in fetch_rows(connection, PAIR_ROWS, result):
        result[port_id].address_pairs.append(records.AddressPair(*values))
    for port_id, group_id in fetch_rows(connection, MEMBERSHIP_ROWS, result):
        result[port_id].security_group_ids.append(group_id)
    for port_id, binding in load_bindings(connection, result).items():
        result[port_id].binding = binding
    return result


def load_bindings(connection: Connection, ids: Collection[str]) -> dict[str, records.Binding]:
    rows = fetch_rows(connection, BINDING_ROWS, ids)
    targets = {row.port_id: str(json.loads(row.profile).get("migrating_to") or "") for row in rows if row.profile}
    # MariaDB ignores letter case, and Holdfast does not. The tests for membership below are exact.
    registered = fetch_ids(connection, REGISTERED_HOSTS, {row.host for row in rows}.union(filter(is_storable, targets.values())))
    result = {}
    for port_id, host, vnic_type, vif_type, _ in rows:
        target = targets.get(port_id, "")
        target = "" if target == host else target
        result[port_id] = records.Binding(host, vnic_type, vif_type, target, host in registered, target in registered)
    return result


GROUP_ROWS = select_columns(groups, "id project_id stateful").where(groups.c.id.in_(IDS))
# A port without a project belongs to that of its network.
PORT_PROJECT = sa.func.coalesce(sa.func.nullif(ports.c.project_id, ""), networks.c.project_id)
MEMBERS = memberships.join(PORTS_WITH_NETWORKS, ports.c.id == memberships.c.port_id)
RULES_WITH_GROUPS = rules.join(groups, groups.c.id == rules.c.security_group_id)
# The last column keeps the union from merging projects whose IDs differ only in spelling.
GROUP_USER_ROWS = sa.union(
    sa.select(memberships.c.security_group_id, PORT_PROJECT, cast_to_bytes(PORT_PROJECT))
    .select_from(MEMBERS)
    .where(memberships.c.security_group_id.in_(IDS)),
    sa.select(rules.c.remote_group_id, groups.c.project_id, cast_to_bytes(groups.c.project_id))
    .select_from(RULES_WITH_GROUPS)
    .where(rules.c.remote_group_id.in_(IDS)),
)


def load_security_groups(connection: Connection, ids: Collection[str]) -> dict[str, records.SecurityGroup]:
    result = {row[0]: records.SecurityGroup(*row) for row in fetch_rows(connection, GROUP_ROWS, ids)}
    for group_id, project_id, _ in fetch_rows(connection, GROUP_USER_ROWS, result):
        result[group_id].user_project_ids.add(project_id)
    return result


RULE_ROWS = (
    sa.select(
        *(rules.c.id, rules.c.security_group_id, groups.c.project_id, rules.c.direction, rules.c.ethertype, rules.c.protocol),
        *(rules.c.port_range_min, rules.c.port_range_max, rules.c.remote_ip_prefix, rules.c.remote_group_id),
        rules.c.remote_address_group_id,
    )
    .select_from(RULES_WITH_GROUPS)
    .where(rules.c.id.in_(IDS))
)


def load_security_rules(connection: Connection, ids: Collection[str]) -> dict[str, records.SecurityRule]:
    return {row[0]: records.SecurityRule(*row) for row in fetch_rows(connection, RULE_ROWS, ids)}


ROUTER_ROWS = select_columns(routers, "id project_id status admin_state_up gw_port_id enable_snat").where(routers.c.id.in_(IDS))
INTERFACE_ROWS = (
    sa.select(
        *(router_ports.c.router_id, ports.c.id, ports.c.network_id, allocations.c.ip_address, ports.c.mac_address),
        *(ports.c.status, IS_ENABLED),
    )
    .select_from(PORTS_WITH_NETWORKS.join(router_ports).join(allocations, allocations.c.port_id == ports.c.id))
    .where(router_ports.c.router_id.in_(IDS), IS_INTERFACE)
    .order_by(ports.c.standard_attr_id)
)
ROUTE_ROWS = select_columns(router_routes, "router_id destination nexthop").where(router_routes.c.router_id.in_(IDS))
GATEWAY_ROWS = (
    sa.select(routers.c.id, segments.c.physical_network, ports.c.id, ports.c.network_id, ports.c.status, IS_ENABLED)
    .select_from(GATEWAY_PORTS.join(networks, networks.c.id == ports.c.network_id).outerjoin(segments))
    .where(routers.c.id.in_(IDS))
)
GATEWAY_HOST_ROWS = sa.select(gateway_hosts).where(gateway_hosts.c.physical_network.in_(IDS))


def load_gateways(connection: Connection, ids: Collection[str]) -> dict[str, records.Gateway]:
    """ids and the keys of the result are those of routers."""
    rows = fetch_rows(connection, GATEWAY_ROWS, ids)
    hosts, cidrs = defaultdict(list), defaultdict(list)
    for physical_network, hypervisor in fetch_rows(connection, GATEWAY_HOST_ROWS, {row[1] for row in rows}):
        hosts[physical_network].append(hypervisor)
    for row in fetch_rows(connection, SUBNET_ROWS, {row.network_id for row in rows}):
        cidrs[row.network_id].append(row.cidr)
    rings = {name: HostRing(hosts[name]) for name in {row[1] for row in rows}}
    result, gateways_by_port = {}, {}
    for router_id, physical_network, *values in rows:
        gateway = result[router_id] = gateways_by_port[values[0]] = records.Gateway(*values)
        gateway.cidrs, gateway.hypervisors = cidrs[gateway.network_id], rings[physical_network].choose_candidates(router_id)
    for port_id, ip_address in fetch_rows(connection, ALLOCATION_ROWS, gateways_by_port):
        gateways_by_port[port_id].ip_addresses.append(ip_address)
    return result


def load_routers(connection: Connection, ids: Collection[str]) -> dict[str, records.Router]:
    rows = fetch_rows(connection, ROUTER_ROWS, ids)
    gateways = load_gateways(connection, [row.id for row in rows if row.gw_port_id])
    result = {
        row.id: records.Router(row.id, row.project_id, row.status, row.admin_state_up, gateways.get(row.id), row.enable_snat)
        for row in rows
    }
    for router_id, *values in fetch_rows(connection, INTERFACE_ROWS, result):
        result[router_id].interfaces.append(records.RouterInterface(*values))
    for router_id, *values in fetch_rows(connection, ROUTE_ROWS, result):
        result[router_id].routes.append(records.Route(*values))
    return result


def match_allocation(table: Any, port_id: Any, ip_address: Any) -> Any:
    """The function keeps MariaDB from searching by the address, which thousands of projects can have."""
    return sa.and_(table.c.port_id == port_id, sa.func.lower(table.c.ip_address) == ip_address)


IS_FIXED_ALLOCATION = match_allocation(allocations, floating_ips.c.fixed_port_id, floating_ips.c.fixed_ip_address)
floating_ports, floating_allocations = ports.alias(), allocations.alias()
FLOATING_IP_ROWS = (
    select_columns(floating_ips, "id status floating_network_id floating_ip_address")
    .add_columns(allocations.c.port_id, allocations.c.ip_address, ports.c.status, routers.c.admin_state_up)
    .add_columns(
        ports.c.device_owner, segments.c.network_type, sa.and_(floating_ports.c.admin_state_up, networks.c.admin_state_up)
    )
    .add_columns(
        sa.and_(floating_allocations.c.port_id.isnot(None), match_device_owner(floating_ports, constants.DEVICE_OWNER_FLOATINGIP))
    )
    # Neutron keeps the association if an update removes the fixed IP from the port.
    .outerjoin_from(floating_ips, allocations, IS_FIXED_ALLOCATION)
    .outerjoin(ports, ports.c.id == allocations.c.port_id)
    .outerjoin(routers, routers.c.id == floating_ips.c.router_id)
    .join(floating_ports, floating_ports.c.id == floating_ips.c.floating_port_id)
    .join(networks, networks.c.id == floating_ports.c.network_id)
    .outerjoin(segments, segments.c.network_id == networks.c.id)
    .outerjoin(
        floating_allocations, match_allocation(floating_allocations, floating_ports.c.id, floating_ips.c.floating_ip_address)
    )
    .where(floating_ips.c.id.in_(IDS))
)
# Each port with a /32 pair, and the floating IPs on that address of its network.
PAIRS_WITH_FLOATING_IPS = (
    pairs.join(ports)
    .join(subnets, subnets.c.network_id == ports.c.network_id)
    .join(
        allocations,
        sa.and_(
            allocations.c.subnet_id == subnets.c.id, allocations.c.ip_address == sa.func.replace(pairs.c.ip_address, "/32", "")
        ),
    )
    .join(floating_ips, IS_FIXED_ALLOCATION)
)
ACTIVE_VIRTUAL_FLOATING_IPS = (
    sa.select(floating_ips.c.id)
    .select_from(PAIRS_WITH_FLOATING_IPS)
    .where(
        floating_ips.c.id.in_(IDS),
        ports.c.status == constants.ACTIVE,
        ~sa.exists().where(bindings.c.port_id == floating_ips.c.fixed_port_id, bindings.c.host != ""),
    )
)


def load_floating_ips(connection: Connection, ids: Collection[str]) -> dict[str, records.FloatingIP]:
    result = {row[0]: records.FloatingIP(*row) for row in fetch_rows(connection, FLOATING_IP_ROWS, ids)}
    inactive_ids = [record.id for record in result.values() if record.port_status not in (None, constants.ACTIVE)]
    for floating_ip_id in fetch_ids(connection, ACTIVE_VIRTUAL_FLOATING_IPS, inactive_ids):
        result[floating_ip_id].port_status = constants.ACTIVE
    return result


# Statements for fetch_ids.
NETWORKS_OF_SUBNETS = sa.select(subnets.c.network_id).where(subnets.c.id.in_(IDS))
PORTS_OF_NETWORKS = sa.select(ports.c.id).where(ports.c.network_id.in_(IDS))
PORTS_OF_HOSTS = sa.select(bindings.c.port_id).where(bindings.c.host.in_(IDS))
ROUTERS_OF_PORTS = sa.select(router_ports.c.router_id).where(router_ports.c.port_id.in_(IDS))
ROUTERS_OF_NETWORKS = (
    sa.select(router_ports.c.router_id).select_from(router_ports.join(ports)).where(ports.c.network_id.in_(IDS), IS_INTERFACE)
)
FLOATING_IPS_OF_PORTS = sa.union(
    *(sa.select(floating_ips.c.id).where(floating_ips.c[name].in_(IDS)) for name in ("fixed_port_id", "floating_port_id"))
)
FLOATING_IPS_OF_NETWORKS = (
    sa.select(floating_ips.c.id).join(ports, ports.c.id == floating_ips.c.floating_port_id).where(ports.c.network_id.in_(IDS))
)
# Those of the given addresses that gateways and floating IPs have.
OUTSIDE_ADDRESSES = (
    sa.select(allocations.c.ip_address)
    .join(ports)
    .where(allocations.c.ip_address.in_(IDS), match_device_owner(ports, *records.OUTSIDE_DEVICE_OWNERS))
)
FLOATING_IPS_OF_PAIRS = sa.select(floating_ips.c.id).select_from(PAIRS_WITH_FLOATING_IPS).where(ports.c.id.in_(IDS))
FLOATING_IPS_OF_ADDRESSES = (
    sa.select(floating_ips.c.id)
    .join(ports, ports.c.id == floating_ips.c.fixed_port_id)
    .where(floating_ips.c.fixed_ip_address.in_(IDS))
)
NETWORKS_OF_PORTS = sa.select(ports.c.network_id).where(ports.c.id.in_(IDS))
GATEWAY_ROUTERS_OF_NETWORKS = sa.select(routers.c.id).select_from(GATEWAY_PORTS).where(ports.c.network_id.in_(IDS))
GATEWAY_ROUTERS_OF_PHYSICAL_NETWORKS = (
    sa.select(routers.c.id, segments.c.physical_network)
    .select_from(GATEWAY_PORTS.join(segments, segments.c.network_id == ports.c.network_id))
    .where(segments.c.physical_network.in_(IDS))
)
FLOATING_IPS_OF_ROUTERS = sa.select(floating_ips.c.id).where(floating_ips.c.router_id.in_(IDS))
PORTS_OF_GROUPS = sa.select(memberships.c.port_id).where(memberships.c.security_group_id.in_(IDS))
RULES_OF_GROUPS = sa.select(rules.c.id).where(rules.c.security_group_id.in_(IDS))
RULES_OF_REMOTE_GROUPS = sa.select(rules.c.id).where(rules.c.remote_group_id.in_(IDS))
PORTS_OF_POLICIES = sa.select(port_policies.c.port_id).where(port_policies.c.policy_id.in_(IDS))
NETWORKS_OF_POLICIES = sa.select(network_policies.c.network_id).where(network_policies.c.policy_id.in_(IDS))
# The groups of other projects that ports, or rules, name.
used_groups = groups.alias()
FOREIGN_GROUPS_OF_PORTS = (
    sa.select(used_groups.c.id)
    .select_from(MEMBERS.join(used_groups, used_groups.c.id == memberships.c.security_group_id))
    .where(ports.c.id.in_(IDS), cast_to_bytes(used_groups.c.project_id).is_distinct_from(cast_to_bytes(PORT_PROJECT)))
)
FOREIGN_GROUPS_OF_RULES = (
    sa.select(used_groups.c.id)
    .select_from(RULES_WITH_GROUPS.join(used_groups, used_groups.c.id == rules.c.remote_group_id))
    .where(rules.c.id.in_(IDS), cast_to_bytes(used_groups.c.project_id).is_distinct_from(cast_to_bytes(groups.c.project_id)))
)
