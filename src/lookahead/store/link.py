"""One connection to a PostgreSQL server, which sends a statement and the checks of its commit in one round trip.

`store.primary` says why the checks are needed. psycopg's own pipelines send a statement before the end of its
transaction, so a gateway that was busy or paused between the two would hold locks. This one uses libpq directly, and
sends everything before the event loop runs again.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import re
import select
import socket
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any

import psycopg
from psycopg.adapt import PyFormat, Transformer
from psycopg.errors import Diagnostic, InternalError_, IoError, error_from_result
from psycopg.pq import ExecStatus, Format
from psycopg.pq.abc import PGresult

from lookahead.store.conninfo import Server

Rows = list[tuple[Any, ...]]
Statement = tuple[str, Any]  # Its text, with psycopg's placeholders, and their values.
_Query = tuple[bytes, tuple[int, ...]]  # A text for libpq, and the types of its values.
_Adapted = tuple[_Query, Any, Any]  # With the values and their formats.

LOADED = "SELECT pg_conf_load_time()::text"
UNLOCK_AT_ONCE = "set_config('synchronous_commit', 'off', true)"
"""As a transaction's last expression, makes it commit without waiting for a replica, and so give up its locks."""

# With each of these settings, PostgreSQL reports a commit that a failover or a power cut can lose.
_UNSAFE = {
    "current_setting('synchronous_standby_names') = ''": "commits without waiting for a replica. Set "
    "synchronous_standby_names, for example to 'ANY 1 (*)', or Patroni's synchronous_mode to quorum",
    "current_setting('max_wal_senders') = '0'": "can have no replica, and waits for none. Set max_wal_senders above 0",
    "current_setting('fsync') <> 'on'": "commits without waiting for its disk. Set fsync = on",
}
# Gives a truth value for each of those. The schema's `barrier()` does the same inside another statement.
_BARRIER = f"""
    SELECT ARRAY[{", ".join(_UNSAFE)}], set_config('synchronous_commit', 'on', true),
        set_config('client_min_messages', 'warning', true), pg_logical_emit_message(true, 'lookahead', ''::text)
"""
_UNLOCK = f"SELECT {UNLOCK_AT_ONCE}", ()
_IMPATIENT = "SELECT set_config('lock_timeout', '20ms', true)", ()
_PLACEHOLDER = re.compile(r"%(?:\((\w+)\))?([sbt%])")
_READS_A_TURN = 128
_USES_UNPREPARED, _MOST_PREPARED, _MOST_COUNTED = 5, 200, 1000


class Unconfirmed(psycopg.OperationalError):
    """The statement may or may not last."""


class NoQuorum(Unconfirmed):
    """The server is set up so that no commit of its own can be believed."""


