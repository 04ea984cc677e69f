"""An `executemany` whose rows the script's own code makes as the driver asks for them.

The driver gets each row as it is drawn, as under Python. The drawing is ordinary script code, so it may make calls of
its own. The statement becomes a step only when it ends, with a digest of its rows. That is safe because nothing is
committed until then. Replay draws as many rows, and keeps them in case the transaction has to be made again.
"""

from __future__ import annotations

import marshal
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from hashlib import blake2b
from itertools import chain
from typing import Any

from lookahead.record import private
from lookahead.record.facts import Fact
from lookahead.script.boundary.drivers import values
from lookahead.script.boundary.drivers.port import Hook, Outcome
from lookahead.script.boundary.drivers.sql import Database
from lookahead.script.boundary.drivers.statements import Statement

_DRAWS = "rows drawn"


class Stream:
    def __init__(self, session: Database, statement: Statement, rows: Iterable[Any], send: Hook) -> None:
        """`send` has the driver make the statement for the rows that it is given."""
        self._session, self._port, self._statement, self._send = session, session.port, statement, send
        self._rows = iter(rows)
        self.count, self.digest = 0, blake2b()
        self.kept: list[Any] = []  # Copies of the rows that were drawn and have not been sent.
        self._draws = 0  # How often a row was asked for.
        self._is_exhausted = False
        self._failure: Exception | None = None  # The iterator's.
        self._sent: list[Outcome] = []  # That of the live statement, until its step takes it.
        self._news: list[Any] = []
        self._switch = session.port.switch()
        self._watch: Any = None

    def draw(self, held: ExitStack) -> None:
        """Draw the rows, and send them unless this is replay. `held` has to last until the step has ended."""
        port, session = self._port, self._session
        fact = Fact(port.name_next(_DRAWS))
        recorded = port.steps.facts.last(fact)
        held.callback(setattr, session, "has_unsent_rows", False)
        while port.steps.is_resuming and (port.steps.is_trial or port.steps.has_steps_left()):
            if self._is_exhausted or self._draws == recorded:
                session.has_unsent_rows = False
                return
            self.kept += map(values.frozen, self._next())
            session.has_unsent_rows = bool(self.kept)
        session.has_unsent_rows, self._watch = False, None
        kept, self.kept = self.kept, []
        with session.sending(self._statement, self._news, held):
            self._switch.to_library()
            try:
                self._sent.append(Outcome(self._send(chain(kept, self._live_rows()))))
            except Exception as error:
                self._sent.append(Outcome(None, error))
            except BaseException:
                session.has_unrecorded_rows = session.has_written = not session.commits_at_once(self._statement)
                raise
            finally:
                self._leave_driver()
        port.steps.facts.note(fact, self._draws)

    def finish(self, kept: list[Any]) -> Any:
        """The act of its step: give the outcome of the live statement, or make it now for the rows that were kept."""
        if not self._sent:
            value = self._send(values.failing(kept, self._failure))
            if not self._is_exhausted:
                self._session.doubt(
                    "an `executemany` that had failed part way through has succeeded for the same rows, and its "
                    "further rows were never drawn. To go on without those, settle it as not done.",
                    "undrawn rows",
                )
            return value
        self._session.news += self._news
        return self._sent.pop().get()

    def _next(self) -> list[Any]:
        """Return the next row in a list, or nothing at the end."""
        self._draws += 1
        try:
            row = next(self._rows)
        except Exception as error:
            self._is_exhausted, self._failure = True, None if isinstance(error, StopIteration) else error
            return []
        self.count += 1
        self.digest.update(self._describe(row))
        return [row]

    def _describe(self, row: Any) -> bytes:
        """Return bytes that stand for a row, and begin to watch the script's code that the driver may run for it."""
        if not self._port.converters.code:
            with suppress(ValueError):  # It is not plain data.
                if not private.is_in(data := marshal.dumps(row, 2)):
                    return data
        digest = self._port.digest(row, found := self._port.find_code())
        self._watch = self._port.watch(found)
        return digest

    def _live_rows(self) -> Iterator[Any]:
        while not self._is_exhausted:
            self._leave_driver()
            try:
                rows = self._next()
            finally:
                self._switch.to_library()
            yield from rows
        if self._failure:
            failure, self._failure = self._failure, None
            raise failure

    def _leave_driver(self) -> None:
        self._switch.to_script()
        if watch := self._watch:
            self._watch = None
            watch.check()
