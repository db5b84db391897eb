"""Sends Nova the events of the queued ports.

Neutron's own notifier keeps its events in memory, so it loses them with its process, or if Nova is unreachable for a second.
"""

from http import HTTPStatus

from keystoneauth1 import exceptions as keystone_exceptions
from neutron.notifiers import nova
from neutron_lib import constants
from novaclient import exceptions as nova_exceptions
from oslo_config import cfg
from oslo_log import log
from oslo_utils import uuidutils
from sqlalchemy.engine import Engine

from holdfast_neutron import change_queue, reader, records, tables
from holdfast_neutron.client import JSON, UnavailableError
from holdfast_neutron.status_rules import ACTIVE, DOWN, ERROR

LOG = log.getLogger(__name__)
BATCH_SIZE = 100
PORT_ROWS = reader.select_columns(reader.ports, "id device_id status").where(reader.ports.c.id.in_(reader.IDS))
EVENTS = {
    ACTIVE: {"name": nova.VIF_PLUGGED, "status": "completed"},
    ERROR: {"name": nova.VIF_PLUGGED, "status": "failed"},
    DOWN: {"name": nova.VIF_UNPLUGGED, "status": "completed"},
}
# Any other status may be due to one event, whose retries would block all later ones.
RETRIED_HTTP_STATUSES = frozenset({HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT})


def has_event(port: records.Port, status: str) -> bool:
    """Returns whether Neutron's notifier would report the change of port to status."""
    is_reported = port.status in (DOWN, constants.PORT_STATUS_BUILD) if status != DOWN else port.status == ACTIVE
    is_instance = port.device_owner.startswith(constants.DEVICE_OWNER_COMPUTE_PREFIX)
    return bool(is_reported and is_instance and cfg.CONF.notify_nova_on_port_status_changes)


def send_batch(engine: Engine) -> bool:
    """Returns whether there was work. An event is that of the port's current status, so a delayed one is never outdated."""
    with tables.open_snapshot(engine) as connection:
        queued = change_queue.read_keys(connection, change_queue.NOVA, BATCH_SIZE)
        rows = reader.fetch_rows(connection, PORT_ROWS, {key.id for key in queued.values()})
    if not queued:
        return False
    events = [
        {"server_uuid": device_id, "tag": port_id, **EVENTS[status]}
        for port_id, device_id, status in rows
        if status in EVENTS and uuidutils.is_uuid_like(device_id)
    ]
    if events:
        post_events(events)
    with tables.connect_without_transaction(engine) as connection:
        change_queue.delete_rows(connection, queued)
    return True


def post_events(events: list[JSON]) -> None:
    try:
        # The notifier's public send_events hides every error of Nova.
        results = nova.Notifier.get_instance()._get_nova_client().server_external_events.create(events)
    except keystone_exceptions.ClientException as error:
        raise UnavailableError(f"Nova: {error}") from error
    except nova_exceptions.NotFound:
        LOG.debug("Nova has none of the instances of %s", events)
    except nova_exceptions.ClientException as error:
        if error.code in RETRIED_HTTP_STATUSES:
            raise UnavailableError(f"Nova: {error}") from error
        LOG.error("Nova has rejected the events %s: %s", events, error)
    else:
        if failed_results := [result for result in results if result.get("code") != HTTPStatus.OK]:
            LOG.warning("Nova has rejected the events %s", failed_results)
