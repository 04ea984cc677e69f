"""The handlers of `logging` that send over the network. The fence lets them pass, as it does all that `logging` does.

Lines for a log server are like telemetry, which replay leaves out. A request is sent at most once, even after the last
call. It is counted and not compared, or the alert about an error would park the resume that gets past that error.
"""

from __future__ import annotations

from collections import Counter
from typing import Any

from lookahead.record import facts
from lookahead.script.boundary.drivers.port import Hook, Port

_SENT_KEY = "log.request"


def adapt(port: Port, handlers: Any) -> None:
    @port.around(handlers.SocketHandler, "emit")
    @port.around(handlers.SysLogHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if not port.steps.drops_telemetry():
            real(handler, record)

    sent = Counter(word[0] for word in port.steps.facts.all(facts.LOG_REQUEST))
    moments = {word[1]: word[0] for word in port.steps.facts.all(facts.LOG_REQUEST)}

    def was_sent_unnoted(handler: Any) -> bool:
        """Release 0.2.0 left no word of these requests. Past the record's last call, only an operator can tell."""
        if port.steps.root.replaying or not port.steps.is_resuming:
            return port.steps.root.replaying
        if _SENT_KEY not in port.steps.settled:
            port.park(
                f"this run began under an earlier release, which may have sent this log record to {handler.host} just "
                "before the crash. Settle it as done to leave out such records until the next call, or as not done to "
                "send them.",
                _SENT_KEY,
            )
        return port.steps.settled.is_done(_SENT_KEY)

    @port.around(handlers.HTTPHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        place = f"{handler.host}{handler.url} {record.name} {record.levelno} {record.funcName}"
        source = f"{place} {record.msg[:200]!r}" if type(record.msg) is str else place
        # A record has the time that it had before, also if its text holds the process id, or a buffer has held it.
        moment = f"{place} {record.lineno} {record.created}"
        if port.steps.is_tryout:  # Its note would not be saved.
            return
        if moment in moments:
            sent[moments[moment]] -= 1
        elif port.steps.is_trial or (sent[source] > 0 and (port.steps.is_resuming or port.steps.root.replaying)):
            sent[source] -= 1
        elif not (port.is_old and was_sent_unnoted(handler)):
            port.steps.facts.note(facts.LOG_REQUEST, (source, moment))
            port.steps.journal.save()
            real(handler, record)
