"""Which of the files beside a script are shipped with it."""

from __future__ import annotations

import hashlib
import itertools
import os
import re
import stat
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, NamedTuple

from lookahead.client import ignores, left_out, parts, projects
from lookahead.client.stdin_use import reads_stdin
from lookahead.core import bundle
from lookahead.core.api import Refused
from lookahead.core.bundle import MAX_CONTENT, MAX_FILES, MAX_SHIPPED_BYTES, MAX_SHIPPED_FILES, Entry
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB
from lookahead.core.project import ADDED
from lookahead.core.settings import MODULE

_REPOSITORIES = frozenset({".git", ".hg", ".svn"})  # Shipped only if a .lookaheadignore says so, and then whole.
_DOTENV = re.compile(rb"(^|/)(\.env(rc|\.(?!example$|sample$|template$)[^/]+)?|[^/]+\.env)$")
_POINTER = re.compile(rb"(?mi)^\s*(?:gitdir:|worktree\s*=)\s*\"?(.*?)\"?\s*$")
_RUNS_BY_NAME = rb"(?m)^.*(?:run_path|run_module|exec).*$"
_MARKS_OF_INSTALLATIONS = ("pyvenv.cfg", "conda-meta", "run/gateway1.lock", "run/store1.lock", "run/runner1.lock")


class Shipment(NamedTuple):
    """A script and its folder, read once, so that it can be submitted many times."""

    path: str
    hash: str
    code: str  # The hash of its Python files alone.
    entries: tuple[Entry, ...]
    salt: bytes = b""
    script: str = ""  # These three are as in `Job`.
    project: str = ""
    search_path: tuple[str, ...] = ()
    remark: str = ""  # What the user should know about what was chosen.
    bulk: parts.Bulk = parts.Bulk()
    content: str = ""  # The hash of all its files, without their times.
    left_out: tuple[str, ...] = ()  # As in `Job`.

    def __repr__(self) -> str:
        return f"<Shipment of {self.script}, {len(self.entries)} files>"

    def bundle(self) -> bytes:
        return bundle.compress(bundle.serialise(self.entries, self.salt, self.bulk.hashes))

    def upload(self, ask: Callable[..., Any]) -> None:
        """Send it to a gateway, which takes a bundle only once it has all of its parts."""
        while lacking := ask("upload", self.hash, self.bundle()):
            self.bulk.upload(ask, self.salt, set(lacking))

    def dotenv_files(self) -> list[str]:
        return [os.fsdecode(entry.path) for entry in self.entries if entry.data and _DOTENV.search(entry.path)]

    def reads_stdin(self, args: Sequence[str] = ()) -> bool:
        """Whether the script, or a module of its folder that it names, may read standard input."""
        unseen = {path: data for path, data, *_ in self.entries if data and path.endswith(b".py")}
        sources = [data or b"" for path, data, *_ in self.entries if path == os.fsencode(self.script)]
        if self.script == MODULE:
            sources = [os.fsencode(f"import {word}") for word in args[:1]]
        searched = {b"src", *os.fsencode(self.script).split(b"/")[:-1]}  # Folders that may be on the search path.
        for source in sources:
            if reads_stdin(source):
                return True
            words = set(re.findall(rb"[\w\x80-\xff]+", b" ".join(re.findall(rb"(?m)^.*import.*$", source))))
            if b"sys.path" in source or b"addsitedir" in source:
                searched.update(re.findall(rb"""["'/]([\w.-]+)(?=["'/])""", source))
            # A module may be named in a string, as for `runpy`.
            words.update(re.findall(rb"""(\w+)(?:\.py)?["']""", b" ".join(re.findall(_RUNS_BY_NAME, source))))
            named = [path for path in unseen if _is_named(path, words, searched)]
            sources += map(unseen.pop, named)
        return False


def _is_named(path: bytes, imported: set[bytes], searched: set[bytes]) -> bool:
    for part in path.removesuffix(b".py").split(b"/"):
        if part in imported or part not in searched:
            return part in imported
    return False


