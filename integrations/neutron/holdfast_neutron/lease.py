"""Selects one process, among those of all Neutron servers, to do a job."""

import os
import socket
import time
import uuid
from collections.abc import Callable
from typing import NamedTuple

from sqlalchemy.engine import Connection, Engine

from holdfast_neutron import tables
from holdfast_neutron.spelling import escape_message

RENEWAL_INTERVAL_SECONDS = 1
DURATION_SECONDS = 5
# The holder's tasks have all succeeded, have not all run yet, have just failed, or have failed for so long that it yields.
WORKING, STARTING, FAILING, STALLED = "working", "starting", "failing", "stalled"


class LeaseLostError(Exception):
    """The term in which a task began has ended."""


class Holder(NamedTuple):
    """The words of a lease's variable. The previous release writes only the first three."""

    host: str = ""
    pid: str = ""
    nonce: str = ""
    # It changes with each acquisition.
    term_id: str = ""
    state: str = WORKING
    cause: str = ""


def parse_holder(value: str) -> Holder:
    return Holder(*value.split(maxsplit=len(Holder._fields) - 1))


class Lease:
    """The holder keeps changing a variable. Another process takes over when that stops, so no clocks must agree.

    A holder that makes no progress says so, and keeps the lease only until a process that can do better takes it.
    """

    def __init__(self, engine: Engine, name: str, get_time: Callable[[], float] = time.monotonic) -> None:
        self._engine, self.name, self._get_time = engine, name, get_time
        self._observed_value: str | None = None
        self._observed_at = 0.0
        # That of the last term of this process, which may have ended.
        self.term_id = str(uuid.uuid4())
        self.is_held = False

    def renew_or_acquire(self, state: str = WORKING, cause: str = "", can_take_over: Callable[[], bool] = lambda: True) -> None:
        """state and cause describe the current term. can_take_over is called only if another holder is STALLED."""
        with tables.connect_without_transaction(self._engine) as connection:
            value = tables.get_variable(connection, self.name)
            if value != self._observed_value:
                self._observed_value, self._observed_at = value, self._get_time()
            holder = parse_holder(value)
            if holder.term_id == self.term_id:
                self.is_held = self._replace_value(connection, value, state, cause)
                return
            self.is_held = False
            is_expired = not value or self._get_time() - self._observed_at >= DURATION_SECONDS
            if not is_expired:
                if not (holder.state == STALLED and can_take_over()):
                    return
                # The holder has renewed it during that call.
                value = tables.get_variable(connection, self.name)
                if parse_holder(value).state != STALLED:
                    return
            self.term_id = str(uuid.uuid4())
            self.is_held = self._replace_value(connection, value, STARTING, "")

    def release(self) -> None:
        term_id, self.term_id, self.is_held = self.term_id, str(uuid.uuid4()), False
        with tables.connect_without_transaction(self._engine) as connection:
            value = tables.get_variable(connection, self.name)
            if parse_holder(value).term_id == term_id:
                tables.replace_variable(connection, self.name, value, "")

    def _replace_value(self, connection: Connection, value: str, state: str, cause: str) -> bool:
        holder = Holder(socket.gethostname(), str(os.getpid()), str(uuid.uuid4()), self.term_id, state, escape_message(cause))
        return tables.replace_variable(connection, self.name, value, " ".join(holder).rstrip())
