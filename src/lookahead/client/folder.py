"""Which of the files beside a script are shipped with it."""

from __future__ import annotations

import itertools
import os
import re
import stat
from collections.abc import Collection, Iterator
from typing import TYPE_CHECKING, NamedTuple

from lookahead.core import bundle
from lookahead.core.api import Refused
from lookahead.core.bundle import MAX_CONTENT, MAX_FILES, Entry
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB

if TYPE_CHECKING:
    from pathspec import GitIgnoreSpec

    Rules = tuple[tuple[str, GitIgnoreSpec], ...]  # Each with the folder that it applies to. Later ones win.

IGNORE_FILES = (".gitignore", ".lookaheadignore")
_NEVER = frozenset({".git", ".hg", ".svn", "__pycache__"})
_MARKS_OF_INSTALLATIONS = ("pyvenv.cfg", "conda-meta", "run/gateway1.lock", "run/store1.lock", "run/runner1.lock")
_READS_STDIN = re.compile(rb"\bstdin\b|__stdin__|\b(input|fileinput|FileType)\b\s*[(.]|\b(open|fdopen|read)\(\s*0\b")


class Shipment(NamedTuple):
    """A script and its folder, read once, so that it can be submitted many times."""

    path: str
    hash: str
    code: str  # The hash of its Python files alone.
    entries: tuple[Entry, ...]

    @property
    def script(self) -> str:
        return os.path.basename(self.path)

    def __repr__(self) -> str:
        return f"<Shipment of {self.script}, {len(self.entries)} files>"

    def bundle(self) -> bytes:
        return bundle.compress(bundle.serialise(self.entries))

    def reads_stdin(self) -> bool:
        """Whether the script, or a module of its folder that it names, mentions standard input."""
        unseen = {path: data for path, data, _ in self.entries if data and path.endswith(b".py")}
        sources = [data or b"" for path, data, _ in self.entries if path == os.fsencode(self.script)]
        for source in sources:
            if _READS_STDIN.search(source):
                return True
            words = set(re.findall(rb"[\w\x80-\xff]+", b" ".join(re.findall(rb"(?m)^.*import.*$", source))))
            sources += [unseen.pop(path) for path in list(unseen) if re.split(rb"[/.]", path)[0] in words]
        return False


def pack(script: str | os.PathLike[str], private: Collection[str] = ()) -> Shipment:
    """Read a script's folder, but for the `private` paths. Links are followed, as Python would follow them."""
    script = os.path.realpath(script)
    if not os.path.isfile(script):
        raise UsageError(f"{script} is not a file: give the path of a Python script")
    root, name = os.path.split(script)
    try:
        found, size = [], 0
        for path, status in _Walk(script, private).below(root, _rules_above(root), ()):
            found.append((path, status))
            size += status.st_size if stat.S_ISREG(status.st_mode) else 0
            if len(found) > MAX_FILES or size > MAX_CONTENT:
                raise _too_large(root, found)
        entries = tuple(_entry(root, path, status) for path, status in found)
    except OSError as error:
        raise UsageError(
            f"cannot ship {error.filename} ({error.strerror}): make it readable, or list it in {root}/.lookaheadignore"
        ) from None
    code = [entry for entry in entries if entry.path.endswith(b".py") or entry.path == os.fsencode(name)]
    return Shipment(script, bundle.hash_of(bundle.serialise(entries)), bundle.hash_of(bundle.serialise(code)), entries)


class _Walk:
    def __init__(self, script: str, private: Collection[str]) -> None:
        self._script = script
        self._private = {_inode(os.stat(path)) for path in private if os.path.exists(path)}

    def below(self, folder: str, rules: Rules, above: tuple[object, ...]) -> Iterator[tuple[str, os.stat_result]]:
        """`above` identifies the folders that led here, so that a link back to one of them is left out."""
        names = os.listdir(folder)
        rules += _rules(folder, [os.path.join(folder, name) for name in IGNORE_FILES if name in names])
        above += (_inode(os.stat(folder)),)
        for name in names:
            path = os.path.join(folder, name)
            if name in _NEVER or not os.path.exists(path):
                continue
            status = os.stat(path)
            is_folder = stat.S_ISDIR(status.st_mode)
            if _inode(status) in self._private or (path != self._script and _ignored(path, is_folder, rules)):
                continue
            if stat.S_ISREG(status.st_mode):
                yield path, status
            elif is_folder and _inode(status) not in above and not _is_installation(path):
                yield path, status
                yield from self.below(path, rules, above)


def _inode(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _is_installation(folder: str) -> bool:
    """A Python environment, or the folder of some cluster."""
    return any(os.path.exists(os.path.join(folder, mark)) for mark in _MARKS_OF_INSTALLATIONS)


def _rules(folder: str, files: list[str]) -> Rules:
    lines: list[str] = []
    for path in filter(os.path.isfile, files):
        with open(path, encoding="utf-8-sig", errors="surrogateescape") as file:
            lines += file.read().splitlines()
    lines = [line for line in lines if line.strip() and not line.startswith("#")]
    if not lines:
        return ()
    from pathspec import GitIgnoreSpec

    try:
        return ((folder, GitIgnoreSpec.from_lines(lines)),)
    except ValueError as error:
        raise UsageError(f"an ignore file in {folder} has a pattern that is not valid: {error}") from None


def _rules_above(root: str) -> Rules:
    """Those of the git repository that the folder is in, unless that repository ignores the folder altogether."""
    folders = [root]
    while not os.path.exists(os.path.join(folders[0], ".git")):
        if folders[0] == os.path.dirname(folders[0]):
            return ()
        folders.insert(0, os.path.dirname(folders[0]))
    rules = _rules(folders[0], [os.path.join(folders[0], ".git", "info", "exclude")])
    for parent, child in itertools.pairwise(folders):
        rules += _rules(parent, [os.path.join(parent, name) for name in IGNORE_FILES])
        if _ignored(child, True, rules):
            return ()
    return rules


def _ignored(path: str, is_folder: bool, rules: Rules) -> bool:
    for folder, spec in reversed(rules):
        verdict = spec.check_file(path[len(folder) :].lstrip("/") + "/" * is_folder).include
        if verdict is not None:
            return verdict
    return False


def _entry(root: str, path: str, status: os.stat_result) -> Entry:
    relative = os.fsencode(path[len(root) :].lstrip("/"))
    if stat.S_ISDIR(status.st_mode):
        return Entry(relative, None)
    with open(path, "rb") as file:
        return Entry(relative, file.read(), bool(status.st_mode & stat.S_IXUSR))


def _too_large(root: str, found: list[tuple[str, os.stat_result]]) -> Refused:
    if len(found) > MAX_FILES:
        excess = f"more than {MAX_FILES:,} files"
    else:
        path, status = max(found, key=lambda item: item[1].st_size)
        excess = f"more than {MAX_CONTENT // MIB} MiB ({os.path.relpath(path, root)} is {status.st_size // MIB} MiB)"
    return Refused(
        f"the script's folder {root} holds {excess}: move the script to a folder of its own, "
        "or list what it does not need in .lookaheadignore"
    )
