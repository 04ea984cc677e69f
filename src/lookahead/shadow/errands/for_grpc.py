"""Unary gRPC calls. Early ones go through the script's own channel, with its credentials."""

from __future__ import annotations

import itertools
import marshal
from collections.abc import Callable
from typing import Any
from weakref import WeakValueDictionary

from lookahead.core.marks import ANYTHING
from lookahead.core.tool_marks import GRPC, ToolMarks
from lookahead.process import forks
from lookahead.shadow.errands.orders import Errand

_OPTIONS = "timeout", "metadata", "credentials", "wait_for_ready", "compression"
_THIS_MACHINE = "localhost", "127.", "[::1]", "0.0.0.0", "unix"
_channels: WeakValueDictionary[int, Any] = WeakValueDictionary()
_numbers = itertools.count(1)


def note_method(channel: Any, method: Any) -> None:
    """A channel has made this callable. A channel of a shadow's own gets no number, since the desk lacks it."""
    if "_lookahead_number" not in vars(channel) and not forks.is_shadow:
        _channels[vars(channel).setdefault("_lookahead_number", next(_numbers))] = channel
    method._lookahead_channel = channel


def server_of(marks: ToolMarks, method: Any) -> int | str | None:
    """Return the port or the socket's path to which a method's calls go, if a mark covers them."""
    name, target = method._method.decode(), method._target.decode()
    if not marks.find(GRPC, name, name[1:]):
        return None
    if target.startswith("unix:"):
        return str(target.removeprefix("unix:").removeprefix("//"))
    return int(port) if (port := target.rpartition(":")[2]).isdecimal() else 443


def describe(marks: ToolMarks, method: Any, request: Any, args: Any, options: dict[str, Any]) -> Errand | None:
    """Return the errand for this call of a method, if a mark covers it."""
    name, number = method._method.decode(), getattr(getattr(method, "_lookahead_channel", 0), "_lookahead_number", 0)
    given = dict(zip(_OPTIONS, args, strict=False)) | options
    if not (number and (mark := marks.find(GRPC, name, name[1:]))) or given.pop("credentials", None):
        return None
    try:
        metadata = given.get("metadata") or ()
        if iter(metadata) is metadata:
            return None
        given |= {"metadata": tuple(map(tuple, metadata)), "compression": int(given.get("compression") or 0) or None}
        if getattr(serialize := method._request_serializer, "__name__", "") == "SerializeToString":
            data = serialize(request, deterministic=True)  # Else its maps come in any order.
        else:
            data = serialize(request) if serialize else request
        marshal.dumps(order := (number, name, data, sorted(given.items())))
    except Exception:  # The library is about to say what is wrong with it.
        return None
    target = method._target.decode().removeprefix("dns:///").removeprefix("ipv4:").removeprefix("ipv6:")
    is_local = target.startswith(_THIS_MACHINE)  # Such a server may read any file that the script writes.
    return Errand(mark, order, ANYTHING * is_local if mark.reads is None else mark.reads)


def make(status_of: Callable[[Any], Any], order: Any) -> bytes:
    """Return the response and the status. A failure is raised, and leaves the call to the script."""
    number, name, request, options = order
    response, call = _channels[number].unary_unary(name).with_call(request, **dict(options))
    return marshal.dumps((response, status_of(call)))
