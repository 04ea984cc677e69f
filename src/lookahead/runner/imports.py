"""Which libraries can be imported before a script starts, without the script being able to tell.

The answer comes from the source, not from earlier runs. So it holds for a script's first run, and every attempt at
a run starts from the same state. A library qualifies if it is listed here, if the script or one of its own modules
imports it unconditionally, and if nothing can have changed the environment or the search path by then.
"""

from __future__ import annotations

import ast
import functools
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

# Libraries that are slow to import and safe to fork, each with the modules that it imports on first use.
_HTTPX = ("httpcore", "h11", "certifi", "encodings.idna")
_HTTPX2 = ("httpcore2", "h11", "truststore", "encodings.idna")
LIBRARIES: dict[str, tuple[str, ...]] = {
    "anthropic": ("anthropic.resources.messages", *_HTTPX2),
    "httpx": _HTTPX,
    "httpx2": _HTTPX2,
    "langchain_anthropic": ("anthropic.resources.messages", *_HTTPX2),
    "langchain_core": (),
    "langchain_openai": ("openai.resources.chat", *_HTTPX2),
    "numpy": (),
    "openai": ("openai.resources.chat", *_HTTPX2),
    "pandas": (),
    "pydantic": ("pydantic.main", "pydantic.fields"),
    "requests": ("encodings.idna",),
    "urllib.request": ("encodings.idna",),
}
_CHANGES_IMPORTS = re.compile(
    rb"environb?\s*(\[[^\]]*\]\s*[|+]?=(?!=)|\|=|\.(update|setdefault|pop|clear))|del\s+(os\.)?environ"
    rb"|putenv|dotenv|sys\.(path|modules|meta_path)|monkey|inject_into|pysqlite"
)
_MOST_MODULES = 200


class _Import(NamedTuple):
    module: str
    level: int
    names: tuple[str, ...]


def preloadable(script: str, search_path: list[str]) -> tuple[str, ...]:
    """Modules to import early. Those that follow a "?" may be missing. `search_path` holds the user's own modules."""
    found = dict.fromkeys(_Walk(search_path).through(script))
    extras = (f"?{extra}" for name in found for extra in _extras(name) or ())
    return (*sorted(found), *sorted(set(extras)))


def _extras(module: str) -> tuple[str, ...] | None:
    """None unless the module is listed, or is part of a package that is."""
    return LIBRARIES.get(module, LIBRARIES.get(module.partition(".")[0]))


class _Walk:
    """Follows imports in the order in which Python would run them."""

    def __init__(self, search_path: list[str]) -> None:
        self._search_path = search_path
        self._seen: set[str] = set()
        self._wary = False  # Some code seen so far could change what an import does.
        self._stopped = False  # And it may have run.

    def through(self, path: str) -> Iterator[str]:
        if path in self._seen:
            return
        self._seen.add(path)
        try:
            with open(path, "rb") as file:
                source = file.read()
        except OSError:
            return
        self._wary |= _CHANGES_IMPORTS.search(source) is not None
        for step in _steps(source):
            self._stopped |= (step is None and self._wary) or len(self._seen) > _MOST_MODULES
            if self._stopped:
                return
            if step is not None:
                yield from self._follow(step, path)

    def _follow(self, step: _Import, importer: str) -> Iterator[str]:
        parts = step.module.split(".") if step.module else []
        if step.level:
            root = os.path.normpath(os.path.join(importer, *[".."] * step.level))
        elif own := next((folder for folder in self._search_path if _provides(folder, parts[0])), None):
            root = own
        else:
            if _extras(step.module) is not None:
                yield step.module
            return
        packages = [parts[:end] for end in range(1, len(parts) + 1)]
        for module in (*packages, *([*parts, name] for name in step.names)):
            if source := _source_of(os.path.join(root, *module)):
                yield from self.through(source)


def _provides(folder: str, name: str) -> bool:
    return os.path.isdir(os.path.join(folder, name)) or os.path.isfile(os.path.join(folder, f"{name}.py"))


def _source_of(stem: str) -> str | None:
    return next(filter(os.path.isfile, (os.path.join(stem, "__init__.py"), f"{stem}.py")), None)


@functools.lru_cache(maxsize=256)
def _steps(source: bytes) -> tuple[_Import | None, ...]:
    """A module's top-level imports, with None for each other statement that could run code."""
    try:
        body = ast.parse(source).body
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return ()
    steps: list[_Import | None] = []
    for statement in body:
        match statement:
            case ast.Import(names=names):
                steps += (_Import(alias.name, 0, ()) for alias in names)
            case ast.ImportFrom(module=module, names=names, level=level):
                steps.append(_Import(module or "", level, tuple(alias.name for alias in names)))
            case ast.Expr(value=ast.Constant()):
                pass
            case _:
                steps.append(None)
    return tuple(steps)
