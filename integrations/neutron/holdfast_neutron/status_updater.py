"""Brings the status of the queued resources up to date."""

import threading
from collections.abc import Mapping
from typing import Any

from neutron.db import models_v2
from neutron.objects import network as network_objects
from neutron.objects import router as router_objects
from neutron_lib import context as neutron_context
from neutron_lib import exceptions
from neutron_lib.db import api as db_api
from neutron_lib.plugins import directory
from oslo_log import log
from sqlalchemy.engine import Connection

from holdfast_neutron import change_queue, kinds, reader, records, rejections, status_rules, tables, translation
from holdfast_neutron.client import UnavailableError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.difference import find_difference
from holdfast_neutron.kinds import Key

LOG = log.getLogger(__name__)
BATCH_SIZE = 50
OBJECT_CLASSES = {
    kinds.NETWORK: network_objects.Network,
    kinds.ROUTER: router_objects.Router,
    kinds.FLOATING_IP: router_objects.FloatingIP,
}
# A floating IP's status depends on the resources of these kinds.
FLOATING_IP_SOURCES = (
    (reader.FLOATING_IPS_OF_PORTS, kinds.PORT),
    (reader.FLOATING_IPS_OF_PAIRS, kinds.PORT),
    (reader.FLOATING_IPS_OF_ROUTERS, kinds.ROUTER),
)


class BindingChangedError(Exception):
    """The port's binding changed after its status was decided. That change has queued the port again."""


class StatusUpdater:
    def __init__(self, deployment: Deployment, reports: Mapping[str, status_rules.PortReport]) -> None:
        self._deployment, self._reports = deployment, reports
        # Its attribute port is the record whose status this thread is writing.
        self._update_in_progress = threading.local()
        db_api.sqla_listen(models_v2.Port, "before_update", self._check_binding)

    def update_batch(self) -> bool:
        """Returns whether there was work. After an exception, the work is still queued."""
        with tables.open_snapshot(self._deployment.engine) as connection:
            queued = change_queue.read_keys(connection, change_queue.STATUS, BATCH_SIZE)
            if not queued:
                return False
            ids = kinds.group_ids(queued.values())
            keys = set(queued.values())
            keys |= kinds.create_keys(kinds.ROUTER, reader.fetch_ids(connection, reader.ROUTERS_OF_PORTS, ids[kinds.PORT]))
            for statement, kind in FLOATING_IP_SOURCES:
                keys |= kinds.create_keys(kinds.FLOATING_IP, reader.fetch_ids(connection, statement, ids[kind]))
            loaded = kinds.load_records(connection, keys)
            rejected_keys = {
                key for key, rejection in rejections.read_rejections(connection, keys).items() if rejection.is_persistent
            }
        failed_keys = []
        for key, record in loaded.items():
            try:
                self._update_resource(key, record, is_rejected=key in rejected_keys)
            except (BindingChangedError, exceptions.NotFound) as error:
                LOG.debug("Skipped the status of %s %s: %r", key.kind, key.id, error)
            except UnavailableError:
                raise
            except Exception:
                LOG.exception("Cannot update the status of %s %s, and will retry", key.kind, key.id)
                failed_keys.append(key)
        with tables.connect_without_transaction(self._deployment.engine) as connection:
            change_queue.add_keys(connection, change_queue.STATUS, failed_keys)
            change_queue.delete_rows(connection, queued)
        return not failed_keys

    def _update_resource(self, key: Key, record: Any, *, is_rejected: bool) -> None:
        match record:
            case records.Port():
                self._update_port(key, record, is_rejected=is_rejected)
            case records.FloatingIP():
                is_written = not self._deployment.fetch_differences([key], {key: record})
                status = status_rules.decide_floating_ip_status(record, is_written=is_written, is_rejected=is_rejected)
                self._set_object_status(key, record.status, status)
            case records.Network() | records.Router():
                self._set_object_status(key, record.status, status_rules.ERROR if is_rejected else status_rules.ACTIVE)
                if isinstance(record, records.Router) and (record.interfaces or record.gateway):
                    self._update_interfaces(key, record)

    def _update_port(self, key: Key, port: records.Port, *, is_rejected: bool) -> None:
        if port.device_owner in translation.ROUTING_DEVICE_OWNERS or status_rules.is_bound_by_other_driver(port):
            return
        status = status_rules.decide_port_status(port, self._find_status_change(key, port), is_rejected=is_rejected)
        self._update_in_progress.port = port
        try:
            self._set_port_status(port.id, port.status, status)
        finally:
            self._update_in_progress.port = None

    def _find_status_change(self, key: Key, port: records.Port) -> str | None:
        """Returns the reported status if it is a new one, and refers to the port as Neutron has it."""
        report = self._reports.get(port.id)
        if report is None or report.status == port.status:
            return None
        resource = self._deployment.client.get_resource(*key)
        is_current = resource is not None and int(resource["version"]) == report.port_version
        return report.status if is_current and not find_difference(key, port, resource, self._deployment.owner_labels) else None

    def _update_interfaces(self, key: Key, router: records.Router) -> None:
        is_written = not self._deployment.fetch_differences([key], {key: router})
        for interface in router.interfaces:
            status = status_rules.decide_interface_status(router, interface, is_written=is_written)
            self._set_port_status(interface.port_id, interface.status, status)
        if gateway := router.gateway:
            status = status_rules.decide_gateway_status(router, gateway, is_written=is_written)
            self._set_port_status(gateway.port_id, gateway.status, status)

    def _check_binding(self, _mapper: Any, connection: Connection, row: Any) -> None:
        """Runs before the UPDATE, and so before Neutron queues Nova's event, which a rollback would not cancel."""
        port = getattr(self._update_in_progress, "port", None)
        if port and port.id == row.id:
            binding = reader.load_bindings(connection, [port.id], for_update=True).get(port.id, records.Binding())
            if binding != port.binding:
                raise BindingChangedError

    @staticmethod
    def _set_port_status(port_id: str, current_status: str, status: str) -> None:
        if status != current_status:
            directory.get_plugin().update_port_status(neutron_context.get_admin_context(), port_id, status)

    @staticmethod
    def _set_object_status(key: Key, current_status: str, status: str) -> None:
        if status != current_status:
            OBJECT_CLASSES[key.kind].update_object(neutron_context.get_admin_context(), {"status": status}, id=key.id)
