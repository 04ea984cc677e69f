"""The files in which a project declares its dependencies. A client finds and ships them, and a runner reads them."""

from __future__ import annotations

import os
import re
from collections.abc import Callable, Iterator
from typing import Any

DECLARATIONS = ("pyproject.toml", "uv.lock", "requirements.txt", "setup.py")
SETTINGS = ("uv.toml", "setup.cfg")
ADDED = ".lookahead-project"  # A folder of the bundle, with the files that the client has added to it.
OWN_NAME = "lookahead-runtime"  # A runner provides it.

_INCLUDE = re.compile(r"(?:-([rc])\s*|--(?:(r)equirement|(c)onstraint)[\s=]+)(\S+)$")

# What each part of a pyproject.toml that is read must be. A table comes before what is in it, and `*` is any key.
_SHAPES = {
    **dict.fromkeys(["project", "project.scripts", "project.optional-dependencies", "tool"], "a table"),
    **dict.fromkeys(["tool.uv", "tool.uv.sources", "tool.poetry", "tool.poetry.scripts"], "a table"),
    **dict.fromkeys(
        ["project.dependencies", "project.dynamic", "project.optional-dependencies.*"], "a list of strings"
    ),
    "project.name": "a string",
}


def fault_in(pyproject: dict[str, Any]) -> str:
    """Say which part of a parsed pyproject.toml has the wrong type. The answer is empty if none has."""
    for path, shape in _SHAPES.items():
        values: list[Any] = [pyproject]
        for part in path.split("."):
            values = [value for table in values for key, value in table.items() if part in (key, "*")]
        if any(_shape_of(value) != shape for value in values):
            return f"`{path}` must be {shape} in pyproject.toml"
    return ""


def _shape_of(value: object) -> str | None:
    if isinstance(value, list) and all(isinstance(item, str) for item in value):
        return "a list of strings"
    return "a table" if isinstance(value, dict) else "a string" if isinstance(value, str) else None


def canonical(requirement: str) -> str:
    """The name at the start of a requirement, in the one spelling by which names are compared."""
    return re.sub(r"[-_.]+", "-", re.split(r"[^\w.-]", requirement, maxsplit=1)[0]).lower()


def requirement_lines(
    read: Callable[[str], bytes | None], path: str = "requirements.txt", above: tuple[str, ...] = ()
) -> Iterator[str]:
    """The lines of a requirements file without comments, with those of the files that it includes in their place.

    `read` gives a file by its path in the project. An include that it lacks stays as a line, and so does each
    constraints file, which is read as well.
    """
    data = read(path) or b""
    text = data.decode("utf-16" if data.startswith(b"\xff\xfe") else "utf-8-sig", "replace")  # As pip reads it.
    for line in re.sub(r"\\\r?\n", " ", text).splitlines():
        line = re.sub(r"(^|\s)#.*", "", line).strip()
        if (found := _INCLUDE.match(line)) and "://" not in found[4]:
            other = os.path.normpath(os.path.join(os.path.dirname(path), found[4]))
            kind = found[1] or found[2] or found[3]
            if read(other) is None or kind == "c":
                yield f"-{kind} {other}"
            elif other not in (path, *above):
                yield from requirement_lines(read, other, (path, *above))
        elif line:
            yield line


def local_path(line: str) -> str | None:
    """The relative path that a requirement names, as in `-e ./libs/tools[extra]`. The project itself is `.`."""
    found = re.match(r"(?:-e\s*|--editable[\s=]+)?(?:[\w.-]+(?:\[[^\]]*\])?\s*@\s*)?(?:file:(?!/))?([^\s;\[]+)", line)
    path = found[1] if found else ""
    is_path = path.startswith(".") or "/" in path or path.endswith((".whl", ".tar.gz", ".zip"))
    if (is_path or line.startswith(("-e", "--editable"))) and ":" not in path and path[0] not in "-/":
        return os.path.normpath(path)
    return None
