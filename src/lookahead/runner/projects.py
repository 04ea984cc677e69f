"""What a shipped project asks to have installed, as the lines of one requirements file.

The project itself is never built or installed. Its source is on the script's search path, so an edit installs nothing.
"""

from __future__ import annotations

import configparser
import hashlib
import os
import re
import tempfile
import tomllib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from importlib import metadata
from pathlib import Path
from typing import Any

from lookahead.core import bundle, project
from lookahead.core.bundle import Entry
from lookahead.core.job import CANNOT_INSTALL, CannotInstall
from lookahead.core.project import OWN_NAME

RunUv = Callable[[list[str], str, list[str]], Awaitable[None]]
"""Runs uv with these words, in this folder. It has to be able to change the folders that follow."""

_OVERRIDES = "--overrides=../never"
_EXPORT = "export", "--frozen", "--no-dev", "--no-emit-project", f"--no-emit-package={OWN_NAME}"
_LISTED, _LOCK = ".lookahead-requirements.txt", "pylock.lookahead.toml"


class Project:
    def __init__(self, entries: Sequence[Entry], folder: str) -> None:
        """`folder` is where the declarations are, among a bundle's entries."""
        top = b"" if folder == "." else os.fsencode(folder) + b"/"
        self._entries = [it._replace(path=it.path.removeprefix(top)) for it in entries if it.path.startswith(top)]
        self._files = {os.fsdecode(it.path): it.data for it in self._entries if it.data is not None and not it.is_link}
        for link in (it for it in self._entries if it.is_link):
            path = os.fsdecode(link.path)
            target = os.path.normpath(os.path.join(os.path.dirname(path), os.fsdecode(link.data or b"")))
            self._files |= {path: self._files[target]} if target in self._files else {}
        try:
            self._toml = tomllib.loads(self._files.get("pyproject.toml", b"").decode("utf-8-sig"))
        except (ValueError, RecursionError) as error:
            raise CannotInstall(f"{CANNOT_INSTALL}: pyproject.toml is not valid TOML: {error}") from None
        if fault := project.fault_in(self._toml):
            raise CannotInstall(f"{CANNOT_INSTALL}: {fault}")
        self._metadata: dict[str, Any] = self._toml.get("project", {})
        self._uv: dict[str, Any] = self._toml.get("tool", {}).get("uv", {})
        self._provided = sorted({OWN_NAME, project.canonical(self._metadata.get("name", OWN_NAME))})  # Never installed.
        self.is_locked = "uv.lock" in self._files

    def declarations(self) -> str:
        """A hash of all that `requirements` goes by, if there is a lock."""
        return self._hash(lambda path: path in (*project.DECLARATIONS, *project.SETTINGS))

    async def requirements(self, run_uv: RunUv) -> list[str]:
        """Those of uv.lock, or else of requirements.txt, and those of pyproject.toml or setup.py."""
        listed = [] if self.is_locked else list(project.requirement_lines(self._files.get))
        is_static = bool(self._metadata) and "dependencies" not in self._metadata.get("dynamic", ())
        declared = self._metadata.get("dependencies", ())
        sourced = {*map(project.canonical, self._uv.get("sources", ()))} & {*map(project.canonical, declared)}
        sourced.discard(OWN_NAME)
        static = [text for text in declared if project.canonical(text) not in sourced]
        names_itself = any(project.local_path(line) == "." for line in listed)
        if self.is_locked:
            listed = await self._ask([*_EXPORT, "--no-hashes"], run_uv)
        elif sourced if is_static else (names_itself or not listed):
            is_in_toml = self._metadata or "poetry" in self._toml.get("tool", {})
            if is_in_toml or "setup.py" in self._files:
                listed += await self._ask(["pip", "compile", "pyproject.toml" if is_in_toml else "setup.py"], run_uv)
            else:
                static += self._of_setup_cfg()
        extras = {project.canonical(name): it for name, it in self._metadata.get("optional-dependencies", {}).items()}
        lines = [*listed, *static]
        for line in lines:  # As in `-e .[all]`. It grows, since an extra may name others of the project's.
            if project.local_path(line) == "." or project.canonical(line) in {*self._provided} - {OWN_NAME}:
                for extra in re.findall(r"[\w.-]+", line.partition("[")[2].partition("]")[0]):
                    lines += extras.pop(project.canonical(extra), [])
        wanted = (line for line in lines if project.local_path(line) != ".")
        # An editable install would point into a folder that is deleted.
        return [_not_editable(line) for line in dict.fromkeys(wanted) if project.canonical(line) not in self._provided]

    def _of_setup_cfg(self) -> list[str]:
        """The `install_requires` of a project whose pyproject.toml names only its build backend."""
        parser = configparser.ConfigParser(interpolation=None, strict=False)
        try:
            parser.read_string(self._files.get("setup.cfg", b"").decode("utf-8-sig", "replace"))
        except configparser.Error as error:
            raise CannotInstall(f"{CANNOT_INSTALL}: setup.cfg cannot be read: {error}") from None
        text = parser.get("options", "install_requires", fallback="")
        if text.startswith("file:"):
            text = "\n".join(f"-r {path.strip()}" for path in text.removeprefix("file:").split(","))
        elif "\n" not in text:  # On one line, setuptools takes a semicolon for a separator.
            text = text.replace(";", "\n")
        return list(project.requirement_lines((self._files | {"setup.cfg": text.encode()}).get, "setup.cfg"))

    async def install(self, requirements: Sequence[str], options: list[str], target: str, run_uv: RunUv) -> None:
        """Run uv inside a copy of the project, so that its paths and its settings for uv apply.

        A list has only names and versions. So uv is also given the lock, or the file that has the sources.
        """
        with self._unpacked() as folder:
            install, writable = ["pip", "install", *options], [os.path.dirname(folder), target]
            for name in _LISTED, _LOCK:
                Path(folder, name).unlink(missing_ok=True)  # It might be a link.
            Path(folder, _LISTED).write_text("\n".join(requirements), "utf-8")
            if self.is_locked:
                locked = await self.requirements(run_uv)
                await run_uv([*_EXPORT, "--no-editable", "--format=pylock.toml", f"-o{_LOCK}"], folder, writable)
                lock = Path(folder, _LOCK)  # As with a list, each package says for itself which Python it needs.
                lock.write_bytes(re.sub(rb"(?m)^requires-python = .*$", b"", read_output(lock), count=1))
                await run_uv([*install, "-r", _LOCK], folder, writable)
                if {*requirements} <= {*locked}:  # Or else a script has added its own, and uv keeps what is there.
                    return
            elif "'index':" in repr(self._uv.get("sources")):
                install += ["--no-editable", "-r", "pyproject.toml"]
            await run_uv([*install, _OVERRIDES, "-r", _LISTED], folder, writable)

    async def _ask(self, words: list[str], run_uv: RunUv) -> list[str]:
        with self._unpacked() as folder:
            more = [_OVERRIDES] if words[0] == "pip" else []
            await run_uv([*words, *more, "--no-header", "--output-file=../listed"], folder, [os.path.dirname(folder)])
            return list(project.requirement_lines(lambda _: read_output(Path(folder).with_name("listed"))))

    def content(self, requirements: Sequence[str]) -> str:
        """Text that changes with uv's settings, and with those files of the project that the requirements name."""
        named = [project.local_path(line) for line in requirements]
        named += [os.path.normpath(found[1]) for line in requirements if (found := re.match(r"-\S+[\s=]+(\S+)", line))]
        tops = tuple(f"{path}/" for path in ("uv.toml", "uv.lock", *named) if path)
        for path in (os.fsdecode(entry.path) for entry in self._entries if entry.is_in_parts):
            if f"{path}/".startswith(tops):
                raise CannotInstall(f"{CANNOT_INSTALL}: {path} is too large to install from a folder of over 64 MiB")
        return repr((self._uv, self._provided)) + self._hash(lambda path: f"{path}/".startswith(tops))

    def _hash(self, is_wanted: Callable[[str], bool]) -> str:
        wanted = [(path, hashlib.sha256(data).digest()) for path, data in self._files.items() if is_wanted(path)]
        return hashlib.sha256(ascii(wanted).encode()).hexdigest()

    @contextmanager
    def _unpacked(self) -> Iterator[str]:
        """A copy for uv to work in, since a build leaves files behind."""
        with tempfile.TemporaryDirectory(prefix="lookahead-install-") as scratch:
            bundle.unpack(self._entries, folder := os.path.join(scratch, "project"))
            Path(scratch, "never").write_text("".join(f"{name}; sys_platform == 'none'\n" for name in self._provided))
            yield folder


