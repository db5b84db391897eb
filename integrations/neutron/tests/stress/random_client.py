"""Sends random requests about a few resources, which it shares with other clients, so that they often conflict."""

import random
import uuid
from collections import Counter, defaultdict

import urllib3

from testbed.hypervisor import PHYSICAL_NETWORK
from testbed.neutron_server import ApiError, get_collection

PROJECT_IDS = ["first-project", "second-project"]
# A creation above its limit is skipped, or becomes a deletion.
MAX_COUNTS = {
    "network": 6,
    "subnet": 10,
    "port": 14,
    "router": 3,
    "floatingip": 5,
    "security_group": 4,
    "security_group_rule": 10,
}
REFUSALS = {"Holdfast does not support": "unsupported", "without source NAT": "prefix conflict"}
IPV6_MODES = [None, "slaac", "dhcpv6-stateless", "dhcpv6-stateful"]


class NoResourceError(Exception):
    pass


class SharedState:
    def __init__(self, neutron, hosts):
        self.neutron, self.hosts = neutron, hosts
        self.resources, self.outcomes = defaultdict(dict), defaultdict(Counter)
        self.external_networks = [self.create_external_network(vlan) for vlan in (100, 101)]
        policies = [neutron.call_api("POST", "qos/policies", {"policy": {"shared": True}})["policy"] for _ in range(2)]
        self.policy_ids = [policy["id"] for policy in policies]

    def create_external_network(self, vlan):
        provider = {"provider:network_type": "vlan", "provider:physical_network": PHYSICAL_NETWORK}
        network = self.neutron.create_resource(
            "network", **provider, **{"provider:segmentation_id": vlan, "router:external": True}
        )
        fields = {"network_id": network["id"], "cidr": f"172.16.{vlan}.0/27", "ip_version": 4, "enable_dhcp": False}
        if vlan % 2:
            # The gateways here route IPv6, so the projects compete for prefixes.
            self.neutron.create_resource("subnet", **fields | {"cidr": f"2001:db8:{vlan}::/64", "ip_version": 6})
        return network | {"subnet": self.neutron.create_resource("subnet", **fields)}


