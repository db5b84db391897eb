"""One Neutron database and the Holdfast cluster that serves it."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any

from sqlalchemy.engine import Engine

from holdfast_neutron import config, tables
from holdfast_neutron.client import JSON, Client
from holdfast_neutron.difference import OWNER_LABEL, Difference, find_difference
from holdfast_neutron.kinds import Key, group_ids


@dataclass(frozen=True)
class Deployment:
    engine: Engine
    client: Client
    # It is stored in the database, so another or an empty database owns none of this one's resources.
    id: str

    @property
    def owner_labels(self) -> dict[str, str]:
        return {OWNER_LABEL: self.id}

    def fetch_resources(self, keys: Collection[Key]) -> dict[Key, JSON]:
        return {
            Key(kind, resource_id): resource
            for kind, ids in group_ids(keys).items()
            for resource_id, resource in self.client.get_resources(kind, ids).items()
        }

    def fetch_differences(self, keys: Collection[Key], records: Mapping[Key, Any]) -> list[Difference]:
        """Compares records, which lacks the keys that Neutron has deleted, with Holdfast's current resources."""
        resources = self.fetch_resources(keys)
        differences = (find_difference(key, records.get(key), resources.get(key), self.owner_labels) for key in keys)
        return [difference for difference in differences if difference]


def open_deployment(retry_seconds: float = 0) -> Deployment:
    client, engine = config.create_client(retry_seconds), tables.get_engine()
    with engine.begin() as connection:
        return Deployment(engine, client, tables.get_variable(connection, tables.DEPLOYMENT_ID))
