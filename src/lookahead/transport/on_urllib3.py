"""The hook in urllib3, and so in requests. It sits below `Retry` and redirects: each attempt is one exchange."""

from __future__ import annotations

import functools
import socket
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Failure, Trust
from lookahead.transport.answer import Failed, Pieces
from lookahead.transport.fake_socket import FakeSocket, NotConnected, original_of, os_error, pieces_of


def hook(urllib3: Any) -> None:
    original = urllib3.HTTPConnectionPool._make_request
    unread = {} if urllib3.__version__.startswith("1.") else {"preload_content": False, "response_conn": None}

    class Connection(urllib3.connection.HTTPConnection):  # type: ignore[misc]
        """Stands in for the pool's connection, which is used only if the script must send for itself."""

        def getresponse(self) -> Any:  # No options: urllib3 1.26 tries one first, and calls again on TypeError.
            self.exchange()
            return super().getresponse()

    @functools.wraps(original)
    def _make_request(self: Any, conn: Any, method: str, url: str, **options: Any) -> Any:
        if marks.runtime is None:
            return original(self, conn, method, url, **options)
        host = f"[{self.host}]" if ":" in self.host else self.host
        port = "" if self.port in (None, conn.default_port) else f":{self.port}"
        fake = FakeSocket(f"{self.scheme}://{host}{port}", options.get("body"), options.get("headers"))

        def send(body: Any) -> Pieces:
            try:
                if conn.sock is None:
                    conn.timeout = fake.timeouts[0]
                    try:
                        conn.connect()
                    except Exception as error:
                        raise NotConnected(error) from error
                response = original(self, conn, method, url, **options | unread | {"body": body})
                yield from pieces_of(getattr(response, "_original_response", response))
            except BaseException:
                conn.close()
                raise

        def exchange() -> None:
            fake.settimeout(stand_in.timeout)
            stock = type(conn).__module__ == "urllib3.connection" and not (self.proxy or conn.source_address)
            try:
                fake.ask(stock, _trust(urllib3, conn) if stock and self.scheme == "https" else None, send)
                return
            except Failed as failed:
                if failed.failure.kind not in UNSENT:
                    fake.fail(failed)
                    return
                error = original_of(failed) or _connect_error(urllib3.exceptions, conn, fake, failed.failure)
            raise error

        stand_in = Connection(self.host, self.port or conn.default_port)
        stand_in.default_port, stand_in.sock, stand_in.exchange = conn.default_port, fake, exchange
        stand_in.is_verified = getattr(conn, "cert_reqs", None) not in ("CERT_NONE", 0)
        try:
            return original(self, stand_in, method, url, **options | {"body": fake.body_to_write})
        finally:
            del stand_in.exchange  # No cycle, so a dropped response hangs up at once.

    urllib3.HTTPConnectionPool._make_request = _make_request


def _trust(urllib3: Any, conn: Any) -> Trust | None:
    import ssl

    from lookahead.transport import trust

    special = ("cert_file", "assert_fingerprint", "server_hostname", "ssl_version", "ssl_maximum_version")
    if conn.assert_hostname is not None or any(getattr(conn, name, None) for name in special):
        return None
    verify = urllib3.util.resolve_cert_reqs(conn.cert_reqs) != ssl.CERT_NONE
    sources = trust.sources_of(conn.ca_certs, conn.ca_cert_dir, conn.ca_cert_data)
    if conn.ssl_context:
        found = trust.trust_of(conn.ssl_context, sources)
        return found and found._replace(verify=verify, check_hostname=verify)
    return trust.merged(sources or trust.default_sources(), verify, verify, _default_flags(urllib3))


@functools.cache
def _default_flags(urllib3: Any) -> int:
    return int(urllib3.util.ssl_.create_urllib3_context().verify_flags)


def _connect_error(errors: Any, conn: Any, fake: FakeSocket, failure: Failure) -> Any:
    cause = os_error(failure)
    if failure.kind == "tls":
        return errors.SSLError(cause)
    if failure.kind == "connect_timeout":
        timeout = fake.timeouts[0]
        error = errors.ConnectTimeoutError(conn, f"Connection to {conn.host} timed out. (connect timeout={timeout})")
    elif isinstance(cause, socket.gaierror) and hasattr(errors, "NameResolutionError"):
        error = errors.NameResolutionError(conn.host, conn, cause)
    else:
        error = errors.NewConnectionError(conn, f"Failed to establish a new connection: {cause}")
    error.__cause__ = cause
    return error
