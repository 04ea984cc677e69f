"""A loopback server whose answers wait for events, so that no test of timeouts depends on the machine's speed."""

import contextlib
import select
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from transport.odd_server import CHUNKED, chunk, reply

PATIENCE = 60


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve(self):
        """A path is a route and a name. Each request is an event, such as `hold/a`."""
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        server, event = self.server, self.path.removeprefix(self.server.url)[1:]
        route, _, name = event.partition("/")
        server.add(event)
        if route == "await":
            self.wfile.write(reply(b"yes" if server.awaits(name) else b"never"))
        elif route == "hold" and server.holds:
            self.await_event(f"release/{name}", name)
        elif route in ("stream", "ping"):
            self.wfile.write(CHUNKED + chunk(b"one\n" if route == "stream" else b": ping\r\n\r\n"))
            if not server.holds or self.await_event(f"release/{name}", name):
                self.wfile.write(chunk(b"two\n") + chunk(b""))
        elif route in ("events", "lines"):
            self.feed(name, b"text/event-stream" if route == "events" else b"application/json")
        elif route == "has":
            self.wfile.write(reply(str(name in server.events).encode()))
        elif route == "ticks":
            self.wfile.write(CHUNKED)
            while not select.select([self.connection], [], [], 0.5)[0]:
                self.wfile.write(chunk(b"tick\n"))
        else:
            self.wfile.write(reply(b"answered"))

    do_GET = do_POST = serve

    def feed(self, name, kind):
        """Tell of each later event `NAME/...`, and end with `NAME/end`."""
        events, told = self.server.events, len(self.server.events)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Type: %s\r\n\r\n" % kind)
        while not select.select([self.connection], [], [], 0.01)[0]:
            for event in events[told:]:
                told += 1
                if event.startswith(f"{name}/"):
                    self.wfile.write(chunk(f"data: {event}\n\n".encode()))
            if f"{name}/end" in events[:told]:
                self.wfile.write(chunk(b""))
                return
        self.server.add(f"hung-up/{name}")

    def await_event(self, event, name):
        """False if the client hangs up first, which is the event `hung-up/NAME`."""
        while not select.select([self.connection], [], [], 0.01)[0]:
            if event in self.server.events:
                return True
        self.close_connection = True
        self.server.add(f"hung-up/{name}")
        return False

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()


class HoldingServer(ThreadingHTTPServer):
    block_on_close, request_queue_size = False, 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.events, self.holds = f"http://127.0.0.1:{self.server_port}", [], True
        self._changed = threading.Condition()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def add(self, event):
        with self._changed:
            self.events.append(event)
            self._changed.notify_all()

    def awaits(self, event):
        with self._changed:
            return self._changed.wait_for(lambda: event in self.events, PATIENCE)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
