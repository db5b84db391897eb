"""Gives each prefix that gateways route without source NAT to one project of the external network.

Holdfast refuses an overlap too, but only after Neutron's commit. The rule here also counts disabled routers, disabled
interfaces and gateways without a hypervisor, because these can start to forward without a request that could be rejected.
"""

import itertools
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

import sqlalchemy as sa
from neutron_lib import constants
from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import reader, records
from holdfast_neutron.errors import PrefixConflictError
from holdfast_neutron.locks import lock_names
from holdfast_neutron.reader import allocations, networks, ports, router_ports, routers, subnets
from holdfast_neutron.translation import Prefix, get_ip_version, get_sort_key, get_tenant, parse_prefix

LOG = log.getLogger(__name__)
# An external network's addresses are divided into blocks of this prefix length, which take turns in using its locks.
BLOCK_LENGTHS = {4: 24, 6: 64}
# A prime, so that blocks which differ only in their high bits have different locks.
LOCKS_PER_NETWORK = 61


class RoutedPrefix(NamedTuple):
    prefix: Prefix
    router_id: str
    # Those of the router and of the prefix's network. One administrator's routers can serve the networks of several projects.
    tenants: tuple[str, str]


def match_ip_version(port_id: Any) -> Any:
    """The condition that the port has an address of the subnet's IP version."""
    is_ipv6 = allocations.c.ip_address.contains(":")
    return sa.exists().where(allocations.c.port_id == port_id, is_ipv6 == (subnets.c.ip_version == constants.IP_VERSION_6))


gateway_ports = ports.alias()
# A router reaches all subnets of a network that have the IP version of its interface.
UNTRANSLATED_SUBNET_ROWS = (
    sa.select(subnets.c.cidr, routers.c.id, routers.c.project_id, networks.c.project_id)
    .select_from(
        subnets.join(networks, networks.c.id == subnets.c.network_id)
        .join(ports, ports.c.network_id == subnets.c.network_id)
        .join(router_ports)
        .join(routers, routers.c.id == router_ports.c.router_id)
        .join(gateway_ports, gateway_ports.c.id == routers.c.gw_port_id)
    )
    .where(reader.IS_INTERFACE, match_ip_version(ports.c.id), gateway_ports.c.network_id.in_(reader.IDS))
    .where(sa.or_(subnets.c.ip_version == constants.IP_VERSION_6, sa.not_(routers.c.enable_snat)))
    # MariaDB would start with all gateways of the network, and test each cidr only after the joins.
    .prefix_with("STRAIGHT_JOIN", dialect="mysql")
)


def load_routed_prefixes(connection: Connection, external_network_id: str, *conditions: Any) -> list[RoutedPrefix]:
    rows = reader.fetch_rows(connection, UNTRANSLATED_SUBNET_ROWS.where(*conditions), [external_network_id])
    return [
        RoutedPrefix(parse_prefix(cidr), router_id, (get_tenant(router_project_id), get_tenant(network_project_id)))
        for cidr, router_id, router_project_id, network_project_id in rows
    ]


