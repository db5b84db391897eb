"""Durable queues of the resources that need work.

A row has only a key. Its consumer reads the resource's current state, so the order of rows
and repeated rows do not matter. It deletes exactly the rows that it has read, because a
transaction with a lower sequence number can commit later.
"""

from collections.abc import Collection, Iterable

import sqlalchemy as sa
from sqlalchemy.engine import Connection

from holdfast_neutron.kinds import Key
from holdfast_neutron.tables import MYSQL_DIALECTS, PRIMARY_KEY_HINT, changes

# Holdfast's resource may differ from Neutron's.
INTENT = "intent"
# Neutron's status may be outdated.
STATUS = "status"
# Nova may lack the event for a port's status.
NOVA = "nova"


def add_keys(connection: Connection, queue: str, keys: Iterable[Key]) -> None:
    if rows := [{"queue": queue, "kind": key.kind, "resource_id": key.id} for key in keys]:
        connection.execute(changes.insert(), rows)


def read_keys(connection: Connection, queue: str, limit: int | None = None) -> dict[int, Key]:
    """Returns the oldest keys by their sequence numbers."""
    statement = sa.select(changes.c.sequence, changes.c.kind, changes.c.resource_id).where(changes.c.queue == queue)
    rows = connection.execute(statement.order_by(changes.c.sequence).limit(limit))
    return {sequence: Key(kind, resource_id) for sequence, kind, resource_id in rows}


def delete_rows(connection: Connection, sequences: Collection[int]) -> None:
    if sequences and connection.dialect.name in MYSQL_DIALECTS:
        # MariaDB scans for DELETE with IN even with the hint, so the list drives a join.
        listed = " UNION ALL ".join(f"SELECT {sequence:d} AS sequence" for sequence in sequences)
        join = f"({listed}) listed STRAIGHT_JOIN {changes.name} queued {PRIMARY_KEY_HINT} ON queued.sequence = listed.sequence"
        connection.execute(sa.text(f"DELETE queued FROM {join}"))
    elif sequences:
        connection.execute(changes.delete().where(changes.c.sequence.in_(list(sequences))))


def count_rows(connection: Connection, queue: str) -> int:
    return int(connection.execute(sa.select(sa.func.count()).where(changes.c.queue == queue)).scalar_one())


def find_last_sequence(connection: Connection) -> int:
    return int(connection.execute(sa.select(sa.func.max(changes.c.sequence))).scalar() or 0)
