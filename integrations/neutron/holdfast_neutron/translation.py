"""Translates one Neutron record into the fields of one Holdfast resource, without I/O.

A function returns None if the record needs no resource, and raises UnsupportedError if Holdfast
cannot enforce it. The same call rejects an API request before its commit and computes the
intent afterwards, so supporting a feature means replacing its `raise` by its fields.
"""

import functools
import ipaddress
import re
from collections.abc import Iterable, Sized

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings

from holdfast_neutron import records
from holdfast_neutron.client import JSON
from holdfast_neutron.errors import UnsupportedError

DEFAULT_TENANT = "neutron"
DEFAULT_PREFIX = "0.0.0.0/0"
MIN_MTU, MIN_IPV6_MTU, MAX_MTU = 576, 1280, 65535
MAX_CIDRS = MAX_PORT_IPS = MAX_ADDRESS_PAIRS = 256
MAX_PORT_GROUPS = 32
MAX_GATEWAY_IPS_PER_VERSION = 1
MAX_ADVERTISED_SUBNETS = 16
MAX_DNS_SERVERS = 8
MAX_HOST_ROUTES = 24
MAX_ROUTE_BYTES = 360
# The translation of one network parses each of its prefixes several times.
PREFIX_CACHE_SIZE = 1024
MAX_KBPS, MAX_BURST_KBIT = 1_000_000_000, 4_000_000
# As the nexthop of a host route, this puts its destination on the link.
ON_LINK = "0.0.0.0"
INSTANCE_ID_PATTERN = re.compile(r"[!-~]{1,255}")
RESERVED_PREFIXES = [ipaddress.ip_network(prefix) for prefix in ("0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/4", "255.255.255.255")]
RESERVED_PREFIXES += [ipaddress.ip_network(prefix) for prefix in ("::/96", "::ffff:0:0/96", "ff00::/8")]
LINK_LOCAL_PREFIX, IPV4_LINK_LOCAL_PREFIX = ipaddress.ip_network("fe80::/10"), ipaddress.ip_network("169.254.0.0/16")
# Open vSwitch skips these on its way to the protocol.
IPV6_EXTENSION_HEADERS = frozenset({43, 44, 51, 60})
PROTOCOL_NAMES = {0: "any", 1: "icmp", 6: "tcp", 17: "udp", 132: "sctp"}
# These ports stand for an address of a router or floating IP.
ROUTING_DEVICE_OWNERS = frozenset({constants.DEVICE_OWNER_ROUTER_INTF, *records.OUTSIDE_DEVICE_OWNERS})

Prefix = ipaddress.IPv4Network | ipaddress.IPv6Network


def get_tenant(project_id: str | None) -> str:
    return project_id or DEFAULT_TENANT


@functools.lru_cache(maxsize=PREFIX_CACHE_SIZE)
def parse_prefix(text: str) -> Prefix:
    """Clears the host bits, which Neutron stores and ignores."""
    return ipaddress.ip_network(text, strict=False)


def get_ip_version(text: str) -> int:
    return 6 if ":" in text else 4


def is_within(inner: Prefix, outer: Prefix) -> bool:
    """Unlike subnet_of, it accepts two IP versions."""
    return inner.prefixlen >= outer.prefixlen and inner.network_address in outer


def parse_unicast_prefix(field_name: str, text: str, *, may_be_link_local: bool = False) -> Prefix:
    prefix = parse_prefix(text)
    if any(is_within(prefix, reserved) for reserved in RESERVED_PREFIXES):
        raise UnsupportedError("addresses that cannot carry unicast traffic", f"{field_name} is {text}")
    if not may_be_link_local and is_within(prefix, LINK_LOCAL_PREFIX):
        raise UnsupportedError("link-local IPv6 addresses in this field", f"{field_name} is {text}")
    return prefix


def get_sort_key(prefix: Prefix) -> tuple[int, int, int]:
    return prefix.version, int(prefix.network_address), prefix.prefixlen