class Link:
    """It can be cut without the server's help. After a cancellation it is of no more use."""

    def __init__(self, connection: psycopg.AsyncConnection[Any], address: Server) -> None:
        self.connection, self.address = connection, address
        self.loaded: Rows = []  # When the server last loaded its settings, as far as is known.
        self._warning: str | None = None
        self._adapter = Transformer(connection)
        self._uses: Counter[_Query] = Counter()
        self._prepared: dict[_Query, bytes] = {}
        self._names = 0
        connection.add_notice_handler(self._note)

    def _note(self, notice: Diagnostic) -> None:
        # A warning's text depends on the server's language, and its source does not.
        if notice.severity_nonlocalized == "WARNING" and notice.source_function == "SyncRepWaitForLSN":
            self._warning = notice.message_primary

    async def execute(self, statement: str, values: Any, seconds: float) -> Rows:
        """Run a statement with no check of its commit. If `values` is None, it may be several statements."""
        with self._within(seconds):
            cursor = await self.connection.execute(statement, values, binary=values is not None)
            return await cursor.fetchall() if cursor.rownumber is not None else []

    async def barrier(self, seconds: float, also: str, values: Any) -> None:
        """Commit a write to the log. `also` is another expression to evaluate in the same transaction."""
        _check_settings(await self.execute(f"{_BARRIER}, {also}", values, seconds))

    async def commit(self, statement: str, values: Any, barrier: bool, seconds: float) -> Rows:
        """Run a statement, then a barrier if asked, and check that no settings were loaded around those commits.

        With a barrier, the statement's own commit waits for no replica, so no lock is held meanwhile.
        """
        if values is None:  # A pipeline takes no text with several statements.
            rows = await self.execute(statement, None, seconds)
            is_confirmed = False
        elif barrier:
            unlocked = [(statement, values), _UNLOCK]
            rows, _, settings, loaded = await self._pipeline([unlocked, [(_BARRIER, ())], [(LOADED, ())]], seconds)
            _check_settings(settings)
            is_confirmed = self._was_known(loaded)
        else:
            rows, loaded = await self._pipeline([[(statement, values)], [(LOADED, ())]], seconds)
            is_confirmed = self._was_known(loaded)
        if not is_confirmed:
            await self.confirm(seconds)
        return rows

    async def commit_each(self, statements: Sequence[Statement], seconds: float) -> list[Rows | None]:
        """Run each statement in a transaction of its own, and then one barrier. Give None for any that has failed.

        None of them waits long for a lock, since the others would wait too.
        """
        transactions = {}
        for place, statement in enumerate(statements):
            with contextlib.suppress(psycopg.Error, ValueError, TypeError, LookupError):
                transactions[place] = [self._adapt(*each) for each in (_IMPATIENT, statement, _UNLOCK)]
        checks = [[self._adapt(check, ())] for check in (_BARRIER, LOADED)]
        *answers, settings, loaded = await self._exchange([*transactions.values(), *checks], seconds)
        _check_settings(self._rows(_unless_failed(settings)[0]))
        if not self._was_known(self._rows(_unless_failed(loaded)[0])):
            await self.confirm(seconds)
        found: list[Rows | None] = [None] * len(statements)
        for place, results in zip(transactions, answers, strict=True):
            with contextlib.suppress(psycopg.Error):
                found[place] = self._rows(_unless_failed(results)[1])
        return found

    async def confirm(self, seconds: float) -> None:
        """Return once a barrier has been committed with no settings loaded around it."""
        while True:
            settings, loaded = await self._pipeline([[(_BARRIER, ())], [(LOADED, ())]], seconds)
            _check_settings(settings)
            if self._was_known(loaded):
                return

    def cut(self) -> None:
        with contextlib.suppress(OSError, psycopg.Error), socket.socket(fileno=os.dup(self.connection.fileno())) as end:
            end.shutdown(socket.SHUT_RDWR)

    def _was_known(self, loaded: Rows) -> bool:
        before, self.loaded = self.loaded, loaded
        return loaded == before

    @contextlib.contextmanager
    def _within(self, seconds: float) -> Iterator[None]:
        """Cut the connection if the block takes longer, and raise if a commit in it did not wait for its replica."""
        deadline = asyncio.get_running_loop().call_later(seconds, self.cut)
        try:
            yield
        except InternalError_ as error:
            raise _named(error) from None
        finally:
            deadline.cancel()
        if self._warning:
            raise Unconfirmed(self._warning)

    async def _pipeline(self, transactions: Sequence[Sequence[Statement]], seconds: float) -> list[Rows]:
        """Send these all at once, and return each statement's rows. Raise the first error, once all have ended."""
        adapted = [[self._adapt(*statement) for statement in transaction] for transaction in transactions]
        answers = await self._exchange(adapted, seconds)
        return [self._rows(result) for results in answers for result in _unless_failed(results)]

    async def _exchange(self, transactions: Sequence[Sequence[_Adapted]], seconds: float) -> list[list[PGresult]]:
        """Send these all at once, and return the results of each transaction."""
        server = self.connection.pgconn
        preparing: dict[_Query, tuple[int, int, bytes]] = {}  # Each one's transaction, place in that, and name.
        with self._within(seconds):
            server.enter_pipeline_mode()
            for number, transaction in enumerate(transactions):
                commands = 0
                for query, data, formats in transaction:
                    name = self._prepared.get(query)
                    if name is None and query not in preparing and (name := self._name_if_usual(query)):
                        server.send_prepare(name, *query)
                        preparing[query] = number, commands, name
                        commands += 1
                    if name:
                        server.send_query_prepared(name, data, formats, Format.BINARY)
                    else:
                        server.send_query_params(query[0], data, query[1], formats, Format.BINARY)
                    commands += 1
                server.pipeline_sync()
            answers = [await self._results() for _ in transactions]
            server.exit_pipeline_mode()
            for query, (number, place, name) in reversed(preparing.items()):
                if answers[number][place].status == ExecStatus.COMMAND_OK:
                    self._prepared[query] = name
                    del answers[number][place]
        return answers

    def _adapt(self, statement: str, values: Any) -> _Adapted:
        """Return a statement's text with the types of its values, and those values with their formats, for libpq."""
        text, keys, formats = _numbered(statement)
        if not keys:
            return (text, ()), None, None
        if not isinstance(values, Mapping) and len(values) != len(keys):
            raise psycopg.ProgrammingError(f"a statement has {len(keys)} placeholders, and {len(values)} values")
        data = self._adapter.dump_sequence([values[key] for key in keys], formats)
        return (text, self._adapter.types or ()), data, self._adapter.formats

    def _name_if_usual(self, query: _Query) -> bytes | None:
        """Count a use of a statement that is not prepared, and return a new name if it should be."""
        if len(self._prepared) >= _MOST_PREPARED:
            return None
        if len(self._uses) >= _MOST_COUNTED:
            self._uses.clear()
        self._uses[query] += 1
        if self._uses[query] <= _USES_UNPREPARED:
            return None
        self._names += 1
        return b"lookahead%d" % self._names

    async def _results(self) -> list[PGresult]:
        """Finish sending, and read until the next transaction has ended. One that fails to commit adds an error."""
        server = self.connection.pgconn
        results: list[PGresult] = []
        reads = 0
        while True:
            while (is_sending := bool(server.flush())) or server.is_busy():
                # libpq reads about 16 KB at a time, and a busy event loop takes long to come round again.
                reads += 1
                if is_sending or reads % _READS_A_TURN == 0 or not _is_readable(server.socket):
                    await _until_ready(server.socket, is_sending)
                server.consume_input()
            if (result := server.get_result()) is None:
                if server.status == psycopg.pq.ConnStatus.BAD:
                    raise psycopg.OperationalError(
                        f"the connection is lost: {server.error_message.decode(errors='replace')}"
                    )
            elif result.status == ExecStatus.PIPELINE_SYNC:
                return results
            else:
                results.append(result)

    def _rows(self, result: PGresult) -> Rows:
        if not result.ntuples:
            return []
        self._adapter.set_pgresult(result)
        return self._adapter.load_rows(0, result.ntuples, tuple)


