"""Reading and changing the script's objects on behalf of some of the worlds.

Both arms of an unknown branch run on the one heap. A store made by some worlds leaves a `Split` or a `Maybe`
behind. A change that cannot be written down in that way spoils the object, which reads as unknown from then on.
"""

from __future__ import annotations

import itertools
import operator
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any

from lookahead.shadow import entries, totals, undo
from lookahead.shadow.chance import MOST_OPTIONS, one_of, sample
from lookahead.shadow.guesses import success
from lookahead.shadow.source import has_own, is_users_class
from lookahead.shadow.state import MADE_UP, S
from lookahead.shadow.values import (
    ABSTRACT,
    ALL,
    ATOMS,
    GAPS,
    Blocked,
    Maybe,
    Rest,
    Shuffled,
    Split,
    Spoilt,
    Unknown,
    choice,
    identity,
)
from lookahead.shadow.worlds import Survey, apply, by_case, deps_of, is_known, spread

MISSING: Any = object()
LISTS = (list, deque)
_LOOKING = frozenset({"copy", "count", "get", "index", "items", "keys", "values"})
"""Methods that do not spoil their object any further."""
_LONGEST_MENU, _LONGEST_FIELD = 12, 20
ENTRIES_KEPT = 0.85
"""The odds that merging an unknown dict into another replaces none of its entries."""
stores: dict[Any, Callable[[Any, Any, Any], None]] = {}
"""Models of `target[key] = value` for libraries' classes, by their `__setitem__`."""
despite_spoiling: set[tuple[type, str]] = {(set, "add"), (set, "update"), (set, "discard"), (set, "remove")}
"""Attributes that stay right when their object is spoilt, and methods whose models can cope with that."""


def view(value: Any) -> Any:
    """A value just loaded, as the current worlds see it."""
    if type(value) is Split:
        guard = S.guard
        seen = [one for mask, one in value.cases if mask & guard]
        if len(seen) != 1:
            return value if seen else Unknown(value.deps)
        value = seen[0]
    spoilt = S.spoilt.get(identity(value)) if S.spoilt else None
    return spoilt if spoilt is not None and S.guard & ~(spoilt.valid or 0) else value


def fresh(value: Any) -> Any:
    """Note a new object: only the current worlds can reach it, and changes to it need no undoing."""
    S.born[identity(value)] = S.guard, len(S.born), value
    return value


def scope_of(value: Any) -> int:
    entry = S.born.get(identity(value))
    return entry[0] if entry else ALL


def merged(new: Any, old: Any, scope: int) -> Any:
    """What a place that exists in `scope` holds after the current worlds store `new` there."""
    others = scope & ~S.guard
    if not others:
        return new
    if type(old) is Split:
        old = Split(old.cases, 0)  # Else a variable of a loop would wait for the branches of every earlier turn.
    if S.murky is not None:
        new = totals.repeated(old, new, Unknown(S.murky.deps | deps_of(new)))
        others = scope & ~S.murky.mask
        return new if old is MISSING or not others else choice([(S.murky.mask, new), (others, old)], S.doubt)
    return new if old is MISSING else choice([(S.guard, new), (others, old)], S.doubt)


def item_for(scope: int, value: Any) -> Any:
    """What the current worlds add to a list that exists in `scope`."""
    if not scope & ~S.guard:
        return value
    S.gaps = True
    if S.murky is not None:
        return Rest(S.murky.deps, S.murky.mask)
    if type(value) is Rest:
        return Rest(value.deps | S.doubt, value.mask & S.guard)
    if type(value) is Maybe:
        return Maybe(value.mask & S.guard, value.value, value.deps | S.doubt)
    return Maybe(S.guard, value, S.doubt)


def rest(deps: int) -> Rest:
    S.gaps = True
    return Rest(deps)


def has_gaps(value: Any) -> bool:
    """Whether the length of this container is in doubt."""
    if not S.gaps:
        return False
    kind = type(value)
    items: Any = value if issubclass(kind, (*LISTS, tuple)) else dict.values(value) if issubclass(kind, dict) else ()
    return len(items) < 20_000 and not GAPS.isdisjoint(map(type, items))


