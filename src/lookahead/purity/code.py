"""The names that a function's bytecode uses."""

from __future__ import annotations

import sys
from _blake2 import blake2b  # `hashlib` would slow the first call of a closed function.
from functools import lru_cache
from opcode import opname
from types import CodeType

_GLOBALS = frozenset({"LOAD_GLOBAL", "LOAD_NAME", "STORE_GLOBAL", "DELETE_GLOBAL"})
_ATTRIBUTES = frozenset({"LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR", "STORE_ATTR", "DELETE_ATTR", "IMPORT_FROM"})
_IN_PLACE = range(13, 26)  # The arguments of BINARY_OP for `+=` and its kin.
_FLAG_BITS = {"LOAD_GLOBAL": 1, "LOAD_SUPER_ATTR": 2, "LOAD_ATTR": int(sys.version_info >= (3, 12))}


class Names:
    """Of one function, with the lambdas, comprehensions and functions inside it. Each dict is an ordered set."""

    def __init__(self, code: CodeType) -> None:
        self.globals: dict[str, None] = {}
        self.attributes: dict[str, None] = {}
        self.imports: dict[str, None] = {}
        self.operations: set[str] = set()
        self.constants: list[object] = []
        self.codes: list[CodeType] = []
        self.works_in_place = False  # It has an operator such as `+=`.
        digest, pending = blake2b(), [code]
        while pending:
            one, high = pending.pop(), 0
            self.codes.append(one)
            for op, low in zip(one.co_code[::2], one.co_code[1::2], strict=True):
                self.operations.add(name := opname[op])
                argument, high = high | low, (high | low) << 8 if name == "EXTENDED_ARG" else 0
                if name in _GLOBALS or name in _ATTRIBUTES:
                    names = self.globals if name in _GLOBALS else self.attributes
                    names[one.co_names[argument >> _FLAG_BITS.get(name, 0)]] = None
                elif name == "IMPORT_NAME":
                    self.imports[one.co_names[argument]] = None
                elif name == "BINARY_OP" and argument in _IN_PLACE:
                    self.works_in_place = True
            pending += [constant for constant in one.co_consts if type(constant) is CodeType]
            constants = [constant for constant in one.co_consts if type(constant) is not CodeType]
            self.constants += constants
            signature = one.co_argcount, one.co_kwonlyargcount, one.co_flags, one.co_varnames
            digest.update(one.co_code + one.co_exceptiontable + ascii((one.co_names, signature, constants)).encode())
        self.digest = digest.digest()


def names_in(code: CodeType) -> Names:
    return _names_in(code, object.__hash__(code))  # Equal code has constants of its own.


@lru_cache(1024)
def _names_in(code: CodeType, identity: int) -> Names:
    return Names(code)