def pack(
    script: str | os.PathLike[str],
    private: Collection[str] = (),
    salt: bytes = b"",
    as_0_2_0: bool = False,
    args: Sequence[str] = (),
    use_project: bool | None = None,
) -> Shipment:
    """Read a script's folder or project, as `projects` chooses, but for the `private` paths.

    A link to what is not shipped is replaced by that. Up to 0.2.0, so was a link that is absolute or leads through
    another, and a dangling one was left out.
    """
    *preferred, last = dict.fromkeys(projects.layouts(os.fspath(script), args, use_project))
    if fault := (*preferred, last)[0].fault:
        raise UsageError(fault)
    remark = ""
    for layout in preferred:
        try:
            return _pack(layout, private, salt, as_0_2_0, args, (MAX_FILES, MAX_CONTENT))
        except UsageError as error:
            remark = f"only the script's own folder is shipped, and not its project: {error}"
    shipment = _pack(last, private, salt, as_0_2_0, args, (MAX_SHIPPED_FILES, MAX_SHIPPED_BYTES))
    return shipment._replace(remark=remark or shipment.remark)


def _pack(
    layout: projects.Layout,
    private: Collection[str],
    salt: bytes,
    as_0_2_0: bool,
    args: Sequence[str],
    most: tuple[int, int],
) -> Shipment:
    """`most` is how many files and bytes it may have."""
    root, name = layout.root, layout.script
    script, own = os.path.join(root, name), os.fsencode(name)
    try:
        found, size, walk = [], 0, _Walk(script, private)
        for path, status in walk.everything(root, as_0_2_0):
            found.append((path, status))
            size += status.st_size if stat.S_ISREG(status.st_mode) else 0
            if len(found) > most[0] or size > most[1]:
                raise _too_large(root, found, *most)
        twins, by_inode = _hard_links(found), {_inode(it[1]): it for it in sorted(parts.choose(found, script).items())}
        entries = tuple(
            _entry(root, path, status, _inode(status) in by_inode)._replace(inode=twins.get(path, 0))
            for path, status in found
        )
        bulk = parts.Bulk(root, tuple((path, status.st_size) for path, status in by_inode.values())).with_hashes(salt)
        code = [_as_code(root, it) for it in entries + _added(layout) if it.path.endswith(b".py") or it.path == own]
    except OSError as error:
        raise UsageError(
            f"cannot ship {error.filename} ({error.strerror}): make it readable, or list it in {root}/.lookaheadignore"
        ) from None
    _check_pointers(root, entries)
    entries += _added(layout)
    if name != MODULE and "/" in name and os.fsencode(name) not in (entry.path for entry in entries):
        raise Refused(f"the project in {root} ignores the folder of {name}: bring it back in .lookaheadignore")
    hashes = bundle.hash_of(bundle.serialise(entries, salt, bulk.hashes)), bundle.code_hash(code)
    here = os.getcwd()
    is_below = layout.project == "." and here.startswith(root + "/")
    remark = f"the run starts in {root}, the top of its project, and not in {here}" if is_below else ""
    content = bundle.hash_of(bundle.serialise((it._replace(modified=0) for it in entries), salt, bulk.hashes))
    shipment = Shipment(script, *hashes, entries, salt, name, layout.project, layout.search_path, remark, bulk, content)
    text = "\n".join([*(os.fsdecode(entry.data or b"") for entry in code), *args, ""])
    ignored = left_out.ignored_by_git(root, walk.ignored_by_git, entries, text) if walk.ignored_by_git else ()
    return shipment._replace(left_out=ignored + left_out.outside(root, here, text))


def _as_code(root: str, entry: Entry) -> Entry:
    """Give an entry whose content is in parts a digest in its place."""
    if not entry.is_in_parts:
        return entry
    with open(os.path.join(os.fsencode(root), entry.path), "rb") as file:
        return entry._replace(data=hashlib.file_digest(file, "sha256").digest())


def _added(layout: projects.Layout) -> tuple[Entry, ...]:
    """The entries of the files that the client adds, and of their folders."""
    entries = {}
    for path, data in layout.added:
        parts = os.fsencode(f"{ADDED}/{path}").split(b"/")
        for end in range(1, len(parts) + 1):
            name = b"/".join(parts[:end])
            entries[name] = Entry(name, data if end == len(parts) else None, modified=0)
    return tuple(entries.values())


