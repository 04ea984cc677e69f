"""The script's functions that SQLite calls. For a statement that is left out, replay makes those calls itself.

If that statement has to run after all, SQLite is given what those calls returned, and no function runs twice.
"""

from __future__ import annotations

from collections import deque
from contextlib import contextmanager

from lookahead.script.calls.handed_code import Watch, is_scripts

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.files.databases.statements import Database

    Results = list[tuple[int, tuple[Any, ...], Any]]  # Of calls: the function, its arguments, and its result or error.

_BYTES_A_CALL, _ROOM = 16, 4 << 20


class Callbacks:
    """Of one connection."""

    def __init__(self, database: Database) -> None:
        self._database, self._steps = database, database.recorder.steps
        self._functions: list[Callable[..., Any]] = []
        self._name = self._steps.strands.current().next("sql callbacks", self._steps.scope.get().number)
        self._turns, self._room = 0, _ROOM
        self._calls: list[tuple[int, tuple[Any, ...]]] = []
        self._watches: dict[int, Watch] = {}  # On the functions for whose calls in this turn there is no room.
        self.has_run = False  # SQLite itself has worked in this turn.
        self._given: dict[tuple[int, tuple[Any, ...]], deque[Any]] = {}
        self._may_call = True

    def follow(self, function: Callable[..., Any]) -> Callable[..., Any]:
        number = len(self._functions)
        self._functions.append(function)

        def call(*args: Any) -> Any:
            if results := self._given and self._given.get((number, args)):
                if isinstance(result := results.popleft(), Exception):
                    raise result
                return result
            if not self._may_call:
                self._database.recorder.refuse(
                    f"redo a transaction on {self._database.path}, which now has another result"
                )
            self.has_run = True
            self._room -= _BYTES_A_CALL + sum(len(one) for one in args if type(one) in (str, bytes))
            if self._room >= 0:
                self._calls.append((number, args))
            elif number not in self._watches and is_scripts(function):
                self._watches[number] = Watch(self._steps, [function], "SQLite")
            return function(*args)

        return call

    @contextmanager
    def again(self, results: Results, may_call: bool) -> Iterator[None]:
        """Around a statement that was left out, and now runs. It `may_call` the functions for further rows."""
        before, self._given, self._may_call = (self._given, self._may_call), {}, may_call
        for number, args, result in results:
            self._given.setdefault((number, args), deque()).append(result)
        try:
            yield
        finally:
            self._given, self._may_call = before

    @contextmanager
    def turn(self, results: Results) -> Iterator[None]:
        """Around a statement or a fetch. The calls that replay makes in its place are added to `results`."""
        self._turns, self._calls, self.has_run = self._turns + 1, [], False
        kind = f"sql calls.{self._name}.{self._turns}"
        recorded, keep = self._steps.readings.recall(kind), self._steps.readings.keeper(kind)
        try:
            yield
        finally:
            while self._watches:
                self._watches.popitem()[1].check()
            if self.has_run:
                keep(self._calls)
            elif recorded is None:
                self._database.recorder.refuse(f"leave out the calls that {self._database.path} made of the script")
            elif type(recorded) is tuple:
                for number, args in recorded:
                    try:
                        results.append((number, args, self._functions[number](*args)))
                    except Exception as error:  # The statement's own error is in the record.
                        results.append((number, args, error))
