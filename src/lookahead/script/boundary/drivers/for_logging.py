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

    earlier = {tuple(word) for word in port.words_left(_SENT)}
    sent = Counter(word[0] for word in port.words_left(_SENT))

    @port.around(handlers.HTTPHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        text = record.msg[:200] if type(record.msg) is str else ""
        source = f"{handler.url} {record.name} {record.levelno} {record.funcName} {text!r}"
        # A record that a buffer has held comes after replay has caught up. Its time is the one that it had before.
        is_replayed = port.is_resuming or port.is_replaying or (source, record.created) in earlier
        if port.is_trial or (sent[source] and is_replayed):
            sent[source] -= 1
        else:
            port.leave_word(_SENT, (source, record.created), at_once=True)
            real(handler, record)
