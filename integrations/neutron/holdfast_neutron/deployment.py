"""One Neutron database and the Holdfast cluster that serves it."""

import contextlib
import dataclasses
import functools
from collections.abc import Collection, Iterator, Mapping
from typing import Any

from sqlalchemy.engine import Connection, Engine

from holdfast_neutron import guard, lease, tables
from holdfast_neutron.client import JSON, Client
from holdfast_neutron.difference import OWNER_LABEL, Difference, find_difference
from holdfast_neutron.isolation import ReadFailure, read_isolated
from holdfast_neutron.kinds import SECURITY_GROUP, Key, group_ids


@dataclasses.dataclass(frozen=True)
class Deployment:
    """Use the database only through its methods, each of which first checks the markers, the ID and the lease."""

    engine: Engine
    client: Client
    # It is stored in the database, so another or an empty database owns none of this one's resources.
    id: str
    # Empty for work that needs no lease.
    lease_name: str = ""
    term_id: str = ""

    @property
    def owner_labels(self) -> dict[str, str]:
        return {OWNER_LABEL: self.id}

    @property
    def fence_id(self) -> str:
        return f"neutron-{self.id}-fence"

    def fetch_fence(self) -> JSON | None:
        return self.client.get_resource(SECURITY_GROUP, self.fence_id)

    def bind_lease(self, held_lease: lease.Lease) -> "Deployment":
        """The result's transactions fail once the current term of held_lease has ended."""
        return dataclasses.replace(self, lease_name=held_lease.name, term_id=held_lease.term_id)

    def open_transaction(self) -> contextlib.AbstractContextManager[Connection]:
        return self._check_connection(self.engine.begin())

    def open_snapshot(self) -> contextlib.AbstractContextManager[Connection]:
        return self._check_connection(tables.open_snapshot(self.engine))

    def connect_without_transaction(self) -> contextlib.AbstractContextManager[Connection]:
        return self._check_connection(tables.connect_without_transaction(self.engine))

    @contextlib.contextmanager
    def _check_connection(self, manager: contextlib.AbstractContextManager[Connection]) -> Iterator[Connection]:
        with manager as connection:
            if lease.parse_holder(guard.check_database(connection, self.id, self.lease_name)).term_id != self.term_id:
                raise lease.LeaseLostError(f"this process no longer holds {self.lease_name}")
            yield connection

    def fetch_resources(self, keys: Collection[Key]) -> dict[Key, JSON | ReadFailure]:
        return {
            Key(kind, resource_id): resource
            for kind, ids in group_ids(keys).items()
            for resource_id, resource in read_isolated(functools.partial(self.client.get_resources, kind), ids).items()
        }

    def fetch_differences(self, keys: Collection[Key], records: Mapping[Key, Any]) -> list[Difference]:
        """Compares records, which lacks the keys that Neutron has deleted, with Holdfast's current resources."""
        resources = self.fetch_resources(keys)
        differences = (find_difference(key, records.get(key), resources.get(key), self.owner_labels) for key in keys)
        return [difference for difference in differences if difference]


def read_deployment(engine: Engine, client: Client) -> Deployment:
    """Returns the deployment that the database has now. Raises IncompleteDatabaseError."""
    with engine.begin() as connection:
        deployment_id = tables.get_variable(connection, tables.DEPLOYMENT_ID)
        guard.check_database(connection, deployment_id)
    return Deployment(engine, client, deployment_id)