def spoil(target: Any, deps: int, done: bool) -> None:
    """The current worlds change `target`. If the change is `done` it is right for them alone, else for the rest."""
    if type(target) is Unknown and target.valid is None:
        S.touched |= target.deps
        return
    undo.is_new(target.about.target if type(target) is Unknown else target)
    if type(target) is Unknown and target.valid is not None:
        target.deps |= deps
        target.valid &= ~S.guard
        target.about.vague |= S.guard
        target.about.shuffled, target.about.kept, target.about.unnamed = None, 0, None
        return
    if done and not scope_of(target) & ~S.guard:
        return
    stand_in = S.spoilt.get(identity(target))
    if stand_in is None:
        stand_in = S.spoilt[identity(target)] = Unknown(0)
        stand_in.valid, stand_in.about = ALL, Spoilt(target)
    stand_in.about.vague |= S.murky.mask if S.murky is not None else ALL & ~S.guard if done else S.guard
    stand_in.about.shuffled, stand_in.about.kept, stand_in.about.unnamed = None, 0, None
    stand_in.deps |= deps | (S.doubt if S.guard != ALL else 0)
    if S.murky is not None:
        stand_in.valid = 0 if done else (stand_in.valid or 0) & ~S.murky.mask
    else:
        stand_in.valid = (stand_in.valid or 0) & (S.guard if done else ~S.guard)


def add_entries(target: dict[Any, Any], deps: int) -> None:
    """`target.update(unknown)`. That spoils it, but the entries that it had are likely to stay."""
    spoil(target, deps, done=False)
    S.spoilt[identity(target)].about.kept = sample(ENTRIES_KEPT, "entries")


def _kept(table: Unknown, key: Any) -> int:
    """The worlds in which this entry of a spoilt dict is still right."""
    return table.about.kept & S.guard if table.valid is not None and type(key) in ATOMS else 0


def add_member(target: set[Any], item: Any) -> None:
    """`target.add(item)`. Where that spoils the set, tests of membership still work."""
    if type(item) is Split:
        by_case(item.cases, item.deps, lambda one: add_member(target, one))
    elif not is_known(item) or S.murky is not None:
        missed = S.spoilt[identity(target)].about.unnamed if identity(target) in S.spoilt else 0
        spoil(target, deps_of(item), done=False)
        if missed is not None and S.murky is None:
            S.spoilt[identity(target)].about.unnamed = missed + 1
    elif not scope_of(target) & ~S.guard:
        undo.before_change(target)
        target.add(item)
    elif item not in target:
        some = _doubtful_members(target)
        some[item] = some.get(item, 0) | S.guard


def _doubtful_members(target: set[Any]) -> dict[Any, int]:
    """Spoils the set for a change that is about to be noted among these."""
    stand_in = S.spoilt.get(identity(target))
    vague = 0 if stand_in is None else stand_in.about.vague
    spoil(target, 0, done=False)
    stand_in = S.spoilt[identity(target)]
    stand_in.about.vague = vague
    return stand_in.about.added  # type: ignore[no-any-return]


def discard_member(target: set[Any], item: Any) -> None:
    if not is_known(item) or S.murky is not None:
        return spoil(target, deps_of(item), done=False)
    if scope_of(target) & ~S.guard or identity(target) in S.spoilt:
        some = _doubtful_members(target)
        some[item] = (ALL if item in target else some.get(item, 0)) & ~S.guard
        S.spoilt[identity(target)].valid = 0
    undo.before_change(target)
    target.discard(item)


def add_members(target: set[Any], items: list[Any]) -> None:
    guard = S.guard
    for item in items:
        S.guard = guard & item.mask if type(item) in GAPS else guard
        if S.guard != guard:
            S.note_doubt(item.deps)
        if S.guard:
            add_member(target, item.value if type(item) is Maybe else item)
    S.guard = guard


def as_set(items: list[Any]) -> Any:
    members = apply(set, items)
    if type(members) is not Unknown:
        return fresh(members)
    add_members(target := fresh(set()), items)
    return view(target)


