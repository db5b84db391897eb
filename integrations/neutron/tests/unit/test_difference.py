import pytest

from holdfast_neutron.difference import find_difference
from holdfast_neutron.kinds import Key
from holdfast_neutron.records import Port, SecurityRule

LABELS = {"neutron": "deployment"}
KEY = Key("port", "port")
PORT = Port("port", "net", "acme", "fa:16:3e:00:00:01", "", "DOWN", True, True, ip_addresses=["10.0.1.5", "10.0.1.4"])


def create_resource(**changes):
    fields = {"id": "port", "labels": LABELS, "network": "net", "mac": PORT.mac_address, "ips": ["10.0.1.5", "10.0.1.4"]}
    return {"port": fields | changes, "version": "7"}


def test_order_and_zero_values_are_no_difference():
    assert find_difference(KEY, PORT, create_resource(hypervisor=""), LABELS) is None


def test_icmp_type_0_differs_from_all_types():
    rule = SecurityRule("rule", "group", "acme", "ingress", "IPv4", "icmp", port_range_min=0)
    fields = {"id": "rule", "labels": LABELS, "security_group": "group", "direction": "ingress", "protocol": "icmp"}
    difference = find_difference(Key("security_rule", "rule"), rule, {"security_rule": fields, "version": "7"}, LABELS)
    assert difference.description == "icmp_type is None, expected 0"


def test_update_keeps_the_first_ip_and_expects_the_version():
    operation = find_difference(KEY, PORT, create_resource(ips=["10.0.1.5"]), LABELS).operation
    assert operation == {"put": {"port": create_resource()["port"]}, "expected_version": "7"}


def test_creation_and_deletion_expect_the_version():
    assert find_difference(KEY, PORT, None, LABELS).operation["expected_version"] == 0
    assert find_difference(KEY, None, create_resource(), LABELS).operation == {
        "delete": {"kind": "port", "id": "port"},
        "expected_version": "7",
    }


@pytest.mark.parametrize("labels", [{}, {"neutron": "another"}])
def test_resource_of_another_owner_is_not_written(labels):
    assert find_difference(KEY, None, create_resource(labels=labels), LABELS) is None
    difference = find_difference(KEY, PORT, create_resource(labels=labels), LABELS)
    assert (difference.operation, "without the label" in difference.description) == (None, True)