def get_common_text(prefix: Prefix) -> str:
    """Returns the text with which every cidr within prefix starts."""
    if prefix.version == 4:
        return "".join(f"{octet}." for octet in prefix.network_address.packed[: min(prefix.prefixlen // 8, 3)])
    groups = [int(group, 16) for group in prefix.network_address.exploded.split(":")[: min(prefix.prefixlen // 16, 7)]]
    # From the first zero on, :: can replace groups.
    return "".join(f"{group:x}:" for group in itertools.takewhile(bool, groups))


def match_overlaps(prefixes: Collection[Prefix]) -> Any:
    """The condition holds for each subnet that overlaps one of prefixes, and for few others. Neutron stores a cidr as text."""
    supernets = {str(prefix.supernet(new_prefix=length)) for prefix in prefixes for length in range(prefix.prefixlen)}
    return sa.or_(subnets.c.cidr.in_(supernets), *map(subnets.c.cidr.startswith, set(map(get_common_text, prefixes))))


def list_lock_indexes(prefix: Prefix) -> set[int]:
    """Two prefixes that overlap share an index."""
    shift = prefix.max_prefixlen - BLOCK_LENGTHS[prefix.version]
    blocks = range(int(prefix.network_address) >> shift, (int(prefix.broadcast_address) >> shift) + 1)
    return {block % LOCKS_PER_NETWORK for block in blocks[:LOCKS_PER_NETWORK]}


def lock_prefixes(connection: Connection, external_network_id: str, indexes: Iterable[int]) -> None:
    lock_names(connection, (f"{external_network_id} prefixes {index}" for index in indexes))


def find_overlap(routed_prefixes: Iterable[RoutedPrefix]) -> tuple[RoutedPrefix, RoutedPrefix] | None:
    """Returns two overlapping elements with different tenants, if there are any."""
    outermost = None
    for routed in sorted(routed_prefixes, key=lambda routed: get_sort_key(routed.prefix)):
        if outermost is None or not outermost.prefix.overlaps(routed.prefix):
            outermost = routed
        elif outermost.tenants != routed.tenants:
            return outermost, routed
    return None


def check_external_subnets(routed_prefixes: Iterable[RoutedPrefix], external: records.Network) -> None:
    for routed, subnet in itertools.product(routed_prefixes, external.subnets):
        if routed.prefix.overlaps(parse_prefix(subnet.cidr)):
            raise PrefixConflictError(routed.router_id, routed.prefix, external.id, f"that network's subnet {subnet.cidr}")


def list_router_prefixes(
    router: records.Router, attached_networks: Mapping[str, records.Network], ip_versions: Collection[int]
) -> set[RoutedPrefix]:
    return {
        RoutedPrefix(parse_prefix(subnet.cidr), router.id, (get_tenant(router.project_id), get_tenant(network.project_id)))
        for interface in router.interfaces
        for network in [attached_networks[interface.network_id]]
        for subnet in network.subnets
        if get_ip_version(subnet.cidr) == get_ip_version(interface.ip_address) and get_ip_version(subnet.cidr) in ip_versions
    }


def validate_gateway(
    connection: Connection, router: records.Router, external_network_id: str, ip_versions: Collection[int], *, enable_snat: bool
) -> None:
    """Checks router as if its gateway had enable_snat, and addresses of ip_versions in that network."""
    routed_versions = {version for version in ip_versions if version == 6 or not enable_snat}
    if not routed_versions:
        return
    attached_networks = reader.load_networks(connection, {interface.network_id for interface in router.interfaces})
    own_prefixes = list_router_prefixes(router, attached_networks, routed_versions)
    lock_prefixes(connection, external_network_id, {index for own in own_prefixes for index in list_lock_indexes(own.prefix)})
    external = reader.load_networks(connection, [external_network_id]).get(external_network_id)
    if not (own_prefixes and external and external.is_provider):
        return
    check_external_subnets(own_prefixes, external)
    conditions = (match_overlaps([routed.prefix for routed in own_prefixes]), match_ip_version(gateway_ports.c.id))
    other_prefixes = load_routed_prefixes(connection, external.id, routers.c.id != router.id, *conditions)
    for own, other in itertools.product(own_prefixes, other_prefixes):
        if own.tenants != other.tenants and own.prefix.overlaps(other.prefix):
            # The caller may not see the resources of the other project.
            LOG.info("%s of router %s overlaps %s of router %s", own.prefix, router.id, other.prefix, other.router_id)
            raise PrefixConflictError(router.id, own.prefix, external.id, "a prefix that another project routes there")


def validate_new_subnet(connection: Connection, network_id: str, ip_version: int) -> None:
    """After the commit, Neutron gives each gateway in the network an address of ip_version, so this counts them all."""
    external = reader.load_networks(connection, [network_id]).get(network_id)
    if not (external and external.is_external and external.is_provider):
        return
    lock_prefixes(connection, network_id, range(LOCKS_PER_NETWORK))
    routed_prefixes = load_routed_prefixes(connection, network_id, subnets.c.ip_version == ip_version)
    check_external_subnets(routed_prefixes, external)
    if overlap := find_overlap(routed_prefixes):
        outer, inner = overlap
        detail = f"{outer.prefix}, which router {outer.router_id} would route for another project"
        raise PrefixConflictError(inner.router_id, inner.prefix, network_id, detail)
