"""Transport errors, into the record and out of it.

A hook does not translate a `Failure` into its library's error. It makes the socket fail again, in the same way, below
the library's own code. The script then gets the class, the words, the causes and the traceback of plain Python,
whoever met the error, and in a replay too.

A failure's `detail` holds pairs: the `phase` (`handshake` or `write`), the `address` that was tried, the `text` of
the error that the script's own transport raised, its socket's `args`, and a TLS error's `class` and attributes.
"""

from __future__ import annotations

import _socket
import _thread
import contextlib
import os
import socket
import sys
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

from lookahead.core.marks import hide_runtime_frames
from lookahead.core.messages import UNSENT, Failure

_WRAPPERS = ("urllib3", "httpcore", "httpcore2", "aiohttp", "anyio", "trio")
_SOCKET_ERRORS = ("builtins", "socket", "ssl")
_TLS_ATTRIBUTES = ("library", "reason", "verify_code", "verify_message")
_HANDSHAKE_TIMED_OUT = "_ssl.c: The handshake operation timed out"
_staging = _thread.RLock()
_Socket, _get_ident = socket.socket, _thread.get_ident


def is_tls(error: BaseException | None) -> bool:
    return isinstance(error, getattr(sys.modules.get("ssl"), "SSLError", ()))


def of_socket(error: BaseException, connected: bool, **detail: object) -> Failure:
    """The failure for an error of a socket, in the words of a blocking one."""
    code = getattr(error, "errno", None) or 0
    if is_tls(error):
        detail |= {name: getattr(error, name, None) for name in _TLS_ATTRIBUTES} | {"class": type(error).__name__}
        kind, message = "disconnected" if connected else "tls", str(error)
    elif isinstance(error, TimeoutError) and not code:
        kind, message = "read_timeout" if connected else "connect_timeout", str(error) or "timed out"
        if "handshake" in message or detail.get("phase") == "handshake":
            message, detail["phase"] = message if "handshake" in message else _HANDSHAKE_TIMED_OUT, "handshake"
    else:
        kind = "disconnected" if connected else "connect"
        message = f"[Errno {code}] {os.strerror(code)}" if code > 0 else str(error) or repr(error)
    return Failure(kind, message, int(code), "", tuple(detail.items()))


def of_library(error: Exception, connected: bool, **detail: object) -> Failure:
    """The failure for anything that the script's own transport has raised."""
    cause: BaseException = error
    while type(cause).__module__.partition(".")[0] in _WRAPPERS and (deeper := cause.__cause__ or cause.__context__):
        cause = deeper
    if isinstance(cause, OSError) and type(cause).__module__ in _SOCKET_ERRORS:
        is_reworded = not cause.errno if is_tls(cause) else connected and cause.errno and cause.errno > 0
        if is_reworded and all(type(one) in (int, str) for one in cause.args):  # As by pyOpenSSL.
            detail["args"] = cause.args
        failure = of_socket(cause, connected, text=str(error), **detail)
    else:
        timed_out = "Timeout" in type(error).__name__
        kind = (("connect", "connect_timeout"), ("disconnected", "read_timeout"))[connected][timed_out]
        failure = Failure(kind, str(error), detail=(("text", str(error)), *detail.items()))
    return failure._replace(raised=f"{type(error).__module__}:{type(error).__qualname__}")


def phase(failure: Failure) -> str:
    return "handshake" if failure.kind == "tls" else str(dict(failure.detail).get("phase", ""))


def reached_proxy(failure: Failure) -> bool | None:
    """Whether urllib3 had connected to a proxy when connecting failed. Earlier releases did not note it."""
    return dict(failure.detail).get("reached_proxy")


def is_the_sockets(failure: Failure) -> bool:
    """Whether a socket that fails in the same way is enough to bring the script's error about again."""
    return ":" not in failure.raised or bool(failure.errno) or "timed out" in failure.message


def socket_error(failure: Failure, tls: bool = False) -> OSError | None:
    """What a blocking socket would have raised, or None if it would just have ended."""
    detail = dict(failure.detail)
    args = detail.get("args")
    if failure.kind == "tls" or "class" in detail:
        import ssl

        name = "SSLCertVerificationError" if "CERTIFICATE_VERIFY_FAILED" in failure.message else "SSLError"
        error: OSError = getattr(ssl, detail.get("class", name), ssl.SSLError)(
            *args or (failure.errno, failure.message)
        )
        vars(error).update((name, detail[name]) for name in _TLS_ATTRIBUTES if name in detail)
        return error
    if failure.kind.endswith("timeout"):
        if tls and failure.kind == "read_timeout":
            return TimeoutError(f"The {phase(failure) or 'read'} operation timed out")
        return TimeoutError(failure.message)
    if args:
        return OSError(*args)
    if failure.errno:
        return (socket.gaierror if failure.errno < 0 else OSError)(failure.errno, failure.message.partition("] ")[2])
    return OSError(failure.message) if failure.kind in UNSENT else None


def rebuilt(failure: Failure) -> Exception:
    """In a replay, an error with the class and the words of the one that the script's own transport raised."""
    module, _, path = failure.raised.partition(":")
    kind: Any = sys.modules.get(module)
    for name in path.split("."):
        kind = getattr(kind, name, None)
    if not (isinstance(kind, type) and issubclass(kind, Exception)):
        kind = OSError
    if kind.__module__ in _SOCKET_ERRORS and type(again := socket_error(failure)) is kind and again:
        return again
    error: Exception = kind.__new__(kind)
    error.args = (dict(failure.detail).get("text", failure.message),)
    return error


def hide_our_frames(error: BaseException | None) -> None:
    """Call it just before a bare `raise`, which adds no frame."""
    seen = set()
    while error and id(error) not in seen:
        seen.add(id(error))
        hide_runtime_frames(error)
        error = error.__cause__ or error.__context__


@contextlib.contextmanager
def connecting_fails(failure: Failure) -> Iterator[None]:
    """On this thread, and for now, any try to connect ends with this failure, and nothing reaches the network."""
    thread, in_handshake = _get_ident(), phase(failure) == "handshake"

    def fail(*_: object, **__: object) -> None:
        raise socket_error(failure) or OSError(failure.message)

    found = [(_socket.AF_INET, _socket.SOCK_STREAM, 6, "", ("127.0.0.1", 0))]
    stand_ins: list[tuple[Any, str, Any]] = [
        (_socket, "getaddrinfo", fail if failure.errno < 0 else lambda *_, **__: found),
        (_Socket, "connect", (lambda *_: None) if in_handshake else fail),
    ]
    if in_handshake:
        context = sys.modules["ssl"].SSLContext
        stand_ins.append((_Socket, "getpeername", lambda _: found[0][4]))
        stand_ins.append((context, "_wrap_socket", lambda *_, **__: SimpleNamespace(do_handshake=fail)))
    with _staging, contextlib.ExitStack() as undo:
        for owner, name, stand_in in stand_ins:
            plain = getattr(owner, name)
            undo.callback(setattr, owner, name, plain) if name in vars(owner) else undo.callback(delattr, owner, name)
            setattr(owner, name, _on_thread(thread, stand_in, plain))
        yield


def _on_thread(thread: int, stand_in: Any, plain: Any) -> Any:
    return lambda *args, **kwargs: (stand_in if _get_ident() == thread else plain)(*args, **kwargs)