def add_unnamed(target: dict[Any, Any], deps: int, worlds: int = ALL) -> None:
    """Entries whose keys have not arrived are taken to be new ones. A `Rest` stands for them."""
    key = f"{MADE_UP}{len(target)}"
    undo.before_store(target, key)
    target[key] = item_for(scope_of(target), Rest(deps, worlds))
    S.gaps = True


def unnamed(target: Any) -> Rest | None:
    """All the entries of a dict whose keys the current worlds do not know."""
    found = None
    for entry in dict.values(target) if type(target) is dict and has_gaps(target) else ():
        if type(entry) is Rest and entry.mask & S.guard:
            found = entry if found is None else Rest(found.deps | entry.deps, found.mask | entry.mask)
    return found


def note_lookup(target: Any, key: Unknown, is_probe: bool = False) -> None:
    """What is found under an unknown key may be changed, or stored again, unless a memo is being probed."""
    if not is_probe:
        key.part((note_lookup, identity(target)))
    if unnamed(target) is not None and not (ATOMS | ABSTRACT).issuperset(map(type, target.values())):
        spoil(target, key.deps, done=False)


def is_new_entry(target: Any, key: Unknown, value: Any) -> bool:
    """A short key that a dict holds already may be a field with its default, which a reply is about to fill."""
    is_group = type(value) in (list, set, deque) or (type(value) is dict and not value)
    if type(target) is not dict or is_group or (note_lookup, identity(target)) in (key.derived or ()):
        return False
    return is_data(next(iter(target), MADE_UP))


def is_data(key: Any) -> bool:
    """Whether this key is such as a prompt, a digest or a URL, and not the name of a field."""
    return type(key) is tuple or (type(key) is str and len(key) > _LONGEST_FIELD)


def remove(target: Any, place: Any) -> Any:
    """The current worlds take an item out of a list or a dict, and the others keep it. Returns its value."""
    undo.before_change(target)
    item = target[place]
    value, present, deps = (item.value, item.mask, item.deps) if type(item) is Maybe else (item, ALL, 0)
    if others := present & scope_of(target) & ~S.guard:
        target[place], S.gaps = Maybe(others, value, deps | S.doubt), True
    else:
        del target[place]
    return view(value)


def is_removable(target: Any, key: Any) -> bool:
    """Whether all the current worlds have this entry of a dict."""
    if type(target) is not dict or S.murky is not None or not is_known(key) or key not in target:
        return False
    return type(entry := target[key]) is not Maybe or not S.guard & ~entry.mask


def get_attribute(target: Any, name: str) -> Any:
    kind = type(target)
    if kind is Unknown:
        if target.valid is not None and (type(target.about.target), name) in despite_spoiling:
            return getattr(target.about.target, name)
        if name in entries.own_methods():
            S.wakes.add(target.deps)  # It may well make calls.
        is_looking = target.valid is not None and name in _LOOKING and type(target.about.target) in (dict, list)
        return Unknown(target.deps) if is_looking else success.part(target, name)
    if kind is Split:
        return by_case(target.cases, target.deps, lambda one: get_attribute(view(one), name))
    try:
        value = getattr(target, name)
    except Blocked as blocked:
        return Unknown(blocked.deps)
    return view(value) if type(value) is Split or S.spoilt else value


def set_attribute(target: Any, name: str, value: Any) -> None:
    kind = type(target)
    if kind is Unknown:
        spoil(target, deps_of(value), done=False)
    elif kind is Split:
        by_case(target.cases, target.deps, lambda one: set_attribute(one, name, value))
    else:
        try:
            if S.guard != ALL:
                value = merged(value, getattr(target, name, MISSING), scope_of(target))
            undo.before_attribute(target, name)
            setattr(target, name, value)
        except Blocked as blocked:
            spoil(target, blocked.deps, done=False)


def _before_gaps(items: Any, index: Any) -> bool:
    """Whether this index or slice of a list with gaps means the same in every world."""
    items = list(items)
    if type(index) is int:
        passed = items[: index + 1] if index >= 0 else items[index:]
    elif type(index) is slice and index.step is None and type(index.stop) is int and (index.start or 0) >= 0:
        passed = items[: index.stop] if index.stop >= 0 else items
    elif type(index) is slice and index.step is None and index.stop is None:
        start = index.start or 0
        passed = items[:start] if start >= 0 else items[start:]
    else:
        return False
    return GAPS.isdisjoint(map(type, passed))


