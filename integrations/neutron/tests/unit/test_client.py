from unittest import mock

import pytest

from holdfast_neutron import client
from holdfast_neutron.client import JSON, Client, UnavailableError


def create_client(monkeypatch: pytest.MonkeyPatch, retry_seconds: float, failure_count: int) -> tuple[Client, list[JSON]]:
    """Returns a client of three controllers in virtual time, whose first failure_count calls fail, and its requests."""
    requests: list[JSON] = []

    def record_call(_client: Client, _method: str, request: JSON, _timeout_seconds: float) -> JSON:
        requests.append(dict(request))
        if len(requests) <= failure_count:
            raise UnavailableError(f"failure {len(requests)}")
        return {"version": "7", "agents": []}

    monkeypatch.setattr(client, "ssl", mock.Mock())
    monkeypatch.setattr(client, "time", mock.Mock(monotonic=lambda: len(requests)))
    monkeypatch.setattr(Client, "_call", record_call)
    return Client(["https://127.0.0.1:1"] * 3, "ca.crt", "test.crt", "test.key", retry_seconds), requests


def test_without_retry_seconds_a_write_has_one_attempt_and_a_read_one_for_each_controller(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    holdfast, _ = create_client(monkeypatch, retry_seconds=0, failure_count=100)
    with pytest.raises(UnavailableError, match=r"^failure 1$"):
        holdfast.apply_operations([])
    with pytest.raises(UnavailableError, match=r"^failure 2; failure 3; failure 4$"):
        holdfast.list_agents()


def test_repeated_write_keeps_its_request_id(monkeypatch: pytest.MonkeyPatch) -> None:
    holdfast, requests = create_client(monkeypatch, retry_seconds=10, failure_count=5)
    assert [holdfast.apply_operations([]) for _ in range(2)] == [7, 7]
    assert [request["request_id"] == requests[0]["request_id"] for request in requests] == [True] * 6 + [False]


def test_retries_end_after_retry_seconds(monkeypatch: pytest.MonkeyPatch) -> None:
    holdfast, _ = create_client(monkeypatch, retry_seconds=10, failure_count=100)
    with pytest.raises(UnavailableError, match=r"^failure 8; failure 9; failure 10$"):
        holdfast.list_agents()
