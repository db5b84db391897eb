"""Runs tempest.api.network, which sees only Neutron's database, and compares that with Holdfast.

It needs Debian's tempest and python3-keystone, and is not part of CI: ./test.sh -s tests/conformance/test_network_api.py
"""

import json
import os
import socket
import subprocess
import sys
from pathlib import Path

import tempest
import urllib3

from holdfast_neutron import tables
from testbed.cloud import Cloud
from testbed.hypervisor import PHYSICAL_CIDR, PHYSICAL_NETWORK
from testbed.neutron_server import NeutronServer
from testbed.processes import get_directory, run_command, start_daemon, wait_until

KEYSTONE_URL, NEUTRON_URL = "http://127.0.0.1:5000/v3", "http://127.0.0.1:9696"
KEYSTONE_CONFIGURATION = """
[database]
connection = {database_url}
[identity]
password_hash_rounds = 4
[fernet_tokens]
key_repository = {directory}/keys
[fernet_receipts]
key_repository = {directory}/keys
[credential]
key_repository = {directory}/credential-keys
"""
NEUTRON_SECTION = f"""
[keystone_authtoken]
auth_type = password
auth_url = {KEYSTONE_URL}
www_authenticate_uri = {KEYSTONE_URL}
interface = public
username = admin
password = test
project_name = admin
user_domain_id = default
project_domain_id = default
"""
TEMPEST_CONFIGURATION = """
[auth]
admin_username = admin
admin_password = test
admin_project_name = admin
admin_domain_name = Default
[identity]
uri_v3 = {keystone_url}
region = test
[network]
public_network_id = {public_network_id}
[network-feature-enabled]
api_extensions = {extensions}
ipv6 = true
ipv6_subnet_attributes = true
port_security = true
[service_available]
neutron = true
nova = false
glance = false
cinder = false
swift = false
[oslo_concurrency]
lock_path = {directory}/locks
"""


def call_api(method, url, body=None, token=""):
    headers = {"Content-Type": "application/json", "X-Auth-Token": token}
    response = urllib3.PoolManager().urlopen(method, url, body=body and json.dumps(body), headers=headers)
    assert response.status < 400, response.data
    return json.loads(response.data) | {"token": response.headers.get("X-Subject-Token")}


def is_keystone_listening():
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", 5000)) == 0


def start_keystone_and_neutron(database, cluster):
    directory = get_directory("keystone")
    database.run_statement("CREATE DATABASE keystone CHARACTER SET utf8")
    config_file = directory / "keystone.conf"
    config_file.write_text(KEYSTONE_CONFIGURATION.format(database_url=database.get_url("keystone"), directory=directory))
    owner = "--keystone-user root --keystone-group root"
    bootstrap = f"bootstrap --bootstrap-password test --bootstrap-region-id test --bootstrap-public-url {KEYSTONE_URL}"
    for command in ("db_sync", f"fernet_setup {owner}", f"credential_setup {owner}", bootstrap):
        run_command(f"keystone-manage --config-file {config_file} {command}")
    environment = os.environ | {"OS_KEYSTONE_CONFIG_DIR": str(directory)}
    start_daemon("keystone", "keystone-wsgi-public --host 127.0.0.1 --port 5000", env=environment)
    wait_until("Keystone listens", is_keystone_listening)
    return NeutronServer(database, cluster, keystone_section=NEUTRON_SECTION)


def write_tempest_configuration(directory):
    admin = {"name": "admin", "domain": {"id": "default"}}
    identity = {"methods": ["password"], "password": {"user": admin | {"password": "test"}}}
    token = call_api("POST", f"{KEYSTONE_URL}/auth/tokens", {"auth": {"identity": identity, "scope": {"project": admin}}})[
        "token"
    ]

    def create_resource(url, kind, fields):
        return call_api("POST", f"{url}/{kind}s", {kind: fields}, token)[kind]["id"]

    service_id = create_resource(KEYSTONE_URL, "service", {"type": "network"})
    endpoint = {"service_id": service_id, "interface": "public", "region_id": "test", "url": NEUTRON_URL}
    create_resource(KEYSTONE_URL, "endpoint", endpoint)
    provider = {"provider:network_type": "flat", "provider:physical_network": PHYSICAL_NETWORK, "router:external": True}
    network_id = create_resource(f"{NEUTRON_URL}/v2.0", "network", provider)
    subnet = {"network_id": network_id, "cidr": PHYSICAL_CIDR, "ip_version": 4, "enable_dhcp": False}
    create_resource(f"{NEUTRON_URL}/v2.0", "subnet", subnet)
    aliases = [extension["alias"] for extension in call_api("GET", f"{NEUTRON_URL}/v2.0/extensions", token=token)["extensions"]]
    values = {"keystone_url": KEYSTONE_URL, "public_network_id": network_id, "extensions": ",".join(aliases)}
    (directory / "tempest.conf").write_text(TEMPEST_CONFIGURATION.format(directory=directory, **values))
    package = Path(tempest.__path__[0])
    discovery = f"test_path={package}/test_discover\ntop_dir={package.parent}"
    (directory / ".stestr.conf").write_text(f"[DEFAULT]\n{discovery}\ngroup_regex=([^\\.]*\\.)*\n")


def test_no_drift_after_tempest():
    cloud, directory = Cloud(start_keystone_and_neutron), get_directory("tempest")
    write_tempest_configuration(directory)
    run_command("stestr init", cwd=directory)
    cloud.wait_until_idle()
    initial_version = int(cloud.get_variable(tables.FENCE_VERSION))
    regex = os.environ.get("TEMPEST_REGEX", r"^tempest\.api\.network")
    command = ["tempest", "run", "--config-file", "tempest.conf", "--regex", regex, "--concurrency", "4"]
    # Tempest reports its own failures. Those of unsupported features are expected.
    subprocess.run(command, cwd=directory, env=os.environ | {"PYTHON": sys.executable}, check=False)
    assert int(cloud.get_variable(tables.FENCE_VERSION)) > initial_version, "Tempest has changed nothing"
    cloud.assert_no_drift()
    # Tempest deletes what it creates, so the comparison alone would miss a rejected write.
    assert cloud.neutron.list_log_lines("Cannot write") == []
