"""Watches the script's data while a body runs, at a cost that does not grow with the data.

1. All that the body can reach is copied, if that fits a small allowance.
2. Otherwise its source tells which parts it may change, and those are copied, out of the run's credit.
3. If that does not cover them either, the watch is blind, and replay may not skip the body.
"""

from __future__ import annotations

import sys
from itertools import filterfalse
from types import CellType

from lookahead.core.errors import Unsaveable
from lookahead.script.data import paths, state
from lookahead.script.data.budget import ITEMS_A_SECOND, Budget
from lookahead.script.data.images import Edge, Fields, Image, distinct, moves, slot_change, spots_of
from lookahead.script.data.machinery import without_machinery
from lookahead.script.data.mortals import Mortals
from lookahead.script.data.paths import Label, Path, is_array, peek
from lookahead.script.data.reach import Reach
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.data.crowd import Crowd
    from lookahead.script.data.images import Change

_FIRST_LOOK, _GLANCE, _SHARE_OF_CALL = 5_000, 300, 0.01
_GO_BETWEENS = "Queue", "Condition", "Event"  # Through these, a thread that is already running may work for a body.
_TOO_MUCH = "may have changed more of the script's data than could be checked in time"


class Watch:
    def __init__(
        self, budget: Budget, roots: tuple[Any, ...], names: list[str], seconds: float, is_crowded: bool = False
    ) -> None:
        """`names` are those of the last of the roots, and `seconds` is how long the tool's last call took.

        If other threads or tasks are about, only what the body may change is watched, since the rest is their doing.
        """
        self._budget, self._names = budget, names
        self._blind, self._code = "", id(peek(roots[0], "__code__"))
        self._mortals: Mortals | None = None
        self.has_failed = False  # A class of the user's objected, or another thread came in between.
        self._crowd: Crowd | None = None
        try:
            if is_crowded:  # They are noted first, as one may change what has been copied and then end.
                from lookahead.script.data import crowd

                self._crowd = crowd.Crowd()
            usual = min(_FIRST_LOOK, _GLANCE if self._code in budget.outgrown else _FIRST_LOOK)
            self.reach = Reach(roots, usual + seconds * _SHARE_OF_CALL * ITEMS_A_SECOND, budget.ignored)
        except Exception as error:
            self._blind, self.reach, self.has_failed = _unreadable(error), Reach((None,), 0), True
            self.reach.connections = True
        self.has_looked = self.has_searched = False
        self.reach.is_partial = bool(self.reach.left_out)
        self._modules, self._unimported = sys.modules.copy(), self.reach.unimported()
        self._before: list[tuple[object, state.Kind, Any, Any]] = []
        self._paths: dict[int, Path] = {id(roots): ()}

    def look(self, late: bool = False, is_at_work: Callable[[], bool] = bool) -> None:
        """`late`: the body has been running unwatched, which is safe only if it can change nothing.

        `is_at_work` tells whether the one that calls it works for the body.
        """
        reach, self.has_looked = self.reach, True
        if self._blind:
            return
        try:
            reach.extend()
            reach.is_partial = bool(reach.left_out)
            if late:
                self._crowd = None
                with _Foresight(reach, self._names) as sight:
                    self._blind = "began to do more than HTTP part way" if not sight or sight.changes_anything else ""
            else:
                self._choose(self._is_shared())
            if self._blind:
                self._give_up(self._blind)
                return
            if reach.handovers:
                from lookahead.script.data import handovers

                reach.special.update(handovers.watchers(reach, None if late else is_at_work))
            for name, (kind, thing) in list(reach.special.items()):
                self._before.append((name, *self._look_at(kind, thing)))
            # An iterator's place includes those of its sources. It is restored first, since advancing it moves them.
            self._before.sort(key=lambda one: -len(repr(one[3])) if one[1].is_place else 0)
            if not late:
                self._mortals = Mortals(reach, self._before, self._on_death)
        except Exception as error:
            self._give_up(_unreadable(error))
            self.has_failed = True

    def let_go(self) -> None:
        """Hold none of the script's objects, whatever holds this."""
        self._mortals, self._before, self._paths, self._modules = None, [], {}, {}
        self.reach = self.reach.summary()

    def _give_up(self, reason: str) -> None:
        self._blind = reason
        self.let_go()

    def _on_death(self) -> None:
        self._give_up("freed an object that has a finalizer or weak references")

    def changes(self, check: Callable[[Any], object]) -> list[Change]:
        """`check` raises `Unsaveable` for what cannot be saved."""
        if self._mortals and not self._mortals.hold():
            self._on_death()
        if self._blind:
            raise Unsaveable(self._blind)
        new = self._new_modules()
        if new and self._has_changed_new_module():
            raise Unsaveable("was the first to import a module of the script's, and may have changed its data")
        found: dict[object, Change] = dict(enumerate(self._imports(new)))
        faults: list[tuple[Any, str]] = []
        for name, kind, thing, before in self._before:
            try:
                if (change := kind.change(thing, before)) is not None:
                    found[name] = kind.apply, thing, change, None  # type: ignore[assignment]
            except Unsaveable as fault:
                faults.append((thing, str(fault)))
        for (identity, name), (owner, value) in self.reach.slots.items():
            if (now := peek(owner, name)) is not value:
                found[identity, name] = slot_change(owner, name, now)
        partial: list[Change] = []
        for image in self.reach.images:
            if type(image) is Edge:
                partial += image.changes()
            else:
                found |= {(id(one[1]), one[2] if type(image) is Fields else None): one for one in image.changes()}
        partial = [change for change in partial if (id(change[1]), None) not in found]
        changes = distinct([*found.values(), *partial])
        for _, thing, _, _ in changes if self.reach.ways else ():
            self.path_of(thing)  # It notes those that are on the way.
        changes = without_machinery(self, self._budget, changes, faults, check)
        return self._crowd.sift(changes, self) if self._crowd else changes

    def way_to(self, thing: Any) -> tuple[list[Any], list[Label]]:
        """The objects from the roots to it, and the steps between them."""
        way, labels = [thing], list[Label]()
        while way[0] is not self.reach.roots and self.reach.has_found(way[0]):
            holder, label = self.holder(way[0])
            way.insert(0, holder)
            labels.insert(0, label)
        return way, labels

    def has_placed(self, thing: Any) -> bool:
        """Whether `path_of` would give a way without a search."""
        return id(thing) in self._paths or id(thing) in self.reach.holders

    def path_of(self, thing: Any) -> Path | None:
        """The way to it as things stood before the call, if it was there."""
        chain: list[tuple[Any, Any]] = []
        while id(thing) not in self._paths:
            if not self.reach.has_found(thing):
                return None
            holder, label = self.holder(thing)
            chain.append((thing, label))
            thing = holder
        path = self._paths[id(thing)]
        for thing, label in reversed(chain):
            path = self._paths[id(thing)] = (*path, label)
        return path

    def place(self, things: list[Any], changes: list[Change]) -> list[Any]:
        """Search for the ways to these after the call. Returns those that may be there, but were not found."""
        after = Watch(self._budget, self.reach.roots, self._names, 0)
        if after.has_failed:
            raise RuntimeError(after._blind)
        reach = after.reach
        reach.allowance = allowance = self._budget.allowance() / 2
        left_out, reach.left_out, reach.must_cover = reach.left_out, [], True
        reach.extend(left_out)
        self._budget.spend(allowance - reach.allowance)
        changed: dict[int, list[Change]] = {}
        for change in changes:
            for identity in {id(change[1]), *(identity for identity, _ in spots_of(change))}:  # Also its `__dict__`.
                changed.setdefault(identity, []).append(change)
        missing, self.has_searched = [], True
        for thing in things:
            ways = (self._before_changes(path, changed) for path in after._every_path(thing))
            if earlier := next(filter(None, ways), None):
                self._paths[id(thing)] = earlier
            elif id(thing) in reach.holders or reach.left_out:
                missing.append(thing)
        return missing

    def _every_path(self, thing: Any) -> Iterator[Path]:
        if path := self.path_of(thing):
            yield path
            for image in self.reach.images:
                for holder, label in image.every_holder(thing) if type(image) is Image else ():
                    yield (*self.path_of(holder), label)  # type: ignore[misc]

    def _before_changes(self, path: Path, changed: dict[int, list[Change]]) -> Path | None:
        """The way that led, before the changes, to where this path leads now."""
        thing: Any = self.reach.roots
        earlier: Path | None = ()
        for label in path:
            owners = (thing, peek(thing, "__dict__")) if label[0] == paths.FIELD else (thing,)
            has_moved = any(moves(change, label) for owner in owners for change in changed.get(id(owner), ()))
            thing = paths.step(thing, label)
            earlier = self.path_of(thing) or (None if has_moved or earlier is None else (*earlier, label))
        return earlier

    def _new_modules(self) -> list[str]:
        """In the order of their imports. Other threads import too, and take out a module that fails."""
        if not self.reach.may_import if self._crowd else len(sys.modules) == len(self._modules):
            return []
        return list(filterfalse(self._modules.__contains__, sys.modules.copy()))

    def _imports(self, new: list[str]) -> list[Change]:
        if not (new := [name for name in new if self.reach.names(name) or paths.is_users_module(name)]):
            return []
        from lookahead.script.data import imports

        return list(imports.to_repeat(new, self.reach))

    def _has_changed_new_module(self) -> bool:
        if not any(map(paths.is_users_module, self._unimported)):
            return False
        after = Reach(self.reach.roots, _FIRST_LOOK)
        with _Foresight(after, self._names) as sight:
            if sight is None:
                return True
            owners = [*sight.slots.values(), *map(sight.objects.get, (*sight.deep, *sight.shallow, *sight.edges))]
            owners += [sight.objects[place[1]] for place in sight.routes]
        return any(id(one) not in self.reach.holders and not role_of(type(one)).opaque for one in owners)

    def holder(self, thing: Any) -> tuple[Any, Any]:
        source = self.reach.holders[id(thing)]
        holder, label = source[:2] if type(source) is tuple else source.holder(thing)
        return holder, (paths.MEMBER, self._features(thing)) if label[0] == paths.MEMBER else label

    def _features(self, member: Any) -> list[Any]:
        """A set member's plain fields before the call."""
        fields = peek(member, "__dict__")
        for image in self.reach.images + self.reach.ways if type(fields) is dict else ():
            if type(image) is Image and (values := image.values_of(fields)) is not None:
                return paths.features(values)
        return paths.features(paths.fields_of(member))

    def _look_at(self, kind: state.Kind, thing: Any) -> tuple[state.Kind, Any, Any]:
        try:
            return kind, thing, kind.look(thing)
        except Exception:
            from lookahead.script.data import native, wholes

            if kind is not wholes.WHOLE or paths.defines(type(thing), "_constructor"):
                raise
            return native.SEALED, thing, native.SEALED.look(thing)

    def _is_shared(self) -> bool:
        """Whether other threads or tasks are at work for themselves."""
        if not self._crowd:
            return False
        kinds = self.reach.classes
        hands_over = any(kind.__name__.endswith(_GO_BETWEENS) and not role_of(kind).users for kind in kinds)
        return not hands_over and self._crowd.is_at_work()

    def _choose(self, is_shared: bool) -> None:
        """What to watch, if that cannot be all that the body reaches."""
        reach, is_large = self.reach, self.reach.is_partial
        if is_large or is_shared:
            with _Foresight(reach, self._names) as sight:
                if sight and is_shared:
                    self._keep_to(sight)
                if is_large or sight:
                    self._narrow(sight)
                if is_large:
                    (self._budget.outgrown.add if sight else self._budget.outgrown.discard)(self._code)
        for image in reach.images if self._crowd else ():
            if type(image) is Edge:
                image.is_shared = True

    def _keep_to(self, sight: Any) -> None:
        reach = self.reach
        reach.stop_watching()
        for key, (owner, _) in list(reach.slots.items()):
            is_variable = type(owner) is CellType or (
                type(owner) is dict and paths.is_users_module(owner.get("__name__"))
            )
            if is_variable and key not in sight.slots:
                del reach.slots[key]

    def _narrow(self, sight: Any) -> None:
        reach = self.reach
        reach.allowance = allowance = self._budget.allowance()
        reach.is_narrowed = True
        data = frozenset((*sight.deep, *sight.routes) if sight else map(id, reach.left_out))
        if allowance < 2 * self._budget.too_large.get(data, 0):  # Failing again would only use up the credit.
            self._blind = _TOO_MUCH
            return
        left_out, reach.left_out = reach.left_out, []
        if sight is None:
            reach.must_cover = True
            reach.extend(left_out)
            reach.is_partial = bool(reach.left_out)
        else:
            from lookahead.script.data.routes import Routes

            for (_, name), owner in sight.slots.items():
                reach.slot(owner, name, visit=False)
            for identity, keys in sight.edges.items():
                if identity in sight.deep or identity in sight.shallow:
                    continue
                if is_array(thing := sight.objects[identity]):
                    for key in keys:
                        reach.link(row := paths.step(thing, (paths.ROW, key)), thing, (paths.ROW, key), visit=False)
                        sight.deep[id(row)] = row
                else:
                    reach.images.append(Edge([thing], list(keys)))
            reach.copy_alone([thing for identity, thing in sight.shallow.items() if identity not in sight.deep])
            routes = Routes(reach)
            for (_, identity, steps), marks in sight.routes.items():
                if identity not in sight.deep:
                    routes.watch(sight.objects[identity], steps, marks)
            if routes.deep:
                reach.note_ways()
            reach.must_cover = True
            reach.extend([*sight.deep.values(), *routes.deep, *reach.settings], again=True)
        self._budget.spend(allowance - reach.allowance)
        if reach.left_out:
            self._blind = _TOO_MUCH
            if data and not (sight and sight.shallow) and allowance - reach.allowance > _FIRST_LOOK:
                self._budget.too_large[data] = allowance


def _unreadable(error: Exception) -> str:
    return f"reaches data that could not be read ({type(error).__name__})"


class _Foresight:
    """Gives None if it cannot tell. It is emptied afterwards, or its cycles would keep the script's objects."""

    def __init__(self, reach: Reach, names: list[str]) -> None:
        from lookahead.script.data.foresight import Foresight

        self._sight, self._names = Foresight(reach), names

    def __enter__(self) -> Any:
        from lookahead.script.data.places import CannotTell

        try:
            self._sight.read(self._names)
        except (CannotTell, RecursionError):
            return None
        return self._sight

    def __exit__(self, *_: object) -> None:
        vars(self._sight).clear()
