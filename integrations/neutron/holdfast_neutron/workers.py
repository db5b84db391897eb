"""The two background processes of each Neutron server. API workers never call Holdfast."""

import threading
from collections.abc import Callable
from typing import Any

from neutron import worker
from oslo_config import cfg
from oslo_log import log

from holdfast_neutron import comparison, lease, nova_events, status_updater, synchronizer, tables
from holdfast_neutron.client import UnavailableError
from holdfast_neutron.deployment import Deployment, open_deployment
from holdfast_neutron.hypervisors import HypervisorRegistrar
from holdfast_neutron.outage import OutageDetector
from holdfast_neutron.status_watcher import StatusWatcher

LOG = log.getLogger(__name__)
QUEUE_INTERVAL_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 1
HYPERVISOR_INTERVAL_SECONDS = 2
FIRST_RETRY_DELAY_SECONDS, MAX_RETRY_DELAY_SECONDS = 0.1, 2

# A task returns True to run again at once.
Task = Callable[[], bool | None]


class LeasedWorker(worker.NeutronBaseWorker):
    """Repeats each of its tasks in a thread, while it holds its lease."""

    lease_name: str

    def __init__(self) -> None:
        super().__init__(worker_process_count=1)
        self._lease: lease.Lease | None = None

    def create_tasks(self, deployment: Deployment) -> list[tuple[Task, float]]:
        """Returns each task with the seconds between its runs."""
        raise NotImplementedError

    def start(self, *_arguments: Any, **_options: Any) -> None:
        super().start(desc=f"holdfast {type(self).__name__}")
        self._stopped = threading.Event()
        deployment = open_deployment()
        self._lease = lease.Lease(deployment.engine, self.lease_name)
        self._start_thread(self._lease.renew_or_acquire, lease.RENEWAL_INTERVAL_SECONDS, lambda: True)
        for task, interval_seconds in self.create_tasks(deployment):
            self._start_thread(task, interval_seconds, self.is_active)

    def is_active(self) -> bool:
        return self._lease is not None and self._lease.is_held

    def stop(self) -> None:
        if self._lease:
            self._stopped.set()
            self._lease.release()

    def wait(self) -> None:
        if self._lease:
            self._stopped.wait()

    def reset(self) -> None:
        pass

    def _start_thread(self, task: Task, interval_seconds: float, should_run: Callable[[], bool]) -> None:
        threading.Thread(target=self._repeat_task, args=(task, interval_seconds, should_run), daemon=True).start()

    def _repeat_task(self, task: Task, interval_seconds: float, should_run: Callable[[], bool]) -> None:
        delay_seconds, retry_delay_seconds = 0.0, FIRST_RETRY_DELAY_SECONDS
        while not self._stopped.wait(delay_seconds):
            try:
                delay_seconds = QUEUE_INTERVAL_SECONDS if not should_run() else 0 if task() else interval_seconds
                retry_delay_seconds = FIRST_RETRY_DELAY_SECONDS
            except Exception as error:
                LOG.warning(
                    "%s failed, and will be retried: %s", task.__name__, error, exc_info=not isinstance(error, UnavailableError)
                )
                delay_seconds, retry_delay_seconds = retry_delay_seconds, min(2 * retry_delay_seconds, MAX_RETRY_DELAY_SECONDS)


class IntentWorker(LeasedWorker):
    lease_name = tables.INTENT_LEASE

    def create_tasks(self, deployment: Deployment) -> list[tuple[Task, float]]:
        detector = OutageDetector(deployment)

        def write_changes() -> bool:
            return detector.call_function(synchronizer.synchronize_batch)

        def repair_differences() -> None:
            comparison.repair_if_due(deployment, cfg.CONF.holdfast.comparison_interval)

        return [
            (write_changes, QUEUE_INTERVAL_SECONDS),
            (repair_differences, PROBE_INTERVAL_SECONDS),
            (detector.probe_cluster, PROBE_INTERVAL_SECONDS),
            (HypervisorRegistrar(deployment).synchronize_hypervisors, HYPERVISOR_INTERVAL_SECONDS),
        ]


class StatusWorker(LeasedWorker):
    """Its watch starts with the status of every port, which must not delay the writes of intent."""

    lease_name = tables.STATUS_LEASE

    def create_tasks(self, deployment: Deployment) -> list[tuple[Task, float]]:
        watcher = StatusWatcher(deployment, self.is_active)

        def update_statuses() -> bool:
            return status_updater.update_batch(deployment, watcher.reports)

        def send_events() -> bool:
            return nova_events.send_batch(deployment.engine)

        return [(task, QUEUE_INTERVAL_SECONDS) for task in (watcher.watch_ports, update_statuses, send_events)]
