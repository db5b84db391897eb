import pytest

from holdfast_neutron.capabilities import check_configuration


def test_configuration_that_nothing_enforces_is_refused():
    check_configuration(["holdfast-router", "placement", "qos"], ["qos"], enable_security_group=True)
    with pytest.raises(ValueError, match="service_plugins has router, trunk"):
        check_configuration(["router", "trunk"], [], enable_security_group=True)
    with pytest.raises(ValueError, match="TrunkPlugin"):
        check_configuration(["neutron.services.trunk.plugin.TrunkPlugin"], [], enable_security_group=True)
    with pytest.raises(ValueError, match="extension_drivers must have qos"):
        check_configuration(["qos"], ["port_security"], enable_security_group=True)
    with pytest.raises(ValueError, match="enable_security_group"):
        check_configuration(["holdfast-router"], [], enable_security_group=False)
