"""Rejects a Neutron transaction whose result Holdfast would reject or not enforce.

The translation checks each record by itself. This module adds the rules that span records.
Concurrent transactions can each pass and together break a rule; Holdfast then rejects one.
"""

import itertools
from collections.abc import Collection, Mapping

from sqlalchemy.engine import Connection

from holdfast_neutron import kinds, reader, records, translation
from holdfast_neutron.errors import UnsupportedError
from holdfast_neutron.kinds import Key


def validate_resources(connection: Connection, keys: Collection[Key]) -> None:
    """Raises UnsupportedError."""
    for key, record in kinds.load_records(connection, keys).items():
        kinds.KINDS[key.kind].translate_record(record)
        match record:
            case records.Network():
                router_ids = reader.fetch_ids(connection, reader.ROUTERS_OF_NETWORKS, [record.id])
                for router in reader.load_routers(connection, router_ids).values():
                    validate_router(connection, router)
            case records.Router():
                validate_router(connection, record)
            case records.FloatingIP():
                check_floating_network(reader.load_networks(connection, [record.network_id])[record.network_id])


def validate_router(connection: Connection, router: records.Router) -> None:
    networks = reader.load_networks(connection, {interface.network_id for interface in router.interfaces})
    if other_ids := reader.fetch_ids(connection, reader.ROUTERS_OF_NETWORKS, networks) - {router.id}:
        raise UnsupportedError("several routers on one network", f"router {min(other_ids)} is attached to it")
    check_router_networks(router, networks)


def check_router_networks(router: records.Router, networks: Mapping[str, records.Network]) -> None:
    for network in networks.values():
        if network.is_provider:
            raise UnsupportedError("router interfaces on flat and vlan networks", f"network {network.id} is one")
    # A Holdfast router reaches all subnets of an attached network that have the IP version of one of its addresses there.
    attached = {(interface.network_id, translation.get_ip_version(interface.ip_address)) for interface in router.interfaces}
    prefixes = [
        (translation.parse_prefix(subnet.cidr), network.id)
        for network in networks.values()
        for subnet in network.subnets
        if (network.id, translation.get_ip_version(subnet.cidr)) in attached
    ]
    prefixes.sort(key=lambda pair: (translation.get_sort_key(pair[0]), pair[1]))
    for (first, first_id), (second, second_id) in itertools.pairwise(prefixes):
        if first.overlaps(second):
            detail = f"{first} of network {first_id} overlaps {second} of network {second_id}"
            raise UnsupportedError("overlapping subnets in the networks of one router", detail)
    enabled = {
        (interface.network_id, translation.get_ip_version(interface.ip_address))
        for interface in router.interfaces
        if interface.is_enabled
    }
    reachable_prefixes = [prefix for prefix, network_id in prefixes if (network_id, prefix.version) in enabled]
    reachable_prefixes += translation.list_gateway_prefixes(router.gateway)
    for route in router.routes:
        if not translation.is_host_address(route.next_hop, reachable_prefixes):
            detail = f"the nexthop for {route.destination} is {route.next_hop}"
            raise UnsupportedError("routes whose next hop is not behind an enabled interface or the gateway", detail)


def check_floating_network(network: records.Network) -> None:
    if not network.is_provider:
        raise UnsupportedError("floating IPs in other than flat and vlan networks", f"network {network.id} has the type geneve")
