"""Writes the queued changes to Holdfast. Several processes may do so at once: see fence.py."""

import re
from collections.abc import Callable

from oslo_log import log

from holdfast_neutron import change_queue, kinds, rejections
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
    with deployment.open_transaction() as connection:
        if not change_queue.read_keys(connection, change_queue.INTENT, 1) and not rejections.list_keys_to_retry(connection, 1):
            return False
    fence = Fence(deployment)
    with deployment.open_snapshot() as connection:
        queued = change_queue.read_keys(connection, change_queue.INTENT, BATCH_SIZE)
        keys = {*queued.values(), *rejections.list_keys_to_retry(connection, BATCH_SIZE)}
        records = kinds.load_isolated_records(connection, keys)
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
    with deployment.connect_without_transaction() as connection:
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
            first, second = split_differences(differences)
            return messages | apply_differences(fence, first) | apply_differences(fence, second)
        messages[differences.pop((index or 1) - 1).key] = message[prefix.end() if prefix else 0 :]


def split_differences(differences: list[Difference]) -> tuple[list[Difference], list[Difference]]:
    """Returns two parts in the same order. If it can, it keeps together the operations that may be valid only together."""
    written_ids = {difference.key.id for difference in differences}
    # Two ports that exchange addresses are connected by their network, but so are all projects by an external one.
    for is_edge in (lambda _: True, written_ids.__contains__):
        roots = find_component_roots(differences, is_edge)
        if len(distinct_roots := list(dict.fromkeys(roots))) > 1:
            first_roots = set(distinct_roots[: len(distinct_roots) // 2])
            pairs = list(zip(differences, roots, strict=True))
            return [item for item, root in pairs if root in first_roots], [
                item for item, root in pairs if root not in first_roots
            ]
    middle = len(differences) // 2
    return differences[:middle], differences[middle:]


def find_component_roots(differences: list[Difference], is_edge: Callable[[str], bool]) -> list[str]:
    """Returns an ID for each difference, which is the same for those that the referenced IDs with is_edge connect."""
    parents: dict[str, str] = {}

    def find_root(resource_id: str) -> str:
        while (parent := parents.get(resource_id, resource_id)) != resource_id:
            parents[resource_id] = parents.get(parent, parent)
            resource_id = parent
        return resource_id

    for difference in differences:
        for referenced_id in filter(is_edge, difference.referenced_ids):
            parents[find_root(difference.key.id)] = find_root(referenced_id)
    return [find_root(difference.key.id) for difference in differences]
