"""The kinds of resource. Each Neutron record becomes at most one Holdfast resource, with the same ID."""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, NamedTuple

import sqlalchemy as sa
from sqlalchemy.engine import Connection

from holdfast_neutron import reader, translation
from holdfast_neutron.client import JSON
from holdfast_neutron.isolation import read_isolated

NETWORK, PORT, ROUTER, FLOATING_IP = "network", "port", "router", "floating_ip"
SECURITY_GROUP, SECURITY_RULE = "security_group", "security_rule"


class Key(NamedTuple):
    kind: str
    id: str


class Kind(NamedTuple):
    table: Any
    load_records: Callable[[Connection, Collection[str]], Mapping[str, Any]]
    translate_record: Callable[[Any], JSON | None]
    # A row that fails these conditions has no resource.
    conditions: tuple[Any, ...] = ()


# A kind refers only to earlier ones.
KINDS = {
    NETWORK: Kind(reader.networks, reader.load_networks, translation.translate_network),
    SECURITY_GROUP: Kind(reader.groups, reader.load_security_groups, translation.translate_security_group),
    SECURITY_RULE: Kind(reader.rules, reader.load_security_rules, translation.translate_security_rule),
    ROUTER: Kind(reader.routers, reader.load_routers, translation.translate_router),
    PORT: Kind(
        reader.ports,
        reader.load_ports,
        translation.translate_port,
        (~reader.match_device_owner(reader.ports, *translation.ROUTING_DEVICE_OWNERS),),
    ),
    FLOATING_IP: Kind(reader.floating_ips, reader.load_floating_ips, translation.translate_floating_ip),
}
KINDS_WITH_STATUS = frozenset({NETWORK, ROUTER, PORT, FLOATING_IP})


def group_ids(keys: Iterable[Key]) -> defaultdict[str, set[str]]:
    ids_by_kind = defaultdict(set)
    for key in keys:
        ids_by_kind[key.kind].add(key.id)
    return ids_by_kind


def create_keys(kind: str, ids: Iterable[str]) -> set[Key]:
    return {Key(kind, resource_id) for resource_id in ids}


def list_ids(connection: Connection, kind: str) -> set[str]:
    return set(connection.execute(sa.select(KINDS[kind].table.c.id).where(*KINDS[kind].conditions)).scalars())


def load_records(connection: Connection, keys: Iterable[Key]) -> dict[Key, Any]:
    return {
        Key(kind, resource_id): record
        for kind, ids in group_ids(keys).items()
        for resource_id, record in KINDS[kind].load_records(connection, ids).items()
    }


def load_isolated_records(connection: Connection, keys: Iterable[Key]) -> dict[Key, Any]:
    """Unlike load_records, it returns a ReadFailure in place of each record that raises an exception."""
    return {
        Key(kind, resource_id): record
        for kind, ids in group_ids(keys).items()
        for resource_id, record in read_isolated(functools.partial(KINDS[kind].load_records, connection), ids).items()
    }
