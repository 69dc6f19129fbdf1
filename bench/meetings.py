"""Lets the machines of a benchmark wait for each other, and pool their results."""
import http.server
import json
import socket
import threading
import time
import urllib.request


def wait_for(host, port):
    while True:
        try:
            return socket.create_connection((host, port)).close()
        except OSError:
            time.sleep(0.1)


class Meetings(http.server.ThreadingHTTPServer):
    """Answers a POST to /TOPIC once every machine has made one, with what they all said."""

    request_queue_size = 1024
    daemon_threads = False

    def __init__(self, port, machines):
        super().__init__(("", port), self.Handler)
        self.machines, self.said, self.changed = machines, {}, threading.Condition()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            word, meetings = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server
            with meetings.changed:
                said = meetings.said.setdefault(self.path, {})
                said.update(word)
                meetings.changed.notify_all()
                meetings.changed.wait_for(lambda: len(said) == meetings.machines)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(said).encode())


def attend(server, port, topic, machine, word=None):
    """Says this machine's word on a topic, and returns every machine's."""
    with urllib.request.urlopen(f"http://{server}:{port}/{topic}", json.dumps({machine: word}).encode()) as answer:
        return json.load(answer)