class _Place(NamedTuple):
    """Where the walk is."""

    gits: ignores.Patterns = ()
    ours: ignores.Patterns = ()  # From .lookaheadignore files, which come after all of git's.
    above: tuple[object, ...] = ()  # The folders that led here, so that a link back to one of them is left out.
    in_repository: bool = False  # Inside a `.git`, which patterns such as `logs/` must not damage.
    in_ignored: bool = False  # Inside a folder that git ignores, for the sake of something that `ours` bring back.
    tracked: frozenset[str] = frozenset()  # Files that git tracks though a pattern names them, and their folders.

    def with_rules_of(self, folder: str) -> _Place:
        gits, ours = (ignores.read(os.path.join(folder, name), folder) for name in (".gitignore", ".lookaheadignore"))
        return self._replace(gits=self.gits + gits, ours=self.ours + ours)

    def is_ignored(self, path: str, is_folder: bool) -> bool:
        if (verdict := ignores.verdict(self.ours, path, is_folder)) is not None:
            return verdict
        return self.in_ignored or bool(ignores.verdict(self.gits, path, is_folder))


class _Walk:
    def __init__(self, script: str, private: Collection[str]) -> None:
        self._script = script
        self._private = {_inode(os.stat(path)) for path in private if os.path.exists(path)}
        self._links: list[tuple[str, _Place]] | None = []  # Put off until it is known what else is shipped.
        self.ignored_by_git: list[str] = []

    def everything(self, root: str, as_0_2_0: bool) -> Iterator[tuple[str, os.stat_result]]:
        shipped = {root}
        for path, status in self._below(root, _place_above(root)):
            shipped.add(path)
            yield path, status
        links, self._links = self._links or [], None
        for path, place in links:
            if not os.path.exists(path):
                yield from [] if as_0_2_0 else [(path, os.lstat(path))]
            elif os.path.realpath(path) in shipped and (not as_0_2_0 or _is_direct(root, path)):
                yield path, os.lstat(path)
            else:
                yield from self._at(path, os.stat(path), place)

    def _below(self, folder: str, place: _Place) -> Iterator[tuple[str, os.stat_result]]:
        in_repository = place.in_repository or (os.path.basename(folder) in _REPOSITORIES and bool(place.above))
        in_ignored = bool(place.above) and place.is_ignored(folder, True)
        above = (*place.above, _inode(os.stat(folder)))
        place = place.with_rules_of(folder)._replace(above=above, in_repository=in_repository, in_ignored=in_ignored)
        for name in os.listdir(folder):
            path = os.path.join(folder, name)
            if not os.path.lexists(path):
                continue
            if self._stays_behind(path, status := os.stat(path, follow_symlinks=os.path.exists(path)), place):
                continue
            if self._links is not None and os.path.islink(path):
                self._links.append((path, place))
            else:
                yield from self._at(path, status, place)

    def _at(self, path: str, status: os.stat_result, place: _Place) -> Iterator[tuple[str, os.stat_result]]:
        if stat.S_ISREG(status.st_mode):
            yield path, status
        elif stat.S_ISDIR(status.st_mode) and _inode(status) not in place.above and not _is_installation(path):
            yield path, status
            yield from self._below(path, place)

    def _stays_behind(self, path: str, status: os.stat_result, place: _Place) -> bool:
        folder, name = os.path.split(path)
        is_folder = stat.S_ISDIR(status.st_mode)
        if _inode(status) in self._private or name in ("__pycache__", ADDED):
            return True
        if place.in_repository:  # Through `worktrees`, git would act on the user's other checkouts.
            return name == "worktrees" and os.path.exists(os.path.join(folder, "HEAD"))
        if name in _REPOSITORIES:
            return ignores.verdict(place.ours, path, is_folder) is not False
        is_wanted = path in place.tracked or (is_folder and ignores.reaches_into(place.ours, path))
        if is_wanted and ignores.verdict(place.ours, path, is_folder) is None:
            return False
        if path == self._script or not place.is_ignored(path, is_folder):
            return False
        is_meant = any(ignores.verdict(place.ours, one, is_folder) is not None for one in (path, f"{path}/*"))
        if not (is_meant or (is_folder and _is_installation(path))):
            self.ignored_by_git.append(path)
        return True