def format_address(text: str) -> str:
    """Returns the spelling that Holdfast returns, which is that of RFC 5952. Before Python 3.13, str differs from it."""
    if get_ip_version(text) == 4:
        return text
    address = ipaddress.IPv6Address(text)
    return f"::ffff:{address.ipv4_mapped}" if address.ipv4_mapped else str(address)


def parse_mac(field_name: str, text: str) -> str:
    if int(text[:2], 16) & 1 or text == "00:00:00:00:00:00":
        raise UnsupportedError("zero and multicast MAC addresses", f"{field_name} is {text}")
    return text.lower()


def check_count(field_name: str, elements: Sized, limit: int) -> None:
    if len(elements) > limit:
        raise UnsupportedError(f"more than {limit} {field_name}", f"the request results in {len(elements)}")


def translate_routes(field_name: str, routes: Iterable[records.Route]) -> list[JSON]:
    next_hops: dict[str, str] = {}
    for route in sorted(routes):
        destination = str(parse_unicast_prefix(f"a destination of {field_name}", route.destination))
        if next_hops.setdefault(destination, route.next_hop) != route.next_hop:
            detail = f"{field_name} has {next_hops[destination]} and {route.next_hop} for {destination}"
            raise UnsupportedError("several next hops for one destination", detail)
    return [{"destination": destination, "next_hop": format_address(next_hop)} for destination, next_hop in next_hops.items()]


def translate_network(network: records.Network) -> JSON:
    if not MIN_MTU <= network.mtu <= MAX_MTU:
        raise UnsupportedError(f"an MTU outside {MIN_MTU} to {MAX_MTU}", f"mtu is {network.mtu}")
    check_count("subnets in a network", network.subnets, MAX_CIDRS)
    prefixes = sorted((parse_unicast_prefix("cidr", subnet.cidr) for subnet in network.subnets), key=get_sort_key)
    for prefix in prefixes:
        # A subnet never allocates its broadcast address.
        if any(reserved.num_addresses > 1 and is_within(reserved, prefix) for reserved in RESERVED_PREFIXES):
            raise UnsupportedError("subnets with addresses that cannot carry unicast traffic", f"cidr is {prefix}")
    # Neutron's policy decides who creates ports, pairs and router interfaces. An administrator may do so in any network.
    # "*" leaves Holdfast's checks of routed prefixes on: see routed_prefixes.py.
    fields: JSON = {"tenant": get_tenant(network.project_id), "cidrs": [str(prefix) for prefix in prefixes], "shared": True}
    fields["trusted_tenants"] = ["*"]
    # The service's address must be outside the subnets.
    if network.metadata_address and not any(ipaddress.ip_address(network.metadata_address) in prefix for prefix in prefixes):
        fields |= {"metadata": True, "metadata_address": network.metadata_address}
    if provider := translate_segments(network.segments):
        fields["provider"] = provider
    subnets = [translate_subnet(network, subnet, prefixes) for subnet in network.subnets]
    advertised = [subnet for subnet in subnets if "ipv6_address_mode" in subnet]
    check_count("IPv6 subnets with enable_dhcp in a network", advertised, MAX_ADVERTISED_SUBNETS)
    return fields | {"mtu": network.mtu, "subnets": sorted(subnets, key=lambda subnet: subnet["cidr"])}


def translate_segments(segments: list[records.Segment]) -> JSON | None:
    if len(segments) != 1:
        raise UnsupportedError("networks with other than one segment", f"the network has {len(segments)}")
    network_type, physical_network, segmentation_id = segments[0]
    if network_type == constants.TYPE_GENEVE:
        return None
    if network_type not in (constants.TYPE_FLAT, constants.TYPE_VLAN):
        raise UnsupportedError("network types other than geneve, flat and vlan", f"provider:network_type is {network_type}")
    return {"physical_network": physical_network, "vlan": segmentation_id or 0}


