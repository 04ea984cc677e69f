"""Watches the script's data while a body runs, at a cost that does not grow with the data.

1. All that the body can reach is copied, if that fits a small allowance.
2. Otherwise its source tells which parts it may change, and those are copied, out of the run's credit.
3. If that does not cover them either, the watch is blind, and replay may not skip the body.
"""

from __future__ import annotations

from time import monotonic

from lookahead.script import state
from lookahead.script.arguments import is_credential
from lookahead.script.data import paths
from lookahead.script.data.images import Edge, Fields, Image, slot_change
from lookahead.script.data.paths import Path, peek
from lookahead.script.data.reach import Reach
from lookahead.script.data.roles import role_of
from lookahead.script.state import Unsaveable

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.data.images import Change

# Work is counted in items. Copying and comparing one takes about 0.15 microseconds.
_ITEMS_A_SECOND = 6_000_000
_FIRST_LOOK, _SHARE_OF_CALL = 5_000, 0.01
_EVERY_CALL, _FIRST_CREDIT, _SHARE_OF_RUN = 50_000, 3_000_000, 0.03
_TOO_MUCH = "may have changed more of the script's data than could be checked in time"


class Budget:
    """What a run may still spend on large data, and what it has learnt is not worth watching."""

    def __init__(self) -> None:
        self.ignored: dict[int, Any] = {}  # Objects of libraries that keep caches or connections to themselves.
        self._began, self._spent = monotonic(), 0.0

    def allowance(self) -> float:
        credit = _FIRST_CREDIT + (monotonic() - self._began) * _SHARE_OF_RUN * _ITEMS_A_SECOND - self._spent
        return _EVERY_CALL + max(credit, 0)

    def spend(self, items: float) -> None:
        self._spent += max(items - _EVERY_CALL, 0)


