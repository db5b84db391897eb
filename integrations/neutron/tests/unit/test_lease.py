import pytest
import sqlalchemy as sa

from holdfast_neutron import guard, reader, tables
from holdfast_neutron.deployment import read_deployment
from holdfast_neutron.lease import DURATION_SECONDS, FAILING, STALLED, Lease, LeaseLostError


class Clock:
    now = 0

    def get_time(self):
        return self.now


@pytest.fixture
def clock():
    return Clock()


@pytest.fixture
def engine():
    engine = sa.create_engine("sqlite://")
    tables.create_tables(engine)
    reader.attributes.create(engine)
    guard.create_markers(engine)
    return engine


@pytest.fixture
def leases(clock, engine):
    return [Lease(engine, tables.INTENT_LEASE, clock.get_time) for _ in range(2)]


def renew_in_order(*leases):
    for lease in leases:
        lease.renew_or_acquire()
    return [lease.is_held for lease in leases]


def test_lease_moves_only_when_its_holder_is_silent(clock, leases):
    first, second = leases
    for _ in range(3 * DURATION_SECONDS):
        clock.now += 1
        assert renew_in_order(first, second) == [True, False]
    clock.now += DURATION_SECONDS - 1
    assert renew_in_order(second) == [False]
    clock.now += 1
    assert renew_in_order(second, first) == [True, False]


def test_released_lease_moves_at_once(leases):
    first, second = leases
    assert renew_in_order(first, second) == [True, False]
    first.release()
    assert renew_in_order(second) == [True]


@pytest.mark.parametrize(
    ("state", "can_take_over", "expected"), [(STALLED, True, True), (STALLED, False, False), (FAILING, True, False)]
)
def test_stalled_lease_moves_to_a_process_that_can_work(leases, state, can_take_over, expected):
    first, second = leases
    first.renew_or_acquire()
    first.renew_or_acquire(state, "probe_cluster: timeout")
    second.renew_or_acquire(can_take_over=lambda: can_take_over)
    assert second.is_held == expected
    assert renew_in_order(first) == [not expected]


def test_lease_of_the_previous_release_is_respected(clock, engine, leases):
    for nonce in range(3 * DURATION_SECONDS):
        clock.now += 1
        with engine.begin() as connection:
            tables.set_variable(connection, tables.INTENT_LEASE, f"host 1 {nonce}")
        assert renew_in_order(*leases) == [False, False]


@pytest.mark.parametrize("method_name", ["open_transaction", "connect_without_transaction"])
def test_transaction_fails_after_its_term(clock, engine, leases, method_name):
    first, second = leases
    assert renew_in_order(first, second) == [True, False]
    open_connection = getattr(read_deployment(engine, None).bind_lease(first), method_name)
    with open_connection():
        pass
    clock.now += DURATION_SECONDS
    assert renew_in_order(second) == [True]
    # The paused process has not noticed.
    assert first.is_held
    with pytest.raises(LeaseLostError), open_connection():
        pass
    second.release()
    assert renew_in_order(first) == [True]
    with pytest.raises(LeaseLostError), open_connection():
        pass
