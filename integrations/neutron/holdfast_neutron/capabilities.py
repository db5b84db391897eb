"""Which of Neutron's API extensions and service plugins work with Holdfast."""

from collections.abc import Collection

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
# Any other would accept resources that nothing enforces.
SERVICE_PLUGINS = frozenset(
    {
        # Holdfast enforces these.
        "holdfast-router",
        "qos",
        # These concern only Neutron's database, or Placement.
        "auto_allocate",
        "flavors",
        "network_ip_availability",
        "network_segment_range",
        "placement",
        "revisions",
        "tag",
        "timestamp",
    }
)


def check_configuration(
    service_plugins: Collection[str], extension_drivers: Collection[str], *, enable_security_group: bool
) -> None:
    if unsupported := set(service_plugins) - SERVICE_PLUGINS:
        names, expected = ", ".join(sorted(unsupported)), ", ".join(sorted(SERVICE_PLUGINS))
        raise ValueError(f"service_plugins has {names}, but Holdfast supports only {expected}")
    if "qos" in service_plugins and "qos" not in extension_drivers:
        raise ValueError("service_plugins has qos, so [ml2] extension_drivers must have qos, or Neutron discards qos_policy_id")
    if not enable_security_group:
        raise ValueError(
            "[securitygroup] enable_security_group is false, but Holdfast denies all traffic of a port without groups"
        )
