"""Translates one Neutron record into the fields of one Holdfast resource, without I/O.

A function returns None if the record needs no resource, and raises UnsupportedError if Holdfast
cannot enforce it. The same call rejects an API request before its commit and computes the
intent afterwards, so supporting a feature means replacing its `raise` by its fields.
"""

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
MIN_MTU, MAX_MTU = 576, 65535
MAX_CIDRS = MAX_PORT_IPS = MAX_ADDRESS_PAIRS = 256
MAX_PORT_GROUPS = 32
MAX_GATEWAY_IPS = 1
MAX_DNS_SERVERS = 8
MAX_HOST_ROUTES = 24
MAX_ROUTE_BYTES = 360
MAX_KBPS, MAX_BURST_KBIT = 1_000_000_000, 4_000_000
# As the nexthop of a host route, this puts its destination on the link.
ON_LINK = "0.0.0.0"
INSTANCE_ID_PATTERN = re.compile(r"[!-~]{1,255}")
RESERVED_PREFIXES = [ipaddress.IPv4Network(prefix) for prefix in ("0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/4", "255.255.255.255")]
PROTOCOL_NAMES = {0: "any", 1: "icmp", 6: "tcp", 17: "udp", 132: "sctp"}
# These ports stand for an address of a router or floating IP.
ROUTING_DEVICE_OWNERS = frozenset(
    {constants.DEVICE_OWNER_ROUTER_INTF, constants.DEVICE_OWNER_ROUTER_GW, constants.DEVICE_OWNER_FLOATINGIP}
)


def get_tenant(project_id: str | None) -> str:
    return project_id or DEFAULT_TENANT


def parse_prefix(field_name: str, text: str) -> ipaddress.IPv4Network:
    """Clears the host bits, which Neutron stores and ignores."""
    prefix = ipaddress.ip_network(text, strict=False)
    if isinstance(prefix, ipaddress.IPv6Network):
        raise UnsupportedError("IPv6", f"{field_name} is {text}")
    return prefix


def parse_unicast_prefix(field_name: str, text: str) -> ipaddress.IPv4Network:
    prefix = parse_prefix(field_name, text)
    if any(prefix.subnet_of(reserved) for reserved in RESERVED_PREFIXES):
        raise UnsupportedError("addresses that cannot carry unicast traffic", f"{field_name} is {text}")
    return prefix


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
    return [{"destination": destination, "next_hop": next_hop} for destination, next_hop in next_hops.items()]


def translate_network(network: records.Network) -> JSON:
    if not MIN_MTU <= network.mtu <= MAX_MTU:
        raise UnsupportedError(f"an MTU outside {MIN_MTU} to {MAX_MTU}", f"mtu is {network.mtu}")
    check_count("subnets in a network", network.subnets, MAX_CIDRS)
    prefixes = sorted(parse_unicast_prefix("cidr", subnet.cidr) for subnet in network.subnets)
    # Neutron's policy decides who creates ports, pairs and router interfaces. An administrator may do so in any network.
    fields: JSON = {"tenant": get_tenant(network.project_id), "cidrs": [str(prefix) for prefix in prefixes], "shared": True}
    fields["trusted_tenants"] = ["*"]
    # The service's address must be outside the subnets.
    if network.metadata_address and not any(ipaddress.ip_address(network.metadata_address) in prefix for prefix in prefixes):
        fields |= {"metadata": True, "metadata_address": network.metadata_address}
    if provider := translate_segments(network.segments):
        fields["provider"] = provider
    subnets = [translate_subnet(network, subnet, prefixes) for subnet in network.subnets]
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


def translate_subnet(network: records.Network, subnet: records.Subnet, prefixes: list[ipaddress.IPv4Network]) -> JSON:
    fields: JSON = {"cidr": str(parse_prefix("cidr", subnet.cidr))}
    # The packets of floating IPs follow dhcp.gateway and dhcp.routes of their subnet.
    needs_options = subnet.enable_dhcp or (network.is_external and network.is_provider)
    return fields | ({"dhcp": translate_dhcp_options(subnet, prefixes)} if needs_options else {})


def translate_dhcp_options(subnet: records.Subnet, prefixes: list[ipaddress.IPv4Network]) -> JSON:
    # 0.0.0.0 is Neutron's notation for no server.
    dns_servers = [address for address in subnet.dns_nameservers if address != "0.0.0.0"]
    for address in dns_servers:
        parse_unicast_prefix("an element of dns_nameservers", address)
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
    check_route_bytes([*routes, {"destination": DEFAULT_PREFIX, "next_hop": gateway}] if gateway else routes, prefixes)
    return {"gateway": gateway, "dns_servers": dns_servers, "routes": routes}


def find_link_prefix(field_name: str, next_hop: str, prefixes: list[ipaddress.IPv4Network]) -> ipaddress.IPv4Network:
    """Returns the subnet that has next_hop, or else its own /32."""
    host = parse_unicast_prefix(field_name, next_hop)
    return next((prefix for prefix in prefixes if host.subnet_of(prefix)), host)


