"""Which libraries can be imported before a script starts, without the script being able to tell.

A library qualifies if it is listed here, if the script or one of its own modules imports it, and if nothing can have
changed the environment, the search path, logging or a standard module by then. That is read from the source. An import
at the top of a module is sure to happen. One under an `if` or in a function is made early only once a run of the same
program has made it. Nothing is imported early for a script that changes its search path at any point, since a library's
import also brings modules that Python would load later, and would then find elsewhere.
"""

from __future__ import annotations

import ast
import functools
import os
import re
import threading
from collections.abc import Callable, Collection, Iterator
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
    rb"|logging\.config|dictConfig|fileConfig|setLoggerClass|loggerDict|warnings\.|builtins\.|addaudithook"
    rb"|\b(?:http\.client|json|socket|ssl|time)\.\w+\s*=(?!=)"
)
_CHANGES_PATH = re.compile(rb"sys\.path\b|from\s+sys\s+import\b[^\n]*\bpath\b")
_MOST_MODULES = 200
_PARSING = threading.Lock()  # Python 3.11 raises SystemError if two threads' parses interleave.


class _Import(NamedTuple):
    module: str
    level: int
    names: tuple[str, ...]


class Plan(NamedTuple):
    warm: tuple[str, ...]  # Modules to import early. Those that follow a "?" may be missing.
    watched: tuple[str, ...]  # Others that could be, if the script turns out to import them.


def plan(
    script: str,
    search_path: list[str],
    learnt: Collection[str] = (),
    module: str = "",
    may_read: Callable[[str], bool] = lambda path: True,
) -> Plan:
    """`search_path` holds the user's own modules, and `learnt` what earlier runs have imported.

    With a `module`, that is run in place of the script, as by `python -m`. The plan ends at the first source
    file that `may_read` refuses.
    """
    sure = set(_Walk(search_path, _steps, may_read).from_start(script, module))
    everywhere = _Walk(search_path, _all_imports, may_read)
    possible = set(everywhere.from_start(script, module)) - sure
    if everywhere.changes_path:
        return Plan((), ())
    if everywhere.is_wary:  # Nothing says whether the change comes before such an import or after it.
        possible.clear()
    found = sure | possible.intersection(learnt)
    extras = {f"?{extra}" for name in found for extra in _extras(name) or ()}
    return Plan((*sorted(found), *sorted(extras)), tuple(sorted(possible - found)))


def _extras(module: str) -> tuple[str, ...] | None:
    """None unless the module is listed, or is part of a package that is."""
    return LIBRARIES.get(module, LIBRARIES.get(module.partition(".")[0]))


class _Walk:
    """Follows imports in the order in which Python would run them."""

    def __init__(
        self,
        search_path: list[str],
        steps: Callable[[bytes], tuple[_Import | None, ...]],
        may_read: Callable[[str], bool],
    ) -> None:
        self._search_path, self._steps, self._may_read = search_path, steps, may_read
        self._seen: set[str] = set()
        self.changes_path = False
        self._wary = False  # Some code seen so far could change what an import does.
        self._stopped = False  # And it may have run.

    @property
    def is_wary(self) -> bool:
        return self._wary or self._stopped

    def from_start(self, script: str, module: str) -> Iterator[str]:
        if not module:
            return self.through(script)
        is_own = any(_provides(folder, module.partition(".")[0]) for folder in self._search_path)
        return self._follow(_Import(module, 0, ("__main__",)), "") if is_own else iter(())

    def through(self, path: str) -> Iterator[str]:
        if path in self._seen:
            return
        self._seen.add(path)
        if not self._may_read(path):
            self._stopped = True
            return
        try:
            with open(path, "rb") as file:
                source = file.read()
        except OSError:
            return
        self._wary |= _changes_imports(source)
        self.changes_path |= _CHANGES_PATH.search(source) is not None
        for step in self._steps(source):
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
def _changes_imports(source: bytes) -> bool:
    return _CHANGES_IMPORTS.search(source) is not None


@functools.lru_cache(maxsize=256)
def _steps(source: bytes) -> tuple[_Import | None, ...]:
    """A module's top-level imports, with None for each other statement that could run code."""
    steps: list[_Import | None] = []
    for statement in _parse(source).body:
        if not (isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)):
            steps += _imports_of(statement) or [None]
    return tuple(steps)


@functools.lru_cache(maxsize=256)
def _all_imports(source: bytes) -> tuple[_Import, ...]:
    return tuple(step for node in ast.walk(_parse(source)) for step in _imports_of(node))


def _imports_of(node: ast.AST) -> list[_Import]:
    match node:
        case ast.Import(names=names):
            return [_Import(alias.name, 0, ()) for alias in names]
        case ast.ImportFrom(module=module, names=names, level=level):
            return [_Import(module or "", level, tuple(alias.name for alias in names))]
    return []


def _parse(source: bytes) -> ast.Module:
    try:
        with _PARSING:
            return ast.parse(source)
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return ast.Module([], [])
