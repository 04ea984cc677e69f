"""psycopg's pipelines, whose statements get their results later, and are committed no sooner than at the next sync.

Each statement is a step with no result. A sync is a commit, and it or a fetch brings the results of all the cursors
that were waiting. A statement that may commit or change the session leaves the rest of its pipeline to the fence.
"""

from __future__ import annotations

import re
from contextlib import ExitStack
from functools import partial
from typing import TYPE_CHECKING, Any

from lookahead.script.boundary.drivers import libpq, statements
from lookahead.script.boundary.drivers.port import Hook, Outcome, Port
from lookahead.script.boundary.drivers.statements import Statement

if TYPE_CHECKING:
    from lookahead.script.boundary.drivers.cursors import Cursors

_SYNC = "a sync of a pipeline"
_ON_ROWS = re.compile(r"\(* ?(select|insert|update|delete|merge|with|values)\b")


class Session(libpq.Session):
    def __init__(self, port: Port, connection: Any) -> None:
        super().__init__(port, connection)
        self.is_unsynced = False  # The real connection has sent statements since its last sync.
        self.rest_unrecorded = ExitStack()  # Of the outermost pipeline.
        self._last_queued = 0  # The step of the last replayed statement in one.

    @property
    def is_piped(self) -> bool:
        return self.connection._pipeline is not None

    def may_queue(self, statement: Statement) -> bool:
        is_plain = not (statement.may_commit or statement.sets or statement.is_unique or statement.declares)
        if is_plain and _ON_ROWS.match(statements.bare(statement.text, self.dialect)) and not self._rereads:
            return True
        self.rest_unrecorded.enter_context(self.plainly("a pipeline"))
        return False

    def commits_at_once(self, statement: Statement) -> bool:
        return statement.may_commit if self.is_piped else super().commits_at_once(statement)

    def may_read_after(self, statement: Statement) -> bool:
        return not self.is_piped

    def call(self, statement: Statement, shown: str, function: Hook, *args: Any, **kwargs: Any) -> Outcome:
        if not (pipeline := self.connection._pipeline):
            return super().call(statement, shown, function, *args, **kwargs)
        level = pipeline.level

        def in_pipeline(*arguments: Any) -> Any:
            before = self.connection._pipeline
            self._enter(pipeline, level)
            self.is_unsynced |= bool(statement.text)
            try:
                return function(*arguments)
            finally:
                self.connection._pipeline = before

        outcome = super().call(statement, shown, in_pipeline, *args, **kwargs)
        if outcome.is_replayed and statement.text:
            self._last_queued = outcome.number
        return outcome

    def restore(self) -> None:
        pipeline, self.connection._pipeline = self.connection._pipeline, None
        level = pipeline.level if pipeline else 0
        if self.owed and self.has_written and self._last_queued >= self.owed[0].number:
            self._ask_if_committed("it used a pipeline, whose results cannot be compared", self.owed[-1].number)
        super().restore()
        if pipeline:
            self._enter(pipeline, level)

    def _enter(self, pipeline: Any, level: int) -> None:
        """Bring the real connection as deep into a pipeline as the script was."""
        self.connection._pipeline, pipeline.level = pipeline, level
        if level and not (self.connection.closed or pipeline.status):
            self.connection.pgconn.enter_pipeline_mode()


def adapt(port: Port, psycopg: Any, session_of: Hook, cursors: Cursors) -> None:
    kind, enqueue_sync = psycopg.Pipeline, psycopg.Pipeline._enqueue_sync
    record = port.steps.root.earlier
    recorded = {one.step.shown.partition(",")[0] for one in record.left()} if record else set()
    is_old = "a pipeline of psycopg" in recorded and f"psycopg: {_SYNC}" not in recorded  # It left them to the fence.

    def _enqueue_sync(pipeline: Any) -> None:
        session_of(pipeline._conn).is_unsynced = False
        enqueue_sync(pipeline)

    def step(deeper: int, real: Hook, pipeline: Any, *failure: Any) -> Any:
        session, level = session_of(pipeline._conn), pipeline.level
        with session.rest_unrecorded if level + deeper == 0 else ExitStack():
            if is_old and not session.is_unrecorded:
                session.rest_unrecorded.enter_context(session.plainly("a pipeline"))
            if session.is_unrecorded:
                return real(pipeline, *failure)
            statement = statements.COMMIT if level else statements.LOCAL
            outcome = cursors.collect(session, statement, _SYNC, partial(real, pipeline, *failure))
            if outcome.is_replayed:
                pipeline.level = level + (min(deeper, 0) if outcome.error else deeper)
            outcome.get()
            return pipeline if deeper > 0 else None

    port.replace(kind, "_enqueue_sync", _enqueue_sync)
    for name, deeper in {"__enter__": 1, "sync": 0, "__exit__": -1}.items():
        port.around(kind, name)(partial(step, deeper))
