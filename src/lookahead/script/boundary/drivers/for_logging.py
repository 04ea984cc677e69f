"""The handlers of `logging` that send over the network. The fence lets them pass, as it does all that `logging` does.

Lines for a log server are like telemetry, which replay leaves out. A request is sent at most once, even after the last
call. It is counted and not compared, or the alert about an error would park the resume that gets past that error.
"""

from __future__ import annotations

from collections import Counter
from typing import Any

from lookahead.script.boundary.drivers.port import Hook, Port

_SENT = "log request"


def adapt(port: Port, handlers: Any) -> None:
    @port.around(handlers.SocketHandler, "emit")
    @port.around(handlers.SysLogHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if not (port.is_replaying or port.is_trial):
            real(handler, record)

    sent = Counter(port.words_left(_SENT))

    @port.around(handlers.HTTPHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        source = f"{handler.url} {record.name} {record.levelno} {record.funcName}"
        if port.is_trial or (sent[source] and (port.is_resuming or port.is_replaying)):
            sent[source] -= 1
        else:
            port.leave_word(_SENT, source, at_once=True)
            real(handler, record)
