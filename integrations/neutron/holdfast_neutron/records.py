"""The parts of Neutron's database that the intent and the statuses depend on."""

from dataclasses import dataclass, field
from typing import NamedTuple

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings

# These ports reserve an address of an external network.
OUTSIDE_DEVICE_OWNERS = (constants.DEVICE_OWNER_ROUTER_GW, constants.DEVICE_OWNER_FLOATINGIP)


class Route(NamedTuple):
    destination: str
    next_hop: str


class Segment(NamedTuple):
    network_type: str
    physical_network: str | None = None
    segmentation_id: int | None = None


class BandwidthLimit(NamedTuple):
    direction: str
    max_kbps: int | None
    # Despite its name, Neutron's max_burst_kbps is an amount of kilobits.
    max_burst_kbit: int | None


class AddressPair(NamedTuple):
    ip_address: str
    mac_address: str


@dataclass(slots=True)
class Subnet:
    id: str
    cidr: str
    gateway_ip: str | None
    enable_dhcp: bool
    dns_nameservers: list[str] = field(default_factory=list)
    host_routes: list[Route] = field(default_factory=list)
    ipv6_address_mode: str | None = None
    ipv6_ra_mode: str | None = None


@dataclass(slots=True)
class Network:
    id: str
    project_id: str | None
    status: str
    mtu: int
    is_external: bool
    segments: list[Segment] = field(default_factory=list)
    subnets: list[Subnet] = field(default_factory=list)
    # From the configuration. None means that there is no metadata service.
    metadata_address: str | None = None

    @property
    def is_provider(self) -> bool:
        return any(segment.network_type != constants.TYPE_GENEVE for segment in self.segments)


@dataclass(slots=True, frozen=True)
class Binding:
    """A port's active binding."""

    host: str = ""
    vnic_type: str = portbindings.VNIC_NORMAL
    vif_type: str = portbindings.VIF_TYPE_UNBOUND
    migrating_to: str = ""
    # Whether Holdfast has hypervisors with these two names.
    is_host_registered: bool = False
    is_target_registered: bool = False


@dataclass(slots=True)
class Port:
    id: str
    network_id: str
    network_project_id: str | None
    mac_address: str
    device_owner: str
    status: str
    # The admin_state_up of both the port and its network.
    is_enabled: bool
    port_security_enabled: bool
    binding: Binding = field(default_factory=Binding)
    ip_addresses: list[str] = field(default_factory=list)
    address_pairs: list[AddressPair] = field(default_factory=list)
    security_group_ids: list[str] = field(default_factory=list)
    project_id: str | None = None
    device_id: str = ""
    qos_policy_id: str | None = None
    # The rules of the port's QoS policy, or else of its network's.
    bandwidth_limits: list[BandwidthLimit] = field(default_factory=list)


@dataclass(slots=True)
class SecurityGroup:
    id: str
    project_id: str | None
    stateful: bool
    # The projects of its ports, and of the groups whose rules name it.
    user_project_ids: set[str | None] = field(default_factory=set)


@dataclass(slots=True)
class SecurityRule:
    id: str
    security_group_id: str
    project_id: str | None
    direction: str
    ethertype: str
    protocol: str | None = None
    port_range_min: int | None = None
    port_range_max: int | None = None
    remote_ip_prefix: str | None = None
    remote_group_id: str | None = None
    remote_address_group_id: str | None = None


@dataclass(slots=True)
class RouterInterface:
    """One address of an interface port."""

    port_id: str
    network_id: str
    ip_address: str
    mac_address: str
    status: str
    # The admin_state_up of both the port and its network.
    is_enabled: bool


@dataclass(slots=True)
class Gateway:
    """A router's gateway port."""

    port_id: str
    network_id: str
    status: str
    # The admin_state_up of both the port and its network.
    is_enabled: bool
    ip_addresses: list[str] = field(default_factory=list)
    # Those of its network.
    cidrs: list[str] = field(default_factory=list)
    # In the order of priority. It is empty if no eligible hypervisor has the network's bridge mapping.
    hypervisors: list[str] = field(default_factory=list)

    @property
    def can_forward(self) -> bool:
        return bool(self.is_enabled and self.ip_addresses and self.hypervisors)


@dataclass(slots=True)
class Router:
    id: str
    project_id: str | None
    status: str
    admin_state_up: bool
    gateway: Gateway | None
    enable_snat: bool
    # Ordered by the creation of their ports.
    interfaces: list[RouterInterface] = field(default_factory=list)
    routes: list[Route] = field(default_factory=list)


@dataclass(slots=True)
class FloatingIP:
    id: str
    status: str
    network_id: str
    ip_address: str
    port_id: str | None = None
    port_ip_address: str | None = None
    # For an unbound port that reserves a virtual IP, it is ACTIVE if any port with that pair is.
    port_status: str | None = None
    router_admin_state_up: bool | None = None
    port_device_owner: str | None = None
    network_type: str = constants.TYPE_FLAT
    # The admin_state_up of both its own port and its network.
    is_enabled: bool = True
    # Whether its own port still reserves ip_address.
    is_allocated: bool = True
