"""The errors that callers of Neutron's API receive."""

from neutron_lib import exceptions


class UnsupportedError(exceptions.BadRequest):
    """Neutron accepts the state, but Holdfast cannot enforce it. The HTTP status is 400."""

    message = "Holdfast does not support %(feature)s: %(detail)s."

    def __init__(self, feature: str, detail: str) -> None:
        super().__init__(feature=feature, detail=detail)


class OutageError(exceptions.ServiceUnavailable):
    """The HTTP status is 503."""

    message = "Holdfast accepts no writes, so this change of security rules cannot be enforced and was not saved. Retry later."


class ConcurrentChangeError(exceptions.Conflict):
    """The HTTP status is 409."""

    message = "Concurrent requests keep changing a router, network or floating IP on which this change depends. Retry later."
