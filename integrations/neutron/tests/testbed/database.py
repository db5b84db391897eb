"""A MariaDB server with Neutron's schema."""

import sys

import sqlalchemy as sa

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

    def run_statement(self, statement, **options):
        return run_command(["mariadb", "--no-defaults", "--socket", self.socket, "--execute", statement], **options)
