"""A loopback server that answers in every legal and broken way that the transports must reproduce."""

import contextlib
import gzip
import hashlib
import json
import re
import socket
import socketserver
import ssl
import struct
import threading
import time

from lookahead.core.messages import MAX_RESULT

CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Type: text/event-stream\r\n\r\n"


def reply(body=b"", status="200 OK", *headers):
    lines = [f"HTTP/1.1 {status}", *headers, f"Content-Length: {len(body)}", "\r\n"]
    return "\r\n".join(lines).encode("latin-1") + body


def chunk(data):
    return b"%x\r\n%b\r\n" % (len(data), data)


KEPT_OPEN = {
    "plain": reply(b"hello", "200 Fine By Me", "X-Twice: 1", "x-twice: 2", "X-Latin: caf\xe9"),
    "gzip": reply(gzip.compress(b"squeezed " * 50, mtime=0), "200 OK", "Content-Encoding: gzip"),
    "redirect": reply(b"", "302 Found", "Location: /echo", "Set-Cookie: a=1; Path=/", "Set-Cookie: b=2; Path=/"),
    "keep-method": reply(b"", "307 Temporary Redirect", "Location: /echo"),
    "empty": b"HTTP/1.1 204 No Content\r\n\r\n",
    "unchanged": b"HTTP/1.1 304 Not Modified\r\nContent-Length: 99\r\n\r\n",
    "limited": reply(b"slow down", "429 Too Many Requests", "Retry-After: 0"),
    "continue": b"HTTP/1.1 100 Continue\r\n\r\n" + reply(b"went on"),
    "chunks": CHUNKED + chunk(b"one") + chunk(b"two") + chunk(b"three") + chunk(b""),
    "big": reply(bytes(range(256)) * 20_000),
}
CLOSED = {
    "until-close": b"HTTP/1.0 200 OK\r\n\r\nto the end",
    "then-close": reply(b"bye"),
    "drop": b"",
    "cut": reply(b"0123456789")[:-4],
    "cut-chunks": CHUNKED + chunk(b"one"),
    "huge": b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (MAX_RESULT + 1),
}


class _Handler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        self.served = 0
        with contextlib.suppress(OSError):
            while (line := self.rfile.readline()) and self.serve(*line.decode().split()[:2]):
                self.served += 1
        self.server.hung_up.set()

    def serve(self, method, target):
        headers = [line.decode("latin-1").rstrip("\r\n") for line in iter(self.rfile.readline, b"\r\n")]
        named = {name.lower(): value for name, _, value in (line.partition(": ") for line in headers)}
        body = self.rfile.read(int(named.get("content-length", 0)))
        while "transfer-encoding" in named and (piece := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]):
            body += piece
        self.server.seen.append((method, target, self.client_address[1]))
        name, write = target.partition("?")[0].rpartition("/")[2], self.wfile.write
        if answer := self.server.answers.get(name):
            write(answer(target, named))
        elif name in KEPT_OPEN:
            write(KEPT_OPEN[name] if method != "HEAD" else KEPT_OPEN[name].partition(b"\r\n\r\n")[0] + b"\r\n\r\n")
        elif name in CLOSED:
            # The close goes in the same packet, or the client's next request would race with it.
            self.connection.sendall(CLOSED[name], socket.MSG_MORE)
            self.connection.shutdown(socket.SHUT_WR)
            return False
        elif name == "echo":
            text = json.dumps([method, target, headers, body.decode("latin-1")])
            write(reply(re.sub(r"[0-9a-f]{32}", "BOUNDARY", text).encode()))
        elif name == "sum":
            write(reply(hashlib.md5(body).hexdigest().encode()))
        elif name == "first-only":  # Like a server that closes an idle connection just as it is reused.
            if self.served:
                return False
            write(reply(b"first"))
        elif name == "reset":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.rfile.close()
            self.connection.close()
            return False
        elif name == "endless":
            write(CHUNKED)
            while True:
                write(chunk(b"x" * 65536 if "fast" in target else b"tick\n"))
                time.sleep(0 if "fast" in target else 0.005)
        else:  # silent, stall
            write(CHUNKED + chunk(b"one") if name == "stall" else b"")
            self.rfile.read(1)
            return False
        return True


class OddServer(socketserver.ThreadingTCPServer):
    daemon_threads, block_on_close, request_queue_size = True, False, 256

    def __init__(self, tls: ssl.SSLContext | None = None):
        super().__init__(("127.0.0.1", 0), _Handler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_address[1]}"
        self.seen = []
        self.answers = {}  # By the last part of the path: a function of the target and the headers.
        self.hung_up = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


@contextlib.contextmanager
def closed_port():
    """The address of a port of our own on which nothing listens."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{holder.getsockname()[1]}"
