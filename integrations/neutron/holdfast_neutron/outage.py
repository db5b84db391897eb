"""Tells the API workers whether Holdfast accepts writes."""

import contextlib
import time
from collections.abc import Callable
from typing import TypeVar

from oslo_log import log

from holdfast_neutron import tables
from holdfast_neutron.client import RejectedError, UnavailableError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.fence import Fence

LOG = log.getLogger(__name__)
Result = TypeVar("Result")
# Longer than a failover.
THRESHOLD_SECONDS = 5


class OutageDetector:
    """There is an outage while reads or writes have failed for THRESHOLD_SECONDS."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        # The start and the last error of each function that is failing.
        self._failures: dict[Callable[[Deployment], object], tuple[float, str]] = {}

    def call_function(self, function: Callable[[Deployment], Result]) -> Result:
        started_at = self._failures[function][0] if function in self._failures else time.monotonic()
        try:
            result = function(self._deployment)
        except (UnavailableError, RejectedError) as error:
            self._failures[function] = (started_at, str(error))
            raise
        self._failures.pop(function, None)
        return result

    def probe_cluster(self) -> None:
        """Reading the fence needs a majority, and also notices a restore while no change is queued."""
        with contextlib.suppress(UnavailableError):
            self.call_function(Fence)
        causes = (
            cause for started_at, cause in list(self._failures.values()) if time.monotonic() - started_at >= THRESHOLD_SECONDS
        )
        cause = next(causes, "")
        with tables.connect_without_transaction(self._deployment.engine) as connection:
            if tables.get_variable(connection, tables.OUTAGE) != cause:
                LOG.warning("Holdfast %s", f"accepts no writes: {cause}" if cause else "accepts writes again")
                tables.set_variable(connection, tables.OUTAGE, cause)
