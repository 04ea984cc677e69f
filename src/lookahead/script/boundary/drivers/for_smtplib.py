"""smtplib, cut at its commands. A session that was open at the crash is opened again when the script next uses it."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from lookahead.script.boundary.drivers import values
from lookahead.script.boundary.drivers.port import Call, Hook, Port
from lookahead.script.boundary.drivers.sessions import Owed, Session

_ATTRIBUTE = "_lookahead_session"
_GREETING = "helo_resp", "ehlo_resp", "esmtp_features", "does_esmtp"
_OPENING = "connect", "helo", "ehlo", "starttls", "login", "auth"
_ENVELOPE = "mail", "rcpt"
_DELIVERIES = "sendmail", "data"
_QUESTIONS = "noop", "help", "verify", "vrfy", "expn", "rset", "quit"


class _Mail(Session):
    def __init__(self, port: Port) -> None:
        super().__init__(port)
        self.is_behind, self.user = False, ""
        self.envelope: list[Owed] = []
        self.greeting: tuple[Any, Any] = None, None  # The answers to HELO and EHLO after the owed calls.

    def on_caught_up(self) -> None:
        """It holds no lock, and a server hangs up on a session that is idle."""


class _Unopened:
    """The socket of a session that replay has left open. Asked anything, it opens the session again."""

    def __init__(self, reopen: Callable[[], Any]) -> None:
        self._reopen = reopen

    def close(self) -> None:
        pass

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._reopen(), name)


def adapt(port: Port, smtplib: Any) -> None:
    def session_of(smtp: Any) -> _Mail:
        session: _Mail = vars(smtp).get(_ATTRIBUTE) or vars(smtp).setdefault(_ATTRIBUTE, _Mail(port))
        return session

    def restore(smtp: Any) -> None:
        session = session_of(smtp)
        if session.is_behind:
            for name in _GREETING:
                vars(smtp).pop(name, None)
            smtp.esmtp_features, session.is_behind = {}, False
            smtp.sock = None if type(smtp.sock) is _Unopened else smtp.sock
            session.owed, session.envelope = session.owed + session.envelope, []
            session.restore()

    def reopened(smtp: Any) -> Any:
        restore(smtp)
        return smtp.sock

    def command(name: str, real: Hook, smtp: Any, *args: Any, **kwargs: Any) -> Any:
        session = session_of(smtp)
        is_leaving = name == "quit" or (name == "docmd" and args[:1] == ("QUIT",))
        if name == "docmd" and not is_leaving:
            return raw(real, smtp, *args, **kwargs)

        def act(args: Any, kwargs: Any) -> Any:
            return (221, b"Bye") if is_leaving and session.is_behind else real(smtp, *args, **kwargs)

        def look() -> Any:
            return [getattr(smtp, name) for name in _GREETING], smtp.sock is not None

        asked = name if name in ("login", "auth", "starttls") else (name, args, kwargs)  # A password may be changed.
        done = (lambda value: value or {}) if name == "sendmail" else (lambda value: tuple(value or (250, b"OK")))
        shown = f"a mail to {args[1]}" if name == "sendmail" and len(args) > 1 else f"a call of {name}"
        call = Call(shown, asked, partial(act, args, kwargs), name in _DELIVERIES, look, done)
        if name == "login":
            given = dict(zip(("user", "password"), args, strict=False)) | kwargs
            session.user = str(given.get("user"))
        call = call._replace(headers=(("authorization", session.user),) * bool(session.user))
        outcome = port.cross(call, (lambda: None) if is_leaving else partial(restore, smtp))
        if name in (*_OPENING, *_ENVELOPE):
            port.uses(smtp)
        if outcome.is_replayed:
            port.check_overrides(smtp, real)
            session.is_behind = True
            if name == "login":
                smtp.user, smtp.password = given.get("user"), given.get("password")
            if outcome.state:
                vars(smtp).update(zip(_GREETING, outcome.state[0], strict=True))
                smtp.sock = smtp.sock or _Unopened(partial(reopened, smtp))
            again = call._replace(act=partial(act, values.frozen(args), kwargs))
            greeting, session.greeting = session.greeting, (smtp.helo_resp, smtp.ehlo_resp)
            if name in _OPENING:
                session.owe(Owed.of(again, outcome, lambda: True))  # A greeting tells the time.
            elif greeting != session.greeting:  # The library has sent one by itself.
                greet = Call("a greeting", None, partial(smtplib.SMTP.ehlo_or_helo_if_needed, smtp), False)
                session.owe(Owed(greet, b"", outcome.number, lambda: True))
            if name in _ENVELOPE:
                session.envelope.append(Owed.of(again, outcome))
            elif name in (*_DELIVERIES, "rset", "helo", "ehlo") and not (name == "data" and outcome.error):
                session.envelope.clear()
        if name == "quit" or (outcome.is_replayed and outcome.state and not outcome.state[1]):
            smtp.close()
        return outcome.get()

    for name in (*_OPENING, *_ENVELOPE, *_DELIVERIES, *_QUESTIONS, "docmd"):
        port.around(smtplib.SMTP, name)(partial(command, name))
    port.follow_makers(smtplib.SMTP)
    if hasattr(smtplib, "LMTP"):
        port.around(smtplib.LMTP, "connect")(partial(command, "connect"))

    @port.around(smtplib.SMTP, "send", "getreply")
    def raw(real: Hook, smtp: Any, *args: Any, **kwargs: Any) -> Any:
        port.unrecorded("a raw command")
        restore(smtp)
        with port.aside():
            return real(smtp, *args, **kwargs)

    @port.around(smtplib.SMTP, "close")
    def _(real: Hook, smtp: Any) -> None:
        vars(smtp).pop(_ATTRIBUTE, None)
        real(smtp)
