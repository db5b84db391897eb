"""A resource in Holdfast that orders all writes of one deployment.

A writer reads the fence's version, then a snapshot of Neutron's database, and then writes on the
condition that the fence still has that version. Every transaction puts the fence again. A write
that succeeds is thus based on a snapshot from after all earlier writes, and a delayed one fails.
"""

from collections.abc import Sequence

from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import comparison, kinds, tables
from holdfast_neutron.client import JSON
from holdfast_neutron.deployment import Deployment

LOG = log.getLogger(__name__)


def get_group_id(deployment: Deployment) -> str:
    return f"neutron-{deployment.id}-fence"


def fetch_version(deployment: Deployment) -> int:
    resource = deployment.client.get_resource(kinds.SECURITY_GROUP, get_group_id(deployment))
    return int(resource["version"]) if resource else 0


class Fence:
    def __init__(self, deployment: Deployment) -> None:
        """Reads the version. If Holdfast has lost writes, as after a restore, it requests a full comparison."""
        self._client = deployment.client
        # A group without ports is on no switch. It lacks the owner's label, so that a comparison skips it.
        self._group = {"id": get_group_id(deployment), "tenant": "neutron"}
        with deployment.open_transaction() as connection:
            recorded_version = int(tables.get_variable(connection, tables.FENCE_VERSION))
        self._version = fetch_version(deployment)
        if self._version < recorded_version:
            LOG.warning("Holdfast has lost writes: the fence has version %d, expected %d", self._version, recorded_version)
            with deployment.connect_without_transaction() as connection:
                comparison.request_comparison(connection)
                self.record_version(connection)

    def apply_operations(self, operations: Sequence[JSON]) -> None:
        """In an error message, operations[0] is the fence."""
        fence_operation = {"put": {kinds.SECURITY_GROUP: self._group}, "expected_version": self._version}
        self._version = self._client.apply_operations([fence_operation, *operations])

    def record_version(self, connection: Connection) -> None:
        tables.set_variable(connection, tables.FENCE_VERSION, str(self._version))
