"""Selects one process, among those of all Neutron servers, to do a job.

Two processes can briefly both hold a lease. That repeats work, and corrupts nothing.
"""

import os
import socket
import time
import uuid
from collections.abc import Callable

from sqlalchemy.engine import Engine

from holdfast_neutron import tables

RENEWAL_INTERVAL_SECONDS = 1
DURATION_SECONDS = 5


class Lease:
    """The holder keeps changing a variable. Another process takes over when that stops, so no clocks must agree."""

    def __init__(self, engine: Engine, name: str, get_time: Callable[[], float] = time.monotonic) -> None:
        self._engine, self._name, self._get_time = engine, name, get_time
        self._observed_value: str | None = None
        self._written_value: str | None = None
        self._observed_at = 0.0
        self.is_held = False

    def renew_or_acquire(self) -> None:
        with tables.connect_without_transaction(self._engine) as connection:
            value = tables.get_variable(connection, self._name)
            if value != self._observed_value:
                self._observed_value, self._observed_at = value, self._get_time()
            is_available = value in ("", self._written_value) or self._get_time() - self._observed_at >= DURATION_SECONDS
            new_value = f"{socket.gethostname()} {os.getpid()} {uuid.uuid4()}"
            self.is_held = is_available and tables.replace_variable(connection, self._name, value, new_value)
        if self.is_held:
            self._written_value = new_value

    def release(self) -> None:
        self.is_held = False
        if self._written_value:
            with tables.connect_without_transaction(self._engine) as connection:
                tables.replace_variable(connection, self._name, self._written_value, "")
