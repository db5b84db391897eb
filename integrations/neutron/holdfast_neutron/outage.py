"""Tells the API workers whether Holdfast accepts writes."""

import time

from holdfast_neutron import tables
from holdfast_neutron.client import UnavailableError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.fence import Fence

# Longer than a failover.
THRESHOLD_SECONDS = 5


class OutageDetector:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._failing_since: float | None = None

    def probe_cluster(self) -> None:
        """Reading the fence needs a majority, and also notices a restore while no change is queued."""
        started_at = time.monotonic()
        try:
            Fence(self._deployment)
        except UnavailableError as error:
            self._failing_since = self._failing_since or started_at
            if time.monotonic() - self._failing_since >= THRESHOLD_SECONDS:
                self._record_cause(str(error))
            raise
        self._failing_since = None
        self._record_cause("")

    def _record_cause(self, cause: str) -> None:
        with self._deployment.engine.begin() as connection:
            if tables.get_variable(connection, tables.OUTAGE) != cause:
                tables.set_variable(connection, tables.OUTAGE, cause)
