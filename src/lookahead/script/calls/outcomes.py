"""What is kept of how a body ended, and what replay does with it.

Nearly every body runs again, and then only digests are kept, to check that it ends as it did. Two kinds are skipped: a
closed function, which provably changes nothing, and a body that sent something by a way that is not recorded. The
second is skipped only if it changed none of the script's data.
"""

from __future__ import annotations

import sys
from contextlib import suppress

from lookahead.core.errors import Unsaveable
from lookahead.core.messages import MAX_RESULT
from lookahead.process import origin
from lookahead.record import values
from lookahead.record.trail import LOST, RERUN, SKIP, End, Leg
from lookahead.record.values import ATOMS, RAISED, RETURNED, YIELDED
from lookahead.script import inputs
from lookahead.script.calls import witness
from lookahead.script.calls.reach import Look
from lookahead.script.calls.witness import LARGE, SMALL, UNLIMITED, Witness

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.record.trail import Print
    from lookahead.script.calls.tools import Habits

_HTTP = frozenset({"httpx", "httpx2", "requests", "aiohttp", "openai", "anthropic", "urllib.request", "urlopen"})
_SENDERS = frozenset({"fork", "ftplib", "imaplib", "kill", "multiprocessing", "socket", "xmlrpc"})
_THREADS = frozenset({"threading", "concurrent", "concurrent.futures"})
# The most bytes of results that are saved in case a body gives others when it runs again: for a slow read that made no
# request, for any other such body, and for one that did, whose responses are saved already.
_SPARE_OF_READ, _SPARE, _SPARE_OF_REQUEST = MAX_RESULT // 2, 1 << 14, 1 << 10


class Differs(Exception):
    """A call does not go as it did. The text says how."""