def whole_key(target: Any, key: Any) -> Any:
    """A dict's key with a part that is unknown, or differs between worlds, is so as a whole."""
    if type(key) is not tuple or type(target) is not dict or is_known(key):
        return key
    return view(spread(lambda known: known, key, Survey(key)))


def get_item(target: Any, key: Any) -> Any:
    kind, key = type(target), whole_key(target, key)
    if kind is Unknown:
        if type(key) is slice and (order := shuffled(target)):
            return _leaders(order, key, target.deps)
        if (kept := _kept(target, key)) and key in target.about.target:
            cases = [(kept, get_item(target.about.target, key)), (ALL & ~kept, Unknown(target.deps))]
            return view(choice(cases, target.deps))
        if target.valid is not None:
            return target
        return view(success.part(target, (key,))) if type(key) in ATOMS else _unknown(target, key)
    if kind is Split:
        return by_case(target.cases, target.deps, lambda one: get_item(view(one), key))
    if type(key) is Split:
        return by_case(key.cases, key.deps, lambda one: get_item(target, one))
    if type(key) is Unknown:
        if kind in (list, tuple) and 0 < len(target) <= _LONGEST_MENU and not has_gaps(target):
            return _from_menu(target, key)
        if type(option := option_in(target, key)) is Split:
            return get_item(target, view(option))
        if issubclass(kind, dict) and hasattr(kind, "__missing__") and getattr(target, "default_factory", None):
            spoil(target, key.deps, done=False)  # As in groups[label].append(item).
            return view(target)
        note_lookup(target, key)
        return Unknown(key.deps)
    if kind is not dict and has_gaps(target) and not issubclass(kind, dict) and not _before_gaps(target, key):
        value = spread(lambda known: known[key], target, Survey(target))
        return _first_items(target, key, value.deps) if type(value) is Unknown else value
    try:
        if kind is defaultdict and (key not in target or type(target[key]) is Maybe):
            return view(_by_default(target, key))
        value = target[key]
    except Blocked as blocked:
        return Unknown(blocked.deps | deps_of(key))
    except KeyError:
        if (others := unnamed(target)) is None:
            raise
        return Unknown(others.deps)
    if type(value) is Maybe:
        value = value.value
    return view(value) if type(value) is Split or S.spoilt else value


def _first_items(items: Any, part: Any, deps: int) -> Any:
    """A slice of a list with gaps, as far as the first of them."""
    if type(items) is not list or type(part) is not slice or part.step or min(part.start or 0, part.stop or 0) < 0:
        return Unknown(deps)
    first = list(itertools.takewhile(lambda item: type(item) not in GAPS, items))
    S.piecemeal |= items[len(first)].deps
    return fresh([*first[part], rest(deps)]) if first[part] else Unknown(deps)


def _by_default(target: defaultdict[Any, Any], key: Any) -> Any:
    """A group exists only in the worlds that have looked it up."""
    undo.before_store(target, key)
    entry = target[key]
    value, present = (entry.value, entry.mask | S.guard) if type(entry) is Maybe else (entry, S.guard)
    is_doubtful = type(value) is list and scope_of(target) & ~present
    target[key] = Maybe(present, value, getattr(entry, "deps", 0) | S.doubt) if is_doubtful else value
    S.gaps |= bool(is_doubtful)
    return value


def _from_menu(items: Any, index: Unknown) -> Any:
    """An unknown index into a short list is taken to be each of its places in some worlds."""
    place = view(one_of(index, tuple(range(len(items))), most=_LONGEST_MENU)) if len(items) > 1 else 0
    return Unknown(index.deps) if type(place) is Unknown else get_item(items, place)


def shuffled(value: Any) -> Shuffled | None:
    """The items of a list of which only the order is unknown."""
    if type(value) is Unknown and value.valid is not None:
        value = value.about.shuffled
    return value.about if type(value) is Unknown and type(value.about) is Shuffled else None


