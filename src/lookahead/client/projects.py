"""Decides what is shipped for a command: the script's folder, or the project that it belongs to.

A script that needs nothing but its folder and the standard library is shipped with that folder alone. One that also
imports libraries gets its project's declarations too, so that a runner installs them. The whole project is shipped
for a module, a console script, or a script that imports or names something else of the project. A run always starts
at the top of what was shipped.
"""

from __future__ import annotations

import os
import re
import stat
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from lookahead.core import project
from lookahead.core.errors import UsageError
from lookahead.core.project import ADDED
from lookahead.core.settings import MODULE

# With these, a script can reach a package that it does not import by name.
_INDIRECT = frozenset({"importlib", "pkgutil", "runpy", "subprocess"})
_UNREAD_LOCKS = ("poetry.lock", "pdm.lock", "Pipfile.lock", "pylock.toml")
_GAP = re.compile(r"\*|\{[^{}]*\}|%(?:\(\w+\))?[-\d.]*[sdf]")  # A wildcard, or a place for a formatted value.
_MOST_MODULES, _LONGEST_PATH = 200, 300
_LAUNCHER = "import sys\nfrom {module} import {first}\n\nif __name__ == '__main__':\n    sys.exit({function}())\n"


class Layout(NamedTuple):
    root: str  # The folder that is shipped.
    script: str  # Its path in that folder, or `MODULE`.
    project: str = ""  # As in `Job`,
    search_path: tuple[str, ...] = ()  # and so is this.
    added: tuple[tuple[str, bytes], ...] = ()  # Files for the folder `ADDED`, by their paths in it.
    fault: str = ""  # Why a runner cannot install what the project declares.


class _Project:
    def __init__(self, root: str) -> None:
        import tomllib

        self.root = root
        try:
            self._toml: dict[str, Any] = tomllib.loads((self.read("pyproject.toml") or b"").decode("utf-8-sig"))
            self.fault = project.fault_in(self._toml)
        except (ValueError, RecursionError) as error:
            self._toml, self.fault = {}, f"pyproject.toml is not valid TOML: {error}"
        if not all(isinstance(self._toml.get(table, {}), dict) for table in ("project", "tool")):
            raise UsageError(f"`project` and `tool` must be tables in {root}/pyproject.toml: write [project] on a line")
        if self.fault:  # A script may not need the file. If it does, the runner gives the same reason.
            self._toml = {}
        self.metadata = self._toml.get("project") or self._toml.get("tool", {}).get("poetry") or {}
        is_package = any(self.has(name) for name in ("pyproject.toml", "setup.py"))
        self.has_src = is_package and os.path.isdir(os.path.join(root, "src")) and not self.has("src/__init__.py")

    def has(self, path: str) -> bool:
        return os.path.exists(os.path.join(self.root, path))

    def read(self, path: str) -> bytes | None:
        with suppress(OSError), open(os.path.join(self.root, path), "rb") as file:
            return file.read()
        return None

    def provides(self, module: str) -> bool:
        return any(_has_module(os.path.join(self.root, place), module) for place in ("", *["src"] * self.has_src))

    def declarations(self) -> dict[str, bytes] | None:
        """The files that say what to install, by path. None if that needs other files of the project too."""
        found: dict[str, bytes] = {}

        def read(path: str) -> bytes | None:
            if not path.startswith(("../", "/")) and (data := self.read(path)) is not None:
                found[path] = data
            return found.get(path)

        for name in *project.DECLARATIONS, *project.SETTINGS:
            read(name)
        paths = {project.local_path(line) for line in project.requirement_lines(read)} - {None, "."}
        sources = self._toml.get("tool", {}).get("uv", {}).get("sources", {})
        others = repr([source for name, source in sources.items() if project.canonical(name) != project.OWN_NAME])
        is_static = "project" in self._toml and "dependencies" not in self.metadata.get("dynamic", ())
        is_listed = is_static or "requirements.txt" in found or not (self.metadata or "setup.py" in found)
        found.pop("setup.py", None)
        return found if is_listed and not paths and not re.search(r"'(path|workspace)':", others) else None

    def lock_fault(self) -> str:
        """Say why a runner would install other versions than the project has locked, if it would."""
        lock = next(filter(self.has, _UNREAD_LOCKS), None)
        if not lock or self.has("uv.lock") or self.has("requirements.txt"):
            return ""
        return (
            f"runners cannot read {self.root}/{lock}, and would install other versions: "
            "export it to requirements.txt, or run `uv lock`"
        )

    def whole(self, script: str, *added: tuple[str, bytes]) -> Layout:
        """All of it, with what an editable install would put on the search path."""
        places, fault = ["src"] * self.has_src, self.lock_fault()
        if "/" in script and not (namesake := self._standard_name()):
            places.append(".")
        elif "/" in script and not self.has_src:
            fault = f"{self.root}/{namesake} would be imported in place of Python's own module: rename it"
        if isinstance(name := self.metadata.get("name"), str):  # For `importlib.metadata.version`.
            version = self.metadata.get("version") or self._installed_version(name)
            text = f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
            added += ((f"{project.canonical(name).replace('-', '_')}-0.dist-info/METADATA", text.encode()),)
            places.append(ADDED)
        return Layout(self.root, script, ".", tuple(places), added, fault)

    def _installed_version(self, name: str) -> str:
        """The version that a build has computed, if this Python has the project installed from its folder."""
        from importlib import metadata
        from urllib.parse import unquote

        for found in metadata.distributions(name=name):
            origin = re.search(r'"file://([^"]*)"', found.read_text("direct_url.json") or "")
            if origin and os.path.realpath(unquote(origin[1])) == self.root:
                return found.version
        return "0"

    def _standard_name(self) -> str | None:
        """A module at the top that is named like a standard one, which an editable install would let come first."""
        names = {name.removesuffix(".py") for name in os.listdir(self.root)} & sys.stdlib_module_names
        return next(filter(self.has, (name + end for name in sorted(names) for end in (".py", "/__init__.py"))), None)


