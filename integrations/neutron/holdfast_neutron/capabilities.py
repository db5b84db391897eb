"""Which of Neutron's API extensions and service plugins work with Holdfast."""

from collections.abc import Iterable

# Any other extension of ML2 is hidden, so Neutron rejects a request with one of its fields.
ML2_EXTENSIONS = frozenset(
    {
        # Holdfast enforces these.
        "allowed-address-pairs",
        "binding",
        "binding-extended",
        "external-net",
        "net-mtu",
        "net-mtu-writable",
        "port-security",
        "provider",
        "rbac-security-groups",
        "security-group",
        # Neutron 21 cannot create any rule without these. The translation rejects a rule that uses them.
        "address-group",
        "security-groups-remote-address-group",
        # These concern only Neutron's database, or Nova.
        "agent",
        "default-subnetpools",
        "empty-string-filtering",
        "filter-validation",
        "ip-substring-filtering",
        "port-mac-address-regenerate",
        "port-numa-affinity-policy",
        "port-security-groups-filtering",
        "quota-check-limit",
        "quotas",
        "security-groups-normalized-cidr",
        "security-groups-shared-filtering",
        "subnet-service-types",
        "subnet_allocation",
        "subnet_onboard",
        "subnetpool-prefix-ops",
    }
)
ROUTER_EXTENSIONS = ["router", "extraroute", "extraroute-atomic", "ext-gw-mode", "fip-port-details", "floatingip-pools"]
# These would accept resources that nothing enforces.
UNSUPPORTED_SERVICE_PLUGINS = frozenset(
    {
        "conntrack_helper",
        "firewall_v2",
        "local_ip",
        "log",
        "metering",
        "ndp_proxy",
        "ovn-router",
        "port_forwarding",
        "router",
        "segments",
        "trunk",
        "vpnaas",
    }
)


def check_configuration(service_plugins: Iterable[str], *, enable_security_group: bool) -> None:
    if unsupported := UNSUPPORTED_SERVICE_PLUGINS.intersection(service_plugins):
        names = ", ".join(sorted(unsupported))
        raise ValueError(f"service_plugins has {names}, which Holdfast does not support; its router plugin is holdfast-router")
    if not enable_security_group:
        raise ValueError(
            "[securitygroup] enable_security_group is false, but Holdfast denies all traffic of a port without groups"
        )
