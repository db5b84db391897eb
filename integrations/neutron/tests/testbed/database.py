"""A MariaDB server with Neutron's schema."""

import sys

import sqlalchemy as sa

from holdfast_neutron import tables
from holdfast_neutron.change_tracking import SOURCES
from testbed.processes import get_directory, run_command, start_daemon, wait_until

MIGRATE_SCHEMA = "from neutron.db.migration.cli import main; main()"


class Database:
    def __init__(self):
        directory = get_directory("mariadb")
        self.socket = directory / "socket"
        self.url = self.get_url("neutron")
        flags = f"--user=root --datadir={directory} --socket={self.socket} --tmpdir={directory} --innodb-use-native-aio=0"
        start_daemon(
            "mariadb", f"mariadbd --no-defaults --skip-networking --skip-grant-tables --innodb-buffer-pool-size=1G {flags}"
        )
        wait_until("MariaDB accepts a client", lambda: self.run_statement("SELECT 1", check=False).returncode == 0)
        self.run_statement("CREATE DATABASE neutron CHARACTER SET utf8")
        run_command([sys.executable, "-c", MIGRATE_SCHEMA, "--database-connection", self.url, "upgrade", "heads"])
        self.engine = sa.create_engine(self.url)

    def get_url(self, name):
        return f"mysql+pymysql://root@localhost/{name}?unix_socket={self.socket}"

    def analyze_tables(self):
        """The statistics of a bulk load say that the tables are empty, and MariaDB then scans them for each page."""
        self.run_statement(f"USE neutron; ANALYZE TABLE standardattributes, {', '.join(table.name for table in SOURCES)}")

    def dump_tables(self):
        """Returns the statements that replace each table, by its name, in the order and the form of mariadb-dump."""
        dump = {}
        with tables.open_snapshot(self.engine) as connection:
            for name in connection.exec_driver_sql("SHOW TABLES").scalars().all():
                definition = connection.exec_driver_sql(f"SHOW CREATE TABLE {name}").one()[1]
                rows = [connection.connection.escape(tuple(row)) for row in connection.exec_driver_sql(f"SELECT * FROM {name}")]
                insertions = [f"INSERT INTO {name} VALUES {', '.join(rows)}"] if rows else []
                dump[name] = [f"DROP TABLE IF EXISTS {name}", definition, *insertions]
        return dump

    def load_statements(self, statements):
        script = ";\n".join(["SET foreign_key_checks = 0", *statements])
        run_command(["mariadb", "--no-defaults", "--socket", self.socket, "neutron"], input=script)

    def wait_for_lock_waits(self, count):
        def count_waits():
            return int(self.run_statement("SHOW STATUS LIKE 'Innodb_row_lock_current_waits'").stdout.split()[-1])

        wait_until(f"{count} transactions wait for a lock", lambda: count_waits() >= count)

    def run_statement(self, statement, **options):
        return run_command(["mariadb", "--no-defaults", "--socket", self.socket, "--execute", statement], **options)
