"""Observes whether the workers make progress. It compares no clocks, because the servers' may differ."""

import time
from typing import NamedTuple

from holdfast_neutron import change_queue, lease, tables
from holdfast_neutron.deployment import Deployment

LEASE_NAMES = {
    change_queue.INTENT: tables.INTENT_LEASE,
    change_queue.STATUS: tables.STATUS_LEASE,
    change_queue.NOVA: tables.NOVA_LEASE,
}
# Longer than the takeover from a killed worker.
OBSERVATION_SECONDS = 10
POLL_INTERVAL_SECONDS = 0.2


class Sample(NamedTuple):
    holder: lease.Holder
    oldest_sequence: int | None


def read_samples(deployment: Deployment) -> dict[str, Sample]:
    with deployment.open_transaction() as connection:
        holders = {queue: lease.parse_holder(tables.get_variable(connection, name)) for queue, name in LEASE_NAMES.items()}
        if not (holders[change_queue.NOVA].host or holders[change_queue.STATUS].term_id):
            # In the previous release the status worker sends the events.
            holders[change_queue.NOVA] = holders[change_queue.STATUS]
        return {
            queue: Sample(holder, min(change_queue.read_keys(connection, queue, 1), default=None))
            for queue, holder in holders.items()
        }


def describe_problem(first: Sample, last: Sample) -> str:
    """Returns the empty string if the worker has made progress between the samples."""
    if not last.holder.host:
        return "no worker runs"
    if last.holder.state != lease.WORKING:
        return last.holder.cause or f"its worker is {last.holder.state}"
    if last.holder.nonce == first.holder.nonce:
        return "its worker does not renew the lease"
    if first.oldest_sequence is not None and last.oldest_sequence == first.oldest_sequence:
        return "its oldest entry is not processed"
    return ""


def find_stuck_queues(deployment: Deployment) -> dict[str, str]:
    """Returns the cause for each queue that shows no progress within OBSERVATION_SECONDS. Progress ends the wait."""
    first_samples, deadline = read_samples(deployment), time.monotonic() + OBSERVATION_SECONDS
    problems = dict.fromkeys(LEASE_NAMES, "")
    while problems and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        samples = read_samples(deployment)
        for queue, sample in samples.items():
            if first_samples[queue].oldest_sequence not in (None, sample.oldest_sequence):
                # The entry may have been postponed after a failure, which only the next renewal shows.
                first_samples[queue] = Sample(sample.holder, None)
        problems = {queue: problem for queue in problems if (problem := describe_problem(first_samples[queue], samples[queue]))}
    return problems