def layouts(script: str, args: Sequence[str], use_project: bool | None) -> Iterator[Layout]:
    """What to ship, and then what would do if that is too large. `use_project` overrules the choice."""
    if script == MODULE:
        yield _of_module(args, use_project)
    elif not os.path.isfile(script) or os.path.isfile(os.path.join(os.path.dirname(script), "..", "pyvenv.cfg")):
        yield _of_console_script(script, use_project)
    else:
        yield from _of_script(os.path.realpath(script), args, use_project)


def _of_module(args: Sequence[str], use_project: bool | None) -> Layout:
    if not args or not all(part.isidentifier() for part in args[0].split(".")):
        raise UsageError("-m takes the name of a module, as in `lookahead submit -m agent.main`")
    here = os.getcwd()
    if not (found := _find(here, use_project)):
        return Layout(here, MODULE)
    top = args[0].partition(".")[0]
    if found.root != here and _has_module(here, top) and not found.provides(top):  # Python finds it here alone.
        return _with_declarations(found, Layout(here, MODULE))
    return found.whole(MODULE)


def _of_console_script(command: str, use_project: bool | None) -> Layout:
    """The project's own are known from its pyproject.toml. Any other is taken from where it is installed here."""
    import shutil

    found, name, source = _find(os.getcwd(), use_project), os.path.basename(command), None
    target = found and found.metadata.get("scripts", {}).get(command)
    if isinstance(target, str) and (named := re.match(r"\s*([\w.]+)\s*:\s*((\w+)[\w.]*)", target)):
        source = _LAUNCHER.format(module=named[1], function=named[2], first=named[3]).encode()
    elif path := command if os.path.isfile(command) else shutil.which(command):
        with suppress(OSError), open(path, "rb") as file:
            source = file.read() if re.match(rb"(?s)#!.*python", file.peek(500)[:500]) else None
    if source is None and found and found.fault:
        raise UsageError(f"{command} is not a file, and the project's console scripts cannot be read: {found.fault}")
    if source is None:
        raise UsageError(
            f"{os.path.realpath(command)} is not a file: give the path of a Python script, the name of a console "
            "script, or -m MODULE"
        )
    script, launcher = f"{ADDED}/bin/{name}", (f"bin/{name}", source)
    return found.whole(script, launcher) if found else Layout(os.getcwd(), script, added=(launcher,))


def _of_script(script: str, args: Sequence[str], use_project: bool | None) -> Iterator[Layout]:
    alone = Layout(*os.path.split(script))
    if not (found := _find(alone.root, use_project)):
        yield alone
        return
    whole = found.whole(os.path.relpath(script, found.root))
    imported, texts, has_block = _uses(script)
    own = {name for name in imported - sys.stdlib_module_names if found.provides(name)}
    if use_project:
        yield whole
        return
    paths = {text.partition("=")[2] if text.startswith("-") else text for text in (*texts, *args)}
    is_top = found.root == alone.root
    needs_packages = not has_block and bool(imported - sys.stdlib_module_names - {"lookahead"} or imported & _INDIRECT)
    if (here := os.getcwd()) == found.root and not is_top:  # Python looks there, whatever lies beside the script.
        names_data = any(_may_find(here, path) for path in _relative(paths))
    else:
        beside = _named_in(alone.root, paths)
        # From its own folder, Python would find only the files beside it.
        names_data = bool(_named_in(found.root, paths) - beside) and not (beside and here == alone.root)
    names_data = names_data or (here != alone.root and _leads_up(alone.root, found.root, paths))
    if own or names_data or (needs_packages and (is_top or found.declarations() is None)):
        yield whole
        if is_top:
            return
    yield _with_declarations(found, alone) if needs_packages else alone