def read_output(path: Path) -> bytes:
    """Read a file that uv has written. A package's build may have put a link to some other file in its place."""
    if path.is_symlink() or not path.is_file():
        raise CannotInstall(f"{CANNOT_INSTALL}: a package's build has replaced the list of packages")
    return path.read_bytes()


def _not_editable(line: str) -> str:
    bare = re.sub(r"^(-e\s*|--editable[\s=]+)", "", line)
    return f"./{bare}" if bare != line and project.local_path(line) and not bare.startswith(".") else bare


def are_installed(requirements: Sequence[str]) -> bool:
    """Whether this Python has all of these already, as when an operator has installed private packages."""
    from packaging.requirements import InvalidRequirement, Requirement

    pending, seen = [(text.partition(" --hash")[0], "") for text in requirements if text[0] != "-"], set()
    if any(re.match(r"-[rc]", text) for text in requirements):
        return False
    try:
        for text, extra in pending:
            wanted = Requirement(text)
            if (text, extra) in seen or (wanted.marker and not wanted.marker.evaluate({"extra": extra})):
                continue
            seen.add((text, extra))
            found = metadata.distribution(wanted.name)
            if wanted.url or not wanted.specifier.contains(found.version, prereleases=True):
                return False
            pending += [(each, more) for more in wanted.extras for each in found.requires or ()]
    except (InvalidRequirement, metadata.PackageNotFoundError):
        return False
    return True
