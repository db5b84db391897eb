"""Records the external events that Neutron sends to Nova."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

NOVA_PORT = 8774


class FakeNova(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", NOVA_PORT), EventHandler)
        self.events = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def list_plugged_events(self, port):
        """Returns the status of each."""
        return [event["status"] for event in self.events if (event["name"], event["tag"]) == ("network-vif-plugged", port["id"])]


class EventHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        self.server.events += events
        body = json.dumps({"events": [event | {"code": 200} for event in events]}).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments):
        pass