def _named(error: psycopg.Error) -> psycopg.Error:
    """File systems with checksums give errors for which PostgreSQL has no code."""
    return IoError(str(error)) if isinstance(error, InternalError_) and error.diag.source_file == "md.c" else error


def _unless_failed(results: list[PGresult]) -> list[PGresult]:
    for result in results:
        if result.status == ExecStatus.FATAL_ERROR:
            raise _named(error_from_result(result))
    return results


def _check_settings(barrier: Rows) -> None:
    for is_so, remedy in zip(barrier[0][0], _UNSAFE.values(), strict=True):
        if is_so:
            raise NoQuorum(f"saved results could be lost, since this PostgreSQL server {remedy}")


@lru_cache(maxsize=1024)
def _numbered(statement: str) -> tuple[bytes, list[str | int], list[PyFormat]]:
    """Return a statement with $1, $2 and so on for its placeholders, the name or place of each, and its format."""
    formats: dict[str | int, PyFormat] = {}

    def number(placeholder: re.Match[str]) -> str:
        if placeholder[2] == "%":
            return "%"
        formats.setdefault(key := placeholder[1] or len(formats), PyFormat(placeholder[2]))
        return f"${list(formats).index(key) + 1}"

    return _PLACEHOLDER.sub(number, statement).encode(), list(formats), list(formats.values())


def _is_readable(descriptor: int) -> bool:
    (poll := select.poll()).register(descriptor, select.POLLIN)
    return bool(poll.poll(0))


async def _until_ready(descriptor: int, is_sending: bool) -> None:
    """Wait until a socket can be read or, if there is more to send, written."""
    loop = asyncio.get_running_loop()
    ready: asyncio.Future[None] = loop.create_future()

    def wake() -> None:
        if not ready.done():
            ready.set_result(None)

    loop.add_reader(descriptor, wake)
    if is_sending:
        loop.add_writer(descriptor, wake)
    try:
        await ready
    finally:
        loop.remove_reader(descriptor)
        if is_sending:
            loop.remove_writer(descriptor)
