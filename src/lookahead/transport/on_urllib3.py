"""The hook in urllib3, and so in requests and botocore. It is below `Retry` and redirects: each try is one exchange."""

from __future__ import annotations

import contextlib
import copy
import functools
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import Request, Trust
from lookahead.transport import clients, failures, stack, turns
from lookahead.transport.fake_socket import FakeSocket, Unsent, connects_as_usual, speaks_http1

_OPENED = "_lookahead_socket"  # On a connection: the socket that it last opened to send a request for us.
_PINS = ("cert_file", "assert_fingerprint", "server_hostname", "ssl_version")


def hook(urllib3: Any) -> None:
    make_request, prepare_proxy = urllib3.HTTPConnectionPool._make_request, urllib3.HTTPSConnectionPool._prepare_proxy
    stack.watch("urllib3", urllib3.connection, urllib3.util.connection, urllib3.util.ssl_)
    _hook_turns(urllib3)

    @functools.wraps(make_request)
    def _make_request(self: Any, conn: Any, *args: Any, **options: Any) -> Any:
        run = functools.partial(make_request, self, conn, *args, **options)
        try:
            is_upgrade = any(name in ("upgrade", b"upgrade") for name in _lowered(options.get("headers")))
            return run() if not _is_caught(conn) or is_upgrade else _exchange(urllib3, self, conn, options, run)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    @functools.wraps(prepare_proxy)
    def _prepare_proxy(self: Any, conn: Any) -> None:
        """The tunnel is opened along with the request, if that has to be sent at all."""
        if waits := _is_caught(conn) and "connect" not in vars(conn):
            conn.connect = lambda: None
        try:
            prepare_proxy(self, conn)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise
        finally:
            if waits:
                del conn.connect

    urllib3.HTTPConnectionPool._make_request = _make_request
    urllib3.HTTPSConnectionPool._prepare_proxy = _prepare_proxy


def _hook_turns(urllib3: Any) -> None:
    """A replayed request gets a connection besides those of a pool that blocks, and one is dropped in return."""
    get, put = urllib3.HTTPConnectionPool._get_conn, urllib3.HTTPConnectionPool._put_conn

    @functools.wraps(get)
    def _get_conn(self: Any, timeout: float | None = None) -> Any:
        taken = []

        def take() -> bool:
            with contextlib.suppress(urllib3.exceptions.EmptyPoolError):
                taken.append(get(self, timeout))
            return bool(taken)

        try:
            if not (self.block and self.pool):
                return get(self, timeout)
            if turns.on_record(take) is False:  # An empty pool raises the library's own error.
                (empty := copy.copy(self)).pool = self.QueueCls()
                return get(empty, 0)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise
        if not taken:
            clients.client_of(self).extra.append(None)
        return taken[0] if taken else self._new_conn()

    @functools.wraps(put)
    def _put_conn(self: Any, conn: Any) -> None:
        try:
            clients.client_of(self).extra.pop()
        except IndexError:
            put(self, conn)
        else:
            if conn:
                conn.close()

    urllib3.HTTPConnectionPool._get_conn, urllib3.HTTPConnectionPool._put_conn = _get_conn, _put_conn


def _is_caught(conn: Any) -> bool:
    return marks.runtime is not None and speaks_http1(conn)


def _lowered(headers: Any) -> list[Any]:
    return [name.lower() for name in headers or () if isinstance(name, str | bytes)]


def _exchange(urllib3: Any, pool: Any, conn: Any, options: dict[str, Any], run: Any) -> Any:
    def complete(request: Request) -> Request:
        socket_options = clients.carried(getattr(conn, "socket_options", None))
        portable = (
            request.portable
            and socket_options is not None
            and not pool.proxy
            and (fake.real is None or fake.real is vars(conn).get(_OPENED))  # The script has left its socket alone.
            and conn._dns_host == pool.host.strip("[]")
            and connects_as_usual(conn, "urllib3.connection")
            and stack.is_untouched("urllib3")
        )
        is_tls = isinstance(conn, urllib3.connection.HTTPSConnection)
        trust = _trust(urllib3, conn) if portable and is_tls else None
        portable = portable and (trust is not None) == is_tls == (pool.scheme == "https")
        if client.changes_sender(portable) and fake.real:
            fake.real.close()
            fake.real = None
        return request._replace(portable=portable, trust=trust, client=client.name, socket_options=socket_options or ())

    client = clients.client_of(pool.pool if hasattr(pool.pool, "__dict__") else pool)  # Closing drops that queue.
    host = f"[{pool.host}]" if ":" in pool.host else pool.host
    port = pool.port if conn._tunnel_host or pool.proxy else conn.port
    origin = f"{pool.scheme}://{host}{'' if port in (None, conn.default_port) else f':{port}'}"
    fake = FakeSocket(conn, origin, options.get("body"), complete)
    had, tunnel = fake.real, conn._tunnel_host
    if had is None and pool.scheme == "https":  # The warning about unchecked servers comes before we connect.
        is_checked = getattr(conn, "cert_reqs", None) not in ("CERT_NONE", "NONE", 0)
        conn.is_verified = is_checked or bool(getattr(conn, "assert_fingerprint", None))
    try:
        return run()
    except Unsent as unsent:
        failed = unsent.failed
    finally:
        fake.leave(client.name)
        if fake.has_connected:
            vars(conn)[_OPENED] = fake.real
        if fake.is_answered and pool.proxy and hasattr(conn, "_has_connected_to_proxy"):
            conn._has_connected_to_proxy = conn.sock is not None  # The library clears it when it closes.
    reached_proxy = getattr(conn, "_has_connected_to_proxy", False)
    if pool.proxy and not failed.original and (reached_proxy := failures.reached_proxy(failed.failure)) is None:
        reached_proxy = pool.proxy.scheme == "http" and failures.phase(failed.failure)  # An error of TLS through it.
    conn.close()
    conn._has_connected_to_proxy, conn._tunnel_host, conn.is_verified = bool(reached_proxy), tunnel, True
    pool.num_requests -= 1
    return fake.retell(failed, run)


def _trust(urllib3: Any, conn: Any) -> Trust | None:
    import ssl

    from lookahead.transport import trust

    if conn.assert_hostname is not None or any(getattr(conn, name, None) for name in _PINS):
        return None
    verify = urllib3.util.resolve_cert_reqs(conn.cert_reqs) != ssl.CERT_NONE
    sources = trust.sources_of(conn.ca_certs, conn.ca_cert_dir, conn.ca_cert_data)
    if conn.ssl_context:
        return trust.trust_of(conn.ssl_context, sources, verify)
    if getattr(conn, "ssl_minimum_version", None) or getattr(conn, "ssl_maximum_version", None):
        return None
    ciphers = getattr(urllib3.util.ssl_, "DEFAULT_CIPHERS", None)  # Scripts on urllib3 1.26 change it.
    return trust.trust_of(_default_context(urllib3, ciphers), sources or trust.default_sources(), verify)


@functools.cache
def _default_context(urllib3: Any, ciphers: str | None) -> Any:
    return urllib3.util.ssl_.create_urllib3_context()
