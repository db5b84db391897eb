"""The errors that callers of Neutron's API receive."""

from neutron_lib import exceptions


class UnsupportedError(exceptions.BadRequest):
    """Neutron accepts the state, but Holdfast cannot enforce it. The HTTP status is 400."""

    message = "Holdfast does not support %(feature)s: %(detail)s."

    def __init__(self, feature: str, detail: str) -> None:
        super().__init__(feature=feature, detail=detail)


class PrefixConflictError(exceptions.Conflict):
    """The HTTP status is 409."""

    message = (
        "Router %(router_id)s cannot route %(prefix)s to the external network %(network_id)s without source NAT, "
        "because that prefix overlaps %(detail)s."
    )

    def __init__(self, router_id: str, prefix: object, network_id: str, detail: str) -> None:
        super().__init__(router_id=router_id, prefix=prefix, network_id=network_id, detail=detail)


class OutageError(exceptions.ServiceUnavailable):
    """The HTTP status is 503."""

    message = "Holdfast accepts no writes, so this change of security rules cannot be enforced and was not saved. Retry later."


class ConcurrentChangeError(exceptions.Conflict):
    """The HTTP status is 409."""

    message = "Concurrent requests keep changing a router, network or floating IP on which this change depends. Retry later."
