"""The members of the standard library that a function with no mark may use.

Each gives a result that depends on its arguments alone, calls nothing but what it is handed, and reads no attribute
by a name that it is handed. That is why `getattr`, `type`, `operator.attrgetter` and `string.Formatter` are missing.
"""

from __future__ import annotations

import builtins
import heapq  # noqa: F401  (`Counter` imports it late, and both processes need it to compare its state.)
import sys
from collections.abc import Iterable
from types import BuiltinFunctionType, FunctionType
from typing import Any

from lookahead.purity import Impure
from lookahead.purity.library_state import state_of

_BUILT_IN = """
    abs all any ascii bin bool bytearray bytes callable chr complex dict divmod enumerate filter float format frozenset
    hash hex int isinstance iter len list map max min next oct ord pow range repr reversed round set slice sorted str
    sum super tuple zip ArithmeticError AssertionError IndexError KeyError NotImplementedError OverflowError
    StopIteration TypeError UnicodeDecodeError UnicodeEncodeError UnicodeError ValueError ZeroDivisionError
""".split()
"""No base of `MemoryError` or `RecursionError` is here, as a worker may meet those where the script would not."""
_USED_BY_LIBRARIES = "getattr hasattr issubclass memoryview object type".split()
_WHOLE = frozenset("binascii bisect cmath heapq itertools math struct unicodedata zlib".split())
_SOME = {
    "builtins": _BUILT_IN,
    "base64": "b16decode b16encode b64decode b64encode urlsafe_b64decode urlsafe_b64encode".split(),
    "collections": "Counter OrderedDict defaultdict deque".split(),
    "difflib": "SequenceMatcher context_diff get_close_matches ndiff unified_diff".split(),
    "functools": "cmp_to_key partial reduce".split(),
    "hashlib": "blake2b blake2s md5 pbkdf2_hmac sha1 sha224 sha256 sha384 sha3_256 sha512".split(),
    "json": "JSONDecodeError dumps loads".split(),
    "operator": "add and_ eq ge gt itemgetter le lt mul ne neg or_ sub truediv xor".split(),
    "random": ["Random"],  # With no seed it draws one, which the worker notices.
    "re": "compile escape findall finditer fullmatch match search split sub subn".split(),
    "statistics": "fmean geometric_mean mean median mode pstdev pvariance quantiles stdev variance".split(),
    "textwrap": "dedent fill indent shorten wrap".split(),
}
_ONLY_NATIVE = "builtins", "functools"
"""Their listed members are written in C, and go by nothing else in the module, parts of which a run replaces."""
_GOES_THROUGH = {
    "base64": "binascii re",
    "collections": "heapq itertools operator",
    "difflib": "collections re",
    "json": "re",
    "random": "bisect",
    "re": "re._compiler re._parser",
    "statistics": "collections fractions math numbers",
    "textwrap": "re",
}


def home_of(value: Any) -> str | None:
    """Name the module in which this very function or class is a listed member, if there is one."""
    if type(value) not in (type, FunctionType, BuiltinFunctionType):
        return None
    module, name = str(value.__module__).lstrip("_").partition(".")[0], value.__name__.removeprefix("openssl_")
    module = "hashlib" if module == "blake2" else module
    if module in _ONLY_NATIVE and type(value) is FunctionType:
        return None
    is_listed = name[:1] != "_" if module in _WHOLE else name in _SOME.get(module, ())
    return module if is_listed and getattr(sys.modules.get(module), "__dict__", {}).get(name) is value else None


def state(modules: Iterable[str]) -> str:
    """Digest these modules and those that they use. Raise `Impure` if any has been given code from elsewhere."""
    for name in *_BUILT_IN, *_USED_BY_LIBRARIES:
        value = vars(builtins).get(name)
        is_function = type(value) is BuiltinFunctionType and value.__self__ is builtins
        is_native = is_function or (type(value) is type and value.__module__ == "builtins")
        if not is_native or getattr(value, "__name__", None) != name:
            raise Impure(f"runs where the built-in {name} has been replaced")
    used = [module for module in modules if module not in _ONLY_NATIVE]
    for module in used:
        used.extend(other for other in _GOES_THROUGH.get(module, "").split() if other not in used)
    return state_of(used)
