"""The script's functions that SQLite calls. For a statement that is left out, replay makes those calls itself."""

from __future__ import annotations

from contextlib import contextmanager, suppress

from lookahead.script.calls.reach import Look
from lookahead.script.calls.witness import LARGE

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.files.databases.statements import Database

_BYTES_A_CALL, _ROOM = 16, 4 << 20


class Callbacks:
    """Of one connection."""

    def __init__(self, database: Database) -> None:
        self._database, self._runtime = database, database.recorder.runtime
        self._functions: list[Callable[..., Any]] = []
        self._name = self._runtime.strands.current().next("sql callbacks", self._runtime.scope.get().number)
        self._turns, self._room = 0, _ROOM
        self._calls: list[tuple[int, tuple[Any, ...]]] | None = []  # None once there is no room for them.
        self.has_run = False  # SQLite itself has worked in this turn.

    def follow(self, function: Callable[..., Any]) -> Callable[..., Any]:
        number = len(self._functions)
        self._functions.append(function)

        changes_nothing: bool | None = None  # This is looked into once there is no room for its calls.

        def call(*args: Any) -> Any:
            nonlocal changes_nothing
            self.has_run = True
            self._room -= _BYTES_A_CALL + sum(len(one) for one in args if type(one) in (str, bytes))
            if self._room < 0 and changes_nothing is None:
                before, steps = Look([function], LARGE), self._runtime.strands.current().steps
                result = function(*args)
                is_same = Look([function], LARGE).equals(before) and self._runtime.strands.current().steps == steps
                changes_nothing, self._calls = is_same, self._calls if is_same else None
                return result
            if self._room < 0:
                self._calls = self._calls if changes_nothing else None
            elif self._calls is not None:
                self._calls.append((number, args))
            return function(*args)

        return call

    @contextmanager
    def turn(self) -> Iterator[None]:
        """Around a statement or a fetch."""
        self._turns, self._calls, self.has_run = self._turns + 1, [], False
        kind = f"sql calls.{self._name}.{self._turns}"
        recorded, keep = self._runtime.recall(kind), self._runtime.keeper(kind)
        try:
            yield
        finally:
            if self.has_run:
                keep(self._calls)
            elif recorded is None:
                self._database.recorder.refuse(f"leave out the calls that {self._database.path} made of the script")
            elif type(recorded) is tuple:
                for number, args in recorded:
                    with suppress(Exception):  # The statement's own error is in the record.
                        self._functions[number](*args)
