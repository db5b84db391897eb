import pytest
import sqlalchemy as sa

from holdfast_neutron import tables
from holdfast_neutron.lease import DURATION_SECONDS, Lease


class Clock:
    now = 0

    def get_time(self):
        return self.now


@pytest.fixture
def clock():
    return Clock()


@pytest.fixture
def leases(clock):
    engine = sa.create_engine("sqlite://")
    tables.create_tables(engine)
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