def check_route_bytes(routes: list[JSON], prefixes: list[ipaddress.IPv4Network]) -> None:
    """A DHCP reply also has a route of 9 bytes to each link prefix with a next hop, and two to the agent's services."""
    links = {find_link_prefix("nexthop", route["next_hop"], prefixes) for route in routes if route["next_hop"] != ON_LINK}
    lengths = (ipaddress.IPv4Network(route["destination"]).prefixlen for route in routes)
    if (byte_count := 9 * (2 + len(links)) + sum(5 + (length + 7) // 8 for length in lengths)) > MAX_ROUTE_BYTES:
        raise UnsupportedError(
            f"host_routes that take more than {MAX_ROUTE_BYTES} bytes of a DHCP reply", f"they take {byte_count}"
        )


def is_host_address(text: str, prefixes: Iterable[ipaddress.IPv4Network]) -> bool:
    address = ipaddress.ip_address(text)
    return any(
        address in prefix and (prefix.prefixlen >= 31 or address not in (prefix.network_address, prefix.broadcast_address))
        for prefix in prefixes
    )


def translate_port(port: records.Port) -> JSON | None:
    if port.device_owner in ROUTING_DEVICE_OWNERS:
        return None
    check_count("fixed_ips", port.ip_addresses, MAX_PORT_IPS)
    fields: JSON = {
        "network": port.network_id,
        "mac": parse_mac("mac_address", port.mac_address),
        "ips": sorted(port.ip_addresses),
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
        prefix = parse_unicast_prefix("an ip_address of allowed_address_pairs", pair.ip_address)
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


def translate_security_rule(rule: records.SecurityRule) -> JSON | None:
    if rule.ethertype != constants.IPv4:
        # Neutron adds IPv6 rules to each new group. They admit nothing while no subnet has IPv6,
        # and validation.py rejects those that a caller asks for.
        return None
    if rule.remote_address_group_id:
        raise UnsupportedError("address groups", f"remote_address_group_id is {rule.remote_address_group_id}")
    number = int(constants.IP_PROTOCOL_MAP.get(rule.protocol, rule.protocol or 0))
    protocol = PROTOCOL_NAMES.get(number, str(number))
    fields: JSON = {"security_group": rule.security_group_id, "direction": rule.direction, "protocol": protocol}
    bounds = (rule.port_range_min, rule.port_range_max)
    if protocol == "icmp":
        fields |= {name: bound for name, bound in zip(("icmp_type", "icmp_code"), bounds, strict=True) if bound is not None}
    elif bounds != (None, None):
        if protocol not in ("tcp", "udp", "sctp"):
            raise UnsupportedError("port ranges for other protocols than tcp, udp and sctp", f"protocol is {rule.protocol}")
        fields["port_min"], fields["port_max"] = bounds
    if rule.remote_group_id:
        fields["remote_group"] = rule.remote_group_id
    elif rule.remote_ip_prefix and (prefix := parse_prefix("remote_ip_prefix", rule.remote_ip_prefix)).prefixlen > 0:
        fields["remote_cidr"] = str(prefix)
    return fields


def translate_router(router: records.Router) -> JSON:
    check_count("external_fixed_ips", router.gateway.ip_addresses if router.gateway else [], MAX_GATEWAY_IPS)
    routes = translate_routes("routes", router.routes)
    fields: JSON = {"tenant": get_tenant(router.project_id)}
    if not router.admin_state_up:
        return fields
    # A router has one MAC in a network: that of its oldest port there.
    macs = {interface.network_id: parse_mac("mac_address", interface.mac_address) for interface in reversed(router.interfaces)}
    interfaces = [
        {"network": interface.network_id, "ip": interface.ip_address, "mac": macs[interface.network_id]}
        for interface in router.interfaces
        if interface.is_enabled
    ]
    if (gateway := router.gateway) and gateway.can_forward:
        fields["gateway"] = {
            "network": gateway.network_id,
            "ips": gateway.ip_addresses,
            "hypervisors": gateway.hypervisors,
            "snat_disabled": not router.enable_snat,
        }
    elif gateway:
        routes = [route for route in routes if not is_host_address(route["next_hop"], list_gateway_prefixes(gateway))]
    return fields | {"interfaces": interfaces, "routes": routes}


def list_gateway_prefixes(gateway: records.Gateway | None) -> list[ipaddress.IPv4Network]:
    return [parse_prefix("cidr", cidr) for cidr in gateway.cidrs] if gateway else []


def translate_floating_ip(floating_ip: records.FloatingIP) -> JSON:
    fields = {"network": floating_ip.network_id, "ip": floating_ip.ip_address}
    return fields | ({"port": floating_ip.port_id, "port_ip": floating_ip.port_ip_address} if floating_ip.port_id else {})