class RandomClient:
    def __init__(self, state, seed):
        self.state, self.neutron, self.generator = state, state.neutron, random.Random(seed)
        self.choose = self.generator.choice
        weights = {
            self.create_network: 2,
            self.update_network: 2,
            self.create_subnet: 5,
            self.update_subnet: 2,
            self.update_external_network: 1,
            self.create_ports: 6,
            self.update_port: 7,
            self.migrate_port: 3,
            self.create_group: 1,
            self.create_rule: 3,
            self.create_router: 2,
            self.update_router: 4,
            self.add_interface: 7,
            self.remove_interface: 1,
            self.update_router_port: 1,
            self.create_floating_ip: 2,
            self.update_floating_ip: 5,
            self.change_bandwidth_rule: 1,
        }
        self.operations = [operation for operation, weight in weights.items() for _ in range(weight)]

    def run_operation(self):
        operation = self.choose(self.operations)
        try:
            operation()
            outcome = "success"
        except NoResourceError:
            return
        except ApiError as error:
            outcome = next((name for text, name in REFUSALS.items() if text in str(error)), str(error.status))
        except urllib3.exceptions.HTTPError:
            outcome = "no response"
        self.state.outcomes[operation.__name__][outcome] += 1

    def draw_resource(self, kind):
        if not (resources := list(self.state.resources[kind].values())):
            raise NoResourceError
        return self.choose(resources)

    def draw_subset(self, elements):
        return self.generator.sample(elements, min(len(elements), self.choose([0, 1, 1, 2])))

    def draw_flag(self):
        return self.generator.random() < 0.8

    def draw_address(self, subnet):
        return f"{subnet['cidr'].split('/')[0].removesuffix('0')}{self.generator.randint(1, 9)}"

    def draw_routes(self, subnet):
        prefixes = ["10.9.0.0/16", "10.8.0.0/24", "0.0.0.0/0"] if subnet["ip_version"] == 4 else ["2001:db8:99::/64", "::/0"]
        return [{"destination": prefix, "nexthop": self.draw_address(subnet)} for prefix in self.draw_subset(prefixes)]

    def create_resources(self, kind, *bodies):
        known = self.state.resources[kind]
        if len(known) >= MAX_COUNTS[kind]:
            if self.generator.random() < 0.5:
                raise NoResourceError
            resource = self.draw_resource(kind)
            self.call_resource("DELETE", kind, resource)
            known.pop(resource["id"], None)
            return
        bodies = [{"project_id": self.choose(PROJECT_IDS)} | body for body in bodies]
        if len(bodies) == 1:
            created = [self.neutron.create_resource(kind, **bodies[0])]
        else:
            created = self.neutron.call_api("POST", get_collection(kind), {f"{kind}s": bodies})[f"{kind}s"]
        known.update({resource["id"]: resource for resource in created})

    def call_resource(self, method, kind, resource, suffix="", body=None):
        try:
            return self.neutron.call_api(method, f"{get_collection(kind)}/{resource['id']}{suffix}", body)
        except ApiError as error:
            if error.status == 404:
                for resources in self.state.resources.values():
                    for resource_id in [resource_id for resource_id in list(resources) if resource_id in str(error)]:
                        resources.pop(resource_id, None)
            raise

    def update_resource(self, kind, resource, *choices):
        self.call_resource("PUT", kind, resource, body={kind: self.choose(choices)})

    def create_network(self):
        self.create_resources("network", {"shared": True})

    def update_network(self):
        self.update_resource(
            "network",
            self.draw_resource("network"),
            {"admin_state_up": self.draw_flag()},
            {"mtu": self.choose([1200, 1400, 1450])},
            {"qos_policy_id": self.choose([None, *self.state.policy_ids])},
        )

    def create_subnet(self):
        number, mode = self.generator.randrange(12), self.choose(IPV6_MODES)
        if self.draw_flag():
            fields = {"cidr": f"10.0.{number}.0/{self.choose([24, 25])}", "ip_version": 4, "enable_dhcp": self.draw_flag()}
        else:
            modes = {"ipv6_address_mode": mode, "ipv6_ra_mode": mode} if mode else {}
            fields = {"cidr": f"2001:db8:{number + 1}::/64", "ip_version": 6} | modes
        self.create_resources("subnet", fields | {"network_id": self.draw_resource("network")["id"]})

    def update_subnet(self):
        subnet = self.draw_resource("subnet")
        self.update_resource(
            "subnet",
            subnet,
            {"host_routes": self.draw_routes(subnet)},
            {"dns_nameservers": [self.draw_address(subnet)]},
            {"enable_dhcp": self.draw_flag()},
        )

    def update_external_network(self):
        network = self.choose(self.state.external_networks)
        if self.draw_flag():
            self.update_resource("subnet", network["subnet"], {"host_routes": self.draw_routes(network["subnet"])})
        else:
            self.update_resource("network", network, {"admin_state_up": self.draw_flag()})

    def draw_group_ids(self):
        return self.draw_subset(list(self.state.resources["security_group"]))

    def create_ports(self):
        def draw_port():
            subnet = self.draw_resource("subnet")
            fields = {"network_id": subnet["network_id"], "security_groups": self.draw_group_ids()}
            if self.generator.random() < 0.3:
                fields["fixed_ips"] = [{"ip_address": self.draw_address(subnet)}]
                fields["mac_address"] = f"02:00:00:00:00:0{self.generator.randrange(4)}"
            if self.draw_flag():
                fields |= {"binding:host_id": self.choose(self.state.hosts), "device_owner": "compute:nova"}
                fields["device_id"] = str(uuid.UUID(int=self.generator.getrandbits(128)))
            return fields

        self.create_resources("port", *(draw_port() for _ in range(self.choose([1, 1, 3]))))

    def draw_fixed_ips(self, port):
        subnets = [
            subnet for subnet in list(self.state.resources["subnet"].values()) if subnet["network_id"] == port["network_id"]
        ]
        return [{"ip_address": self.draw_address(subnet)} for subnet in self.draw_subset(subnets)]

    def update_port(self):
        port = self.draw_resource("port")
        self.update_resource(
            "port",
            port,
            {"security_groups": self.draw_group_ids(), "port_security_enabled": True},
            {"security_groups": [], "allowed_address_pairs": [], "port_security_enabled": False},
            {"allowed_address_pairs": self.draw_fixed_ips(port)},
            {"fixed_ips": self.draw_fixed_ips(port)},
            {"admin_state_up": self.draw_flag()},
            {"binding:host_id": self.choose(["", "unknown-host", *self.state.hosts * 2])},
            {"qos_policy_id": self.choose([None, *self.state.policy_ids])},
        )

    def migrate_port(self):
        port = self.call_resource("GET", "port", self.draw_resource("port"))["port"]
        source = port.get("binding:host_id")
        if source not in self.state.hosts or port["device_owner"] != "compute:nova":
            raise NoResourceError
        target = inactive_host = self.choose([host for host in self.state.hosts if host != source])
        self.call_resource("POST", "port", port, "/bindings", {"binding": {"host": target}})
        try:
            self.update_resource("port", port, {"binding:profile": {"migrating_to": target}})
            if self.draw_flag():
                self.call_resource("PUT", "port", port, f"/bindings/{target}/activate")
                inactive_host = source
            else:
                self.update_resource("port", port, {"binding:profile": {}})
        finally:
            self.neutron.call_api("DELETE", f"ports/{port['id']}/bindings/{inactive_host}")

    def create_group(self):
        self.create_resources("security_group", {"name": "random"})

    def create_rule(self):
        fields = {
            "security_group_id": self.draw_resource("security_group")["id"],
            "direction": self.choose(["ingress", "egress"]),
        }
        fields |= {"ethertype": self.choose(["IPv4", "IPv6"]), "protocol": self.choose([None, "tcp", "icmp", "vrrp", "ah"])}
        remote_group_id = self.choose([None, self.draw_resource("security_group")["id"]])
        self.create_resources("security_group_rule", fields | {"remote_group_id": remote_group_id})

    def draw_gateway(self):
        return {"network_id": self.choose(self.state.external_networks)["id"], "enable_snat": self.draw_flag()}

    def create_router(self):
        self.create_resources("router", {"external_gateway_info": self.draw_gateway()})

    def update_router(self):
        self.update_resource(
            "router",
            self.draw_resource("router"),
            {"routes": self.draw_routes(self.draw_resource("subnet"))},
            {"routes": self.draw_routes(self.choose(self.state.external_networks)["subnet"])},
            {"external_gateway_info": self.draw_gateway() if self.draw_flag() else {}},
            {"admin_state_up": self.draw_flag()},
        )

    def add_interface(self):
        kind = "subnet" if self.draw_flag() else "port"
        body = {f"{kind}_id": self.draw_resource(kind)["id"]}
        self.call_resource("PUT", "router", self.draw_resource("router"), "/add_router_interface", body)

    def draw_router_port(self, router, **filters):
        if not (ports := self.neutron.list_resources("port", device_id=router["id"], **filters)):
            raise NoResourceError
        return self.choose(ports)

    def remove_interface(self):
        router = self.draw_resource("router")
        self.call_resource("PUT", "router", router, "/remove_router_interface", {"port_id": self.draw_router_port(router)["id"]})

    def update_router_port(self):
        port = self.draw_router_port(self.draw_resource("router"))
        self.update_resource("port", port, {"admin_state_up": self.draw_flag()}, {"fixed_ips": self.draw_fixed_ips(port)})

    def create_floating_ip(self):
        network = self.choose(self.state.external_networks)
        address = self.choose([None, self.draw_address(network["subnet"])])
        self.create_resources("floatingip", {"floating_network_id": network["id"], "floating_ip_address": address})

    def update_floating_ip(self):
        floating_ip, fields = self.draw_resource("floatingip"), {"port_id": None}
        if self.draw_flag():
            interface = self.draw_router_port(self.draw_resource("router"), device_owner="network:router_interface")
            port = self.choose(self.neutron.list_resources("port", network_id=interface["network_id"]) or [interface])
            addresses = [fixed_ip["ip_address"] for fixed_ip in port["fixed_ips"] if "." in fixed_ip["ip_address"]]
            fields = {"port_id": port["id"], "fixed_ip_address": self.choose(addresses or [None])}
        self.update_resource("floatingip", floating_ip, fields)

    def change_bandwidth_rule(self):
        path = f"qos/policies/{self.choose(self.state.policy_ids)}/bandwidth_limit_rules"
        if rules := self.neutron.call_api("GET", path)["bandwidth_limit_rules"]:
            self.neutron.call_api("DELETE", f"{path}/{rules[0]['id']}")
        else:
            self.neutron.call_api("POST", path, {"bandwidth_limit_rule": {"max_kbps": self.generator.randint(1000, 9000)}})
