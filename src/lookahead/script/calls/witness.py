"""What a body did to the script's data, in a form that can be compared but not restored.

It answers two questions. When a body runs again, has it done what it did before, or has something that no record
holds led it elsewhere? And when a body cannot run again, did it change nothing, so that its result is all that it gave?
"""

from __future__ import annotations

import gc
import os
import sys
from _signal import getsignal
from io import StringIO
from types import CodeType, FrameType, FunctionType, ModuleType
from zlib import crc32

from lookahead.core.errors import Unsaveable
from lookahead.record import private, values
from lookahead.script.calls.package_data import PackageData, adapted
from lookahead.script.calls.reach import Look

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from typing import Any

SMALL, LARGE, UNLIMITED = 1_200, 40_000, 1 << 60
"""Budgets for a look. The first takes up to about 0.2 ms, and the second 7 ms."""

# The modules that keep nothing from one call to the next, unless through one of the names below.
_STATELESS = frozenset(
    """abc base64 binascii builtins collections concurrent contextlib copy csv dataclasses datetime email
    enum errno fractions ftplib functools glob gzip hashlib hmac html imaplib io ipaddress itertools json
    logging lookahead math multiprocessing operator os pathlib pickle poplib posix random re secrets select
    selectors shlex shutil signal socket ssl statistics string struct subprocess sys tempfile textwrap
    thread threading time traceback types typing urllib uuid zlib zoneinfo""".split()
)
_SETTERS = frozenset(
    """addFilter addHandler addaudithook alarm basicConfig disable field_size_limit install_opener modules nice putenv
    register_at_fork register_dialect removeHandler setLevel setdefaulttimeout setitimer
    setprofile setrecursionlimit
    setswitchinterval settrace tempdir tzset umask""".split()
)
NEVER_SEND = frozenset({"lookahead", "numpy", "pandas", "pydantic"})
_SHORTEST_ANSWER = 6  # A shorter text may be in a client by chance.
_CODE = type, ModuleType, FunctionType, CodeType, FrameType
_LONGEST_TEXT, _LONGEST_BYTES = 1 << 14, 1 << 20  # Of a longer one, only the end counts.


class Witness:
    """Make it just before the body runs, and call `close` just after."""

    def __init__(self, roots: tuple[Any, ...], budget: int, folder: str, senders: set[str] | None) -> None:
        """`roots` are the function and its arguments. `folder` is the run's, if it differs between attempts.

        `senders` are the packages through which the body may send. With None, any package in reach may be one.
        """
        self.budget, self._roots, self._folder = budget, roots, folder
        self._before = self._after = Look(roots, budget)
        self._process = _process_state()
        if senders is None:
            senders = {name.partition(".")[0] for name in self._before.libraries | self._before.imports}
        watched = senders - sys.stdlib_module_names - NEVER_SEND - adapted
        self._packages = {name: PackageData(name, self._before.foreign) for name in watched}
        self._before.let_go()

    @property
    def is_whole(self) -> bool:
        return self._before.is_whole and self._after.is_whole

    @property
    def numbers(self) -> dict[int, int]:
        return self._after.numbers

    def close(self) -> None:
        self._after = Look(self._roots, self.budget)
        self.has_changes = not self._after.equals(self._before)

    def added(self) -> int:
        """A digest of the values that the body has added to the data. It is the same in any process."""
        if not self.has_changes or not (self._before.is_repeatable and self._after.is_repeatable):
            return 0
        new = set(self._after.leaves).difference(self._before.leaves)
        return digest([leaf for leaf in new if not _is_address(leaf)], self._folder)

    def why_not_isolated(self, senders: set[str], result: Any) -> str:
        """What the body may have changed besides its result. Nothing if it is known to have changed nothing.

        `senders` are the packages through which it sent. Their clients stand for connections, which the fence follows.
        """
        look = self._after
        if self.has_changes:
            return "changed the script's data"
        if not self.is_whole:
            return "has too much data in its reach to tell whether it changed any"
        if self._process != _process_state():
            return "changed the environment, the working folder, `sys.path`, a signal's handler or `random`"
        for thing in look.foreign:
            if not _is_client(thing, senders):
                return f"may have changed a {type(thing).__name__} of the script's"
        if look.foreign and _holds_any(look.foreign, _texts(result).difference(look.leaves)):
            return "left its answer in a client of the script's, which may give it again"
        for name in sorted(look.libraries | look.imports):
            if (package := name.partition(".")[0]) not in senders and not _keeps_no_state(package, look.names):
                return f"may have changed something inside {package}"
        for package in sorted(senders & self._packages.keys()):
            if self._packages[package].has_changed(look.foreign):
                return f"changed data that {package} keeps"
        if any(type(stream).__module__ != "_io" for stream in (sys.stdout, sys.stderr)):
            return "may have printed to an object of the script's"
        return ""


