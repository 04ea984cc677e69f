"""The parts of the standard library whose results depend on their arguments and on `settings` alone."""

from __future__ import annotations

import os
import sys
from typing import Any

_PURE = frozenset(
    """_ast _bisect _blake2 _collections _csv _datetime _decimal _functools _hashlib _heapq _json _operator _sre _struct
    abc array ast base64 binascii bisect builtins cmath collections copy csv dataclasses datetime decimal difflib enum
    fnmatch fractions functools hashlib heapq hmac html io _io itertools json keyword math numbers operator re reprlib
    random shlex statistics string struct textwrap tomllib typing unicodedata urllib urllib.parse xml xml.etree
    xml.etree.ElementTree _elementtree zlib""".split()
)
_WITH_SUBMODULES = frozenset({"collections", "html", "json", "re", "tomllib"})
_READ_VARIABLES = "environ", "environb", "expanduser", "expandvars", "getenv", "home"
_STANDARD = os.path.dirname(os.__file__) + os.sep


def is_pure(module: str) -> bool:
    return module in _PURE or module.partition(".")[0] in _WITH_SUBMODULES


def is_standard(filename: str) -> bool:
    return filename.startswith("<frozen ") or (filename.startswith(_STANDARD) and "-packages" + os.sep not in filename)


def is_shared_draw(method: Any) -> bool:
    """Code that names `.sample` may mean a generator of its own. The worker notices a draw from the shared one."""
    shared = getattr(sys.modules.get("random"), "_inst", False)
    return method.__self__ is shared and method.__name__ not in ("seed", "getstate", "setstate")


def settings(modules: dict[str, None], names: set[str]) -> list[Any]:
    """The switches that these modules, and the built-in types, go by. `names` are the members in use."""
    import _locale

    found: list[Any] = [sys.get_int_max_str_digits(), _locale.setlocale(_locale.LC_ALL), os.environ.get("TZ")]
    if not names.isdisjoint(_READ_VARIABLES):
        found += map("=".join, os.environ.items())
    if "decimal" in modules:
        found.append(repr(sys.modules["decimal"].getcontext()))
    if csv := ("csv" in modules or "_csv" in modules) and sys.modules["_csv"]:
        found += csv.field_size_limit(), csv.list_dialects()
    return found
