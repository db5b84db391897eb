"""A resource in Holdfast that orders all writes of one deployment.

A writer reads the fence's version, then a snapshot of Neutron's database, and then writes on the
condition that the fence still has that version. Every transaction puts the fence again. A write
that succeeds is thus based on a snapshot from after all earlier writes, and a delayed one fails.
"""

from collections.abc import Sequence

from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import comparison, kinds, rollback, tables
from holdfast_neutron.client import JSON
from holdfast_neutron.deployment import Deployment

LOG = log.getLogger(__name__)


class Fence:
    def __init__(self, deployment: Deployment) -> None:
        """Reads the version. If Holdfast has lost writes, as after a restore, it requests a full comparison."""
        self._deployment = deployment
        # A group without ports is on no switch. It lacks the owner's label, so that a comparison skips it.
        self._group: JSON = {"id": deployment.fence_id, "tenant": "neutron"}
        with deployment.open_transaction() as connection:
            recorded_version = int(tables.get_variable(connection, tables.FENCE_VERSION))
        resource = deployment.fetch_fence()
        self._version = int(resource["version"]) if resource else 0
        with deployment.connect_without_transaction() as connection:
            if rollback.detect_rollback(connection, resource):
                comparison.request_comparison(connection)
        if self._version < recorded_version:
            LOG.warning("Holdfast has lost writes: the fence has version %d, expected %d", self._version, recorded_version)
            with deployment.connect_without_transaction() as connection:
                comparison.request_comparison(connection)
                self.record_version(connection)

    def apply_operations(self, operations: Sequence[JSON]) -> None:
        """In an error message, operations[0] is the fence."""
        if "labels" not in self._group:
            with self._deployment.connect_without_transaction() as connection:
                self._group["labels"] = rollback.create_batch_labels(connection)
        fence_operation = {"put": {kinds.SECURITY_GROUP: self._group}, "expected_version": self._version}
        self._version = self._deployment.client.apply_operations([fence_operation, *operations])

    def record_version(self, connection: Connection) -> None:
        tables.set_variable(connection, tables.FENCE_VERSION, str(self._version))
