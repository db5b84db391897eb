"""Serializes the transactions that are validated against the same resources.

Each transaction validates its own snapshot, so two could pass and together break a rule. Both raise the version of
the same row, on the condition that it is still that of their snapshot, and Neutron retries the one that loses.
"""

import zlib
from collections.abc import Iterable

import sqlalchemy as sa
from oslo_db import exception as db_exception
from sqlalchemy.engine import Connection

from holdfast_neutron.errors import ConcurrentChangeError
from holdfast_neutron.tables import LOCK_COUNT, locks


def lock_names(connection: Connection, names: Iterable[str]) -> None:
    """Call it before reading what names stand for."""
    if not (ids := {zlib.crc32(name.encode()) % LOCK_COUNT for name in names}):
        return
    rows = connection.execute(sa.select(locks).where(locks.c.id.in_(ids))).all()
    is_unchanged = sa.or_(*(sa.and_(locks.c.id == row.id, locks.c.version == row.version) for row in rows))
    if connection.execute(locks.update().where(is_unchanged).values(version=locks.c.version + 1)).rowcount != len(ids):
        raise db_exception.RetryRequest(ConcurrentChangeError())
