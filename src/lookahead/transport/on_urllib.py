"""The hook in `urllib.request`."""

from __future__ import annotations

import functools
import http.client
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT
from lookahead.transport.answer import Failed, Pieces
from lookahead.transport.fake_socket import FakeSocket, NotConnected, original_of, os_error, pieces_of


def hook(request: Any) -> None:
    original = request.AbstractHTTPHandler.do_open

    @functools.wraps(original)
    def do_open(self: Any, http_class: Any, req: Any, **http_conn_args: Any) -> Any:
        if marks.runtime is None:
            return original(self, http_class, req, **http_conn_args)

        def connection(*args: Any, **kwargs: Any) -> _Connection:
            return _Connection(http_class(*args, **kwargs), f"{req.type}://{req._tunnel_host or req.host}")

        return original(self, connection, req, **http_conn_args)

    request.AbstractHTTPHandler.do_open = do_open


class _Connection(http.client.HTTPConnection):
    """Stands in for the connection that a handler made, which is used only if the script must send for itself."""

    def __init__(self, real: Any, origin: str) -> None:
        super().__init__(real.host, real.port)
        self._real, self._origin = real, origin
        self.default_port, self.response_class = real.default_port, real.response_class

    def set_tunnel(self, *args: Any, **kwargs: Any) -> None:
        self._real.set_tunnel(*args, **kwargs)

    def request(self, method: str, url: str, body: Any = None, headers: Any = None, **options: Any) -> None:
        real = self._real
        self.sock = fake = FakeSocket(self._origin, body, headers)
        fake.settimeout(real.timeout)
        super().request(method, url, fake.body_to_write, headers, **options)

        def send(body: Any) -> Pieces:
            try:
                try:
                    real.connect()
                except OSError as error:
                    raise NotConnected(error) from error
                real.request(method, url, body, headers, **options)
                with real.getresponse() as response:
                    yield from pieces_of(response)
            finally:
                real.close()

        trust = None
        if self._origin.startswith("https:"):
            from lookahead.transport.trust import trust_of

            trust = trust_of(getattr(real, "_context", None))
        stock = type(real).__module__ == "http.client" and not (real._tunnel_host or real.source_address)
        try:
            fake.ask(stock, trust, send)
            return
        except Failed as failed:
            if failed.failure.kind not in UNSENT:
                fake.fail(failed)
                return
            error = original_of(failed) or os_error(failed.failure)
        except OSError as interruption:  # From a signal handler. Raised here, it would be taken for a failure to send.
            fake.interrupt(interruption)
            return
        assert error
        raise error
