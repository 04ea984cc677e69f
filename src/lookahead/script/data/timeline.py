"""What each statement of a tool may change, so that the line it has reached tells what it may have changed so far."""

from __future__ import annotations

import ast
import sys
from collections import Counter

from lookahead.script.data.foresight import Foresight
from lookahead.script.data.images import ANY_KEY, spot_of
from lookahead.script.data.paths import FIELD, is_a
from lookahead.script.data.places import IS, CannotTell
from lookahead.script.data.reach import Reach
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

    from lookahead.script.data.images import Spot

_LOOK = 5_000
_ANYWHERE: Spot = 0, ANY_KEY


class Timeline:
    """It holds none of the script's objects."""

    def __init__(self, roots: tuple[Any, ...], names: list[str]) -> None:
        self._changes: list[tuple[int, set[Spot]]] = []  # Each with the line from which it may have been made.
        self._counts: list[tuple[int, int, Spot, int]] = []  # The first and last line, the counter, and the amount.
        reach = Reach(roots, _LOOK)
        reach.extend()
        sight = Foresight(reach)
        try:
            sight.read(names)
            if tool := sight.tool():
                self._follow(sight, *tool)
            else:
                self._changes = [(0, _spots(sight))]
        except (CannotTell, RecursionError):
            self._changes, self._counts = [(0, _within(reach))], []
        finally:
            vars(sight).clear()  # Its cycles would keep the script's objects.

    def share_in(self, changed: set[Spot], lines: tuple[int | None, int | None]) -> Counter[Spot] | None:
        """What the body has added to these counters, or None if it may have changed any of them in another way.

        `lines` are where it was before and after they were read, if that is known.
        """
        known = [line for line in lines if line is not None]
        first, last = (min(known), max(known)) if len(known) == len(lines) else (0, sys.maxsize)
        if any(line <= last and _overlap(spots, changed) for line, spots in self._changes):
            return None
        share: Counter[Spot] = Counter()
        for start, end, spot, amount in self._counts:
            if start <= last and _overlap({spot}, changed):
                if first <= end or spot not in changed:
                    return None
                share[spot] += amount
        return share

    def _follow(self, sight: Foresight, frame: Any, body: list[ast.stmt]) -> None:
        sight.forget_changes()
        for thing in sight.reach.roots:  # Any use of an iterator or the like may change it.
            sight.exact(thing)
        sight.hear()
        self._changes.append((0, _spots(sight)))
        counts: dict[object, list[tuple[int, int, Spot, int]]] = {}
        targets = set()
        for start, statement, is_certain in _in_order(body):
            spots = _spots_at(sight, frame, statement)
            if is_certain and spots and (found := _counts_at(sight, frame, statement)):
                for target, spot, amount in found:
                    counts.setdefault(_counter(target), []).append((start, statement.end_lineno, spot, amount))
                    targets.add(target)
            elif spots:
                self._changes.append((start, spots))
        uses = Counter(_name(node) for tree in sight.sources() for node in ast.walk(tree))
        uses.subtract(map(_counter, targets))
        for name, places in counts.items():
            if not uses[name]:
                self._counts += places
            else:  # The body may read it, so the order of the calls may matter.
                self._changes += [(start, {spot}) for start, _, spot, _ in places]


def _spots_at(sight: Foresight, frame: Any, node: ast.AST) -> set[Spot]:
    sight.forget_changes()
    frame.value(node)
    return _spots(sight)


def _counts_at(sight: Foresight, frame: Any, statement: Any) -> list[tuple[ast.expr, Spot, int]]:
    """For a statement that has just been read, and only adds known numbers, by itself or by a plain call."""
    entered = sight.entered()
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call) and len(entered) == 1:
        if sum(isinstance(node, ast.Call) for node in ast.walk(statement)) > 1:
            return []
        frame, function = entered[0]
        body = function.body[bool(ast.get_docstring(function)) :] if isinstance(function, ast.FunctionDef) else []
        parts = [part for _, part, _ in _in_order(body)]
    else:
        parts = [statement] * (not entered)
    found = []
    for part in parts:
        spots = _spots_at(sight, frame, part)
        if spots or not isinstance(part, ast.withitem):
            amount = _amount(sight, frame, part)
            if amount is None or len(spots) != 1 or (spot := spots.pop())[1] is ANY_KEY:
                return []
            found.append((part.target, spot, amount))
    return found


def _in_order(body: list[Any], start: int = 0) -> Iterator[tuple[int, Any, bool]]:
    """Each with its first line, and whether a body that is past it has run it once.

    The end of a `with` counts as its first line, and it may swallow an error.
    """
    is_certain = True
    for statement in body:
        if isinstance(statement, ast.With | ast.AsyncWith) and is_certain:
            yield from ((start or statement.lineno, item, False) for item in statement.items)
            yield from _in_order(statement.body, start or statement.lineno)
        else:
            is_certain &= not start or isinstance(statement, ast.AugAssign)
            yield start or statement.lineno, statement, is_certain


def _amount(sight: Foresight, frame: Any, statement: Any) -> int | None:
    """For a statement that adds a known number to a number."""
    if not (isinstance(statement, ast.AugAssign) and isinstance(statement.op, ast.Add | ast.Sub)):
        return None
    amounts = [sight.objects[place[1]] if place[0] == IS else None for place in frame.value(statement.value)]
    if len(amounts) != 1 or type(amounts[0]) is not int:
        return None
    return amounts[0] if isinstance(statement.op, ast.Add) else -amounts[0]


def _counter(target: ast.expr) -> object:
    """The word without which the source cannot speak of it."""
    if not isinstance(target, ast.Subscript):
        return _name(target)
    is_named = isinstance(target.slice, ast.Constant) and type(target.slice.value) is str
    return _name(target.slice) if is_named else _counter(target.value)


def _name(node: ast.AST) -> object:
    if isinstance(node, ast.Name | ast.Attribute):
        return node.id if isinstance(node, ast.Name) else f".{node.attr}"
    return node.value if isinstance(node, ast.Constant) else None


def _spots(sight: Foresight) -> set[Spot]:
    spots = {spot_of(owner, name) for (_, name), owner in sight.slots.items()}
    for identity, keys in sight.edges.items():
        is_keyed = keys and is_a(sight.objects[identity], dict | list)
        spots |= {(identity, key) for key in keys} if is_keyed else {(identity, ANY_KEY)}
    spots |= {(spot_of(thing, "")[0], ANY_KEY) for thing in sight.shallow.values()}
    spots |= {(identity, ANY_KEY) for identity in sight.shallow}
    deep = [thing for thing in sight.deep.values() if not role_of(type(thing)).opaque]
    for (_, identity, steps), marks in sight.routes.items():
        if steps or any(how != FIELD for how, _ in marks) or role_of(type(sight.objects[identity])).open:
            deep.append(sight.objects[identity])
        else:
            spots |= {spot_of(sight.objects[identity], str(name)) for _, name in marks}
    if deep:
        inside = Reach((None, *deep), _LOOK)
        inside.extend()
        spots |= _within(inside)
    return spots


def _within(reach: Reach) -> set[Spot]:
    return {_ANYWHERE} if reach.left_out else {(identity, ANY_KEY) for identity in reach.holders}


def _overlap(spots: set[Spot], changed: set[Spot]) -> bool:
    whole = {identity for identity, key in changed if key is ANY_KEY}
    return (
        _ANYWHERE in spots
        or any(spot in spots or (spot[0], ANY_KEY) in spots for spot in changed)
        or any(identity in whole for identity, _ in spots)
    )
