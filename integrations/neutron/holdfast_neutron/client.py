"""A client of Holdfast's JSON API."""

import json
import ssl
import time
import uuid
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import urllib3

JSON = dict[str, Any]

CONNECT_TIMEOUT_SECONDS = 1
GET_TIMEOUT_SECONDS = 3
# Above the 5 s for which a controller queues a write or a listing.
CALL_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1
PAGE_SIZE = 5000
MAX_BATCH_GET_IDS = 1000
HEADERS = {"Content-Type": "application/json"}
# With these codes, the same request fails on every controller and has no effect.
REJECTION_CODES = frozenset({"invalid_argument", "failed_precondition", "resource_exhausted", "not_found"})


class UnavailableError(Exception):
    """The call may succeed later. The outcome of a write is unknown."""


class RejectedError(Exception):
    """Holdfast rejected the content of the request."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Client:
    """Calls one controller until it fails, and then the next. Threads may share it."""

    def __init__(
        self, endpoints: Sequence[str], ca_file: str, certificate_file: str, key_file: str, retry_seconds: float = 0
    ) -> None:
        """Raises OSError if a file does not load. Each new connection reads them again, so a renewal needs no restart.

        A call is repeated for retry_seconds before it raises UnavailableError. With 0, a read tries each controller once,
        and a write tries only one.
        """
        ssl.create_default_context(cafile=ca_file).load_cert_chain(certificate_file, key_file)
        options = {"ca_certs": ca_file, "cert_file": certificate_file, "key_file": key_file, "maxsize": 4, "retries": False}
        self._pools = [urllib3.connection_from_url(url, **options) for url in endpoints]
        self._current_index, self._retry_seconds = 0, retry_seconds

    def get_resource(self, kind: str, resource_id: str) -> JSON | None:
        """Returns the Resource message, or None if there is none."""
        try:
            return dict(self._read("IntentService/Get", {"kind": kind, "id": resource_id}, GET_TIMEOUT_SECONDS)["resource"])
        except RejectedError as error:
            if error.code != "not_found":
                raise
            return None

    def get_resources(self, kind: str, ids: Iterable[str]) -> dict[str, JSON]:
        """Returns the Resource messages of those that exist, by ID."""
        resources: dict[str, JSON] = {}
        unread_ids = list(ids)
        while unread_ids:
            request = {"kind": kind, "ids": unread_ids[:MAX_BATCH_GET_IDS]}
            response = self._read("IntentService/BatchGet", request, CALL_TIMEOUT_SECONDS)
            resources |= {resource[kind]["id"]: resource for resource in response.get("resources", [])}
            unread_ids = response.get("unread_ids", []) + unread_ids[MAX_BATCH_GET_IDS:]
        return resources

    def list_pages(self, kind: str) -> Iterator[JSON]:
        request: JSON = {"kind": kind, "page_size": PAGE_SIZE}
        while True:
            page = self._read("IntentService/List", request, CALL_TIMEOUT_SECONDS)
            yield page
            if not page.get("next_page_token"):
                return
            request["page_token"] = page["next_page_token"]

    def list_agents(self) -> list[JSON]:
        return list(self._read("SwitchService/ListAgents", {}, CALL_TIMEOUT_SECONDS).get("agents", []))

    def apply_operations(self, operations: Sequence[JSON]) -> int:
        """Returns the version of the transaction."""
        request: JSON = {"operations": operations}
        if self._retry_seconds:
            # A repetition then gets the outcome of the first attempt.
            request["request_id"] = str(uuid.uuid4())
        return int(self._call_with_retries("IntentService/Apply", request, CALL_TIMEOUT_SECONDS, min_attempt_count=1)["version"])

    def watch_port_statuses(self, labels: dict[str, str]) -> Iterator[list[JSON]]:
        """Yields all statuses and then their changes, at least once a second, until it raises UnavailableError."""
        index = self._current_index
        try:
            response = self._send(index, "IntentService/WatchPortStatus", {"labels": labels}, CALL_TIMEOUT_SECONDS)
            with response:
                if response.status != 200:
                    raise self._leave_controller(index, response.data.decode())
                for line in response:
                    message = json.loads(line)
                    if "error" in message:
                        raise self._leave_controller(index, message["error"])
                    yield message.get("statuses", [])
        except (urllib3.exceptions.HTTPError, json.JSONDecodeError) as error:
            raise self._leave_controller(index, error) from error
        raise self._leave_controller(index, "the stream ended")

    def _read(self, method: str, request: JSON, timeout_seconds: float) -> JSON:
        return self._call_with_retries(method, request, timeout_seconds, min_attempt_count=len(self._pools))

    def _call_with_retries(self, method: str, request: JSON, timeout_seconds: float, min_attempt_count: int) -> JSON:
        errors, deadline = [], time.monotonic() + self._retry_seconds
        while True:
            try:
                return self._call(method, request, timeout_seconds)
            except UnavailableError as error:
                errors.append(str(error))
            if len(errors) >= min_attempt_count:
                if time.monotonic() >= deadline:
                    raise UnavailableError("; ".join(errors[-len(self._pools) :]))
                time.sleep(RETRY_DELAY_SECONDS)

    def _call(self, method: str, request: JSON, timeout_seconds: float) -> JSON:
        index = self._current_index
        try:
            response = self._send(index, method, request, timeout_seconds)
            body: JSON = json.loads(response.data)
        except (urllib3.exceptions.HTTPError, json.JSONDecodeError) as error:
            raise self._leave_controller(index, error) from error
        if response.status == 200:
            return body
        is_refused = any(detail.get("type") == "holdfast.v1.Refused" for detail in body.get("details", []))
        if body.get("code") in REJECTION_CODES and not is_refused:
            raise RejectedError(body["code"], body.get("message", ""))
        raise self._leave_controller(index, f"{body.get('code')}: {body.get('message')}")

    def _send(self, index: int, method: str, request: JSON, timeout_seconds: float) -> Any:
        timeout = urllib3.Timeout(connect=CONNECT_TIMEOUT_SECONDS, read=timeout_seconds)
        body = json.dumps(request).encode()
        return self._pools[index].urlopen("POST", f"/holdfast.v1.{method}", body, HEADERS, timeout=timeout, preload_content=False)

    def _leave_controller(self, index: int, cause: object) -> UnavailableError:
        if self._current_index == index:
            self._current_index = (index + 1) % len(self._pools)
        return UnavailableError(f"controller {self._pools[index].host}:{self._pools[index].port}: {cause}")
