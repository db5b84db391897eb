"""Network namespaces that stand for hypervisors, their guests and a physical machine."""

import itertools
import os

from testbed.fake_nova import METADATA_SECRET, METADATA_URL
from testbed.processes import TIMEOUT_SECONDS, get_directory, run_command, start_daemon, wait_until

PHYSICAL_NETWORK = "internet"
PHYSICAL_CIDR, PHYSICAL_GATEWAY = "198.51.100.0/24", "198.51.100.1"
# No test sends to the real address, which may be that of the service of the machine that runs it.
METADATA_ADDRESS = "203.0.113.80"
DHCP_SCRIPT = """#!/bin/sh
[ "$1" = bound ] || exit 0
ip link set "$interface" mtu "$mtu"
ip address add "$ip/$mask" dev "$interface"
[ -z "$router" ] || ip route add default via "$router"
set -- $staticroutes
while [ $# -gt 0 ]; do
  [ "$2" != 0.0.0.0 ] || ip route add "$1" dev "$interface"
  shift 2
done
"""
guest_numbers = itertools.count()


class Namespace:
    def __init__(self, name):
        self.name = name
        run_command(f"ip netns add {name}")

    def run_command(self, command, **options):
        return run_command(f"ip netns exec {self.name} {command}", **options)

    def connect_interface(self, interface, peer, peer_namespace=None):
        """Adds a veth pair. The userspace datapath needs complete checksums."""
        prefix = f"ip netns exec {peer_namespace.name} " if peer_namespace else ""
        run_command(f"{prefix}ip link add {peer} up type veth peer name {interface} netns {self.name}")
        run_command(f"{prefix}ethtool -K {peer} tx off")
        self.run_command(f"ethtool -K {interface} tx off")
        self.run_command(f"ip link set {interface} up")

    def connect_to_bridge(self, interface, bridge):
        self.connect_interface(interface, f"{self.name}-{interface}")
        run_command(f"ip link set {self.name}-{interface} master {bridge}")

    def can_ping(self, address, timeout_seconds=1):
        return self.run_command(f"ping -c 1 -W {timeout_seconds} {address}", check=False).returncode == 0

    def wait_for_ping(self, address):
        wait_until(f"{self.name} reaches {address}", lambda: self.can_ping(address))


def create_physical_machine():
    run_command("ip link add physical up type bridge")
    machine = Namespace("gateway")
    machine.connect_to_bridge("eth0", "physical")
    machine.run_command(f"ip address add {PHYSICAL_GATEWAY}/24 dev eth0")
    return machine


def create_metadata_flags(directory):
    (directory / "metadata-secret").write_text(METADATA_SECRET)
    return f"--metadata-url {METADATA_URL} --metadata-secret-file {directory}/metadata-secret"


def start_memory_agent(cluster, name, tunnel_ip):
    """Its ports are active without an interface."""
    return cluster.start_agent(name, f"--switch memory --tunnel-ip {tunnel_ip}")


class Hypervisor(Namespace):
    def __init__(self, index, cluster):
        super().__init__(f"hv-{index}")
        self.tunnel_ip, directory = f"192.0.2.{20 + index}", get_directory(self.name)
        self.environment = os.environ | dict.fromkeys(("OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR"), str(directory))
        run_command("ovsdb-tool create", env=self.environment)
        self.start_daemon("ovsdb-server", "ovsdb-server --remote=punix:db.sock --pidfile -vsyslog:off")
        self.configure_switch("--retry --no-wait init -- set Open_vSwitch . other_config:n-revalidator-threads=1")
        self.switch_process = self.start_daemon("ovs-vswitchd", "ovs-vswitchd --disable-system --pidfile -vsyslog:off")
        for bridge, interface, outer_bridge in (("br-phy", "eth0", "underlay"), ("br-ex", "eth1", "physical")):
            self.connect_to_bridge(interface, outer_bridge)
            self.run_command(f"ip link set {interface} arp off")
            self.configure_switch(f"add-br {bridge} -- set Bridge {bridge} datapath_type=netdev -- add-port {bridge} {interface}")
        self.run_command(f"ip address add {self.tunnel_ip}/24 dev br-phy")
        self.run_command("ip link set br-phy up")
        # The agent's own connection must not cross ovs-vswitchd, which a test pauses.
        self.connect_to_bridge("eth2", "underlay")
        self.run_command("sysctl -w net.ipv4.conf.all.arp_ignore=1")
        self.run_command(f"ip address add 192.0.2.{120 + index}/32 dev eth2")
        self.run_command("ip route add 192.0.2.1/32 dev eth2")
        flags = f"--tunnel-ip {self.tunnel_ip} --datapath-type netdev --bridge-mappings {PHYSICAL_NETWORK}:br-ex"
        flags += f" --ovs-run-directory {directory} {create_metadata_flags(directory)}"
        cluster.start_agent(self.name, flags, f"ip netns exec {self.name}", env=self.environment)

    def start_daemon(self, name, command):
        return start_daemon(f"{self.name}-{name}", f"ip netns exec {self.name} {command}", env=self.environment)

    def configure_switch(self, arguments):
        run_command(f"ovs-vsctl --timeout 90 {arguments}", env=self.environment)


class Guest(Namespace):
    """An interface with a port's MAC, plugged as Nova does it."""

    def __init__(self, hypervisor, port):
        super().__init__(f"vm-{next(guest_numbers)}")
        self.hypervisor, self.port, self.address = hypervisor, port, port["fixed_ips"][0]["ip_address"]
        self.connect_interface("eth0", self.name, hypervisor)
        self.run_command(f"ip link set eth0 address {port['mac_address']}")
        hypervisor.configure_switch(
            f"--no-wait add-port br-int {self.name} -- set Interface {self.name} external_ids:iface-id={port['id']}"
        )

    def request_address(self):
        script = get_directory("guests") / "configure-interface"
        if not script.exists():
            script.write_text(DHCP_SCRIPT)
            script.chmod(0o755)
        self.run_command(f"busybox udhcpc -i eth0 -f -q -n -t {TIMEOUT_SECONDS} -T 1 -O mtu -O staticroutes -s {script}")

    def fetch_metadata(self):
        return self.run_command(f"busybox wget -q -Y off -O - http://{METADATA_ADDRESS}/openstack", check=False).stdout

    def unplug_interface(self):
        self.hypervisor.configure_switch(f"del-port br-int {self.name}")
