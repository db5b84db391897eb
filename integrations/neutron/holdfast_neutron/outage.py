"""Tells the API workers whether Holdfast accepts writes."""

import time
from collections.abc import Sequence

from oslo_log import log

from holdfast_neutron import tables
from holdfast_neutron.client import RejectedError, UnavailableError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.jobs import Task
from holdfast_neutron.spelling import escape_message

LOG = log.getLogger(__name__)
# A server that reaches Holdfast takes a stalled lease within two renewals. With the stall, this is longer than a failover.
TAKEOVER_SECONDS = 3


class OutagePublisher:
    """There is an outage if Holdfast has stalled one of tasks, and no other server has taken the lease."""

    def __init__(self, deployment: Deployment, tasks: Sequence[Task]) -> None:
        self._deployment, self._tasks = deployment, tasks

    def publish_outage(self) -> None:
        failing = [task for task in self._tasks if isinstance(task.error, UnavailableError | RejectedError)]
        causes = (str(task.error) for task in failing if time.monotonic() - task.stalled_at >= TAKEOVER_SECONDS)
        cause = escape_message(next(causes, ""))
        # An outage that the former holder has published lasts until this one has succeeded.
        if not cause and (failing or not all(task.has_succeeded for task in self._tasks)):
            return
        with self._deployment.connect_without_transaction() as connection:
            if tables.get_variable(connection, tables.OUTAGE) != cause:
                LOG.warning("Holdfast %s", f"accepts no writes: {cause}" if cause else "accepts writes again")
                tables.set_variable(connection, tables.OUTAGE, cause)
