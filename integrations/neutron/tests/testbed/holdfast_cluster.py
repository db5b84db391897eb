"""Three Holdfast controllers on the underlay bridge."""

import json
import os

from holdfast_neutron.client import Client
from testbed.processes import TIMEOUT_SECONDS, get_directory, run_command, start_daemon, wait_until

ADDRESS = "192.0.2.1"
# The first of each controller's ports: API, peers and agents.
BASE_PORTS = {"controller-0": 7400, "controller-1": 7410, "controller-2": 7420}


class HoldfastCluster:
    def __init__(self):
        self.binary, self.directory = os.environ["HOLDFAST_TEST_BINARY"], get_directory("holdfast")
        self.endpoints = [f"https://{ADDRESS}:{port}" for port in BASE_PORTS.values()]
        self.agent_addresses = ",".join(f"{ADDRESS}:{port + 2}" for port in BASE_PORTS.values())
        self.processes = {}
        for command in ("link add underlay type bridge", f"address add {ADDRESS}/24 dev underlay", "link set underlay up"):
            run_command(f"ip {command}")
        self.run_command("pki init")
        self.run_command("pki issue admin/test operator/neutron")
        members = " ".join(
            f"--member name={name},api={ADDRESS}:{port},peer={ADDRESS}:{port + 1},agent={ADDRESS}:{port + 2}"
            for name, port in BASE_PORTS.items()
        )
        for name in BASE_PORTS:
            self.run_command(f"pki issue controller/{name} --hosts {ADDRESS}")
            self.run_command(f"controller init --name {name} --cluster-id test {self.format_directories(name)} {members}")
            self.start_controller(name)
        self.client = self.create_client()

    def get_credential_files(self, identity):
        return [str(self.directory / "pki" / name) for name in ("ca.crt", f"{identity}.crt", f"{identity}.key")]

    def format_credentials(self, identity):
        return "--ca-file {} --certificate-file {} --key-file {}".format(*self.get_credential_files(identity))

    def format_directories(self, name):
        return f"--data-directory {self.directory}/{name}-data --runtime-directory {self.directory}/{name}-runtime"

    def create_client(self):
        """Its calls outlast an election, which a slow machine can cause at any time."""
        return Client(self.endpoints, *self.get_credential_files("admin-test"), retry_seconds=TIMEOUT_SECONDS)

    def run_command(self, arguments, **options):
        return run_command(f"{self.binary} {arguments}", cwd=self.directory, **options)

    def run_admin_command(self, arguments, **options):
        return self.run_command(
            f"{arguments} --endpoints {','.join(self.endpoints)} {self.format_credentials('admin-test')}", **options
        )

    def start_controller(self, name):
        port = BASE_PORTS[name]
        addresses = f"--api-address {ADDRESS}:{port} --peer-address {ADDRESS}:{port + 1} --agent-address {ADDRESS}:{port + 2}"
        flags = f"{addresses} --metrics-address= {self.format_directories(name)} {self.format_credentials(f'controller-{name}')}"
        self.processes[name] = start_daemon(name, f"{self.binary} controller {flags}")

    def start_agent(self, name, flags, command_prefix="", **options):
        self.run_command(f"pki issue agent/{name}")
        flags += f" --controllers {self.agent_addresses} --listen= --runtime-directory {get_directory(name)}/agent"
        command = f"{command_prefix} {self.binary} agent {flags} {self.format_credentials(f'agent-{name}')}"
        return start_daemon(f"{name}-agent", command, **options)

    def kill_controller(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def wait_for_leader(self):
        def get_leader():
            return json.loads(self.run_admin_command("status --output json", check=False).stdout or "{}").get("leader")

        return wait_until("a controller leads", get_leader)

    def find_resource(self, kind, resource_id):
        """Returns the fields, or None."""
        return (self.client.get_resource(kind, resource_id) or {}).get(kind)
