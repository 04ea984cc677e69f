"""A script that imports what the runtime has hooks for, and prints each name that the runtime has replaced."""

import functools
import importlib
import sys
import types

MODULES = """
    lookahead
    _time_machine aiohttp asyncio botocore.httpsession concurrent.futures.process concurrent.futures.thread datetime
    grpc grpc.aio httpcore httpcore2 httpx httpx2 logging.handlers mmap multiprocessing.pool multiprocessing.spawn
    numpy.random pathlib pg8000 psycopg psycopg2 pycurl pymysql queue random redis requests secrets select selectors
    shutil signal smtplib socket sqlite3 ssl subprocess tempfile threading urllib.request uuid
    cffi multiprocessing.synchronize pandas psutil tenacity trio uvloop uuid_utils
""".split()


def is_ours(value):
    kind = type(value)
    if kind is types.FunctionType:
        return value.__globals__.get("__name__", "").startswith("lookahead.")
    if kind in (classmethod, staticmethod, types.MethodType):
        return is_ours(value.__func__)
    if kind is types.BuiltinFunctionType:
        return type(value.__self__).__module__ == "lookahead.core.built_ins"
    if kind is property or kind is functools.partial:
        return is_ours(value.fget if kind is property else value.func)
    if issubclass(kind, type):
        return str(value.__module__).startswith("lookahead.") or any(map(is_ours, value.__bases__))
    return str(kind.__module__).startswith("lookahead.")


def owners():
    """Modules with the shortest names come first, so that a copy made by `from ... import` is seen after its source."""
    for name, module in sorted(sys.modules.items(), key=lambda pair: (pair[0] not in FIRST, len(pair[0]), pair[0])):
        if name.partition(".")[0] not in ("lookahead", "__main__", "__mp_main__"):
            yield name, getattr(module, "__dict__", {})
            for value in list(getattr(module, "__dict__", {}).values()):
                if issubclass(type(value), type) and not is_ours(value):
                    yield f"{value.__module__}.{value.__qualname__}", vars(value)


FIRST = "builtins os socket threading time warnings".split()
for name in MODULES:
    importlib.import_module(name)
open(__file__, "rb", buffering=0).close()  # The hooks for such files wait for the first.
found = {}
for owner, members in owners():
    for name, value in list(members.items()):
        if type(value) is functools.partial and type(value.func) is types.BuiltinFunctionType:
            value = value.func  # A library has kept a stand-in with some arguments.
        if is_ours(value):
            found.setdefault(id(value.__func__ if type(value) is staticmethod else value), f"{owner}.{name}")
print(*sorted(found.values()), sep="\n")
