import pytest

from holdfast_neutron.records import Binding, Port
from holdfast_neutron.status_rules import decide_port_status

BOUND = Binding("hv-0", vif_type="ovs", is_host_registered=True)
REBINDING = Binding("hv-0", vif_type="unbound", is_host_registered=True)
MIGRATING = Binding("hv-0", "normal", "ovs", "hv-1", is_host_registered=True, is_target_registered=True)
MIGRATING_TO_UNKNOWN_HOST = Binding("hv-0", "normal", "ovs", "hv-9", is_host_registered=True)


@pytest.mark.parametrize(
    ("binding", "current_status", "holdfast_status", "expected"),
    [
        (BOUND, "DOWN", {"state": "active"}, "ACTIVE"),
        (BOUND, "DOWN", None, "DOWN"),
        (BOUND, "DOWN", {"state": "pending"}, "DOWN"),
        (BOUND, "DOWN", {"state": "unknown"}, "DOWN"),
        (BOUND, "ACTIVE", {"state": "down"}, "DOWN"),
        (BOUND, "ACTIVE", {"state": "pending"}, "ACTIVE"),
        (BOUND, "ACTIVE", {"state": "unknown"}, "ACTIVE"),
        (BOUND, "ERROR", {"state": "active"}, "DOWN"),
        (REBINDING, "DOWN", {"state": "active"}, "DOWN"),
        (MIGRATING, "DOWN", {"state": "active"}, "DOWN"),
        (MIGRATING, "DOWN", {"state": "active", "migration_target": "hv-1", "target_state": "pending"}, "DOWN"),
        (MIGRATING, "DOWN", {"state": "active", "migration_target": "hv-2", "target_state": "active"}, "DOWN"),
        (MIGRATING, "DOWN", {"state": "down", "migration_target": "hv-1", "target_state": "active"}, "ACTIVE"),
        (MIGRATING_TO_UNKNOWN_HOST, "DOWN", {"state": "active"}, "DOWN"),
    ],
)
def test_port_status(binding, current_status, holdfast_status, expected):
    port = Port("port", "net", "acme", "fa:16:3e:00:00:01", "compute:nova", current_status, True, True, binding)
    assert decide_port_status(port, holdfast_status, is_rejected=False) == expected
