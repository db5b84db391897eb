"""Validates and queues each change inside the SQL transaction that makes it.

The hooks are on the ORM's session, not on Neutron's callbacks, because those miss some writes,
such as the row that attaches a port to a router and the rules that a deleted group takes along.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import sqlalchemy as sa
from neutron_lib import constants
from neutron_lib.api.definitions import portbindings
from neutron_lib.callbacks import events, registry, resources
from neutron_lib.db import api as db_api
from sqlalchemy.engine import Connection
from sqlalchemy.orm import Session

from holdfast_neutron import change_queue, reader, routed_prefixes, tables, validation
from holdfast_neutron.errors import OutageError
from holdfast_neutron.kinds import (
    FLOATING_IP,
    KINDS,
    NETWORK,
    PORT,
    ROUTER,
    SECURITY_GROUP,
    SECURITY_RULE,
    Key,
    create_keys,
    group_ids,
)
from holdfast_neutron.locks import lock_names
from holdfast_neutron.spelling import normalize_id

# A subnet is part of its network's resource.
SUBNET = "subnet"
# These stand for the ports that have a QoS policy, and for those of a network.
QOS_POLICY, NETWORK_PORTS = "qos_policy", "network_ports"
# A change of one of these columns alters no intent.
IGNORED_COLUMNS = frozenset({"name", "in_use", "last_known_router_id"})
SESSION_INFO_KEY = "holdfast_changes"


class Source(NamedTuple):
    """The resource that a table's row is part of."""

    kind: str
    id_column: str
    # Nothing is rejected for a binding, so a VM can always be moved or deleted.
    is_validated: bool = True
    # The kind and column of the resource whose security rules the row is part of.
    access_owner: tuple[str, str] | None = None
    # A route or a floating IP can depend on the row. Other deletions are never rejected.
    is_deletion_validated: bool = False


SOURCES = {
    reader.networks: Source(NETWORK, "id"),
    reader.segments: Source(NETWORK, "network_id"),
    reader.external_networks: Source(NETWORK, "network_id"),
    reader.subnets: Source(NETWORK, "network_id"),
    reader.name_servers: Source(SUBNET, "subnet_id"),
    reader.subnet_routes: Source(SUBNET, "subnet_id"),
    reader.ports: Source(PORT, "id"),
    reader.allocations: Source(PORT, "port_id", is_deletion_validated=True),
    reader.pairs: Source(PORT, "port_id", access_owner=(PORT, "port_id")),
    reader.port_security: Source(PORT, "port_id", access_owner=(PORT, "port_id")),
    reader.memberships: Source(PORT, "port_id", access_owner=(PORT, "port_id")),
    reader.bindings: Source(PORT, "port_id", is_validated=False),
    reader.port_policies: Source(PORT, "port_id"),
    reader.network_policies: Source(NETWORK_PORTS, "network_id", is_validated=False),
    reader.bandwidth_rules: Source(QOS_POLICY, "qos_policy_id", is_validated=False),
    reader.groups: Source(SECURITY_GROUP, "id"),
    reader.rules: Source(SECURITY_RULE, "id", access_owner=(SECURITY_GROUP, "security_group_id")),
    reader.routers: Source(ROUTER, "id"),
    reader.router_ports: Source(ROUTER, "router_id", is_deletion_validated=True),
    reader.router_routes: Source(ROUTER, "router_id"),
    reader.floating_ips: Source(FLOATING_IP, "id"),
}


@dataclass
class TransactionChanges:
    changed: set[Key] = field(default_factory=set)
    to_validate: set[Key] = field(default_factory=set)
    created: set[Key] = field(default_factory=set)
    deleted: set[Key] = field(default_factory=set)
    status_changed: set[Key] = field(default_factory=set)
    access_changed: set[Key] = field(default_factory=set)
    # The networks whose admin_state_up changed.
    toggled_network_ids: set[str] = field(default_factory=set)
    unbound_port_ids: set[str] = field(default_factory=set)
    # The addresses of the deleted pairs, whose floating IPs may have lost their last port.
    released_addresses: set[str] = field(default_factory=set)
    # The ports that have lost a fixed IP.
    readdressed_port_ids: set[str] = field(default_factory=set)
    deleted_port_network_ids: set[str] = field(default_factory=set)
    # The network_id and ip_version of each.
    created_subnets: set[tuple[str, int]] = field(default_factory=set)
    new_external_network_ids: set[str] = field(default_factory=set)


