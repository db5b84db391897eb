"""The resources that could not be written. They are retried without delaying the others."""

import time
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import sqlalchemy as sa
from sqlalchemy.engine import Connection

from holdfast_neutron.kinds import Key
from holdfast_neutron.spelling import escape_message
from holdfast_neutron.tables import rejections

MAX_RETRY_DELAY_SECONDS = 30
# Each costs up to two transactions, which delay the queue.
MAX_PERSISTENT_RETRIES_PER_BATCH = 25


class Rejection(NamedTuple):
    message: str
    attempt_count: int

    @property
    def is_persistent(self) -> bool:
        """A first rejection may only mean that a resource on which this one depends is in a later batch."""
        return self.attempt_count > 1


def read_rejections(connection: Connection, keys: Collection[Key] | None = None) -> dict[Key, Rejection]:
    statement = sa.select(rejections)
    if keys is not None:
        statement = statement.where(rejections.c.resource_id.in_([key.id for key in keys]))
    return {Key(row.kind, row.resource_id): Rejection(row.message, row.attempt_count) for row in connection.execute(statement)}


def list_keys_to_retry(connection: Connection, limit: int) -> list[Key]:
    """Once one key is due, the others accompany it: two ports that exchange addresses succeed only together."""
    rows = connection.execute(sa.select(rejections).order_by(rejections.c.retry_at).limit(limit)).all()
    if not rows or rows[0].retry_at > time.time():
        return []
    keys: dict[bool, list[Key]] = {False: [], True: []}
    for row in rows:
        keys[Rejection(row.message, row.attempt_count).is_persistent].append(Key(row.kind, row.resource_id))
    return keys[False] + keys[True][:MAX_PERSISTENT_RETRIES_PER_BATCH]


def record_outcomes(connection: Connection, keys: Collection[Key], messages: Mapping[Key, str], *, has_backlog: bool) -> None:
    """Those of keys that have no message were written. With has_backlog no attempt counts, because its remedy may be queued."""
    previous = read_rejections(connection, keys)
    for key in previous.keys() & (set(keys) - messages.keys()):
        connection.execute(rejections.delete().where(match_key(key)))
    for key, message in messages.items():
        attempt_count = previous[key].attempt_count + (not has_backlog) if key in previous else 1
        retry_at = int(time.time()) + min(1 + attempt_count**2, MAX_RETRY_DELAY_SECONDS)
        values = {"message": escape_message(message), "attempt_count": attempt_count, "retry_at": retry_at}
        if not connection.execute(rejections.update().where(match_key(key)).values(values)).rowcount:
            connection.execute(rejections.insert().values(kind=key.kind, resource_id=key.id, **values))


def match_key(key: Key) -> Any:
    return sa.and_(rejections.c.kind == key.kind, rejections.c.resource_id == key.id)
