"""Tells Neutron's service plugin `qos` which rules Holdfast enforces. Neutron refuses a policy with any other on a port."""

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings
from neutron_lib.db import constants as db_constants
from neutron_lib.services.qos import base
from neutron_lib.services.qos import constants as qos_constants

ANY_AMOUNT = {"type:range": [0, db_constants.DB_INTEGER_MAX_VALUE]}
SUPPORTED_RULES = {
    qos_constants.RULE_TYPE_BANDWIDTH_LIMIT: {
        qos_constants.MAX_KBPS: ANY_AMOUNT,
        qos_constants.MAX_BURST: ANY_AMOUNT,
        qos_constants.DIRECTION: {"type:values": constants.VALID_DIRECTIONS},
    }
}


def create_qos_driver() -> base.DriverBase:
    """The driver registers itself when the plugin starts. It gets no calls: change_tracking.py sees every transaction."""
    return base.DriverBase(
        "holdfast", [portbindings.VIF_TYPE_OVS], [portbindings.VNIC_NORMAL], SUPPORTED_RULES, requires_rpc_notifications=False
    )
