"""Sends Nova the events of the queued ports.

Neutron's own notifier keeps its events in memory, so it loses them with its process, or if Nova is unreachable for a second.
"""

import itertools
from http import HTTPStatus
from typing import Any

from keystoneauth1 import exceptions as keystone_exceptions
from neutron.notifiers import nova
from neutron_lib import constants
from novaclient import exceptions as nova_exceptions
from oslo_config import cfg
from oslo_log import log
from oslo_utils import uuidutils

from holdfast_neutron import change_queue, reader, records
from holdfast_neutron.client import JSON, UnavailableError
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.status_rules import ACTIVE, DOWN, ERROR

LOG = log.getLogger(__name__)
BATCH_SIZE = 100
# Unless [nova] timeout is set.
TIMEOUT_SECONDS = 15
PORT_ROWS = reader.select_columns(reader.ports, "id device_id status").where(reader.ports.c.id.in_(reader.IDS))
EVENTS = {
    ACTIVE: {"name": nova.VIF_PLUGGED, "status": "completed"},
    ERROR: {"name": nova.VIF_PLUGGED, "status": "failed"},
    DOWN: {"name": nova.VIF_UNPLUGGED, "status": "completed"},
}
# Like those from 500, these statuses say nothing about the event.
RETRIED_HTTP_STATUSES = frozenset({HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN, HTTPStatus.TOO_MANY_REQUESTS})


def has_event(port: records.Port, status: str) -> bool:
    """Returns whether Neutron's notifier would report the change of port to status."""
    is_reported = port.status in (DOWN, constants.PORT_STATUS_BUILD) if status != DOWN else port.status == ACTIVE
    is_instance = port.device_owner.startswith(constants.DEVICE_OWNER_COMPUTE_PREFIX)
    return bool(is_reported and is_instance and cfg.CONF.notify_nova_on_port_status_changes)


class EventSender:
    """After a failure it halves the batch and moves one half to the end of the queue, so that no event blocks the others."""

    def __init__(self, deployment: Deployment) -> None:
        # A term may end at its first failure, so it starts with one event.
        self._deployment, self._batch_size = deployment, 1

    def send_events(self) -> bool:
        """Returns whether there was work. An event is that of the port's current status, so a delayed one is never outdated."""
        with self._deployment.open_snapshot() as connection:
            queued = change_queue.read_keys(connection, change_queue.NOVA, self._batch_size)
            rows = reader.fetch_rows(connection, PORT_ROWS, {key.id for key in queued.values()})
        if not queued:
            return False
        events = [
            {"server_uuid": device_id, "tag": port_id, **EVENTS[status]}
            for port_id, device_id, status in rows
            if status in EVENTS and uuidutils.is_uuid_like(device_id)
        ]
        try:
            if events:
                post_events(events)
        except Exception:
            self._batch_size = max(len(queued) // 2, 1)
            postponed = dict(itertools.islice(queued.items(), self._batch_size))
            with self._deployment.open_transaction() as connection:
                change_queue.add_keys(connection, change_queue.NOVA, postponed.values())
                change_queue.delete_rows(connection, postponed)
            raise
        self._batch_size = min(2 * self._batch_size, BATCH_SIZE)
        with self._deployment.connect_without_transaction() as connection:
            change_queue.delete_rows(connection, queued)
        return True


def create_nova_client() -> Any:
    """The notifier's public send_events hides every error of Nova."""
    notifier = nova.Notifier.get_instance()
    notifier.session.timeout = notifier.session.timeout or TIMEOUT_SECONDS
    client = notifier._get_nova_client()
    # The queue repeats a request, with other events.
    client.client.connect_retries = 0
    return client


def post_events(events: list[JSON]) -> None:
    """Raises UnavailableError unless Nova has accepted or rejected each of events by itself."""
    try:
        results = create_nova_client().server_external_events.create(events)
    except keystone_exceptions.ClientException as error:
        raise UnavailableError(f"Nova: {error}") from error
    except nova_exceptions.NotFound:
        LOG.debug("Nova has none of the instances of %s", events)
    except nova_exceptions.ClientException as error:
        if len(events) > 1 or error.code in RETRIED_HTTP_STATUSES or error.code >= HTTPStatus.INTERNAL_SERVER_ERROR:
            raise UnavailableError(f"Nova: {error}") from error
        LOG.error("Nova has rejected the events %s: %s", events, error)
    else:
        if failed_results := [result for result in results if result.get("code") != HTTPStatus.OK]:
            LOG.warning("Nova has rejected the events %s", failed_results)
