"""Queues the ports whose status in Holdfast differs from that in Neutron."""

from collections.abc import Callable

from holdfast_neutron import change_queue, kinds, reader, status_rules
from holdfast_neutron.deployment import Deployment

PORT_STATUS_ROWS = reader.select_columns(reader.ports, "id status").where(reader.ports.c.id.in_(reader.IDS))


def watch_ports(deployment: Deployment, should_continue: Callable[[], bool]) -> None:
    """Each call starts with the status of every port, so no change between two calls is lost."""
    for statuses in deployment.client.watch_port_statuses(deployment.owner_labels):
        if not should_continue():
            return
        expected = {status["id"]: converted for status in statuses if (converted := status_rules.convert_port_state(status))}
        if expected:
            with deployment.engine.begin() as connection:
                rows = reader.fetch_rows(connection, PORT_STATUS_ROWS, expected)
                outdated_ids = (port_id for port_id, status in rows if status != expected[port_id])
                change_queue.add_keys(connection, change_queue.STATUS, kinds.create_keys(kinds.PORT, outdated_ids))