def install_hooks() -> None:
    db_api.sqla_listen(Session, "before_flush", record_group_dependents)
    db_api.sqla_listen(Session, "after_flush", record_flushed_rows)
    db_api.sqla_listen(Session, "before_commit", submit_changes)
    db_api.sqla_listen(Session, "after_transaction_end", discard_changes)
    registry.subscribe(record_floating_ip_update, resources.FLOATING_IP, events.PRECOMMIT_UPDATE)


def get_changes(session: Session) -> TransactionChanges:
    changes: TransactionChanges = session.info.setdefault(SESSION_INFO_KEY, TransactionChanges())
    return changes


def get_table(row: Any) -> Any:
    """Returns the reader's copy of row's table, or None."""
    return reader.TABLES.get(row.__table__.name) if hasattr(row, "__table__") else None


def create_key(kind: str, row: Any, id_column: str) -> Key:
    return Key(kind, normalize_id(getattr(row, id_column) or ""))


def iterate_tracked_rows(rows: Any) -> Iterator[tuple[Any, Source, Key]]:
    for row in rows:
        if source := SOURCES.get(get_table(row)):
            yield row, source, create_key(source.kind, row, source.id_column)


def record_group_dependents(session: Session, _flush_context: Any, _instances: Any) -> None:
    """The deletion of a group cascades to rows that are newer than the snapshot, which only an earlier locking read sees."""
    if deleted_ids := {row.id for row in session.deleted if get_table(row) is reader.groups}:
        for kind, statement in (
            (PORT, reader.PORTS_OF_GROUPS),
            (SECURITY_RULE, reader.RULES_OF_GROUPS),
            (SECURITY_RULE, reader.RULES_OF_REMOTE_GROUPS),
        ):
            get_changes(session).changed |= create_keys(
                kind, reader.fetch_latest_ids(session.connection(), statement, deleted_ids)
            )


def record_flushed_rows(session: Session, _flush_context: Any) -> None:
    def record_row(row: Any, source: Source, key: Key, *, is_deleted: bool = False) -> None:
        changes = get_changes(session)
        changes.changed.add(key)
        if source.is_deletion_validated if is_deleted else source.is_validated:
            changes.to_validate.add(key)
        if source.access_owner:
            changes.access_changed.add(create_key(source.access_owner[0], row, source.access_owner[1]))

    for row, source, key in iterate_tracked_rows(session.new):
        record_row(row, source, key)
        if source.id_column == "id":
            get_changes(session).created.add(key)
        elif get_table(row) is reader.subnets:
            get_changes(session).created_subnets.add((key.id, row.ip_version))
        elif get_table(row) is reader.external_networks:
            get_changes(session).new_external_network_ids.add(key.id)
    for row, source, key in iterate_tracked_rows(session.deleted):
        record_row(row, source, key, is_deleted=True)
        if source.id_column == "id":
            get_changes(session).deleted.add(key)
        if get_table(row) is reader.ports:
            get_changes(session).deleted_port_network_ids.add(row.network_id)
        elif get_table(row) is reader.allocations:
            get_changes(session).readdressed_port_ids.add(key.id)
        elif get_table(row) is reader.pairs:
            get_changes(session).released_addresses.add(str(row.ip_address).removesuffix("/32"))
    for row, source, key in iterate_tracked_rows(session.dirty):
        state = sa.inspect(row)
        columns = {name for name in state.mapper.column_attrs.keys() if state.attrs[name].history.has_changes()}  # noqa: SIM118
        if source.id_column == "id" and "status" in columns:
            columns.remove("status")
            get_changes(session).status_changed.add(key)
        if columns - IGNORED_COLUMNS:
            record_row(row, source, key)
        if key.kind == NETWORK and "admin_state_up" in columns:
            get_changes(session).toggled_network_ids.add(key.id)
        if "vif_type" in columns and (row.vif_type, row.status) == (portbindings.VIF_TYPE_UNBOUND, constants.ACTIVE):
            get_changes(session).unbound_port_ids.add(key.id)


def record_floating_ip_update(_resource: str, _event: str, _trigger: Any, payload: Any) -> None:
    """Deleting a port disassociates its floating IPs with an UPDATE statement, which no flush sees."""
    get_changes(payload.context.session).changed.add(create_key(FLOATING_IP, payload.desired_state, "id"))


