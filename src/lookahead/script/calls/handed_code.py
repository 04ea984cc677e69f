"""Watches code that the script has handed to a library, such as a converter, while a recorded step may run it.

Replay leaves such a step out, and the code with it. That is harmless if the code only computed a value for the library.
If it may have changed anything else, the run gets a doubt.
"""

from __future__ import annotations

import builtins
import sys
from enum import Enum
from types import BuiltinFunctionType, FunctionType, MethodWrapperType, ModuleType

from lookahead.process.origin import is_users
from lookahead.script.calls.reach import Look

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.replay.steps import Steps

_BUDGET = 6_000  # A look takes up to about 1 ms.
# The standard modules through which code can neither act on the world nor leave anything behind.
_ONLY_COMPUTE = frozenset(
    """abc array ast base64 binascii bisect builtins bz2 calendar cmath codecs collections copy dataclasses datetime
    decimal difflib enum fnmatch fractions functools gzip hashlib heapq hmac html io ipaddress itertools json locale
    lzma marshal math numbers operator pathlib pickle re sqlite3 statistics string struct textwrap time types typing
    reprlib unicodedata uuid zlib zoneinfo""".split()
)
_HAVE_CONSTANT_OBJECTS = frozenset({"abc", "collections", "json", "operator", "struct"})
_ACTING_NAMES = frozenset(
    """chmod connect hardlink_to input mkdir open print random rename rmdir stderr stdout symlink_to touch unlink
    write_bytes write_text""".split()
)


def is_scripts(code: Any) -> bool:
    """Return whether this callable is more than a library's own function or class, and so has to be watched."""
    if isinstance(code, BuiltinFunctionType | MethodWrapperType):
        return code is builtins.print or not isinstance(code.__self__, ModuleType | type | str | bytes | None)
    if isinstance(code, FunctionType):
        return is_users(code.__code__.co_filename) or hasattr(code, "__wrapped__")
    if isinstance(code, type):
        return code.__module__ == "__main__" or _is_in_users_module(code)
    return callable(code)


def _is_in_users_module(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    return isinstance(file, str) and is_users(file)


class Watch:
    """Make one just before the step, and `check` it before the step's outcome is saved."""

    def __init__(self, steps: Steps, code: list[Any], library: str) -> None:
        self._steps, self._code, self._library = steps, code, library
        self._steps_made = steps.strands.current().steps
        self._before = Look(code, _BUDGET)

    def check(self) -> None:
        """Add a doubt unless the code is known to have changed nothing."""
        if self._may_have_acted():
            self._steps.doubts.add(
                "code-in-statement",
                f"the script gave {self._library} code of its own, such as a converter or a callback, that may have "
                "changed the script's data or printed. Replay leaves the statements out, and does not run that code "
                "again. Check that the script can go on without it. To avoid this, have such code only compute.",
            )

    def _may_have_acted(self) -> bool:
        after = Look(self._code, _BUDGET)
        if (
            not (after.is_whole and after.equals(self._before))
            or self._steps.strands.current().steps != self._steps_made
        ):
            return True
        if id(builtins.print) in after.numbers or not _ACTING_NAMES.isdisjoint(after.names):
            return True
        if not all(isinstance(thing, Enum) or _package(thing) in _HAVE_CONSTANT_OBJECTS for thing in after.foreign):
            return True
        packages = {name.partition(".")[0] for name in after.libraries | after.imports}
        return any(name in sys.stdlib_module_names and name.lstrip("_") not in _ONLY_COMPUTE for name in packages)


def _package(thing: object) -> str:
    return str(type(thing).__module__).partition(".")[0].lstrip("_")