class Watch:
    def __init__(self, budget: Budget, roots: tuple[Any, ...], names: list[str], seconds: float) -> None:
        """`names` are those of the last of the roots, and `seconds` is how long the tool's last call took."""
        self._budget, self._names = budget, names
        self.reach = Reach(roots, _FIRST_LOOK + seconds * _SHARE_OF_CALL * _ITEMS_A_SECOND, budget.ignored)
        self.has_looked = False
        self.is_partial = bool(self.reach.left_out)  # Some of what it can reach has not been walked.
        self._blind = ""
        self._before: list[tuple[object, state.Kind, Any, Any]] = []
        self._paths: dict[int, Path] = {id(roots): ()}

    def look(self, late: bool = False) -> None:
        """`late`: the body has been running unwatched, which is safe only if it can change nothing."""
        reach, self.has_looked = self.reach, True
        try:
            reach.extend()
            self.is_partial = bool(reach.left_out)
            if late:
                sight = self._foresight()
                self._blind = "" if sight and not sight.changes_anything else "began to do more than HTTP part way"
            elif self.is_partial:
                self._narrow()
            for name, (kind, thing) in list(reach.special.items()):
                self._before.append((name, *self._look_at(kind, thing)))
            # An iterator's place includes those of its sources. It is restored first, since advancing it moves them.
            self._before.sort(key=lambda one: -len(repr(one[3])) if one[1].is_place else 0)
        except Exception as error:  # A class of the user's objected, or another thread came in between.
            self._blind = f"reaches data that could not be read ({type(error).__name__})"

    def changes(self, check: Callable[[Any], object]) -> list[Change]:
        """`check` raises `Unsaveable` for what cannot be saved."""
        if self._blind:
            raise Unsaveable(self._blind)
        found: dict[object, Change] = {}
        faults: list[tuple[Any, Unsaveable]] = []
        for name, kind, thing, before in self._before:
            try:
                if (change := kind.change(thing, before)) is not None:
                    found[name] = kind.apply, thing, change, None  # type: ignore[assignment]
            except Unsaveable as fault:
                faults.append((thing, fault))
        for (identity, name), (owner, value) in self.reach.slots.items():
            if (now := peek(owner, name)) is not value:
                found[identity, name] = slot_change(owner, name, now)
        for image in self.reach.images:
            for change in image.changes():
                found[id(change[1]), change[0], change[2] if type(image) is Fields else 0] = change
        return self._without_machinery(list(found.values()), faults, check)

    def path_of(self, thing: Any) -> Path | None:
        """The way to it as things stood before the call, if it was there."""
        chain: list[tuple[Any, Any]] = []
        while id(thing) not in self._paths:
            if id(thing) not in self.reach.holders:
                return None
            holder, label = self._holder(thing)
            chain.append((thing, label))
            thing = holder
        path = self._paths[id(thing)]
        for thing, label in reversed(chain):
            path = self._paths[id(thing)] = (*path, label)
        return path

    def _holder(self, thing: Any) -> tuple[Any, Any]:
        source = self.reach.holders[id(thing)]
        holder, label = source[:2] if type(source) is tuple else source.holder(thing)
        return holder, (paths.MEMBER, self._features(thing)) if label[0] == paths.MEMBER else label

    def _features(self, member: Any) -> list[Any]:
        """A set member's plain fields before the call."""
        fields = peek(member, "__dict__")
        for image in self.reach.images if type(fields) is dict else ():
            if type(image) is Image and (values := image.values_of(fields)) is not None:
                return paths.features(values)
        return paths.features(paths.fields_of(member))

    def _look_at(self, kind: state.Kind, thing: Any) -> tuple[state.Kind, Any, Any]:
        try:
            return kind, thing, kind.look(thing)
        except Exception:
            from lookahead.script.data import native

            if kind is not native.WHOLE or hasattr(type(thing), "_constructor"):
                raise
            return native.SEALED, thing, native.SEALED.look(thing)

    def _foresight(self) -> Any:
        from lookahead.script.data.foresight import Foresight
        from lookahead.script.data.places import CannotTell

        try:
            return Foresight(self.reach, self._names)
        except (CannotTell, RecursionError):
            return None

    def _narrow(self) -> None:
        reach, sight = self.reach, self._foresight()
        reach.allowance = allowance = self._budget.allowance()
        left_out, reach.left_out = reach.left_out, []
        if sight is None:
            reach.extend(left_out)
            self.is_partial = bool(reach.left_out)
        else:
            for (_, name), owner in sight.slots.items():
                reach.slot(owner, name, visit=False)
            for identity, keys in sight.edges.items():
                if identity not in sight.deep and identity not in sight.shallow:
                    reach.images.append(Edge(sight.objects[identity], list(keys)))
            reach.copy_alone([thing for identity, thing in sight.shallow.items() if identity not in sight.deep])
            reach.extend(sight.deep.values(), again=True)
        self._budget.spend(allowance - reach.allowance)
        if reach.left_out:
            self._blind = _TOO_MUCH

    def _without_machinery(
        self, changes: list[Change], faults: list[tuple[Any, Unsaveable]], check: Callable[[Any], object]
    ) -> list[Change]:
        """A library's object that keeps a lock, a connection or a secret to itself is left to manage its own state."""
        if not self.reach.has_library_objects:
            if faults:
                raise faults[0][1]
            return changes
        owners = [self._library_owner(change[1]) for change in changes]
        for change, (owner, labels) in zip(changes, owners, strict=True):
            if owner is not None:
                names = [name for name in (change[2], *(change[3] or ()), *labels) if type(name) is str]
                try:
                    if any(is_credential(name) for name in names if name.isidentifier()):
                        raise Unsaveable("changed a library's credentials, which are never stored")
                    check(change)
                except Unsaveable:
                    if not _are_private(self._unsaveable_names(change, check) + labels):
                        raise
                    self._budget.ignored[id(owner)] = owner
        for thing, fault in faults:
            owner, labels = self._library_owner(thing)
            if owner is None or not _are_private(labels):
                raise fault
            self._budget.ignored[id(owner)] = owner
        ignored = self._budget.ignored
        return [change for change, (owner, _) in zip(changes, owners, strict=True) if id(owner) not in ignored]

    def _unsaveable_names(self, change: Change, check: Callable[[Any], object]) -> list[Any]:
        """For a change to an object's attributes, the first whose value cannot be saved, publicly named if any is."""
        _, _, details, items = change
        if type(details) is str or items is None:
            return [details]
        names = []
        for name, value in (
            zip(items[details::2], items[details + 1 :: 2], strict=False) if type(details) is int else ()
        ):
            try:
                check(value)
            except Unsaveable:
                names.append(name)
            names += [name] * (type(name) is str and is_credential(name))
        return sorted(names, key=lambda name: _are_private([name]))[:1]

    def _library_owner(self, thing: Any) -> tuple[Any, list[Any]]:
        """The outermost object of a library that it is part of, and the names on the way from there."""
        owner = None
        labels: list[Any] = []
        inside: list[Any] = []
        while self.reach.holders.get(id(thing)) is not None:
            role = role_of(type(thing))
            if not (role.users or role.code or role.container or role.native or role.opaque):
                owner, inside = thing, list(labels)
            thing, label = self._holder(thing)
            labels.append(label[1])
            if role_of(type(thing)).users:
                break  # The script's own object, wherever it is kept.
        return owner, inside


def _are_private(names: list[Any]) -> bool:
    return any(type(name) is str and name.startswith("_") and name != "__dict__" for name in names)
