"""Rejects a Neutron transaction whose result Holdfast would reject or not enforce.

The translation checks each record by itself. This module adds the rules that span records.
"""

import itertools
from collections.abc import Collection, Mapping

from neutron_lib import constants
from sqlalchemy.engine import Connection

from holdfast_neutron import kinds, reader, records, routed_prefixes, translation
from holdfast_neutron.errors import UnsupportedError
from holdfast_neutron.kinds import Key
from holdfast_neutron.locks import lock_names

SLAAC_MODES = frozenset({constants.IPV6_SLAAC, constants.DHCPV6_STATELESS})


def validate_resources(connection: Connection, keys: Collection[Key]) -> None:
    """Raises UnsupportedError or PrefixConflictError."""
    ids = kinds.group_ids(keys)
    lock_names(connection, ids[kinds.NETWORK])
    router_ids = ids[kinds.ROUTER] | reader.fetch_ids(connection, reader.ROUTERS_OF_NETWORKS, ids[kinds.NETWORK])
    lock_names(connection, router_ids)
    for key, record in kinds.load_records(connection, {*keys, *kinds.create_keys(kinds.ROUTER, router_ids)}).items():
        kinds.KINDS[key.kind].translate_record(record)
        match record:
            case records.Network() if record.is_provider:
                validate_outside_addresses(connection, record.id, list_next_hops(record))
            case records.Router():
                validate_router(connection, record)
            case records.FloatingIP():
                validate_floating_ip(connection, record)


def validate_gateway_subnets(connection: Connection, network_id: str) -> None:
    """Neutron gives each gateway an address in every subnet with SLAAC, and one in another. It does so after this commit.

    validate_resources must have locked the network.
    """
    network = reader.load_networks(connection, [network_id]).get(network_id)
    subnets = (
        [subnet for subnet in network.subnets if translation.get_ip_version(subnet.cidr) == 6]
        if network and network.is_external
        else []
    )
    has_slaac = any(SLAAC_MODES & {subnet.ipv6_address_mode, subnet.ipv6_ra_mode} for subnet in subnets)
    if has_slaac and len(subnets) > 1:
        detail = f"each gateway would get several IPv6 addresses from {', '.join(sorted(subnet.cidr for subnet in subnets))}"
        raise UnsupportedError("another IPv6 subnet beside one with slaac or dhcpv6-stateless in an external network", detail)


def list_next_hops(network: records.Network) -> set[str]:
    options = [subnet["dhcp"] for subnet in translation.translate_network(network)["subnets"] if "dhcp" in subnet]
    next_hops = {route["next_hop"] for dhcp in options for route in dhcp.get("routes", [])}
    return next_hops | {dhcp["gateway"] for dhcp in options if dhcp.get("gateway")}


def validate_outside_addresses(connection: Connection, network_id: str, addresses: Collection[str]) -> None:
    """None of addresses may be both a next hop of the network and the address of a gateway or floating IP."""
    lock_names(connection, (f"{network_id} {address}" for address in addresses))
    next_hops = list_next_hops(reader.load_networks(connection, [network_id])[network_id]).intersection(addresses)
    statement = reader.OUTSIDE_ADDRESSES.where(reader.allocations.c.network_id == network_id)
    if conflicts := reader.fetch_ids(connection, statement, next_hops):
        detail = f"{min(conflicts)} is both in network {network_id}"
        raise UnsupportedError("a gateway or floating IP as the gateway_ip of a subnet or the nexthop of host_routes", detail)


def validate_floating_ip(connection: Connection, floating_ip: records.FloatingIP) -> None:
    validate_outside_addresses(connection, floating_ip.network_id, [floating_ip.ip_address])
    if floating_ip.port_id:
        lock_names(connection, [floating_ip.port_id])
        ids = reader.fetch_ids(connection, reader.FLOATING_IPS_OF_PORTS, [floating_ip.port_id]) - {floating_ip.id}
        for other in reader.load_floating_ips(connection, ids).values():
            if other.port_ip_address == floating_ip.port_ip_address:
                raise UnsupportedError("two floating IPs on one fixed IP", f"{other.port_ip_address} has {other.ip_address}")


def validate_router(connection: Connection, router: records.Router) -> None:
    network_ids = {interface.network_id for interface in router.interfaces}
    lock_names(connection, network_ids)
    if other_ids := reader.fetch_ids(connection, reader.ROUTERS_OF_NETWORKS, network_ids) - {router.id}:
        raise UnsupportedError("several routers on one network", f"router {min(other_ids)} is attached to it")
    check_router_networks(router, reader.load_networks(connection, network_ids))
    if router.gateway:
        validate_outside_addresses(connection, router.gateway.network_id, router.gateway.ip_addresses)
        ip_versions = set(map(translation.get_ip_version, router.gateway.ip_addresses))
        routed_prefixes.validate_gateway(
            connection, router, router.gateway.network_id, ip_versions, enable_snat=router.enable_snat
        )


def check_router_networks(router: records.Router, networks: Mapping[str, records.Network]) -> None:
    for network in networks.values():
        if network.is_provider:
            raise UnsupportedError("router interfaces on flat and vlan networks", f"network {network.id} is one")
    attached = [
        (translation.parse_prefix(subnet.cidr), interface)
        for interface in router.interfaces
        for subnet in networks[interface.network_id].subnets
        if translation.is_within(translation.parse_prefix(interface.ip_address), translation.parse_prefix(subnet.cidr))
    ]
    prefixes = sorted(
        {(prefix, interface.network_id) for prefix, interface in attached},
        key=lambda pair: (translation.get_sort_key(pair[0]), pair[1]),
    )
    for (first, first_id), (second, second_id) in itertools.pairwise(prefixes):
        if first.overlaps(second):
            detail = f"{first} of network {first_id} overlaps {second} of network {second_id}"
            raise UnsupportedError("overlapping subnets on one router", detail)
    reachable_prefixes = [prefix for prefix, interface in attached if interface.is_enabled]
    reachable_prefixes += translation.list_gateway_prefixes(router.gateway)
    for route in router.routes:
        if not translation.is_host_address(route.next_hop, reachable_prefixes):
            detail = f"the nexthop for {route.destination} is {route.next_hop}"
            raise UnsupportedError("routes whose next hop is not behind an enabled interface or the gateway", detail)