def translate_subnet(network: records.Network, subnet: records.Subnet, prefixes: list[Prefix]) -> JSON:
    fields: JSON = {"cidr": str(parse_prefix(subnet.cidr))}
    if get_ip_version(subnet.cidr) == 6:
        return fields | translate_ipv6_options(network, subnet)
    # The packets of floating IPs follow dhcp.gateway and dhcp.routes of their subnet.
    needs_options = subnet.enable_dhcp or (network.is_external and network.is_provider)
    return fields | ({"dhcp": translate_dhcp_options(subnet, prefixes)} if needs_options else {})


def translate_ipv6_options(network: records.Network, subnet: records.Subnet) -> JSON:
    if subnet.cidr == constants.PROVISIONAL_IPV6_PD_PREFIX:
        raise UnsupportedError("prefix delegation", f"cidr is {subnet.cidr}")
    if network.mtu < MIN_IPV6_MTU:
        raise UnsupportedError(f"IPv6 with an MTU below {MIN_IPV6_MTU}", f"mtu is {network.mtu}")
    # No message of IPv6 carries host_routes. As with Neutron's own drivers, guests find them in Nova's network_data.json.
    options: JSON = {}
    if subnet.gateway_ip:
        gateway = parse_unicast_prefix("gateway_ip", subnet.gateway_ip, may_be_link_local=network.is_provider)
        # Holdfast accepts one in another subnet, but that subnet could be deleted.
        if not any(is_within(gateway, prefix) for prefix in (parse_prefix(subnet.cidr), LINK_LOCAL_PREFIX)):
            raise UnsupportedError("an IPv6 gateway outside its subnet", f"gateway_ip is {subnet.gateway_ip}")
        options["gateway"] = format_address(subnet.gateway_ip)
    # Without ipv6_ra_mode, the physical routers advertise the prefix, and SLAAC needs nothing else.
    is_configured_outside = network.is_provider and not subnet.ipv6_ra_mode and subnet.ipv6_address_mode == constants.IPV6_SLAAC
    if not subnet.enable_dhcp or is_configured_outside:
        return {"dhcp": options} if options and network.is_external and network.is_provider else {}
    # :: is Neutron's notation for no server.
    options["dns_servers"] = [address for address in map(format_address, subnet.dns_nameservers) if address != "::"]
    for address in options["dns_servers"]:
        check_dns_server(address, 6)
    check_count("dns_nameservers", options["dns_servers"], MAX_DNS_SERVERS)
    mode = subnet.ipv6_address_mode or subnet.ipv6_ra_mode or constants.DHCPV6_STATEFUL
    return {"ipv6_address_mode": mode.replace("-", "_"), "dhcp": options}


def check_dns_server(address: str, ip_version: int) -> None:
    if parse_unicast_prefix("an element of dns_nameservers", address, may_be_link_local=True).version != ip_version:
        raise UnsupportedError("DNS servers of another IP version than their subnet", f"dns_nameservers has {address}")


def translate_dhcp_options(subnet: records.Subnet, prefixes: list[Prefix]) -> JSON:
    # 0.0.0.0 is Neutron's notation for no server.
    dns_servers = [address for address in subnet.dns_nameservers if address != "0.0.0.0"]
    for address in dns_servers:
        check_dns_server(address, 4)
    check_count("dns_nameservers", dns_servers, MAX_DNS_SERVERS)
    check_count("host_routes", subnet.host_routes, MAX_HOST_ROUTES)
    next_hops = [
        ("gateway_ip", subnet.gateway_ip),
        *(("a nexthop of host_routes", route.next_hop) for route in subnet.host_routes if route.next_hop != ON_LINK),
    ]
    for field_name, next_hop in next_hops:
        if next_hop and not is_host_address(next_hop, [find_link_prefix(field_name, next_hop, prefixes)]):
            raise UnsupportedError("next hops that are a subnet's network or broadcast address", f"{field_name} is {next_hop}")
    routes = translate_routes("host_routes", subnet.host_routes)
    # A host route for 0.0.0.0/0 replaces the gateway.
    gateway = next((route["next_hop"] for route in routes if route["destination"] == DEFAULT_PREFIX), subnet.gateway_ip or "")
    if gateway == ON_LINK:
        raise UnsupportedError("a default route on the link", f"the nexthop for {DEFAULT_PREFIX} is {ON_LINK}")
    routes = [route for route in routes if route["destination"] != DEFAULT_PREFIX]
    # The routes must still fit after any other subnet is deleted.
    default_routes = [{"destination": DEFAULT_PREFIX, "next_hop": gateway}] if gateway else []
    check_route_bytes(routes + default_routes, [parse_prefix(subnet.cidr)])
    return {"gateway": gateway, "dns_servers": dns_servers, "routes": routes}


