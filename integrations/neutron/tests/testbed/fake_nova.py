"""Records the external events that Neutron sends to Nova, and answers the agents' metadata requests."""

import hmac
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

NOVA_PORT = 8774
METADATA_URL, METADATA_SECRET = f"http://192.0.2.1:{NOVA_PORT}", "secret"


class FakeNova(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("", NOVA_PORT), EventHandler)
        self.events, self.is_available, self.refusal_count = [], True, 0
        # A request with an event for one of these ports gets the status 500, or no response.
        self.failing_port_ids, self.unanswered_port_ids = set(), set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def list_plugged_events(self, port):
        """Returns the status of each."""
        return [event["status"] for event in self.events if (event["name"], event["tag"]) == ("network-vif-plugged", port["id"])]


class EventHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        port_ids = {event["tag"] for event in events}
        if port_ids & self.server.unanswered_port_ids:
            self.server.refusal_count += 1
            # This returns when the client closes the connection.
            self.rfile.read()
            return
        if not self.server.is_available or port_ids & self.server.failing_port_ids:
            self.server.refusal_count += 1
            self.send_body(500 if self.server.is_available else 503, b"{}")
            return
        self.server.events += events
        self.send_body(200, json.dumps({"events": [event | {"code": 200} for event in events]}).encode())

    def do_GET(self):
        signature = hmac.new(METADATA_SECRET.encode(), self.headers["X-Instance-ID"].encode(), "sha256").hexdigest()
        body = " ".join(self.headers[name] for name in ("X-Instance-ID", "X-Tenant-ID", "X-Forwarded-For"))
        self.send_body(200 if signature == self.headers["X-Instance-ID-Signature"] else 403, body.encode())

    def send_body(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments):
        pass
