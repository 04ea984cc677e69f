"""Reads the tool calls of format 1, so that a run which an earlier release left unfinished can be resumed.

That format skipped any body that did more than HTTP, and kept a pickle of its result and of its changes to the script's
data. The pickle names functions of that release, and finds the script's objects by a path from the tool. `changes` has
what those functions did for containers, objects, the environment and random generators. Any other change parks the run.
"""

from __future__ import annotations

import _pickle
import io
import sys

from lookahead.record import private, trail, values
from lookahead.record.older import changes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

PICKLED = -1
"""In place of `how`, for a leg whose outcome is such a pickle and the body's changes to files."""

_FUNCTIONS = {"_exception": values.make_exception, "_fill_exception": values.fill_exception, **changes.BY_OLD_NAME}
_KEPT = frozenset({"builtins", "io", "random", "threading"})  # It kept their changes, or refused to skip the body.
_UNKNOWN = "only the release that started the run can restore it"


def end_of(entry: trail.End1) -> trail.End:
    legs: list[Any] = [(PICKLED, (outcome[1], files), prints) for outcome, prints, files in entry.legs]
    return trail.End(entry.step, entry.plan, legs, entry.note, interrupted=entry.interrupted)


def check_reach(things: list[Any]) -> None:
    """Raises if the body could reach an object of Python's own whose changes that format did not keep."""
    for thing in things:
        package = str(type(thing).__module__).partition(".")[0].lstrip("_")
        if package in sys.stdlib_module_names and package not in _KEPT:
            raise LookupError(f"it may have changed a {type(thing).__name__} of the script's; {_UNKNOWN}")


def restore(leg: Any, roots: tuple[Any, ...], restore_files: Callable[[Any], None], draws: Any) -> tuple[int, Any]:
    """Make the body's changes, and return how it ended and its value. `draws` counts the seeded draws."""
    data, files = leg.outcome
    restore_files(files)
    unpickler = _Unpickler(file := io.BytesIO(data))
    unpickler.roots, unpickler.draws = roots, draws
    how, value, made = unpickler.load()
    if file.tell() < len(data):  # The layouts of its sets follow.
        for members, layout in unpickler.load():
            changes.check_order(members, layout)
    for make, thing, details, items in made:
        if items is None:
            make(thing, details)
        else:
            make(thing, details, items)
    return how, value


class _Unpickler(_pickle.Unpickler):
    roots: tuple[Any, ...]
    draws: dict[Any, int]

    def find_class(self, module: str, name: str) -> Any:
        if not module.startswith("lookahead.script."):
            return super().find_class(module, name)
        if name == "_draws_apply":
            return lambda _, counts: self.draws.update(counts)
        if name not in _FUNCTIONS:
            raise LookupError(_UNKNOWN)
        return _FUNCTIONS[name]

    def persistent_load(self, reference: tuple[Any, Any]) -> Any:
        name, way = reference
        if name in (str, bytes, bytearray):
            data = private.join(way)
            return data.decode(errors="surrogatepass") if name is str else name(data)
        if type(way) is bytes or type(thing := changes.follow(self.roots, way)).__name__ != name:
            raise LookupError(_UNKNOWN)
        return thing
