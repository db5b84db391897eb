"""Decides the status of Neutron's resources, without I/O."""

from typing import NamedTuple

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings

from holdfast_neutron import records
from holdfast_neutron.client import JSON

ACTIVE: str = constants.ACTIVE
DOWN: str = constants.DOWN
ERROR: str = constants.ERROR


class PortReport(NamedTuple):
    """Whether one version of a Holdfast port forwards."""

    status: str
    port_version: int


def convert_port_status(holdfast_status: JSON) -> PortReport | None:
    """None means that the switch has not reported, and may still forward.

    Neutron sets a port DOWN when migrating_to is set, and sends Nova the plugged event when it
    becomes ACTIVE again. During a migration the status therefore follows the target.
    """
    state = holdfast_status["target_state" if holdfast_status.get("migration_target") else "state"]
    status = {"active": ACTIVE, "down": DOWN, "unbound": DOWN}.get(state)
    return PortReport(status, int(holdfast_status["port_version"])) if status else None


def can_forward(port: records.Port) -> bool:
    binding = port.binding
    is_bound = binding.vif_type == portbindings.VIF_TYPE_OVS and binding.is_host_registered
    return port.is_enabled and is_bound and (binding.is_target_registered or not binding.migrating_to)


def is_bound_by_other_driver(port: records.Port) -> bool:
    return bool(port.binding.vnic_type != portbindings.VNIC_NORMAL)


def decide_port_status(port: records.Port, reported_status: str | None, *, is_rejected: bool) -> str:
    """reported_status is None unless a switch has reported on the port as Neutron has it now."""
    if is_rejected:
        return ERROR
    # Neutron sends Nova no event for a change from ERROR to ACTIVE.
    if port.status == ERROR or not can_forward(port):
        return DOWN
    return reported_status or port.status


def decide_interface_status(router: records.Router, interface: records.RouterInterface, *, is_written: bool) -> str:
    if not (router.admin_state_up and interface.is_enabled):
        return DOWN
    return ACTIVE if is_written else interface.status


def decide_gateway_status(router: records.Router, gateway: records.Gateway, *, is_written: bool) -> str:
    if not (router.admin_state_up and gateway.can_forward):
        return DOWN
    return ACTIVE if is_written else gateway.status


def decide_floating_ip_status(floating_ip: records.FloatingIP, *, is_written: bool, is_rejected: bool) -> str:
    if is_rejected:
        return ERROR
    is_enabled = floating_ip.is_enabled and floating_ip.router_admin_state_up
    return ACTIVE if is_written and is_enabled and floating_ip.port_status == ACTIVE else DOWN
