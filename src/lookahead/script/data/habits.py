"""What libraries do to the objects that they are given. Whatever is not listed may change all of them."""

from __future__ import annotations

import sys

from lookahead.script.data.roles import DRIVERS, HTTP

READS = 0  # A call only reads its arguments,
LISTS, PAIRS, COPIES = 1, 2, 3  # or its result holds their items, or tuples of those, or either;
CHOOSES, PICKS = 4, 5  # or it is one of their items, or any part of them;
CHANGES = 6  # or it changes them.


def _words(text: str) -> frozenset[str]:
    return frozenset(text.split())


_PACKAGES = {
    READS: HTTP
    | DRIVERS
    | _words(
        """base64 binascii blake2 codecs datetime decimal difflib email fnmatch genericpath glob gzip hashlib
        hmac html io json logging math os pathlib pickle posix posixpath pprint re secrets shlex shutil
        smtplib socket sqlite3 statistics string struct subprocess sys tempfile textwrap time tomllib
        traceback unicodedata urllib uuid warnings yaml zlib"""
    ),
    COPIES: _words("collections csv itertools types"),
    PICKS: _words("bisect copy dataclasses functools heapq numpy operator pandas random scipy typing"),
}
_BUILT_INS = {
    READS: _words(
        """abs all any ascii bin bool bytearray bytes callable chr divmod float format hasattr hash hex id int
        isinstance issubclass len oct open ord pow print range repr round slice str"""
    ),
    LISTS: _words("filter frozenset iter list reversed set sorted tuple"),
    PAIRS: _words("enumerate zip"),
    COPIES: _words("dict map sum"),
    CHOOSES: _words("max min next"),
}
CHANGE_ARGUMENTS = _words(
    """at copyto delitem fill_diagonal heapify heappop heappush heappushpop heapreplace iadd iconcat insort insort_left
    insort_right ior methodcaller place put put_along_axis putmask readinto recv_into setitem shuffle pack_into"""
)
CHANGE_RECEIVER = _words(
    """add append appendleft byteswap clear difference_update discard extend extendleft fill frombytes fromlist insert
    intersection_update isetitem move_to_end partition pop popitem popleft put remove resize reverse rotate setdefault
    setfield sort subtract symmetric_difference_update update"""
)
COPY_RECEIVER = _words("copy difference intersection items keys most_common tolist union values")
_READ_RECEIVER = COPY_RECEIVER | _words("get group groups isoformat model_dump model_dump_json strftime total_seconds")
_VALUES = str, bytes, int, float, tuple, frozenset


def of_function(function: object) -> int:
    name = getattr(function, "__name__", "")
    owner = getattr(function, "__self__", None) or getattr(function, "__objclass__", None) or function
    module = getattr(function, "__module__", None) or type(owner).__module__
    package = str(module).partition(".")[0].lstrip("_")
    if name in CHANGE_ARGUMENTS:
        return CHANGES
    if (package, name) == ("random", "choice"):
        return CHOOSES
    if name == "deepcopy" or (isinstance(function, type) and issubclass(function, BaseException)):
        return READS
    table, key = (_BUILT_INS, name) if package == "builtins" else (_PACKAGES, package)
    return next((habit for habit, names in table.items() if key in names), CHANGES)


def only_reads(method: str) -> bool:
    """Whether a method of this name, on data of an unknown class, leaves it as it is."""
    if method.startswith("_"):
        return False
    if method in _READ_RECEIVER or any(hasattr(kind, method) for kind in _VALUES):
        return True
    tables = ("numpy", "ndarray"), ("pandas", "DataFrame"), ("pandas", "Series")
    is_of_table = any(hasattr(getattr(sys.modules.get(module), name, None), method) for module, name in tables)
    return is_of_table and method not in CHANGE_RECEIVER
