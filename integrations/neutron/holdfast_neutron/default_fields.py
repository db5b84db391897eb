"""Accepts the default values of fields whose extensions are hidden, because Terraform and the SDKs send them unasked."""

import functools
from typing import Any

from neutron_lib.api import attributes, converters

from holdfast_neutron.errors import UnsupportedError


def require_empty_list(field_name: str, value: Any) -> list[Any]:
    if value not in (None, []):
        raise UnsupportedError(field_name, f"it is {value!r}, expected an empty list")
    return []


def define_empty_list(field_name: str, *, allow_put: bool) -> dict[str, Any]:
    convert_value = functools.partial(require_empty_list, field_name)
    return {
        field_name: {"allow_post": True, "allow_put": allow_put, "default": [], "convert_to": convert_value, "is_visible": False}
    }


def register_fields() -> None:
    """Call it before Neutron loads the API extensions, which add their fields to the same maps."""
    # The translation rejects a stateless group.
    stateful = {
        "allow_post": True,
        "allow_put": True,
        "default": True,
        "convert_to": converters.convert_to_boolean,
        "is_visible": True,
    }
    for collection, fields in {
        "security_groups": {"stateful": stateful},
        "ports": define_empty_list("extra_dhcp_opts", allow_put=True),
        "networks": define_empty_list("availability_zone_hints", allow_put=False),
        "routers": define_empty_list("availability_zone_hints", allow_put=False),
    }.items():
        attributes.RESOURCES.setdefault(collection, {}).update(fields)
