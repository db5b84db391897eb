from collections.abc import Collection
from unittest import mock

import pytest
from oslo_db import exception as db_exception

from holdfast_neutron.client import UnavailableError
from holdfast_neutron.difference import Difference, find_difference
from holdfast_neutron.isolation import ReadFailure, read_isolated
from holdfast_neutron.kinds import PORT, Key
from holdfast_neutron.spelling import escape_message, is_storable
from holdfast_neutron.synchronizer import split_differences

LABELS = {"neutron": "deployment"}


def test_exception_stays_with_its_id() -> None:
    def read_values(ids: Collection[str]) -> dict[str, int]:
        return {text: int(text) for text in ids if text != "0"}

    values = read_isolated(read_values, ["0", "1", "x", "2", "3"])
    assert isinstance(values.pop("x"), ReadFailure)
    assert values == {"1": 1, "2": 2, "3": 3}


@pytest.mark.parametrize(
    "error", [UnavailableError(), db_exception.DBConnectionError(), db_exception.DBNonExistentTable("ports")]
)
def test_failure_of_a_server_is_no_failure_of_an_id(error: Exception) -> None:
    with pytest.raises(type(error)):
        read_isolated(mock.Mock(side_effect=error), ["1", "2"])


@pytest.mark.parametrize("record", [ReadFailure("cannot be read"), object()])
def test_unusable_record_neither_raises_nor_deletes(record: object) -> None:
    resource = {PORT: {"id": "port", "labels": LABELS}, "version": "7"}
    difference = find_difference(Key(PORT, "port"), record, resource, LABELS)
    assert (difference.operation, difference.description.startswith("cannot be")) == (None, True)


def test_any_message_can_be_stored() -> None:
    assert is_storable(escape_message("\U0001f310 \ud800 é"))
    assert len(escape_message("\U0001f310" * 100_000).encode()) < 2**16


@pytest.mark.parametrize(
    ("references", "expected"),
    [
        ({"network": [], "rule": ["group"], "port": ["network"]}, [["network", "port"], ["rule"]]),
        ({"port-1": ["network"], "rule": ["group"], "port-2": ["network"]}, [["port-1", "port-2"], ["rule"]]),
        ({"port": [], "router": ["external"], "address": ["external", "port"]}, [["port", "address"], ["router"]]),
        ({"network": [], "port": ["network"]}, [["network"], ["port"]]),
    ],
)
def test_split_keeps_dependent_operations_together(references: dict[str, list[str]], expected: list[list[str]]) -> None:
    differences = [Difference(Key(PORT, name), "", {}, frozenset(ids)) for name, ids in references.items()]
    assert [[difference.key.id for difference in part] for part in split_differences(differences)] == expected
