"""Brings the status of the queued resources up to date."""

from collections.abc import Iterator, Mapping
from typing import Any

from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import change_queue, kinds, nova_events, reader, records, rejections, status_rules, translation
from holdfast_neutron.client import JSON
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.difference import find_difference
from holdfast_neutron.isolation import ReadFailure
from holdfast_neutron.kinds import Key
from holdfast_neutron.status_rules import PortReport
from holdfast_neutron.status_writer import StatusChange, read_revisions, write_statuses

LOG = log.getLogger(__name__)
BATCH_SIZE = 500
# The status of the first kind, or of its ports, depends on the resources of the second.
DEPENDENCIES = (
    (kinds.ROUTER, reader.ROUTERS_OF_PORTS, kinds.PORT),
    (kinds.FLOATING_IP, reader.FLOATING_IPS_OF_PORTS, kinds.PORT),
    (kinds.FLOATING_IP, reader.FLOATING_IPS_OF_PAIRS, kinds.PORT),
    (kinds.FLOATING_IP, reader.FLOATING_IPS_OF_ROUTERS, kinds.ROUTER),
)


def update_batch(deployment: Deployment, reports: Mapping[str, PortReport]) -> bool:
    """Returns whether the batch was full. After an exception, the work is still queued."""
    with deployment.open_snapshot() as connection:
        queued = change_queue.read_keys(connection, change_queue.STATUS, BATCH_SIZE)
        if not queued:
            return False
        batch = StatusBatch(deployment, connection, set(queued.values()), reports)
    changes = batch.decide_changes()
    with deployment.open_transaction() as connection:
        write_statuses(connection, changes)
    with deployment.connect_without_transaction() as connection:
        change_queue.delete_rows(connection, queued)
    return len(queued) == BATCH_SIZE


class StatusBatch:
    """One snapshot of the resources with keys, and of those whose status depends on them."""

    def __init__(self, deployment: Deployment, connection: Connection, keys: set[Key], reports: Mapping[str, PortReport]) -> None:
        self._deployment = deployment
        ids = kinds.group_ids(keys)
        for kind, statement, source_kind in DEPENDENCIES:
            keys = keys | kinds.create_keys(kind, reader.fetch_ids(connection, statement, ids[source_kind]))
        loaded = kinds.load_isolated_records(connection, keys)
        # The synchronizer reports the others as rejected, and queues them again at each retry.
        self._records = {key: record for key, record in loaded.items() if not isinstance(record, ReadFailure)}
        self._rejections = rejections.read_rejections(connection, keys)
        routers = [record for record in self._records.values() if isinstance(record, records.Router)]
        port_ids = [port.port_id for router in routers for port in (*router.interfaces, router.gateway) if port]
        self._revisions = read_revisions(connection, keys | kinds.create_keys(kinds.PORT, port_ids))
        # Only the reports that would change a status.
        self._reports = {
            key: report
            for key, record in self._records.items()
            if key.kind == kinds.PORT and (report := reports.get(key.id)) and report.status != record.status
        }

    def decide_changes(self) -> list[StatusChange]:
        keys = [key for key in self._records if key in self._reports or key.kind in (kinds.ROUTER, kinds.FLOATING_IP)]
        resources = self._deployment.fetch_resources(keys)
        changes = {}
        for record_key, record in self._records.items():
            resource = resources.get(record_key)
            if isinstance(resource, ReadFailure):
                resource = None
            try:
                for key, current_status, status in self._decide_statuses(record_key, record, resource):
                    if status != current_status:
                        has_nova_event = isinstance(record, records.Port) and nova_events.has_event(record, status)
                        changes[key] = StatusChange(key, status, self._revisions[key], has_nova_event)
            except Exception:
                LOG.exception("Cannot decide the status of %s %s", *record_key)
        return list(changes.values())

    def _decide_statuses(self, key: Key, record: Any, resource: JSON | None) -> Iterator[tuple[Key, str, str]]:
        """Yields the current and the new status of record, and of a router's ports."""
        is_rejected = key in self._rejections and self._rejections[key].is_persistent
        is_written = resource is not None and not find_difference(key, record, resource, self._deployment.owner_labels)
        match record:
            case records.Port():
                if record.device_owner in translation.ROUTING_DEVICE_OWNERS or status_rules.is_bound_by_other_driver(record):
                    return
                # The report must refer to the port as Neutron has it.
                report = self._reports.get(key)
                is_current = report and resource and is_written and int(resource["version"]) == report.port_version
                reported_status = report.status if report and is_current else None
                yield key, record.status, status_rules.decide_port_status(record, reported_status, is_rejected=is_rejected)
            case records.FloatingIP():
                status = status_rules.decide_floating_ip_status(record, is_written=is_written, is_rejected=is_rejected)
                yield key, record.status, status
            case records.Network() | records.Router():
                yield key, record.status, status_rules.ERROR if is_rejected else status_rules.ACTIVE
        if isinstance(record, records.Router):
            for interface in record.interfaces:
                status = status_rules.decide_interface_status(record, interface, is_written=is_written)
                yield Key(kinds.PORT, interface.port_id), interface.status, status
            if gateway := record.gateway:
                status = status_rules.decide_gateway_status(record, gateway, is_written=is_written)
                yield Key(kinds.PORT, gateway.port_id), gateway.status, status