def submit_changes(session: Session) -> None:
    if session.in_nested_transaction():
        return
    session.flush()
    changes: TransactionChanges | None = session.info.pop(SESSION_INFO_KEY, None)
    if changes is None:
        return
    connection = session.connection()
    # These changes have no status by which the caller could see that they are still queued.
    if changes.access_changed - changes.created - changes.deleted and tables.get_variable(connection, tables.OUTAGE):
        raise OutageError
    if changes.unbound_port_ids:
        # Neutron writes no DOWN if its snapshot has that status, although the former host's ACTIVE may have committed since.
        is_outdated = sa.and_(reader.ports.c.id.in_(changes.unbound_port_ids), reader.ports.c.status == constants.ACTIVE)
        connection.execute(reader.ports.update().where(is_outdated).values(status=constants.DOWN))
    # The association of a floating IP takes the same lock, so the snapshot has all floating IPs of these ports.
    lock_names(connection, changes.readdressed_port_ids - group_ids(changes.deleted)[PORT])
    to_validate = resolve_keys(connection, changes.to_validate - changes.deleted, changes.created)
    validation.validate_resources(connection, to_validate)
    for network_id, ip_version in changes.created_subnets:
        routed_prefixes.validate_new_subnet(connection, network_id, ip_version)
    ipv6_network_ids = {network_id for network_id, ip_version in changes.created_subnets if ip_version == constants.IP_VERSION_6}
    for network_id in ipv6_network_ids | changes.new_external_network_ids:
        validation.validate_gateway_subnets(connection, network_id)
    changed = resolve_keys(connection, changes.changed, changes.created)
    changed_ids, validated_ids = group_ids(changes.changed), group_ids(to_validate)
    # A dependent that is newer than this transaction's snapshot may already be written, with the former values.
    network_ids = changes.toggled_network_ids | changed_ids[NETWORK_PORTS]
    network_ids |= reader.fetch_latest_ids(connection, reader.NETWORKS_OF_POLICIES, changed_ids[QOS_POLICY])
    changed |= create_keys(PORT, reader.fetch_latest_ids(connection, reader.PORTS_OF_NETWORKS, network_ids))
    changed |= create_keys(PORT, reader.fetch_latest_ids(connection, reader.PORTS_OF_POLICIES, changed_ids[QOS_POLICY]))
    # A group becomes shared with its first use by another project.
    changed |= create_keys(SECURITY_GROUP, reader.fetch_ids(connection, reader.FOREIGN_GROUPS_OF_PORTS, validated_ids[PORT]))
    changed |= create_keys(
        SECURITY_GROUP, reader.fetch_ids(connection, reader.FOREIGN_GROUPS_OF_RULES, validated_ids[SECURITY_RULE])
    )
    for statement in (reader.ROUTERS_OF_NETWORKS, reader.GATEWAY_ROUTERS_OF_NETWORKS):
        changed |= create_keys(ROUTER, reader.fetch_latest_ids(connection, statement, changes.toggled_network_ids))
    changed |= create_keys(
        FLOATING_IP, reader.fetch_latest_ids(connection, reader.FLOATING_IPS_OF_NETWORKS, changes.toggled_network_ids)
    )
    if changes.released_addresses:
        network_ids = changes.deleted_port_network_ids | reader.fetch_ids(connection, reader.NETWORKS_OF_PORTS, changed_ids[PORT])
        statement = reader.FLOATING_IPS_OF_ADDRESSES.where(reader.ports.c.network_id.in_(network_ids))
        changes.status_changed |= create_keys(FLOATING_IP, reader.fetch_ids(connection, statement, changes.released_addresses))
    change_queue.add_keys(connection, change_queue.INTENT, changed)
    change_queue.add_keys(connection, change_queue.STATUS, changes.status_changed - changed)


def resolve_keys(connection: Connection, keys: set[Key], created_keys: set[Key]) -> set[Key]:
    """Replaces each subnet by its network, and adds the router and the floating IPs of each port."""
    ids = group_ids(keys - created_keys)
    network_keys = create_keys(NETWORK, reader.fetch_ids(connection, reader.NETWORKS_OF_SUBNETS, ids[SUBNET]))
    router_keys = create_keys(ROUTER, reader.fetch_ids(connection, reader.ROUTERS_OF_PORTS, ids[PORT]))
    floating_ip_keys = create_keys(FLOATING_IP, reader.fetch_ids(connection, reader.FLOATING_IPS_OF_PORTS, ids[PORT]))
    return {key for key in keys if key.kind in KINDS and key.id} | network_keys | router_keys | floating_ip_keys


def discard_changes(session: Session, transaction: Any) -> None:
    if transaction.parent is None:
        session.info.pop(SESSION_INFO_KEY, None)