def _with_declarations(found: _Project, alone: Layout) -> Layout:
    files = found.declarations()
    return alone._replace(project=ADDED, added=tuple(files.items()), fault=found.lock_fault()) if files else alone


def _find(start: str, use_project: bool | None) -> _Project | None:
    """The nearest project at or above a folder, within its repository. lookahead's own source is none."""
    folder = start
    while use_project is not False and os.path.basename(folder) not in ("site-packages", "dist-packages", ""):
        is_common = folder == os.path.expanduser("~") or os.stat(folder).st_mode & stat.S_ISVTX
        if is_common and folder != start:
            break
        if any(os.path.isfile(os.path.join(folder, name)) for name in project.DECLARATIONS):
            if (found := _Project(folder)).metadata.get("name") != project.OWN_NAME:
                return found
            break
        if os.path.exists(os.path.join(folder, ".git")):
            break
        folder = os.path.dirname(folder)
    if use_project:
        raise UsageError(f"--project finds no {' or '.join(project.DECLARATIONS)} at or above {start}: add one")
    return None


def _has_module(folder: str, name: str) -> bool:
    below = (file for _, _, files in os.walk(os.path.join(folder, name)) for file in files)
    return os.path.isfile(os.path.join(folder, f"{name}.py")) or any(file.endswith(".py") for file in below)


def _named_in(folder: str, texts: set[str]) -> set[str]:
    """Those of these that are the relative path of data in the folder."""
    return {path for path in _relative(texts) if os.path.exists(os.path.join(folder, path))}


def _relative(texts: set[str]) -> Iterator[str]:
    """Those of these that could be a path below a folder."""
    paths = (text for text in texts if len(text) < _LONGEST_PATH and text.strip("./"))
    return (path for path in paths if not path.startswith(("/", "../")))


def _leads_up(folder: str, top: str, texts: set[str]) -> bool:
    """Whether one of these leads from the folder, by `..`, to data elsewhere in the project."""
    upward = (text.lstrip("/") for text in texts if len(text) < _LONGEST_PATH and text.lstrip("/").startswith("../"))
    paths = (os.path.normpath(os.path.join(folder, text)) for text in upward)
    outside = (path for path in paths if path.startswith(f"{top}/") and not f"{path}/".startswith(f"{folder}/"))
    return any(_may_find(top, os.path.relpath(path, top)) for path in outside)


def _may_find(folder: str, path: str) -> bool:
    """Whether a path is there. It may have wildcards or placeholders, if it spells out its folder or its extension."""
    if os.path.exists(os.path.join(folder, path)):
        return True
    pieces = _GAP.split(path)
    if not pieces[1:] or "\0" in path or not ("/" in pieces[0] or re.search(r"\.\w+$", pieces[-1])):
        return False
    import glob

    pattern = "*".join(map(glob.escape, pieces))
    return any(next(glob.iglob(one, root_dir=folder), None) for one in {pattern, pattern.replace("**/", "")})


def _uses(script: str) -> tuple[set[str], set[str], bool]:
    """What a script and the modules beside it import from elsewhere, their strings, and if it has a PEP 723 block."""
    import ast
    import glob
    import warnings

    folder, files = os.path.dirname(script), [script]
    imported, own, texts, has_block = set[str](), set[str](), set[str](), False
    for path in files:
        with suppress(OSError, SyntaxError, ValueError, RecursionError), open(path, "rb") as file:
            source = file.read()
            has_block |= path == script and bool(re.search(rb"(?m)^(\xef\xbb\xbf)?# /// script\r?$", source))
            with warnings.catch_warnings(action="ignore"):
                nodes = list(ast.walk(ast.parse(source)))
            texts.update(node.value for node in nodes if isinstance(node, ast.Constant) and type(node.value) is str)
            names = [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
            names += [node.module or "" for node in nodes if isinstance(node, ast.ImportFrom) and not node.level]
            for name in {name.partition(".")[0] for name in names} - own - imported:
                if not _has_module(folder, name):
                    imported.add(name)
                    continue
                own.add(name)
                inside = glob.glob(f"{name}/**/*.py", root_dir=folder, recursive=True)
                files += [os.path.join(folder, each) for each in (f"{name}.py", *inside)][: _MOST_MODULES - len(files)]
    return imported, texts, has_block