def _leaders(order: Shuffled, part: slice, deps: int) -> Unknown:
    """Which items lead is worth a guess if at least half of them do."""
    leaders = Unknown(deps)
    if part.start is None and part.stop is None and part.step in (None, -1):
        leaders.about = order
    elif part.start is None and part.step is None and type(part.stop) is int and 2 * part.stop >= len(order.items):
        leaders.about = Shuffled(order.items, min(part.stop, order.kept))
    return leaders


def option_in(target: Any, key: Unknown, assume: bool = True) -> Any:
    """An unknown key of a small table is taken to be each of its keys in some worlds."""
    if type(target) is not dict or len(target) > MOST_OPTIONS or has_gaps(target):
        if type(target) is dict and any(map(_may_act, itertools.islice(target.values(), 50))):
            S.wakes.add(key.deps)  # A table of handlers, which may make calls.
        return key
    return one_of(key, tuple(target), assume)


def _may_act(value: Any) -> bool:
    return type(value) not in ABSTRACT and (callable(value) or is_users_class(type(value)))


def _unknown(*values: Any) -> Unknown:
    return Unknown(deps_of(values))


def set_item(target: Any, key: Any, value: Any) -> None:
    kind, key = type(target), whole_key(target, key)
    if type(key) is Unknown:
        key = option_in(target, key, assume=False)
    if kind is Split:
        by_case(target.cases, target.deps, lambda one: set_item(one, key, value))
    elif type(key) is Split:
        by_case(key.cases, key.deps, lambda one: set_item(target, one, value))
    elif store := stores.get(getattr(kind, "__setitem__", None)):
        store(target, key, value)
    elif kind is Unknown and _kept(target, key):
        set_item(target.about.target, key, value)
    elif kind is Unknown and target.valid is None and type(key) in ATOMS:
        target.derived = {**(target.derived or {}), (key,): merged(value, target.part((key,)), scope_of(target))}
    elif type(key) is Unknown and is_new_entry(target, key, value):
        add_unnamed(target, key.deps | deps_of(value))
    elif kind is Unknown or type(key) is Unknown or (issubclass(kind, LISTS) and has_gaps(target)):
        spoil(target, deps_of((key, value)), done=False)
    else:
        try:
            if has_own(kind, "__setitem__"):
                if issubclass(kind, (dict, *LISTS)):
                    undo.before_change(target)
                target[key] = value
            elif issubclass(kind, dict):
                undo.before_store(target, key)
                target[key] = _dict_value(target, key, value)
            elif kind is list and type(key) is slice and type(value) is list and not scope_of(target) & ~S.guard:
                undo.before_change(target)
                target[key] = value
            elif kind is list and type(key) is int:
                undo.before_change(target)
                target[key] = merged(value, target[key], scope_of(target))
            else:
                _store_in_library_object(target, key, value)
        except Blocked as blocked:
            spoil(target, blocked.deps | deps_of((key, value)), done=False)


def _dict_value(target: dict[Any, Any], key: Any, value: Any) -> Any:
    scope = scope_of(target)
    if not scope & ~S.guard:
        return value
    old = dict.get(target, key, MISSING)
    if old is MISSING and hasattr(type(target), "__missing__"):
        old = target[key]
    if old is not MISSING and type(old) is not Maybe:
        return merged(value, old, scope)
    S.gaps = True
    if old is MISSING:
        return Maybe(S.guard, merged(value, MISSING, scope), S.doubt)
    value, present = merged(value, old.value, old.mask), old.mask | S.guard
    return Maybe(present, value, old.deps | S.doubt) if scope & ~present else value


def _store_in_library_object(target: Any, key: Any, value: Any) -> None:
    found = Survey((key, value))
    known = not (found.dark or found.cuts)
    if known:
        undo.before_change(target)
        target[key] = value
    spoil(target, found.deps, done=known)


def delete_item(target: Any, key: Any) -> None:
    if is_removable(target, key):
        remove(target, key)
        return
    known = ABSTRACT.isdisjoint((type(target), type(key))) and not has_gaps(target)
    if known:
        undo.before_change(target)
        apply(operator.delitem, target, key)
    if type(target) is not Split:
        spoil(target, deps_of(key), done=known)
