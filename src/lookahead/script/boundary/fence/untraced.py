"""Where `ptrace` is forbidden, replay cannot see what C code sends. So it parks before it loads any that might."""

from __future__ import annotations

import os
import sys

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

# The native code of these packages only computes, or sends only inside calls that are recorded or heard by the fence.
ACCOUNTED_FOR = frozenset(
    """PIL anyio anthropic openai httpcore httpx trio truststore
    _brotli _cffi_backend _yaml aiohttp brotlicffi charset_normalizer contourpy cryptography fastuuid frozenlist
    google greenlet grpc hiredis jiter kiwisolver lookahead markupsafe matplotlib msgpack msgspec multidict numpy orjson
    pandas propcache psutil psycopg psycopg2 psycopg_binary pycurl pydantic pydantic_core regex rpds scipy simplejson
    sklearn sqlalchemy tiktoken tokenizers ujson uuid_utils wrapt xxhash yaml yarl zstandard""".split()
)


def watch(is_resuming: Callable[[], bool], on_native: Callable[[str], None]) -> None:
    """`on_native` gets the name of each other extension or shared library, before that is loaded."""

    def hear(event: str, args: tuple[Any, ...]) -> None:
        if event == "import" and args[1] and is_resuming():  # Only an extension's event has a file.
            check(args[0])
        elif event == "ctypes.dlopen" and is_resuming():
            packages = origin.modules() - sys.stdlib_module_names
            is_python = args[0] is None and origin.is_chore(sys._getframe())
            if not (is_python or (packages and packages <= ACCOUNTED_FOR) or _is_ours()):
                on_native(str(args[0] or "the C library"))

    def check(module: str) -> None:
        package = module.partition(".")[0]
        if package not in sys.stdlib_module_names and package not in ACCOUNTED_FOR and "__mypyc" not in package:
            on_native(module)

    for name, module in sys.modules.copy().items():
        if str(getattr(module, "__dict__", {}).get("__file__")).endswith(".so"):
            check(name)
    sys.addaudithook(hear)


def watch_files(is_resuming: Callable[[], bool], on_open: Callable[[str, int], None]) -> None:
    """`io.FileIO` and `posix.open` go past the stand-ins for files, but Python tells of them."""

    def hear(event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and is_resuming() and not isinstance(args[0], int):
            caller = sys._getframe().f_back
            name = str(caller and caller.f_globals.get("__name__"))
            if not name.startswith(("lookahead.", "importlib.", "_frozen_importlib", "zipimport")):
                on_open(os.path.abspath(os.fsdecode(args[0])), args[2])

    sys.addaudithook(hear)


def _is_ours() -> bool:
    frame = sys._getframe(2)
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith("ctypes"):
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).startswith("lookahead.")
