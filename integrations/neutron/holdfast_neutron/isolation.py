"""Keeps the exception that one resource causes from failing the batch that contains it."""

from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple, TypeVar

from oslo_db import exception as db_exception
from oslo_log import log
from sqlalchemy import exc as sqlalchemy_exceptions

from holdfast_neutron.client import UnavailableError

LOG = log.getLogger(__name__)
Value = TypeVar("Value")
# The database or Holdfast has failed, whatever the batch contains.
SHARED_ERRORS = (UnavailableError, db_exception.DBError, sqlalchemy_exceptions.SQLAlchemyError)


class ReadFailure(NamedTuple):
    """Stands for a record or resource that may exist, but cannot be read."""

    message: str


def read_isolated(
    read_values: Callable[[Collection[str]], Mapping[str, Value]], ids: Collection[str]
) -> dict[str, Value | ReadFailure]:
    """Returns read_values(ids), with a ReadFailure for each ID that makes it raise."""
    try:
        return dict(read_values(ids))
    except Exception as error:
        if not ids or (isinstance(error, SHARED_ERRORS) and not isinstance(error, db_exception.DBDataError)):
            raise
        if len(ids) == 1:
            LOG.debug("Cannot read %s", ids, exc_info=True)
            return dict.fromkeys(ids, ReadFailure(f"cannot be read: {type(error).__name__}: {error}"))
    sorted_ids, middle = sorted(ids), len(ids) // 2
    return read_isolated(read_values, sorted_ids[:middle]) | read_isolated(read_values, sorted_ids[middle:])
