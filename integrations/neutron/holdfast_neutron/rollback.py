"""Detects a database that is older than one from which Holdfast was written, such as a stale replica or a restored dump.

Each batch raises a counter in the database, and then writes it to a label of the fence. The label is therefore
never above the counter, unless the database has lost commits. Only the operator can decide which side is right.
"""

import uuid

import sqlalchemy as sa
from sqlalchemy.engine import Connection

from holdfast_neutron import tables
from holdfast_neutron.client import JSON
from holdfast_neutron.kinds import SECURITY_GROUP

COUNT_LABEL = "neutron-batch-count"


class RolledBackDatabaseError(Exception):
    def __init__(self) -> None:
        super().__init__(
            "Neutron's database is older than Holdfast's intent, so no difference is repaired. "
            "Return to the newer database, or run holdfast-neutron repair to keep this one"
        )


def create_batch_labels(connection: Connection) -> dict[str, str]:
    """connection must commit the counter before the labels are written."""
    variables = tables.variables
    next_count = sa.cast(sa.cast(variables.c.value, sa.BigInteger) + 1, sa.Text)
    connection.execute(variables.update().where(variables.c.name == tables.BATCH_COUNT).values(value=next_count))
    return {COUNT_LABEL: tables.get_variable(connection, tables.BATCH_COUNT)}


def detect_rollback(connection: Connection, fence: JSON | None) -> bool:
    """Returns whether it has recorded a new rollback. fence must have been read before connection's snapshot."""
    written_count = int(fence[SECURITY_GROUP].get("labels", {}).get(COUNT_LABEL, 0)) if fence else 0
    stored_count = tables.get_variable(connection, tables.BATCH_COUNT)
    if int(stored_count) >= written_count:
        return False
    tables.set_variable(connection, tables.ROLLBACK, str(uuid.uuid4()))
    tables.replace_variable(connection, tables.BATCH_COUNT, stored_count, str(written_count))
    return True
