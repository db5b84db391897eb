"""Repeats the tasks of a job in threads, in the one process that holds its lease and for as long as they make progress."""

import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from oslo_log import log
from sqlalchemy.engine import Engine

from holdfast_neutron import lease
from holdfast_neutron.client import Client, RejectedError, UnavailableError
from holdfast_neutron.deployment import Deployment, read_deployment
from holdfast_neutron.guard import IncompleteDatabaseError, ReplacedDatabaseError
from holdfast_neutron.rollback import RolledBackDatabaseError

LOG = log.getLogger(__name__)
FIRST_RETRY_DELAY_SECONDS, MAX_RETRY_DELAY_SECONDS = 0.1, 2
# A task that has failed for this long offers its lease to other servers.
STALL_SECONDS = 3
# Each call has a timeout, but a peer that keeps sending can evade it. Nova waits 300 s for a port.
MAX_RUN_SECONDS = 120
EXPECTED_ERRORS = (
    UnavailableError,
    IncompleteDatabaseError,
    ReplacedDatabaseError,
    RolledBackDatabaseError,
    lease.LeaseLostError,
)


@dataclass
class Task:
    # It returns True to run again at once.
    function: Callable[[], bool | None]
    interval_seconds: float
    # Whether the lease depends on its progress.
    is_monitored: bool = True
    has_succeeded: bool = False
    running_since: float | None = None
    # That of the last run, and the time from which the consecutive failures count as a stall.
    error: Exception | None = None
    stalled_at: float = 0

    def run_once(self, get_time: Callable[[], float] = time.monotonic) -> bool:
        started_at = self.running_since = get_time()
        try:
            should_repeat = bool(self.function())
        except Exception as error:
            if not self.error:
                self.stalled_at = max(started_at + STALL_SECONDS, get_time())
            self.error = error
            raise
        finally:
            self.running_since = None
        self.has_succeeded, self.error = True, None
        return should_repeat

    def is_hung(self, now: float) -> bool:
        return self.is_monitored and self.running_since is not None and now - self.running_since >= MAX_RUN_SECONDS


def describe_progress(tasks: Sequence[Task], now: float) -> tuple[str, str]:
    """Returns the state of their lease, and its cause."""
    monitored = [task for task in tasks if task.is_monitored]
    if failing := min((task for task in monitored if task.error), key=lambda task: task.stalled_at, default=None):
        return lease.STALLED if now >= failing.stalled_at else lease.FAILING, f"{failing.function.__name__}: {failing.error}"
    return lease.WORKING if all(task.has_succeeded for task in monitored) else lease.STARTING, ""


def repeat_task(task: Task, stopped: threading.Event) -> None:
    delay_seconds, retry_delay_seconds = 0.0, FIRST_RETRY_DELAY_SECONDS
    while not stopped.wait(delay_seconds):
        try:
            delay_seconds, retry_delay_seconds = 0 if task.run_once() else task.interval_seconds, FIRST_RETRY_DELAY_SECONDS
        except Exception as error:
            is_expected = isinstance(error, EXPECTED_ERRORS)
            LOG.warning("%s failed, and will be retried: %s", task.function.__name__, error, exc_info=not is_expected)
            delay_seconds, retry_delay_seconds = retry_delay_seconds, min(2 * retry_delay_seconds, MAX_RETRY_DELAY_SECONDS)


def start_task(task: Task, stopped: threading.Event) -> None:
    threading.Thread(target=repeat_task, args=(task, stopped), daemon=True).start()


class Job:
    """Each term of the lease has new tasks, so nothing that was learned before a pause, or from another database, is used."""

    def __init__(self, engine: Engine, client: Client, lease_name: str, create_tasks: Callable[[Deployment], list[Task]]) -> None:
        self._engine, self._client, self._create_tasks = engine, client, create_tasks
        self._lease = lease.Lease(engine, lease_name)
        self._term: Deployment | None = None
        self._tasks: list[Task] = []
        self._term_ended = threading.Event()

    def maintain_lease(self) -> None:
        if hung_task := next((task for task in self._tasks if task.is_hung(time.monotonic())), None):
            LOG.error("%s has not returned for %d s, so its lease is released", hung_task.function.__name__, MAX_RUN_SECONDS)
            self.release_lease()
            return
        try:
            deployment = read_deployment(self._engine, self._client)
        except IncompleteDatabaseError:
            # The dump that is being loaded may name this term as the holder, with older statuses.
            self._end_term()
            raise
        self._lease.renew_or_acquire(*describe_progress(self._tasks, time.monotonic()), lambda: can_read_holdfast(deployment))
        term = deployment.bind_lease(self._lease) if self._lease.is_held else None
        if term != self._term:
            self._end_term()
            if term:
                self._term, self._tasks, self._term_ended = term, self._create_tasks(term), threading.Event()
                for task in self._tasks:
                    start_task(task, self._term_ended)

    def release_lease(self) -> None:
        self._end_term()
        self._lease.release()

    def _end_term(self) -> None:
        self._term_ended.set()
        self._term, self._tasks = None, []


def can_read_holdfast(deployment: Deployment) -> bool:
    try:
        deployment.fetch_fence()
    except (UnavailableError, RejectedError):
        return False
    return True
