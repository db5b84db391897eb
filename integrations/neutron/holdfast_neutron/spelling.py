"""Makes SQL and Python agree on which strings are equal.

The collation of Neutron's tables ignores letter case, accents and trailing spaces. A foreign key therefore accepts, and
stores, any such spelling of an ID, whereas Python and Holdfast compare exactly.
"""

import re
import unicodedata
from typing import Any

import sqlalchemy as sa

# MariaDB's character set utf8, which Neutron's connections use, has no surrogates and nothing above U+FFFF.
UNSTORABLE_CHARACTER = re.compile("[\ud800-\udfff\U00010000-\U0010ffff]")
MAX_MESSAGE_LENGTH = 2000


def normalize_id(text: str) -> str:
    """Returns the spelling of the row to which text refers. Neutron generates every ID as a UUID in lower case."""
    if not text.isascii():
        text = unicodedata.normalize("NFKD", text).encode("ascii", "ignore").decode()
    return text.lower().rstrip(" ")


class Reference(sa.TypeDecorator):
    """The type of a foreign key that is read in the spelling of the row to which it refers."""

    impl = sa.String
    cache_ok = True

    def process_result_value(self, value: str | None, _dialect: Any) -> str | None:
        return value and normalize_id(value)


def copy_tables(metadata: Any) -> Any:
    """Returns copies of metadata's tables by name, in which each foreign key that is a string is a Reference."""
    copies = sa.MetaData()
    for table in metadata.tables.values():
        table.to_metadata(copies)
    for table in copies.tables.values():
        for column in table.columns:
            if column.foreign_keys and isinstance(column.type, sa.String):
                column.type = Reference()
    return copies.tables


def cast_to_bytes(expression: Any) -> Any:
    """SQL compares the result exactly."""
    return sa.cast(expression, sa.LargeBinary)


def is_storable(text: str) -> bool:
    """A statement with any other parameter fails as a whole."""
    return not UNSTORABLE_CHARACTER.search(text)


def escape_message(text: str) -> str:
    """Returns a form of text that a column of the type TEXT always accepts."""
    return UNSTORABLE_CHARACTER.sub(lambda match: ascii(match[0])[1:-1], text[:MAX_MESSAGE_LENGTH])
