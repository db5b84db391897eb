"""A neutron-server without Keystone or a message broker, and a client of its API."""

import json
import os
import re
import signal
import socket
import sys

import urllib3

from testbed.fake_nova import NOVA_PORT
from testbed.hypervisor import METADATA_ADDRESS, PHYSICAL_NETWORK
from testbed.processes import get_directory, run_command, start_daemon, wait_until

# oslo.log's lock is a pipe, which forked workers share. One that is killed or paused in a log call would block the others,
# and the parent that replaces it, so each gets its own.
RUN_SERVER = """
from neutron.cmd.eventlet.server import main
import logging, os
os.register_at_fork(after_in_child=lambda: [handler.createLock() for handler in logging.getLogger().handlers])
main()
"""
PIPELINE = """
[composite:neutron]
use = egg:Paste#urlmap
/ = versions
/v2.0 = api
[app:versions]
paste.app_factory = neutron.pecan_wsgi.app:versions_factory
[pipeline:api]
pipeline = request_id {authentication} extensions router
[filter:request_id]
paste.filter_factory = oslo_middleware:RequestId.factory
[filter:administrator]
paste.filter_factory = neutron.auth:NoauthFakeProjectId.factory
[filter:token]
paste.filter_factory = keystonemiddleware.auth_token:filter_factory
[filter:token_context]
paste.filter_factory = neutron.auth:NeutronKeystoneContext.factory
[filter:extensions]
paste.filter_factory = neutron.api.extensions:plugin_aware_extension_middleware_factory
[app:router]
paste.app_factory = neutron.api.v2.router:APIRouter.factory
"""
CONFIGURATION = """
[DEFAULT]
bind_host = 127.0.0.1
bind_port = {api_port}
auth_strategy = {auth_strategy}
api_paste_config = {directory}/api-paste.ini
state_path = {directory}
transport_url = fake:/
api_workers = 2
rpc_workers = 0
rpc_state_report_workers = 0
send_events_interval = 0
[nova]
auth_type = none
endpoint = http://127.0.0.1:{nova_port}/v2.1
[database]
connection = {database_url}
[oslo_concurrency]
lock_path = {directory}/locks
[holdfast]
datapath_type = netdev
metadata_address = {metadata_address}
"""
DRIVER_CONFIGURATION = """
[DEFAULT]
core_plugin = ml2
service_plugins = {service_plugins}
dhcp_agent_notification = false
[ml2]
type_drivers = geneve,flat,vlan
tenant_network_types = geneve
extension_drivers = port_security,qos
mechanism_drivers = {mechanism_drivers}
[ml2_type_geneve]
vni_ranges = 1:1000
max_header_size = 30
[ml2_type_vlan]
network_vlan_ranges = {physical_network}
[quotas]
quota_port = -1
quota_security_group_rule = -1
[holdfast]
endpoints = {endpoints}
ca_file = {files[0]}
certificate_file = {files[1]}
key_file = {files[2]}
metadata = true
"""


class ApiError(Exception):
    def __init__(self, status, message):
        super().__init__(f"{status}: {message}")
        self.status = status


class NeutronServer:
    def __init__(
        self, database, cluster, *, api_port=9696, has_driver=True, keystone_section="", driver_configuration=DRIVER_CONFIGURATION
    ):
        self.name = f"neutron-{api_port}"
        self.api_port, directory = api_port, get_directory(self.name)
        self.config_file = directory / "neutron.conf"
        authentication = "token token_context" if keystone_section else "administrator"
        (directory / "api-paste.ini").write_text(PIPELINE.format(authentication=authentication))
        configuration = (CONFIGURATION + driver_configuration).format(
            api_port=api_port,
            auth_strategy="keystone" if keystone_section else "noauth",
            service_plugins="holdfast-router,qos" if has_driver else "router,qos",
            metadata_address=METADATA_ADDRESS,
            mechanism_drivers="holdfast" if has_driver else "",
            directory=directory,
            nova_port=NOVA_PORT,
            database_url=database.url,
            physical_network=PHYSICAL_NETWORK,
            endpoints=",".join(cluster.endpoints),
            files=cluster.get_credential_files("operator-neutron"),
        )
        self.config_file.write_text(configuration + keystone_section)
        self.process = start_daemon(self.name, [sys.executable, "-P", "-c", RUN_SERVER, "--config-file", self.config_file])
        self.pool = urllib3.HTTPConnectionPool("127.0.0.1", api_port, maxsize=16, retries=False, timeout=120)

    def wait_until_listening(self):
        def is_listening():
            assert self.process.poll() is None, "neutron-server has exited"
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", self.api_port)) == 0

        wait_until("Neutron listens", is_listening)

    def list_log_lines(self, pattern):
        return [
            line for line in (get_directory("logs") / f"{self.name}.log").read_text().splitlines() if re.search(pattern, line)
        ]

    def kill_workers(self):
        """Neutron replaces them."""
        for pid in run_command(f"ps --no-headers -o pid --ppid {self.process.pid}").stdout.split():
            os.kill(int(pid), signal.SIGKILL)

    def call_api(self, method, path, body=None):
        # A new connection for each request spreads the requests over the workers.
        headers = {"Content-Type": "application/json", "Connection": "close"}
        response = self.pool.urlopen(method, f"/v2.0/{path}", None if body is None else json.dumps(body), headers)
        if response.status >= 400:
            raise ApiError(response.status, response.data.decode())
        return json.loads(response.data or "{}")

    def create_resource(self, kind, **fields):
        return self.call_api("POST", get_collection(kind), {kind: fields})[kind]

    def update_resource(self, kind, resource, **fields):
        return self.call_api("PUT", f"{get_collection(kind)}/{resource['id']}", {kind: fields})[kind]

    def get_resource(self, kind, resource):
        return self.call_api("GET", f"{get_collection(kind)}/{resource['id']}")[kind]

    def list_resources(self, kind, **filters):
        query = "&".join(f"{name}={value}" for name, value in filters.items())
        return self.call_api("GET", f"{get_collection(kind)}?{query}")[f"{kind}s"]

    def delete_resource(self, kind, resource):
        self.call_api("DELETE", f"{get_collection(kind)}/{resource['id']}")

    def wait_for_status(self, kind, resource, status):
        wait_until(f"{kind} {resource['id']} is {status}", lambda: self.get_resource(kind, resource)["status"] == status)

    def run_driver_command(self, command):
        return run_command(["holdfast-neutron", "--config-file", self.config_file, *command.split()], check=False)


def get_collection(kind):
    return f"{kind.replace('_', '-')}s"