class Outcomes:
    """Of one call. A generator has one for each stretch that it runs, which is called a leg."""

    def __init__(self, roots: tuple[Any, ...], habits: Habits, folder: str) -> None:
        """`roots` are the function and its arguments. `folder` is the run's, if it differs between attempts."""
        self.senders: set[str] = set()  # The packages through which it has sent something unrecorded.
        self.has_strayed = False  # In this attempt, even if it is being replayed.
        self._yields = 0  # A digest of what it has yielded since then.
        self.lost = ""  # Why it cannot be skipped.
        self._roots, self._habits, self._folder = roots, habits, folder
        self._legs: list[Leg] = []
        self._prints: list[Print] = []
        self._printed = 0
        self._witness: Witness | None = None
        self._has_yielded = False  # While it was still expected to run again.
        self._spare_bytes = self._checked_legs = 0

    def survey(self) -> None:
        """Before a tool's first call, the libraries that it names tell what to expect."""
        habits = self._habits
        if habits.is_surveyed:
            return
        look = Look(self._roots, 4 * SMALL)
        named = look.libraries | look.names
        habits.is_surveyed = True
        habits.http |= not _HTTP.isdisjoint(named) or any(name.startswith("langchain") for name in named)
        habits.threads |= not _THREADS.isdisjoint(named)
        packages = {name.partition(".")[0] for name in look.libraries | (set() if habits.http else look.imports)}
        packages -= sys.stdlib_module_names | witness.NEVER_SEND
        habits.may_stray = not (habits.http or (_SENDERS.isdisjoint(named) and not packages))

    def open(self, end: End | None, is_closed: bool) -> None:
        """The body is about to run a leg. `end` is how it ended in an earlier attempt."""
        habits = self._habits
        if end:
            budget = end.budget
        elif is_closed or habits.is_plain_request:
            budget = 0
        else:
            budget = LARGE if habits.has_strayed or (habits.may_stray and not habits.calls) else SMALL
        senders = set() if end else None if budget == LARGE and not habits.senders else habits.senders
        self._witness = Witness(self._roots, budget, self._folder, senders) if budget else None
        self._prints = []

    def close(self) -> None:
        """The script's objects are freed when they would have been."""
        self._witness = None

    def let_go(self) -> None:
        self._roots, self._witness = (), None

    # Recording.

    def printed(self, place: int, data: str | bytes | None) -> None:
        self._printed += len(data or "")
        if self._printed <= MAX_RESULT:
            self._prints.append((place, data))

    def keep_leg(self, how: int, value: Any, is_closed: bool) -> None:
        """Save a leg of a body that is to be skipped."""
        self._note_yield(how, value)
        self._habits.senders = self._habits.senders | self.senders
        try:
            if self._has_yielded:
                raise Unsaveable("had yielded before it did so")
            if self._printed > MAX_RESULT:
                raise Unsaveable(f"printed more than {MAX_RESULT >> 20} MiB")
            if is_closed:
                budget = 0 if type(value) in ATOMS else UNLIMITED
                numbers = Look(self._roots, budget).numbers if budget else {}
            elif self._witness is None:
                raise Unsaveable("had only made HTTP requests until then, so its data was not looked at")
            else:
                self._witness.close()
                if why := self._witness.why_not_isolated(self.senders, value):
                    raise Unsaveable(why)
                budget, numbers = 0 if type(value) in ATOMS else self._witness.budget, self._witness.numbers
            self._legs.append(Leg(how, values.encode(value, numbers), self._prints, budget))
        except Unsaveable as error:
            self.lost = self.lost or str(error)

    def keep_spare(self, how: int, value: Any, has_exchanged: bool, is_read: bool) -> None:
        """Save a leg of a body that is to run again, in case it then gives another value, as a local model would."""
        self._has_yielded |= how == YIELDED
        limit = _SPARE_OF_REQUEST if has_exchanged else _SPARE_OF_READ if is_read and not self._habits.quick else _SPARE
        room, self._spare_bytes = limit - self._spare_bytes, self._spare_bytes + MAX_RESULT
        if how == RAISED or room < 0 or (value is None and how == RETURNED):
            return
        if has_exchanged and type(value) is str and not witness.has_address(value):
            return
        look = Look([value], min(4 * room, 10 * LARGE), follows_code=False)
        size = sum(len(leaf) for leaf in look.leaves if type(leaf) in (str, bytes))
        if look.is_whole and size <= room and all(type(one) in (list, tuple, dict) for one in look.objects):
            with suppress(Unsaveable):
                self._legs.append(Leg(how, data := values.encode(value)))
                self._spare_bytes = limit - room + len(data) + 8

    def end_skipped(self, step: int, how: int, value: Any, strayed: str) -> End:
        """`strayed` is what it used that is not recorded. Without that, it is a closed function."""
        arguments = self._arguments(True) if strayed and not origin.other_threads() else 0
        if not self.lost:
            return End(step, SKIP, self._legs, arguments=arguments)
        note = f"used {strayed}, which is not recorded, and {self.lost}" if strayed else self.lost
        budget = added = 0
        if self._witness:
            self._witness.close()
            budget, added = self._witness.budget, self._witness.added()
        return End(step, LOST, (), note, self._result(how, value) ^ self._yields, budget, added, arguments)

    def end_rerun(self, step: int, how: int, value: Any, is_alone: bool, has_exchanged: bool, is_read: bool) -> End:
        """`is_alone`: no other thread or task can have changed its data meanwhile."""
        habits, seen = self._habits, self._witness
        if seen:
            seen.close()
            habits.is_plain_request = has_exchanged and is_read and not (seen.has_changes or habits.has_strayed)
        budget, added = (seen.budget, seen.added()) if seen and is_alone else (0, 0)
        if not is_alone:
            return End(step, RERUN, self._legs)
        result = 0 if how == RETURNED and self._legs and self._legs[-1].how == how else self._result(how, value)
        return End(step, RERUN, self._legs, "", result, budget, added, self._arguments(False) if self._legs else 0)

    # Replaying.

    def check(self, end: End, how: int, value: Any) -> Any:
        """The value for the script, of a leg that has run again. Raises `Differs`."""
        seen, place = self._witness, self._checked_legs
        self._checked_legs += 1
        if seen:
            seen.close()
        if how != YIELDED and seen and seen.added() != end.added:
            raise Differs("it left other values in the script's data")
        if end.plan == LOST:
            self._note_yield(how, value)
        if how != YIELDED and end.result and end.result != self._result(how, value) ^ self._yields:
            raise Differs("it gave another result")
        if end.plan != RERUN or place >= len(end.legs):
            return value
        spare = Leg(*end.legs[place])
        with suppress(KeyError):  # It names a secret variable that is no longer set.
            saved = values.decode(spare.outcome)
            if how == spare.how and self._content(self._as_saved(value)) == self._content(saved):
                return value
            # The saved value can take its place only if the new one has not gone into the script's data too.
            if how != spare.how or (seen and seen.has_changes and not seen.is_whole) or self._is_shared(value):
                raise Differs("it gave another result")
            self.check_arguments(end)
            return saved
        return value

    def check_arguments(self, end: End) -> None:
        if end.arguments and end.arguments != self._arguments(end.plan != RERUN):
            raise Differs("the objects among its arguments hold other values")

    def restore(self, leg: Leg, restore_files: Callable[[Any], None]) -> tuple[int, Any]:
        """How a skipped leg ended, and its value. Raises `Differs`."""
        try:
            if leg.how >= 0:
                return leg.how, values.decode(leg.outcome, Look(self._roots, leg.budget).objects if leg.budget else ())
            from lookahead.record.older import tool_calls

            tool_calls.check_reach(Look(self._roots, LARGE).foreign)
            return tool_calls.restore(leg, self._roots, restore_files, inputs.draws())
        except Exception as error:
            raise Differs(f"has a saved result that cannot be restored ({type(error).__name__}: {error})") from None

    def _arguments(self, is_skipped: bool) -> int:
        return witness.of_content(self._roots[1:], LARGE if is_skipped else SMALL // 2, self._folder)

    def _as_saved(self, value: Any) -> Any:
        """Saving copies a list or a dict each time that it occurs."""
        try:
            return values.decode(values.encode(value))
        except Unsaveable:
            return value

    def _is_shared(self, value: Any) -> bool:
        """Whether it holds a list or a dict of the script's own, for which a copy cannot stand."""
        scripts = Look(self._roots, 10 * LARGE).numbers
        parts = Look([value], 10 * LARGE, follows_code=False).objects
        return any(type(part) in (list, dict) and id(part) in scripts for part in parts)

    def _content(self, value: Any) -> list[Any]:
        leaves = Look([value], 10 * LARGE, follows_code=False).leaves
        return [leaf if leaf == leaf else None for leaf in leaves]  # NaN is unequal to itself.

    def _note_yield(self, how: int, value: Any) -> None:
        if how == YIELDED and self.has_strayed:
            self._yields = witness.of_content([self._yields, value], SMALL, self._folder)

    def _result(self, how: int, value: Any) -> int:
        if how == RAISED:
            return witness.digest([type(value).__name__], "")
        return witness.of_content([value], SMALL, self._folder)
