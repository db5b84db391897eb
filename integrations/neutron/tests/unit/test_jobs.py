import contextlib
import threading
from unittest import mock

import pytest
import sqlalchemy as sa

from holdfast_neutron import guard, jobs, lease, reader, tables
from holdfast_neutron.client import UnavailableError
from holdfast_neutron.health import Sample, describe_problem
from holdfast_neutron.jobs import Job, Task, describe_progress


def test_task_stalls_when_its_failures_last() -> None:
    function = mock.Mock(__name__="probe", side_effect=[None, UnavailableError("timeout"), UnavailableError("timeout"), None])
    task = Task(function, 1)
    states = [describe_progress([task], 0)[0]]
    for now in (0, 1, 1 + jobs.STALL_SECONDS, 100):
        with contextlib.suppress(UnavailableError):
            task.run_once(mock.Mock(return_value=now))
        states.append(describe_progress([task], now)[0])
    assert states == [lease.STARTING, lease.WORKING, lease.FAILING, lease.STALLED, lease.WORKING]


@pytest.fixture
def engine() -> sa.engine.Engine:
    engine = sa.create_engine("sqlite://")
    tables.create_tables(engine)
    reader.attributes.create(engine)
    guard.create_markers(engine)
    return engine


def test_hung_task_ends_its_term(monkeypatch: pytest.MonkeyPatch, engine: sa.engine.Engine) -> None:
    has_started, may_return = threading.Event(), threading.Event()

    def hang() -> None:
        has_started.set()
        may_return.wait()

    job, successor = Job(engine, None, tables.INTENT_LEASE, lambda _: [Task(hang, 1)]), lease.Lease(engine, tables.INTENT_LEASE)
    job.maintain_lease()
    has_started.wait()
    monkeypatch.setattr(jobs, "MAX_RUN_SECONDS", 0)
    job.maintain_lease()
    may_return.set()
    successor.renew_or_acquire()
    assert successor.is_held


def test_job_follows_the_deployment_id_of_a_new_database(engine: sa.engine.Engine) -> None:
    terms = []
    job = Job(engine, None, tables.INTENT_LEASE, lambda term: terms.append(term) or [])
    job.maintain_lease()
    with engine.begin() as connection:
        tables.set_variable(connection, tables.DEPLOYMENT_ID, "new")
    with pytest.raises(guard.ReplacedDatabaseError), terms[0].open_transaction():
        pass
    job.maintain_lease()
    assert [term.id == "new" for term in terms] == [False, True]


@pytest.mark.parametrize(
    ("value", "oldest_sequence", "expected"),
    [
        ("host 1 second term working", None, ""),
        ("host 1 second term working", 8, ""),
        ("host 1 second term working", 7, "its oldest entry is not processed"),
        ("host 1 first term working", None, "its worker does not renew the lease"),
        ("host 1 second term stalled probe: no route", None, "probe: no route"),
        ("", None, "no worker runs"),
    ],
)
def test_problem_of_a_queue(value: str, oldest_sequence: int | None, expected: str) -> None:
    first = Sample(lease.parse_holder("host 1 first term working"), 7)
    assert describe_problem(first, Sample(lease.parse_holder(value), oldest_sequence)) == expected