def _check_pointers(root: str, entries: tuple[Entry, ...]) -> None:
    """A linked worktree or a submodule names its repository by path, and git on a runner would follow that."""
    for path, data, *_ in entries:
        parts = path.split(b"/")
        if data and b".git" in parts and parts[-1] in (b".git", b"config", b"config.worktree"):
            for target in _POINTER.findall(data):
                inside = os.path.normpath(os.path.join(os.path.dirname(path), target))
                if inside.partition(b"/")[0] in (b"", b".."):
                    raise Refused(
                        f"{root}/{os.fsdecode(path)} points outside the script's folder, to {os.fsdecode(target)}: "
                        "submit from a full clone, or take `!.git` out of .lookaheadignore"
                    )


def _hard_links(found: list[tuple[str, os.stat_result]]) -> dict[str, int]:
    """A number for each file that is shipped under several names, by path."""
    names: dict[tuple[int, int], list[str]] = {}
    for path, status in sorted(item for item in found if item[1].st_nlink > 1 and stat.S_ISREG(item[1].st_mode)):
        names.setdefault(_inode(status), []).append(path)
    shared = (paths for paths in names.values() if paths[1:])
    return {path: number for number, paths in enumerate(shared, 1) for path in paths}


def _inode(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _is_installation(folder: str) -> bool:
    """A Python environment, or the folder of some cluster."""
    return any(os.path.exists(os.path.join(folder, mark)) for mark in _MARKS_OF_INSTALLATIONS)


def _place_above(root: str) -> _Place:
    """The rules of the git repository that the folder is in, unless that repository ignores the folder altogether."""
    folders = [root]
    while not os.path.exists(os.path.join(folders[0], ".git")):
        if folders[0] == os.path.dirname(folders[0]):
            return _Place()
        folders.insert(0, os.path.dirname(folders[0]))
    place = _Place(ignores.of_repository(folders[0]))
    for parent, child in itertools.pairwise(folders):
        place = place.with_rules_of(parent)
        if ignores.verdict(place.gits + place.ours, child, True):
            return _Place()
    return place._replace(tracked=ignores.tracked(root))


def _entry(root: str, path: str, status: os.stat_result, is_in_parts: bool) -> Entry:
    entry = Entry(os.fsencode(path[len(root) :].lstrip("/")), None, status.st_mode & 0o777, status.st_mtime_ns)
    if stat.S_ISDIR(status.st_mode):
        return entry
    if stat.S_ISLNK(status.st_mode):
        return entry._replace(data=os.fsencode(_link(root, path)), is_link=True)
    if is_in_parts:
        return entry._replace(data=b"", is_in_parts=True)
    with open(path, "rb") as file:
        return entry._replace(data=file.read())


def _link(root: str, path: str) -> str:
    """What a link has to say to reach the same file of the folder, wherever that is unpacked."""
    target, real = os.readlink(path), os.path.realpath(path)
    is_outside = os.path.commonpath([root, real]) != root
    return target if _is_direct(root, path) or is_outside else os.path.relpath(real, os.path.dirname(path))


def _is_direct(root: str, link: str) -> bool:
    inside = os.path.normpath(os.path.join(os.path.dirname(os.path.relpath(link, root)), os.readlink(link)))
    leaves = inside.partition("/")[0] in ("", "..")
    return not leaves and os.path.realpath(link) == os.path.normpath(os.path.join(root, inside))


def _too_large(root: str, found: list[tuple[str, os.stat_result]], most_files: int, most_bytes: int) -> Refused:
    if len(found) > most_files:
        excess = f"more than {most_files:,} files"
    else:
        path, status = max(found, key=lambda item: item[1].st_size)
        excess = f"more than {most_bytes // MIB} MiB ({os.path.relpath(path, root)} is {status.st_size // MIB} MiB)"
    return Refused(
        f"the script's folder {root} holds {excess}: move the script to a folder of its own, "
        "or list what it does not need in .lookaheadignore"
    )