def find_link_prefix(field_name: str, next_hop: str, prefixes: list[Prefix]) -> Prefix:
    """Returns the subnet that has next_hop, or else its own /32."""
    host = parse_unicast_prefix(field_name, next_hop)
    return next((prefix for prefix in prefixes if is_within(host, prefix)), host)


def check_route_bytes(routes: list[JSON], prefixes: list[Prefix]) -> None:
    """A DHCP reply also has a route of 9 bytes to each link prefix with a next hop, and two to the agent's services."""
    links = {find_link_prefix("nexthop", route["next_hop"], prefixes) for route in routes if route["next_hop"] != ON_LINK}
    lengths = (ipaddress.IPv4Network(route["destination"]).prefixlen for route in routes)
    if (byte_count := 9 * (2 + len(links)) + sum(5 + (length + 7) // 8 for length in lengths)) > MAX_ROUTE_BYTES:
        raise UnsupportedError(
            f"host_routes that take more than {MAX_ROUTE_BYTES} bytes of a DHCP reply", f"they take {byte_count}"
        )


def is_host_address(text: str, prefixes: Iterable[Prefix]) -> bool:
    address = ipaddress.ip_address(text)
    return any(
        address in prefix
        and (prefix.version == 6 or prefix.prefixlen >= 31 or address not in (prefix.network_address, prefix.broadcast_address))
        for prefix in prefixes
    )


def translate_port(port: records.Port) -> JSON | None:
    if port.device_owner in ROUTING_DEVICE_OWNERS:
        if port.qos_policy_id:
            raise UnsupportedError(
                "QoS policies on the ports of routers and floating IPs", f"qos_policy_id is {port.qos_policy_id}"
            )
        return None
    check_count("fixed_ips", port.ip_addresses, MAX_PORT_IPS)
    fields: JSON = {
        "network": port.network_id,
        "mac": parse_mac("mac_address", port.mac_address),
        "ips": sorted(map(format_address, port.ip_addresses)),
    }
    # Nova gives an instance's metadata only to a port of its project, so a device_id discloses nothing of another.
    if port.project_id and port.project_id != port.network_project_id:
        fields["tenant"] = port.project_id
    if INSTANCE_ID_PATTERN.fullmatch(port.device_id) and port.project_id:
        fields["instance_id"] = port.device_id
    if not port.is_enabled:
        fields["disabled"] = True
    return fields | translate_bandwidth(port.bandwidth_limits) | translate_port_security(port) | translate_binding(port)


def translate_bandwidth(limits: list[records.BandwidthLimit]) -> JSON:
    """A rate of 0 is no limit. Both directions get the larger burst."""
    bandwidth = {f"{limit.direction}_kbps": min(limit.max_kbps, MAX_KBPS) for limit in limits if limit.max_kbps}
    if not bandwidth:
        return {}
    burst_kbit = max(limit.max_burst_kbit or 0 for limit in limits if limit.max_kbps)
    return {"bandwidth": bandwidth | {"burst_kbit": min(burst_kbit, MAX_BURST_KBIT)}}


def translate_port_security(port: records.Port) -> JSON:
    if not port.port_security_enabled:
        return {"port_security_disabled": True}
    check_count("security_groups on a port", port.security_group_ids, MAX_PORT_GROUPS)
    check_count("allowed_address_pairs", port.address_pairs, MAX_ADDRESS_PAIRS)
    fields: JSON = {"security_groups": sorted(port.security_group_ids)} if port.security_group_ids else {}
    if port.address_pairs:
        fields["allowed_address_pairs"] = translate_address_pairs(port)
    return fields


def translate_address_pairs(port: records.Port) -> list[JSON]:
    pairs = set()
    for pair in port.address_pairs:
        mac = parse_mac("a mac_address of allowed_address_pairs", pair.mac_address)
        prefix = parse_unicast_prefix("an ip_address of allowed_address_pairs", pair.ip_address, may_be_link_local=True)
        pairs.add((str(prefix), "" if mac == port.mac_address.lower() else mac))
    return [{"cidr": cidr, "mac": mac} for cidr, mac in sorted(pairs)]


def translate_binding(port: records.Port) -> JSON:
    binding = port.binding
    # Any change of binding:profile leaves vif_type unbound for one transaction, which must not interrupt a running VM.
    is_served = binding.vif_type in (portbindings.VIF_TYPE_OVS, portbindings.VIF_TYPE_UNBOUND)
    if not (is_served and binding.is_host_registered and binding.vnic_type == portbindings.VNIC_NORMAL):
        return {}
    return {"hypervisor": binding.host} | ({"migration_target": binding.migrating_to} if binding.is_target_registered else {})


def translate_security_group(group: records.SecurityGroup) -> JSON:
    if not group.stateful:
        raise UnsupportedError("stateless security groups", f"stateful is false for group {group.id}")
    tenant = get_tenant(group.project_id)
    return {"tenant": tenant, "shared": any(get_tenant(project_id) != tenant for project_id in group.user_project_ids)}


def translate_security_rule(rule: records.SecurityRule) -> JSON:
    if rule.remote_address_group_id:
        raise UnsupportedError("address groups", f"remote_address_group_id is {rule.remote_address_group_id}")
    number = int(constants.IP_PROTOCOL_MAP.get(rule.protocol, rule.protocol or 0))
    protocol = PROTOCOL_NAMES.get(number, str(number))
    fields: JSON = {"security_group": rule.security_group_id, "direction": rule.direction, "protocol": protocol}
    if rule.ethertype == constants.IPv6:
        # The number 0 stands for any protocol.
        if number in IPV6_EXTENSION_HEADERS or rule.protocol == "hopopt":
            raise UnsupportedError("rules for IPv6 extension headers", f"protocol is {rule.protocol}")
        fields["ip_version"] = 6
        if number in (constants.PROTO_NUM_ICMP, constants.PROTO_NUM_IPV6_ICMP):
            protocol = fields["protocol"] = "icmpv6"
    bounds = (rule.port_range_min, rule.port_range_max)
    if protocol in ("icmp", "icmpv6"):
        fields |= {name: bound for name, bound in zip(("icmp_type", "icmp_code"), bounds, strict=True) if bound is not None}
    elif bounds != (None, None):
        if protocol not in ("tcp", "udp", "sctp"):
            raise UnsupportedError("port ranges for other protocols than tcp, udp and sctp", f"protocol is {rule.protocol}")
        fields["port_min"], fields["port_max"] = bounds
    if rule.remote_group_id:
        fields["remote_group"] = rule.remote_group_id
    elif rule.remote_ip_prefix and (prefix := parse_prefix(rule.remote_ip_prefix)).prefixlen > 0:
        # No other field accepts an IPv4-mapped prefix.
        fields["remote_cidr"] = f"{format_address(str(prefix.network_address))}/{prefix.prefixlen}"
    return fields


def translate_router(router: records.Router) -> JSON:
    check_gateway_ips(router.gateway.ip_addresses if router.gateway else [])
    routes = translate_routes("routes", router.routes)
    check_router_addresses(router, routes)
    fields: JSON = {"tenant": get_tenant(router.project_id)}
    if not router.admin_state_up:
        return fields
    # A router has one MAC in a network: that of its oldest port there.
    macs = {interface.network_id: parse_mac("mac_address", interface.mac_address) for interface in reversed(router.interfaces)}
    interfaces = [
        {"network": interface.network_id, "ip": format_address(interface.ip_address), "mac": macs[interface.network_id]}
        for interface in router.interfaces
        if interface.is_enabled
    ]
    if (gateway := router.gateway) and gateway.can_forward:
        fields["gateway"] = {
            "network": gateway.network_id,
            "ips": sorted(map(format_address, gateway.ip_addresses)),
            "hypervisors": gateway.hypervisors,
            "snat_disabled": not router.enable_snat,
        }
    elif gateway:
        routes = [route for route in routes if not is_host_address(route["next_hop"], map(parse_prefix, gateway.cidrs))]
    return fields | {"interfaces": interfaces, "routes": routes}


def check_router_addresses(router: records.Router, routes: list[JSON]) -> None:
    interface_ips = [interface.ip_address for interface in router.interfaces]
    for text in [*interface_ips, *(value for route in routes for value in route.values())]:
        if text.startswith("169.254.") and is_within(parse_prefix(text), IPV4_LINK_LOCAL_PREFIX):
            raise UnsupportedError(f"a router's interfaces and routes within {IPV4_LINK_LOCAL_PREFIX}", f"the router has {text}")
    own_ips = [*interface_ips, *(router.gateway.ip_addresses if router.gateway else [])]
    for route in routes:
        if route["next_hop"] in map(format_address, own_ips):
            raise UnsupportedError("routes through the router's own address", f"a nexthop is {route['next_hop']}")
        if get_ip_version(route["next_hop"]) != get_ip_version(route["destination"]):
            detail = f"the nexthop for {route['destination']} is {route['next_hop']}"
            raise UnsupportedError("next hops of another IP version than their destination", detail)


def check_gateway_ips(addresses: list[str]) -> None:
    versions = [get_ip_version(address) for address in addresses]
    for version in (4, 6):
        of_version = [other for other in versions if other == version]
        check_count(f"external_fixed_ips of IPv{version}", of_version, MAX_GATEWAY_IPS_PER_VERSION)


def list_gateway_prefixes(gateway: records.Gateway | None) -> list[Prefix]:
    """A gateway reaches only the subnets with the IP version of one of its addresses."""
    if not gateway:
        return []
    versions = set(map(get_ip_version, gateway.ip_addresses))
    return [parse_prefix(cidr) for cidr in gateway.cidrs if get_ip_version(cidr) in versions]


def translate_floating_ip(floating_ip: records.FloatingIP) -> JSON | None:
    if not floating_ip.is_allocated:
        raise UnsupportedError(
            "changing the fixed_ips or device_owner of a floating IP's port", f"it had {floating_ip.ip_address}"
        )
    if floating_ip.port_device_owner in ROUTING_DEVICE_OWNERS:
        detail = f"device_owner is {floating_ip.port_device_owner} for port {floating_ip.port_id}"
        raise UnsupportedError("floating IPs on the ports of routers and floating IPs", detail)
    if floating_ip.network_type == constants.TYPE_GENEVE:
        if floating_ip.port_id:
            detail = f"network {floating_ip.network_id} has the type geneve"
            raise UnsupportedError("associated floating IPs in other than flat and vlan networks", detail)
        return None
    fields: JSON = {"network": floating_ip.network_id, "ip": floating_ip.ip_address}
    if floating_ip.port_id and floating_ip.is_enabled:
        fields |= {"port": floating_ip.port_id, "port_ip": floating_ip.port_ip_address}
    return fields
