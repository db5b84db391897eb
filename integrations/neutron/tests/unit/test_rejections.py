import pytest
import sqlalchemy as sa

from holdfast_neutron import rejections, tables
from holdfast_neutron.kinds import PORT, Key, create_keys


@pytest.fixture
def connection():
    engine = sa.create_engine("sqlite://")
    tables.create_tables(engine)
    with engine.begin() as connection:
        yield connection


def reject_keys(connection, keys, *, has_backlog=False):
    rejections.record_outcomes(connection, keys, dict.fromkeys(keys, "conflict"), has_backlog=has_backlog)


def test_rejection_is_not_persistent_while_its_remedy_may_be_queued(connection):
    key = Key(PORT, "port")
    for has_backlog, expected in ((True, False), (True, False), (False, True), (True, True)):
        reject_keys(connection, [key], has_backlog=has_backlog)
        assert rejections.read_rejections(connection)[key].is_persistent == expected


def test_batch_has_few_persistent_rejections(connection):
    persistent, fresh = (create_keys(PORT, (f"{name}-{index}" for index in range(100))) for name in ("persistent", "fresh"))
    reject_keys(connection, persistent)
    reject_keys(connection, persistent | fresh)
    connection.execute(tables.rejections.update().values(retry_at=0))
    keys = set(rejections.list_keys_to_retry(connection, 500))
    assert fresh <= keys
    assert len(keys & persistent) == rejections.MAX_PERSISTENT_RETRIES_PER_BATCH
