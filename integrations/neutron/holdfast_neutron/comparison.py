"""Compares all of Neutron's database with Holdfast, one page at a time."""

import functools
import time
import uuid
from collections.abc import Collection, Iterator, Mapping

from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import change_queue, guard, kinds, rollback, tables
from holdfast_neutron.client import JSON, PAGE_SIZE
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.difference import Difference, find_difference, get_dependency_rank, is_owned
from holdfast_neutron.isolation import read_isolated
from holdfast_neutron.kinds import Key
from holdfast_neutron.spelling import escape_message, is_storable

LOG = log.getLogger(__name__)
# The delay before a comparison that has found the database incomplete or rolled back is repeated.
INCOMPLETE_RETRY_SECONDS = 60


def find_differences(deployment: Deployment, compared_kinds: Collection[str] = tuple(kinds.KINDS)) -> Iterator[Difference]:
    """Yields each lasting difference, and possibly those of changes in progress."""
    for kind in compared_kinds:
        for resources in iterate_pages(deployment, kind):
            yield from compare_page(deployment, kind, resources)


def iterate_pages(deployment: Deployment, kind: str) -> Iterator[Mapping[str, JSON | None]]:
    """Yields each ID that Neutron has, or owns in Holdfast, with Holdfast's resource."""
    with deployment.open_transaction() as connection:
        unlisted_ids = kinds.list_ids(connection, kind)
    for page in deployment.client.list_pages(kind):
        resources = {
            resource[kind]["id"]: resource
            for resource in page.get("resources", [])
            if resource[kind]["id"] in unlisted_ids or is_owned(resource[kind], deployment.owner_labels)
        }
        unlisted_ids.difference_update(resources)
        yield resources
    ids = sorted(unlisted_ids)
    for start in range(0, len(ids), PAGE_SIZE):
        yield dict.fromkeys(ids[start : start + PAGE_SIZE])


def compare_page(deployment: Deployment, kind: str, resources: Mapping[str, JSON | None]) -> list[Difference]:
    with deployment.open_snapshot() as connection:
        records = read_isolated(functools.partial(kinds.KINDS[kind].load_records, connection), resources)
    labels = deployment.owner_labels
    differences = (
        find_difference(Key(kind, resource_id), records.get(resource_id), resource, labels)
        for resource_id, resource in resources.items()
    )
    return [difference for difference in differences if difference]


def confirm_differences(deployment: Deployment, keys: Collection[Key]) -> list[Difference]:
    """Compares keys again, and marks the differences that a queued change explains."""
    with deployment.open_snapshot() as connection:
        queued_keys = set(change_queue.read_keys(connection, change_queue.INTENT).values())
        records = kinds.load_isolated_records(connection, keys)
    return [
        difference._replace(description=f"{difference.description} (queued)") if difference.key in queued_keys else difference
        for difference in deployment.fetch_differences(keys, records)
    ]


def check_differences(deployment: Deployment, differences: Collection[Difference]) -> None:
    """No request has caused these differences. Raises IncompleteDatabaseError if lost rows may have."""
    if any(difference.operation for difference in differences):
        deleted_kinds = {difference.key.kind for difference in differences if "delete" in (difference.operation or {})}
        with deployment.open_snapshot() as connection:
            guard.check_integrity(connection, deleted_kinds)


def check_rollback(deployment: Deployment, differences: Collection[Difference], initial_rollback: str) -> None:
    """initial_rollback is the variable's value from before the comparison. It is cleared if nothing is to be written."""
    fence = deployment.fetch_fence()
    with deployment.connect_without_transaction() as connection:
        rollback.detect_rollback(connection, fence)
        if not any(difference.operation for difference in differences):
            tables.replace_variable(connection, tables.ROLLBACK, initial_rollback, "")
        elif tables.get_variable(connection, tables.ROLLBACK):
            raise rollback.RolledBackDatabaseError


def queue_repairs(deployment: Deployment, differences: Collection[Difference]) -> None:
    """The synchronizer compares each key again before it writes, so a stale difference is harmless."""
    keys = (difference.key for difference in sorted(differences, key=get_dependency_rank) if is_storable(difference.key.id))
    with deployment.connect_without_transaction() as connection:
        change_queue.add_keys(connection, change_queue.INTENT, keys)


def request_comparison(connection: Connection) -> None:
    """The nonce keeps a comparison that is in progress from counting."""
    tables.set_variable(connection, tables.COMPARED_AT, f"0 {uuid.uuid4()}")


def repair_if_due(deployment: Deployment, interval_seconds: float) -> None:
    with deployment.open_transaction() as connection:
        compared_at, initial_rollback = (tables.get_variable(connection, name) for name in (tables.COMPARED_AT, tables.ROLLBACK))
    if abs(time.time() - float(compared_at.split()[0])) < interval_seconds:
        return
    try:
        differences = list(find_differences(deployment))
        check_differences(deployment, differences)
        check_rollback(deployment, differences, initial_rollback)
        queue_repairs(deployment, differences)
    except Exception as error:
        with deployment.connect_without_transaction() as connection:
            tables.set_variable(connection, tables.COMPARISON_ERROR, escape_message(str(error) or repr(error)))
            if isinstance(error, guard.IncompleteDatabaseError | rollback.RolledBackDatabaseError):
                postponed_at = time.time() - max(interval_seconds - INCOMPLETE_RETRY_SECONDS, 0)
                tables.replace_variable(connection, tables.COMPARED_AT, compared_at, str(postponed_at))
        raise
    LOG.info("Compared Neutron with Holdfast, and queued %d differences", len(differences))
    with deployment.connect_without_transaction() as connection:
        tables.set_variable(connection, tables.COMPARISON_ERROR, "")
        tables.replace_variable(connection, tables.COMPARED_AT, compared_at, str(time.time()))
