"""Writes the queued changes to Holdfast. Several processes may do so at once: see fence.py."""

import re

from oslo_log import log

from holdfast_neutron import change_queue, kinds, rejections, tables
from holdfast_neutron.client import RejectedError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.difference import Difference, get_dependency_rank
from holdfast_neutron.fence import Fence
from holdfast_neutron.kinds import Key

LOG = log.getLogger(__name__)
BATCH_SIZE = 500
OPERATION_PREFIX = re.compile(r"operations\[(\d+)\]: ")


class FenceConflictError(Exception):
    """Another synchronizer, or a delayed write, has committed since this round began."""


def synchronize_batch(deployment: Deployment) -> bool:
    """Returns whether there was work. After an exception, the work is still queued."""
    with deployment.engine.begin() as connection:
        if not change_queue.read_keys(connection, change_queue.INTENT, 1) and not rejections.list_keys_to_retry(connection, 1):
            return False
    fence = Fence(deployment)
    with tables.open_snapshot(deployment.engine) as connection:
        queued = change_queue.read_keys(connection, change_queue.INTENT, BATCH_SIZE)
        keys = {*queued.values(), *rejections.list_keys_to_retry(connection, BATCH_SIZE)}
        records = kinds.load_records(connection, keys)
    differences = deployment.fetch_differences(keys, records)
    messages = {difference.key: difference.description for difference in differences if not difference.operation}
    writable = sorted((difference for difference in differences if difference.operation), key=get_dependency_rank)
    try:
        messages |= apply_differences(fence, writable)
    except FenceConflictError:
        LOG.info("Another write preceded this batch, which is read again")
        return True
    for key, message in messages.items():
        LOG.warning("Cannot write %s %s to Holdfast, and will retry: %s", key.kind, key.id, message)
    # The rows are deleted last, so a successor repeats what a killed process has left undone.
    with tables.connect_without_transaction(deployment.engine) as connection:
        fence.record_version(connection)
        rejections.record_outcomes(connection, keys, messages, has_backlog=len(queued) == BATCH_SIZE)
        change_queue.add_keys(connection, change_queue.STATUS, (key for key in records if key.kind in kinds.KINDS_WITH_STATUS))
        change_queue.delete_rows(connection, queued)
    return True


def apply_differences(fence: Fence, differences: list[Difference]) -> dict[Key, str]:
    """Applies all that Holdfast accepts, and returns the messages of the others.

    It puts the fence even if differences is empty, because a delayed write may still be on its way.
    """
    messages: dict[Key, str] = {}
    while True:
        try:
            fence.apply_operations([difference.operation or {} for difference in differences])
            return messages
        except RejectedError as error:
            message = str(error)
            prefix = OPERATION_PREFIX.match(message)
            index = int(prefix[1]) if prefix else None
            if index == 0 and "expected_version" in message:
                raise FenceConflictError from error
            if index == 0 or not differences:
                raise
        if index is None and len(differences) > 1:
            # The error of a quota or budget names no operation.
            middle = len(differences) // 2
            return messages | apply_differences(fence, differences[:middle]) | apply_differences(fence, differences[middle:])
        messages[differences.pop((index or 1) - 1).key] = message[prefix.end() if prefix else 0 :]
