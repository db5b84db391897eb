import pytest

from holdfast_neutron.records import Binding, Port
from holdfast_neutron.status_rules import PortReport, convert_port_status, decide_port_status

BOUND = Binding("hv-0", vif_type="ovs", is_host_registered=True)
REBINDING = Binding("hv-0", vif_type="unbound", is_host_registered=True)
MIGRATING = Binding("hv-0", "normal", "ovs", "hv-1", is_host_registered=True, is_target_registered=True)
MIGRATING_TO_UNKNOWN_HOST = Binding("hv-0", "normal", "ovs", "hv-9", is_host_registered=True)


@pytest.mark.parametrize(
    ("holdfast_status", "expected"),
    [
        ({"state": "active"}, PortReport("ACTIVE", 7)),
        ({"state": "down"}, PortReport("DOWN", 7)),
        ({"state": "pending"}, None),
        ({"state": "unknown"}, None),
        ({"state": "active", "migration_target": "hv-1", "target_state": "pending"}, None),
        ({"state": "active", "migration_target": "hv-1", "target_state": "down"}, PortReport("DOWN", 7)),
        ({"state": "down", "migration_target": "hv-1", "target_state": "active"}, PortReport("ACTIVE", 7)),
    ],
)
def test_report(holdfast_status, expected):
    assert convert_port_status(holdfast_status | {"port_version": "7"}) == expected


@pytest.mark.parametrize(
    ("binding", "current_status", "reported_status", "expected"),
    [
        (BOUND, "DOWN", "ACTIVE", "ACTIVE"),
        (BOUND, "DOWN", None, "DOWN"),
        (BOUND, "ACTIVE", "DOWN", "DOWN"),
        (BOUND, "ACTIVE", None, "ACTIVE"),
        (BOUND, "ERROR", "ACTIVE", "DOWN"),
        (REBINDING, "DOWN", "ACTIVE", "DOWN"),
        (MIGRATING, "DOWN", "ACTIVE", "ACTIVE"),
        (MIGRATING_TO_UNKNOWN_HOST, "DOWN", "ACTIVE", "DOWN"),
    ],
)
def test_port_status(binding, current_status, reported_status, expected):
    port = Port("port", "net", "acme", "fa:16:3e:00:00:01", "compute:nova", current_status, True, True, binding)
    assert decide_port_status(port, reported_status, is_rejected=False) == expected
