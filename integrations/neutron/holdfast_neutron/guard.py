"""Decides whether the database is one from which Holdfast may be written.

A dump is loaded one table after the other, in the order of their names, so a missing row does not always mean a deletion.
The first table, the last table and holdfast_variables therefore hold the same marker, which the intent worker keeps
replacing. The three differ, or are missing, from the start of a load to its end, unless no worker ran since the dump.
"""

import contextlib
import uuid
from collections.abc import Collection
from typing import Any

import sqlalchemy as sa
from oslo_db import exception as db_exception
from sqlalchemy.engine import Connection, Engine

from holdfast_neutron import kinds, reader, tables

REMEDY = "If no dump is being loaded and the database is complete, run holdfast-neutron repair --assume-complete"
MARKER_TABLES = (tables.first_marker, tables.variables, tables.last_marker)
# The resource_type of the driver's row in standardattributes, which is lost with Neutron's rows.
SENTINEL_TYPE = "holdfast_sentinel"
CREATION_TIME = sa.text(
    "SELECT create_time FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = :name"
)


class IncompleteDatabaseError(Exception):
    """Nothing may be concluded from the database's rows."""

    def __init__(self, evidence: str) -> None:
        super().__init__(f"Neutron's database is incomplete, so Holdfast is left unchanged: {evidence}. {REMEDY}")


class ReplacedDatabaseError(Exception):
    """The database has another deployment ID than when it was opened."""


def select_value(table: Any, name: Any) -> Any:
    return sa.select(table.c.value).where(table.c.name == name).scalar_subquery()


MARKERS = sa.select(*(select_value(table, tables.MARKER) for table in MARKER_TABLES))
STATE = MARKERS.add_columns(*(select_value(tables.variables, name) for name in (tables.DEPLOYMENT_ID, sa.bindparam("variable"))))


def check_database(connection: Connection, deployment_id: str, variable_name: str = "") -> str:
    """Returns the value of variable_name, which the same statement reads, or the empty string."""
    *markers, stored_id, value = connection.execute(STATE, {"variable": variable_name}).one()
    if None in markers or len(set(markers)) > 1:
        raise IncompleteDatabaseError(f"the tables {', '.join(table.name for table in MARKER_TABLES)} have no common marker")
    if stored_id != deployment_id:
        raise ReplacedDatabaseError(f"Neutron's database has the deployment ID {stored_id}, expected {deployment_id}")
    return value or ""


def create_markers(engine: Engine) -> None:
    """Marks a new database, or one of a release without markers. Several servers may call it at once."""
    with contextlib.suppress(db_exception.DBDuplicateEntry), engine.begin() as connection:
        if not any(connection.execute(MARKERS).one()):
            insert_markers(connection)


def reset_markers(engine: Engine) -> None:
    """Declares that the database is complete."""
    if is_load_unfinished(engine):
        tables.last_marker.drop(engine)
        tables.create_tables(engine)
    with engine.begin() as connection:
        connection.execute(reader.attributes.delete().where(reader.attributes.c.id.in_(list_sentinel_ids(connection))))
        for table in MARKER_TABLES:
            connection.execute(table.delete().where(table.c.name == tables.MARKER))
        insert_markers(connection)


def insert_markers(connection: Connection) -> None:
    marker = str(uuid.uuid4())
    for table in MARKER_TABLES:
        connection.execute(table.insert().values(name=tables.MARKER, value=marker))
    connection.execute(reader.attributes.insert().values(resource_type=SENTINEL_TYPE))


def list_sentinel_ids(connection: Connection) -> list[int]:
    statement = sa.select(reader.attributes.c.id).where(reader.attributes.c.resource_type == SENTINEL_TYPE)
    return list(connection.execute(statement).scalars())


def is_load_unfinished(connection: Connection | Engine) -> bool:
    """A load creates the first table first. A copy of the server's files may too, so this stops only comparisons."""
    if connection.dialect.name not in tables.MYSQL_DIALECTS:
        return False
    first, last = (
        connection.execute(CREATION_TIME, {"name": table.name}).scalar() for table in (tables.first_marker, tables.last_marker)
    )
    return bool(first and last and first > last)


def replace_markers(connection: Connection) -> None:
    """connection must be in a transaction that has passed check_database, which keeps a load from dropping the tables."""
    marker = str(uuid.uuid4())
    for table in MARKER_TABLES:
        connection.execute(table.update().where(table.c.name == tables.MARKER).values(value=marker))


def check_integrity(connection: Connection, deleted_kinds: Collection[str]) -> None:
    """Finds rows that were lost while the markers stayed, as when single tables are emptied or loaded. It scans the tables.

    deleted_kinds are those of which a comparison is about to delete resources.
    """

    def has_rows(table: Any, *conditions: Any) -> bool:
        return connection.execute(sa.select(1).select_from(table).where(*conditions).limit(1)).first() is not None

    attributes = reader.attributes
    if is_load_unfinished(connection):
        raise IncompleteDatabaseError(f"the table {tables.first_marker.name} was created after {tables.last_marker.name}")
    if not list_sentinel_ids(connection):
        raise IncompleteDatabaseError(f"the table {attributes.name} has lost its row with the resource_type {SENTINEL_TYPE}")
    for table in (kinds.KINDS[kind].table for kind in deleted_kinds):
        if not has_rows(table) and has_rows(attributes, attributes.c.resource_type == table.name):
            raise IncompleteDatabaseError(f"the table {table.name} is empty, but {attributes.name} has rows for it")
    for table in reader.INTENT_TABLES:
        for foreign_key in table.foreign_keys:
            column, parent = foreign_key.parent, foreign_key.column.table.alias()
            if has_rows(table, column.isnot(None), ~sa.exists().where(parent.c[foreign_key.column.name] == column)):
                raise IncompleteDatabaseError(f"{column} refers to a row that {foreign_key.column.table.name} lacks")
