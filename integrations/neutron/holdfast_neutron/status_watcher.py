"""Follows the status of the ports in Holdfast, and queues those whose status in Neutron differs.

A Get with include_status waits for a switch that has not reported, so one dead hypervisor would delay the ports of all.
"""

from collections.abc import Iterator

from holdfast_neutron import change_queue, kinds, reader, status_rules
from holdfast_neutron.client import JSON
from holdfast_neutron.deployment import Deployment
from holdfast_neutron.spelling import is_storable

PORT_STATUS_ROWS = reader.select_columns(reader.ports, "id status").where(reader.ports.c.id.in_(reader.IDS))


class StatusWatcher:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._messages: Iterator[list[JSON]] | None = None
        # By port ID. It is empty while no watch is open.
        self.reports: dict[str, status_rules.PortReport] = {}

    def receive_statuses(self) -> bool:
        """Handles one message. After an exception a new watch starts with the status of every port, so no change is lost."""
        try:
            self._messages = self._messages or self._deployment.client.watch_port_statuses(self._deployment.owner_labels)
            statuses = next(self._messages)
            for status in statuses:
                if report := status_rules.convert_port_status(status):
                    self.reports[status["id"]] = report
                else:
                    self.reports.pop(status["id"], None)
            self._queue_outdated_ports(
                {status["id"] for status in statuses if status["id"] in self.reports and is_storable(status["id"])}
            )
        except Exception:
            self._messages = None
            self.reports.clear()
            raise
        return True

    def _queue_outdated_ports(self, port_ids: set[str]) -> None:
        if port_ids:
            with self._deployment.connect_without_transaction() as connection:
                rows = reader.fetch_rows(connection, PORT_STATUS_ROWS, port_ids)
                outdated_ids = (
                    port_id for port_id, status in rows if port_id in port_ids and status != self.reports[port_id].status
                )
                change_queue.add_keys(connection, change_queue.STATUS, kinds.create_keys(kinds.PORT, outdated_ids))
