"""The handlers of `logging` that send over the network. The fence lets them pass, as it does all that `logging` does.

A record is sent at most once, even after the last call. It is counted and not compared, or the alert about an error
would park the resume that gets past that error. A request waits for its note to be saved. A log server's line does not.
A retry may log other things than the run before it, so it does compare.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from typing import Any

from lookahead.core.identity import digest
from lookahead.record import facts
from lookahead.script.boundary.drivers.port import Hook, Port

_SENT_KEY = "log.request"
_PLAIN = str, bytes, int, float, bool, type(None)


def _text_of(record: Any) -> str:
    """Return a digest of its message, or "" if only the script's own code can tell what that says."""
    parts = (record.msg, *record.args) if type(record.args) is tuple else (record.msg, record.args)
    return digest(ascii(parts).encode())[:16] if all(type(part) in _PLAIN for part in parts) else ""


class _Inherited:
    """The records that the runs before a retry have sent, and that it has not come to."""

    def __init__(self, port: Port) -> None:
        self._heir = port.heir
        self._left: dict[str, Counter[str]] = {}  # By source and text.
        for source, text, count in port.steps.facts.all(facts.RETRY_LOGGED):
            self._left.setdefault(source, Counter())[text] = count
        for source, _, *text in port.steps.facts.all(facts.LOG_REQUEST):
            self._take(source, "".join(text))

    def has_sent(self, server: str, source: str, text: str) -> bool:
        if not (self._heir and (left := self._left.get(source))):
            return False
        is_repeat = self._heir.repeats_log(server, bool(text) and text in left)
        self._take(source, text)
        return is_repeat

    def _take(self, source: str, text: str) -> None:
        if left := self._left.get(source):
            left -= Counter([text if text in left else next(iter(left))])


def adapt(port: Port, handlers: Any) -> None:
    sent = Counter(word[0] for word in port.steps.facts.all(facts.LOG_REQUEST))
    moments = {word[1]: word[0] for word in port.steps.facts.all(facts.LOG_REQUEST)}
    inherited = _Inherited(port)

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

    def is_new(server: str, record: Any, was_sent_without_note: Callable[[], bool]) -> bool:
        """Tell whether to send a record, and if so note that."""
        place = f"{server} {record.name} {record.levelno} {record.funcName}"
        source = f"{place} {record.msg[:200]!r}" if type(record.msg) is str else place
        # A record has the time that it had before, also if its text holds the process id, or a buffer has held it.
        moment = f"{place} {record.lineno} {record.created}"
        if port.steps.is_tryout:  # Its note would not be saved.
            return False
        if moment in moments:
            sent[moments[moment]] -= 1
        elif port.steps.is_trial or (sent[source] > 0 and (port.steps.is_resuming or port.steps.root.replaying)):
            sent[source] -= 1
        elif not was_sent_without_note():
            is_inherited = inherited.has_sent(server, source, text := _text_of(record))
            port.steps.facts.note(facts.LOG_REQUEST, (source, moment, text))
            return not is_inherited
        return False

    @port.around(handlers.SocketHandler, "emit")
    @port.around(handlers.SysLogHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if is_new(type(handler).__name__, record, port.steps.drops_telemetry):
            port.steps.journal.flush()
            real(handler, record)

    @port.around(handlers.HTTPHandler, "emit")
    def _(real: Hook, handler: Any, record: Any) -> None:
        if is_new(f"{handler.host}{handler.url}", record, lambda: port.is_old and was_sent_unnoted(handler)):
            port.steps.journal.save()
            real(handler, record)