def of_content(things: Iterable[Any], budget: int, folder: str) -> int:
    """A digest of a result or of arguments, and never 0."""
    return digest(Look(list(things), budget, follows_code=False).leaves, folder) or 1


def digest(leaves: Iterable[Any], folder: str) -> int:
    """It does not depend on their order, on addresses, on the run's folder, or on secrets, which may be rotated."""
    total = 0
    for leaf in leaves:
        if type(leaf) is str:
            text = _without_addresses(leaf[-_LONGEST_TEXT:])
            data = (text.replace(folder, "") if folder else text).encode(errors="surrogatepass")
        elif type(leaf) is bytes:
            data = leaf[-_LONGEST_BYTES:]
        elif type(leaf) is tuple:  # A link between objects, whose numbers can follow a set's order.
            continue
        else:
            data = (hex(leaf) if type(leaf) is int else repr(leaf)).encode()
        if len(data) < private.SHORTEST or not private.is_in(data):
            total += crc32(data) + 1
    return total


def has_address(text: str) -> bool:
    """As in the default `repr` of an object, which many errors' messages include."""
    return " at 0x" in text


def _is_address(leaf: object) -> bool:
    """Whether it may come from `repr`, `id` or `get_ident`."""
    if type(leaf) is int:
        return 1 << 44 <= leaf < 1 << 48 and not leaf % 8
    return type(leaf) is str and has_address(leaf)


def _without_addresses(text: str) -> str:
    return "".join(part.lstrip("0123456789abcdef") for part in text.split(" at 0x")) if has_address(text) else text


def _process_state() -> tuple[object, ...]:
    generator = getattr(sys.modules.get("random"), "_inst", None)
    try:
        folder = os.getcwd()
    except OSError:
        folder = ""
    variables, handlers = dict(getattr(os.environ, "_data", os.environ)), list(map(getsignal, range(1, 32)))
    return variables, folder, list(sys.path), handlers, generator and generator.getstate()


def _keeps_no_state(package: str, names: set[str]) -> bool:
    """Whether code that uses these names leaves nothing behind in that package."""
    if package == "logging":
        handlers = [reference() for reference in getattr(sys.modules[package], "_handlerList", ())]
        streams = [getattr(one, "stream", None) for one in handlers]
        if any(type(one).__module__ != "logging" for one in handlers if one) or StringIO in map(type, streams):
            return False
    is_known = package in _STATELESS or package.lstrip("_") in _STATELESS
    return is_known and _SETTERS.isdisjoint(names)


def _texts(result: Any) -> set[Any]:
    leaves = Look([result], SMALL, follows_code=False).leaves
    return {leaf for leaf in leaves if type(leaf) in (str, bytes) and len(leaf) >= _SHORTEST_ANSWER}


def _holds_any(clients: list[Any], texts: set[Any]) -> bool:
    """As a client with a cache does."""
    things, seen = list(clients), set()
    for thing in things if texts else ():  # It grows meanwhile.
        if type(thing) in (str, bytes) and thing in texts:
            return True
        if id(thing) not in seen and len(things) < LARGE and not issubclass(type(thing), _CODE):
            seen.add(id(thing))
            things += gc.get_referents(thing)
    return False


def _is_client(thing: Any, senders: set[str]) -> bool:
    """Whether it stands for something outside the process. A package's object that can be pickled is data."""
    package = str(type(thing).__module__).partition(".")[0]
    if package in sys.stdlib_module_names or package not in senders:
        return False
    try:
        values.pickled(thing, 1 << 16)
    except Unsaveable as error:
        return error.__cause__ is not None or "credentials" in str(error)
    return False
