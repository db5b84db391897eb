"""Compares the translation of one Neutron record with Holdfast's resource."""

from typing import Any, NamedTuple

from holdfast_neutron.client import JSON
from holdfast_neutron.errors import UnsupportedError
from holdfast_neutron.isolation import ReadFailure
from holdfast_neutron.kinds import KINDS, SECURITY_GROUP, Key
from holdfast_neutron.translation import get_ip_version

OWNER_LABEL = "neutron"
# For these, 0 differs from an omitted field.
OPTIONAL_FIELDS = frozenset({"icmp_type", "icmp_code"})
ORDERED_FIELDS = frozenset({"dns_servers", "hypervisors"})
REFERENCE_FIELDS = frozenset({"network", "port", "security_group", "security_groups", "remote_group"})
KIND_RANKS = {kind: rank for rank, kind in enumerate(KINDS, start=1)}


class Difference(NamedTuple):
    key: Key
    description: str
    # The operation that removes the difference, or None if no write can.
    operation: JSON | None
    # The IDs that the resource refers to, before or after the operation.
    referenced_ids: frozenset[str] = frozenset()


def get_dependency_rank(difference: Difference) -> int:
    """Orders the puts of referenced kinds first, and then the deletions of referring kinds."""
    rank = KIND_RANKS[difference.key.kind]
    return rank if "put" in (difference.operation or {}) else 2 * len(KIND_RANKS) + 1 - rank


def normalize_fields(fields: JSON) -> JSON:
    """Omits the zero values, as Holdfast's responses do, and sorts the lists whose order means nothing."""
    result: JSON = {}
    for name, value in sorted(fields.items()):
        if isinstance(value, dict):
            result[name] = normalize_fields(value)
        elif isinstance(value, list) and value:
            elements = [normalize_fields(element) if isinstance(element, dict) else element for element in value]
            result[name] = elements if name in ORDERED_FIELDS else sorted(elements, key=str)
        elif value or name in OPTIONAL_FIELDS:
            result[name] = value
    return result


def collect_references(value: Any, field_name: str = "") -> frozenset[str]:
    if isinstance(value, dict):
        return frozenset().union(*(collect_references(element, name) for name, element in value.items()))
    if isinstance(value, list):
        return frozenset().union(*(collect_references(element, field_name) for element in value))
    return frozenset([value] if field_name in REFERENCE_FIELDS else [])


def is_owned(fields: JSON, owner_labels: dict[str, str]) -> bool:
    return bool(owner_labels.items() <= fields.get("labels", {}).items())


def find_difference(
    key: Key, record: Any | None, resource: JSON | ReadFailure | None, owner_labels: dict[str, str]
) -> Difference | None:
    """record is Neutron's, and resource is Holdfast's Resource message. None means that there is none.

    It raises no exception. Whatever prevents the comparison is a difference without an operation.
    """
    if isinstance(record, ReadFailure):
        return Difference(key, record.message, None)
    if isinstance(resource, ReadFailure):
        return Difference(key, resource.message, None)
    try:
        return compare_record(key, record, resource, owner_labels)
    except UnsupportedError as error:
        return Difference(key, str(error), None)
    except Exception as error:
        return Difference(key, f"cannot be translated: {type(error).__name__}: {error}", None)


def compare_record(key: Key, record: Any | None, resource: JSON | None, owner_labels: dict[str, str]) -> Difference | None:
    fields = None if record is None else KINDS[key.kind].translate_record(record)
    desired = None if fields is None else {"id": key.id, "labels": owner_labels, **fields}
    if resource is None:
        return (
            None
            if desired is None
            else Difference(
                key, "missing in Holdfast", {"put": {key.kind: desired}, "expected_version": 0}, collect_references(desired)
            )
        )
    actual = resource[key.kind]
    if actual == desired:
        return None
    if not is_owned(actual, owner_labels):
        label = f"{OWNER_LABEL}={owner_labels[OWNER_LABEL]}"
        return (
            None
            if desired is None
            else Difference(key, f"Holdfast has a resource with this ID, but without the label {label}", None)
        )
    # With expected_version, the check of the label above holds when the operation is applied.
    precondition = {"expected_version": resource["version"]}
    if desired is None:
        return Difference(key, "absent from Neutron", {"delete": key._asdict(), **precondition}, collect_references(actual))
    if key.kind == SECURITY_GROUP and actual.get("shared"):
        # Nothing queues a group when another project's last use of it ends, and the change would rewrite all its ports.
        desired["shared"] = True
    normal_desired, normal_actual = normalize_fields(desired), normalize_fields(actual)
    if normal_desired == normal_actual:
        return None
    names = sorted(name for name in {*normal_desired, *normal_actual} if normal_desired.get(name) != normal_actual.get(name))
    description = "; ".join(f"{name} is {normal_actual.get(name)!r}, expected {normal_desired.get(name)!r}" for name in names)
    if "ips" in desired:
        # DHCP offers a port's first IPv4 address, so adding an address must not move that one.
        offered = [ip for ip in actual.get("ips", []) if get_ip_version(ip) == 4][:1]
        desired["ips"] = sorted(desired["ips"], key=lambda ip: ip not in offered)
    return Difference(key, description, {"put": {key.kind: desired}, **precondition}, collect_references([actual, desired]))
