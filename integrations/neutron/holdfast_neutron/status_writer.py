"""Writes many statuses in one SQL transaction.

The plugin's update_port_status loads each port several times through the ORM, for callbacks that serve Neutron's own
agents. This module repeats only what callers see: the revision number, updated_at and Nova's event.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

import sqlalchemy as sa
from sqlalchemy.engine import Connection

from holdfast_neutron import change_queue, kinds, reader, tables
from holdfast_neutron.kinds import Key
from holdfast_neutron.reader import attributes

# Neutron raises the revision number with every change of a resource, its binding included.
REVISION_ROWS = sa.select(attributes.c.id, attributes.c.revision_number).where(attributes.c.id.in_(reader.IDS))
FIRST_MARIADB_WITH_SKIP_LOCKED = (10, 6)


class Revision(NamedTuple):
    attribute_id: int
    number: int


class StatusChange(NamedTuple):
    key: Key
    status: str
    # That of the record from which status was decided.
    revision: Revision
    has_nova_event: bool = False


def read_revisions(connection: Connection, keys: Iterable[Key]) -> dict[Key, Revision]:
    revisions = {}
    for kind, ids in kinds.group_ids(keys).items():
        table = kinds.KINDS[kind].table
        statement = sa.select(table.c.id, attributes.c.id, attributes.c.revision_number).select_from(table.join(attributes))
        for resource_id, *values in reader.fetch_rows(connection, statement.where(table.c.id.in_(reader.IDS)), ids):
            revisions[Key(kind, resource_id)] = Revision(*values)
    return revisions


def update_rows(connection: Connection, table: Any, ids: Collection[Any], **values: Any) -> None:
    statement = table.update().where(table.c.id.in_(ids)).values(values)
    for dialect_name in tables.MYSQL_DIALECTS:
        statement = statement.with_hint(tables.PRIMARY_KEY_HINT, dialect_name=dialect_name)
    connection.execute(statement)


def write_statuses(connection: Connection, changes: Collection[StatusChange]) -> None:
    """Skips the resources that have changed since their revision, or are locked. connection must be in a transaction."""
    dialect = connection.dialect
    can_skip = not getattr(dialect, "is_mariadb", False) or dialect.server_version_info >= FIRST_MARIADB_WITH_SKIP_LOCKED
    statement = REVISION_ROWS.with_for_update(skip_locked=can_skip)
    rows = reader.fetch_rows(connection, statement, [change.revision.attribute_id for change in changes])
    revisions = {Revision(*row) for row in rows}
    current_changes = [change for change in changes if change.revision in revisions]
    ids_by_status = defaultdict(list)
    for change in current_changes:
        ids_by_status[change.key.kind, change.status].append(change.key.id)
    for (kind, status), ids in ids_by_status.items():
        update_rows(connection, kinds.KINDS[kind].table, ids, status=status)
    if attribute_ids := [change.revision.attribute_id for change in current_changes]:
        # SQLAlchemy adds updated_at.
        update_rows(connection, attributes, attribute_ids, revision_number=attributes.c.revision_number + 1)
    change_queue.add_keys(connection, change_queue.NOVA, (change.key for change in current_changes if change.has_nova_event))
    # A report may have changed meanwhile, floating IPs follow their ports, and a skipped change needs a new decision.
    change_queue.add_keys(connection, change_queue.STATUS, (change.key for change in changes))
