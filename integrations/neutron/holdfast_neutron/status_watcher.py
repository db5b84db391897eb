"""Follows the status of the ports in Holdfast, and queues those whose status in Neutron differs.

A Get with include_status waits for a switch that has not reported, so one dead hypervisor would delay the ports of all.
"""

from collections.abc import Callable

from holdfast_neutron import change_queue, kinds, reader, status_rules, tables
from holdfast_neutron.deployment import Deployment

PORT_STATUS_ROWS = reader.select_columns(reader.ports, "id status").where(reader.ports.c.id.in_(reader.IDS))


class StatusWatcher:
    def __init__(self, deployment: Deployment, should_continue: Callable[[], bool]) -> None:
        self._deployment, self._should_continue = deployment, should_continue
        # By port ID. It is empty while no watch is open.
        self.reports: dict[str, status_rules.PortReport] = {}

    def watch_ports(self) -> None:
        """Each call starts with the status of every port, so no change between two calls is lost."""
        try:
            for statuses in self._deployment.client.watch_port_statuses(self._deployment.owner_labels):
                if not self._should_continue():
                    return
                for status in statuses:
                    if report := status_rules.convert_port_status(status):
                        self.reports[status["id"]] = report
                    else:
                        self.reports.pop(status["id"], None)
                self._queue_outdated_ports({status["id"] for status in statuses if status["id"] in self.reports})
        finally:
            self.reports.clear()

    def _queue_outdated_ports(self, port_ids: set[str]) -> None:
        if port_ids:
            with tables.connect_without_transaction(self._deployment.engine) as connection:
                rows = reader.fetch_rows(connection, PORT_STATUS_ROWS, port_ids)
                outdated_ids = (port_id for port_id, status in rows if status != self.reports[port_id].status)
                change_queue.add_keys(connection, change_queue.STATUS, kinds.create_keys(kinds.PORT, outdated_ids))
