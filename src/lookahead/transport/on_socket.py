"""The hook for clients that write HTTP on a socket themselves, such as `http.client` used directly.

It is in place only if the run marks routes, and it takes over nothing but a whole, plain request on a marked route,
whose answer the client then waits for in a blocking read. The connection is really made, so its errors are the
client's own. At anything else, the stand-in gives way: it sends what it has kept, and is the real socket from then on.
"""

from __future__ import annotations

import functools
import os
import sys

from lookahead.core import marks
from lookahead.transport import stack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.transport.routes import Routes

_WEB_PORTS = (80, 443, 8000, 8080, 11434)


def hook(socket: Any, routes: Routes) -> None:
    original = socket.create_connection

    @functools.wraps(original)
    def create_connection(address: Any, *args: Any, **kwargs: Any) -> Any:
        connect = functools.partial(original, address, *args, **kwargs)
        try:
            if any(args[1:2]) or kwargs.get("source_address") or not _may_be_web(address, routes):
                return connect()
            timeout = args[0] if args else kwargs.get("timeout", socket)
            timeout = timeout if isinstance(timeout, int | float | None) else socket.getdefaulttimeout()
            from lookahead.transport.raw_stand_in import StandIn

            return StandIn(routes, address, timeout, connect)
        except BaseException as error:
            marks.hide_runtime_frames(error)
            raise

    socket.create_connection = create_connection


def hook_tls(ssl: Any) -> None:
    original = ssl.SSLContext.wrap_socket

    @functools.wraps(original)
    def wrap_socket(self: Any, sock: Any, *args: Any, **kwargs: Any) -> Any:
        try:
            if type(sock).__module__ == "lookahead.transport.raw_stand_in":
                return sock.secured(self, lambda real: original(self, real, *args, **kwargs), args, kwargs)
            return original(self, sock, *args, **kwargs)
        except BaseException as error:
            marks.hide_runtime_frames(error)
            raise

    ssl.SSLContext.wrap_socket = wrap_socket


def _may_be_web(address: Any, routes: Routes) -> bool:
    """Other protocols are not even looked at. This decides only what may be faster."""
    runtime: Any = marks.runtime
    if not (stack.in_shadow() or (hasattr(runtime, "steps") and not runtime.steps.quiet.overlooks())):
        return False
    if type(address) is not tuple or list(map(type, address)) != [str, int] or not stack.is_untouched():
        return False
    caller = sys._getframe(2).f_globals.get("__name__", "")
    if caller.startswith("httpcore"):  # Its own hook has let this pass.
        return False
    if caller == "http.client" or address[1] in _WEB_PORTS:
        return True
    name = f"{address[0]}:{address[1]}"
    return any(f"//{name}" in text for text in (*os.environ.values(), *sys.argv)) or routes.names(name)
