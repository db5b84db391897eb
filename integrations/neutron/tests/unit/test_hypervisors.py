import pytest

from holdfast_neutron.hypervisors import plan_registration

LABELS = {"neutron": "deployment"}
AGENT = {"hypervisor": "hv-0", "reported_tunnel_ip": "192.0.2.20"}


def create_resource(tunnel_ip, labels):
    return {"hypervisor": {"id": "hv-0", "tunnel_ip": tunnel_ip, "labels": labels}, "version": "7"}


def test_new_agent_is_registered():
    expected = {"put": {"hypervisor": {"id": "hv-0", "tunnel_ip": "192.0.2.20", "labels": LABELS}}, "expected_version": 0}
    assert plan_registration(AGENT, None, LABELS) == expected


def test_new_address_keeps_the_labels():
    labels = LABELS | {"rack": "7"}
    expected = {"put": {"hypervisor": {"id": "hv-0", "tunnel_ip": "192.0.2.20", "labels": labels}}, "expected_version": "7"}
    assert plan_registration(AGENT, create_resource("192.0.2.21", labels), LABELS) == expected


@pytest.mark.parametrize(
    ("agent", "resource"),
    [
        ({"hypervisor": "hv-0"}, None),
        (AGENT, create_resource("192.0.2.20", LABELS)),
        (AGENT, create_resource("192.0.2.21", {})),
        (AGENT | {"duplicate": True}, create_resource("192.0.2.21", LABELS)),
    ],
)
def test_hypervisor_is_not_written(agent, resource):
    assert plan_registration(agent, resource, LABELS) is None
