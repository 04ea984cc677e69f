"""The handlers of `logging` that send over the network. The fence lets them pass, as it does all that `logging` does.

A request is a side effect like any other. Lines for a log server are like telemetry, which replay leaves out.
"""

from __future__ import annotations

from functools import partial
from typing import Any

from lookahead.script.boundary.drivers.port import Call, Hook, Port


def adapt(port: Port, handlers: Any) -> None:
    @port.around(handlers.SocketHandler, "emit")
    @port.around(handlers.SysLogHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if not (port.is_replaying or port.is_trial):
            real(handler, record)

    @port.around(handlers.HTTPHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if port.is_old:
            return real(handler, record)  # type: ignore[no-any-return]
        # The record is not compared, since it holds the process id and the like.
        shown = f"a request to {handler.host} for {str(record.msg)[:60]!r}"
        port.cross(Call(shown, (handler.method, handler.host), partial(real, handler, record), True)).get()
