"""The driver's own tables in Neutron's database."""

import contextlib
import uuid
from collections.abc import Iterator
from typing import Any

import sqlalchemy as sa
from neutron_lib.db import api as db_api
from oslo_config import cfg
from oslo_db import exception as db_exception
from oslo_db.sqlalchemy import engines
from sqlalchemy.engine import Connection, Engine

METADATA = sa.MetaData()
STATEMENT_TIMEOUT_SECONDS = 30
# The server then ends the transaction, so that a process that is paused or cut off does not keep its locks.
IDLE_TRANSACTION_TIMEOUT_SECONDS = 20
MYSQL_DIALECTS = ("mysql", "mariadb")
# The server otherwise scans a small table for a list of keys, and then waits for the lock of any row.
PRIMARY_KEY_HINT = "FORCE INDEX (PRIMARY)"


def define_table(name: str, *columns: Any) -> Any:
    return sa.Table(name, METADATA, *columns, mysql_engine="InnoDB", mysql_charset="utf8mb4", mysql_collate="utf8mb4_bin")


# The resources whose intent or status may be outdated: see change_queue.py.
changes = define_table(
    "holdfast_changes",
    sa.Column("queue", sa.String(16), nullable=False),
    sa.Column("sequence", sa.BigInteger().with_variant(sa.Integer, "sqlite"), primary_key=True),
    sa.Column("kind", sa.String(32), nullable=False),
    sa.Column("resource_id", sa.String(255), nullable=False),
    # With this index, polling one queue does not scan the others.
    sa.UniqueConstraint("queue", "sequence"),
)
# The resources whose last write failed, and is retried.
rejections = define_table(
    "holdfast_rejections",
    sa.Column("resource_id", sa.String(255), primary_key=True),
    sa.Column("kind", sa.String(32), primary_key=True),
    sa.Column("message", sa.Text, nullable=False),
    sa.Column("attempt_count", sa.Integer, nullable=False),
    sa.Column("retry_at", sa.BigInteger, nullable=False),
)
# A copy of the IDs of Holdfast's hypervisors, so that binding a port needs no controller.
hypervisors = define_table("holdfast_hypervisors", sa.Column("id", sa.String(255), primary_key=True))
# The hypervisors that may hold the gateways of each physical network: see gateway_hosts.py.
gateway_hosts = define_table(
    "holdfast_gateway_hosts",
    sa.Column("physical_network", sa.String(255), primary_key=True),
    sa.Column("hypervisor", sa.String(255), primary_key=True),
)
# A fixed set of rows, to which names are hashed: see locks.py.
LOCK_COUNT = 4096
locks = define_table(
    "holdfast_locks",
    sa.Column("id", sa.Integer, primary_key=True, autoincrement=False),
    sa.Column("version", sa.BigInteger, nullable=False),
)
# The names of the markers' tables sort before and after all of Neutron's: see guard.py.
variables, first_marker, last_marker = (
    define_table(name, sa.Column("name", sa.String(64), primary_key=True), sa.Column("value", sa.Text, nullable=False))
    for name in ("holdfast_variables", "aaa_holdfast_marker", "zzz_holdfast_marker")
)

# The value of the label that marks this database's resources in Holdfast.
DEPLOYMENT_ID = "deployment_id"
# Why Holdfast accepts no writes, or the empty string.
OUTAGE = "outage"
INTENT_LEASE, STATUS_LEASE, NOVA_LEASE = "intent_lease", "status_lease", "nova_lease"
MARKER = "marker"
# The version of the last write that is known to have succeeded.
FENCE_VERSION = "fence_version"
# The Unix time of the last full comparison, and optionally a nonce.
COMPARED_AT = "compared_at"
# Why the last full comparison failed, or the empty string.
COMPARISON_ERROR = "comparison_error"
# The number of batches begun, and a nonce if Holdfast had a higher one or else the empty string: see rollback.py.
BATCH_COUNT, ROLLBACK = "batch_count", "rollback"
INITIAL_VALUES = dict.fromkeys((OUTAGE, INTENT_LEASE, STATUS_LEASE, NOVA_LEASE, COMPARISON_ERROR, ROLLBACK), "")
INITIAL_VALUES |= {FENCE_VERSION: "0", COMPARED_AT: "0", BATCH_COUNT: "0"}


def get_engine() -> Engine:
    return db_api.get_context_manager().writer.get_engine()


def create_engine_with_timeouts() -> Engine:
    """Neutron's own engine waits for ever for a server that does not answer."""
    url = get_engine().url
    if url.get_driver_name() in ("pymysql", "mysqldb"):
        timeouts = dict.fromkeys(("read_timeout", "write_timeout"), str(STATEMENT_TIMEOUT_SECONDS))
        url = url.update_query_dict(timeouts | dict(url.query))
    options = cfg.CONF.database
    engine = engines.create_engine(
        url, mysql_sql_mode=options.mysql_sql_mode, connection_recycle_time=options.connection_recycle_time, max_retries=0
    )

    @sa.event.listens_for(engine, "connect")
    def limit_idle_transactions(connection: Any, _record: Any) -> None:
        if getattr(engine.dialect, "is_mariadb", False):
            with connection.cursor() as cursor:
                cursor.execute(f"SET SESSION idle_transaction_timeout = {IDLE_TRANSACTION_TIMEOUT_SECONDS}")

    return engine


@contextlib.contextmanager
def open_snapshot(engine: Engine) -> Iterator[Connection]:
    """All statements read the same state, whatever isolation level the server has by default."""
    with engine.connect() as connection:
        snapshot = connection.execution_options(isolation_level="REPEATABLE READ")
        with snapshot.begin():
            yield snapshot


def connect_without_transaction(engine: Engine) -> Connection:
    """Each statement commits by itself, so a process that is paused or cut off holds no lock that its successor needs."""
    return engine.connect().execution_options(isolation_level="AUTOCOMMIT")


def create_tables(engine: Engine) -> None:
    """Several servers may call it at once."""
    for table in METADATA.sorted_tables:
        with engine.begin() as connection:
            connection.execute(sa.schema.CreateTable(table, if_not_exists=True))
    for name, value in {DEPLOYMENT_ID: str(uuid.uuid4()), **INITIAL_VALUES}.items():
        with contextlib.suppress(db_exception.DBDuplicateEntry), engine.begin() as connection:
            connection.execute(variables.insert().values(name=name, value=value))
    with contextlib.suppress(db_exception.DBDuplicateEntry), engine.begin() as connection:
        connection.execute(locks.insert(), [{"id": index, "version": 0} for index in range(LOCK_COUNT)])


def get_variable(connection: Connection, name: str) -> str:
    return str(connection.execute(sa.select(variables.c.value).where(variables.c.name == name)).scalar_one())


def set_variable(connection: Connection, name: str, value: str) -> None:
    connection.execute(variables.update().where(variables.c.name == name).values(value=value))


def replace_variable(connection: Connection, name: str, expected_value: str, value: str) -> bool:
    statement = variables.update().where(variables.c.name == name, variables.c.value == expected_value).values(value=value)
    return bool(connection.execute(statement).rowcount)
