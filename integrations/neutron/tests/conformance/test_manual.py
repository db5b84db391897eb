"""Runs the configuration and the commands of docs/openstack.md.

It needs Debian's python3-openstackclient, and is not part of CI: ./test.sh tests/conformance/test_manual.py
"""

import functools
import os
import re
import shutil
from pathlib import Path

from holdfast_neutron import tables
from testbed.cloud import Cloud
from testbed.hypervisor import Guest
from testbed.neutron_server import NeutronServer
from testbed.processes import get_directory, run_command, wait_until

MANUAL = Path(__file__).parents[4] / "docs" / "openstack.md"


def find_block(text):
    return next(block for block in re.findall(r"```\w+\n(.*?)```", MANUAL.read_text(), re.DOTALL) if text in block)


def start_neutron(database, cluster):
    directory = get_directory("etc-neutron")
    for source, name in zip(
        cluster.get_credential_files("operator-neutron"), ("ca.crt", "neutron.crt", "neutron.key"), strict=True
    ):
        shutil.copy(source, directory / name)
    configuration = find_block("[holdfast]").replace("/etc/neutron/holdfast", str(directory))
    configuration = re.sub("endpoints = .*", "endpoints = {endpoints}", configuration)
    return NeutronServer(database, cluster, driver_configuration=configuration)


def test_first_ping():
    cloud = Cloud(start_neutron)
    neutron, hypervisor, directory = cloud.neutron, cloud.hypervisors[0], get_directory("etc-holdfast")
    (directory / "metadata-secret").write_text("secret")
    (directory / "agent.yaml").write_text(find_block("tunnel_ip:").replace("/etc/holdfast", str(directory)))
    cloud.cluster.start_agent("compute-0", f"--config {directory}/agent.yaml --switch memory --tunnel-ip 192.0.2.50")
    wait_until("the host is registered", lambda: cloud.count_rows(tables.hypervisors, tables.hypervisors.c.id == "compute-0"))

    environment = os.environ | {"OS_AUTH_TYPE": "none", "OS_ENDPOINT": f"http://127.0.0.1:{neutron.api_port}"}
    run_script = functools.partial(run_command, env=environment)
    before_boot, _, after_boot = re.split("(openstack server create .*)", find_block("openstack network create"))
    address = run_script(["bash", "-ec", f"{{\n{before_boot}}} >/dev/null; echo $address"]).stdout.strip()

    # These are Nova's steps.
    [port] = neutron.list_resources("port", name="vm-1")
    binding = {"binding:host_id": hypervisor.name, "device_owner": "compute:nova", "device_id": port["id"]}
    guest = Guest(hypervisor, neutron.update_resource("port", port, **binding))
    wait_until("Nova has the plugged event", lambda: cloud.nova.list_plugged_events(port))
    guest.request_address()

    run_script(["ip", "netns", "exec", cloud.physical_machine.name, "bash", "-ec", f"address={address}; {after_boot}"])
    print(cloud.cluster.run_admin_command(f"trace {port['id']} 198.51.100.1").stdout)
    for command in re.findall(r"^holdfast-neutron (\w+)", find_block("holdfast-neutron diff"), re.MULTILINE):
        result = neutron.run_driver_command(command)
        assert result.returncode == 0, result
        print(result.stdout)
