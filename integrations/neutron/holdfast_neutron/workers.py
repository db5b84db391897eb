"""The two background processes of each Neutron server. API workers never call Holdfast."""

import threading
from collections.abc import Callable, Mapping
from typing import Any, ClassVar

from neutron import worker
from oslo_config import cfg

from holdfast_neutron import comparison, config, guard, lease, status_updater, synchronizer, tables
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.fence import Fence
from holdfast_neutron.hypervisors import HypervisorRegistrar
from holdfast_neutron.jobs import Job, Task, start_task
from holdfast_neutron.nova_events import EventSender
from holdfast_neutron.outage import OutagePublisher
from holdfast_neutron.status_watcher import StatusWatcher

QUEUE_INTERVAL_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 1
MARKER_INTERVAL_SECONDS = OUTAGE_INTERVAL_SECONDS = 0.5
HYPERVISOR_INTERVAL_SECONDS = 2


def create_intent_tasks(deployment: Deployment) -> list[Task]:
    def write_changes() -> bool:
        return synchronizer.synchronize_batch(deployment)

    def probe_cluster() -> None:
        """Reading the fence needs a majority, and also notices a restore while no change is queued."""
        Fence(deployment)

    def repair_differences() -> None:
        comparison.repair_if_due(deployment, cfg.CONF.holdfast.comparison_interval)

    def replace_markers() -> None:
        with deployment.open_transaction() as connection:
            guard.replace_markers(connection)

    cluster_tasks = [Task(write_changes, QUEUE_INTERVAL_SECONDS), Task(probe_cluster, PROBE_INTERVAL_SECONDS)]
    return [
        *cluster_tasks,
        Task(OutagePublisher(deployment, cluster_tasks).publish_outage, OUTAGE_INTERVAL_SECONDS),
        Task(replace_markers, MARKER_INTERVAL_SECONDS),
        Task(HypervisorRegistrar(deployment).synchronize_hypervisors, HYPERVISOR_INTERVAL_SECONDS),
        # It runs for minutes in a large cloud, and records its own failures.
        Task(repair_differences, PROBE_INTERVAL_SECONDS, is_monitored=False),
    ]


def create_status_tasks(deployment: Deployment) -> list[Task]:
    watcher = StatusWatcher(deployment)

    def update_statuses() -> bool:
        return status_updater.update_batch(deployment, watcher.reports)

    return [Task(watcher.receive_statuses, QUEUE_INTERVAL_SECONDS), Task(update_statuses, QUEUE_INTERVAL_SECONDS)]


def create_nova_tasks(deployment: Deployment) -> list[Task]:
    return [Task(EventSender(deployment).send_events, QUEUE_INTERVAL_SECONDS)]


class LeasedWorker(worker.NeutronBaseWorker):
    # By the name of each job's lease.
    task_factories: ClassVar[Mapping[str, Callable[[Deployment], list[Task]]]]

    def __init__(self) -> None:
        super().__init__(worker_process_count=1)
        self._jobs: list[Job] = []

    def start(self, *_arguments: Any, **_options: Any) -> None:
        super().start(desc=f"holdfast {type(self).__name__}")
        self._stopped = threading.Event()
        engine, client = tables.create_engine_with_timeouts(), config.create_client()
        self._jobs = [Job(engine, client, lease_name, create_tasks) for lease_name, create_tasks in self.task_factories.items()]
        for job in self._jobs:
            start_task(Task(job.maintain_lease, lease.RENEWAL_INTERVAL_SECONDS), self._stopped)

    def stop(self) -> None:
        if self._jobs:
            self._stopped.set()
        for job in self._jobs:
            job.release_lease()

    def wait(self) -> None:
        if self._jobs:
            self._stopped.wait()

    def reset(self) -> None:
        pass


class IntentWorker(LeasedWorker):
    task_factories: ClassVar = {tables.INTENT_LEASE: create_intent_tasks}


class StatusWorker(LeasedWorker):
    """Its watch starts with the status of every port, which must not delay the writes of intent.

    Nova's events have their own lease, so that a failure of Nova does not restart the watch.
    """

    task_factories: ClassVar = {tables.STATUS_LEASE: create_status_tasks, tables.NOVA_LEASE: create_nova_tasks}
