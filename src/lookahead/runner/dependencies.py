"""The packages that a script's PEP 723 block or its project declares, installed once for each list."""

from __future__ import annotations

import asyncio
import hashlib
import os
import platform
import re
import shutil
import sys
import tempfile
import time
import tomllib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from lookahead.core import disk
from lookahead.core.job import CANNOT_INSTALL, INSTALLER_VARIABLES, CannotInstall
from lookahead.core.waiting import wait_for
from lookahead.runner import sources
from lookahead.runner.launch import search_path
from lookahead.runner.projects import Project, RunUv, are_installed, read_output

INSTALL_SECONDS = 600.0
UNUSED_SECONDS = 7 * 24 * 3600.0  # What no script has used for this long is deleted.
_LAYOUT = 2  # Of an install. Layout 1 had no hook for .pth files, and could have a namesake of a locked package.
_ANSWERS = 10_000  # So many are remembered.
_NOWHERE = "/"  # Where uv takes no settings from a project around the cluster's folder.
_LIBRARIES = "site-packages"  # By this name the runtime tells libraries from the user's code.
_UNFINISHED = "lookahead-install-"  # Begins the name of one that is being made or deleted.
_BLOCK = re.compile(r"(?m)^# /// script$\s(?P<content>(^#(| .*)$\s)+)^# ///$")  # As PEP 723 gives it.


def declared(source: bytes) -> list[str]:
    """The requirements of a script, without lookahead itself, which the runner provides."""
    text = source.decode("utf-8-sig", "replace").replace("\r\n", "\n")
    if len(_BLOCK.findall(text)) > 1:
        raise CannotInstall("the script has more than one `# /// script` block: merge them")
    if not (block := _BLOCK.search(text)):
        return []  # PEP 723 says that a block with no end is ignored.
    from packaging.requirements import Requirement
    from packaging.specifiers import SpecifierSet
    from packaging.utils import canonicalize_name

    try:
        metadata = tomllib.loads(re.sub(r"(?m)^# ?", "", block["content"]))
        pythons = SpecifierSet(metadata.get("requires-python", ""))
        if not isinstance(listed := metadata.get("dependencies", []), list):
            raise TypeError("dependencies must be a list")
        requirements = [Requirement(text) for text in listed]
    except (ValueError, TypeError) as error:
        raise CannotInstall(f"the script's `# /// script` block is not valid: {error}") from None
    if not pythons.contains(platform.python_version(), prereleases=True):
        raise CannotInstall(
            f"the script requires Python {pythons}, and would run on {platform.python_version()}: "
            "change requires-python, or install lookahead with such a Python"
        )
    return sorted(str(each) for each in requirements if canonicalize_name(each.name) != "lookahead-runtime")


def environment(packages: Path, env: dict[str, str]) -> dict[str, str]:
    """The changes to `env` that make these packages and their commands available."""
    return {
        "PYTHONPATH": os.pathsep.join([*search_path(env), str(packages)]),
        "PATH": os.pathsep.join([str(packages / "bin"), env.get("PATH", os.defpath)]),
    }


class Builder:
    """Starts uv, which runs a package's own code if it has to build it."""

    def __init__(self, confine: Callable[[], None] | None = None) -> None:
        """`confine` is called in uv's process."""
        self._confine = confine

    def sees(self, path: str) -> bool:
        return True

    async def start(self, *command: str, writable: list[str], **options: Any) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(*command, preexec_fn=self._confine, **options)


class Installer:
    def __init__(self, folder: Path, base_env: dict[str, str], builder: Builder | None = None) -> None:
        self._folder, self._base_env, self._builder = folder, base_env, builder or Builder()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._answers: dict[tuple[str, str], Any] = {}  # By the question, and the occasion on which it was asked.

    async def install(
        self, requirements: list[str], env: dict[str, str], occasion: str = "", project: Project | None = None
    ) -> Path | None:
        """A folder for PYTHONPATH with these packages and the project's, or None if there is nothing to install.

        An install is named by its requirements, and by the content of those that are given as addresses. Calls with
        the same `occasion` look at that content only once, and fail only once, as the runs of a batch should.
        uv's own settings are taken from `env`.
        """
        settings = {name: env[name] for name in sorted(env) if name.startswith(INSTALLER_VARIABLES)}
        uv = partial(_run_uv, self._base_env | settings, self._builder)
        if project:
            question = repr((project.declarations(), settings))
            listed = await self._once(question, "always" if project.is_locked else occasion, project.requirements, uv)
            requirements = [*requirements, *listed]
            if await self._once(
                question + repr(requirements), occasion, asyncio.to_thread, are_installed, requirements
            ):
                return None
        if not requirements:
            return None
        asked = repr((_LAYOUT, sys.version, requirements, settings, project and project.content(requirements)))
        target: Path = await self._once(asked, occasion, self._provide, asked, requirements, project, uv)
        if not target.exists():  # It has been pruned since.
            target = await self._once(asked, "", self._provide, asked, requirements, project, uv)
        os.utime(target)
        return target / _LIBRARIES

    async def _once(self, question: str, occasion: str, work: Callable[..., Awaitable[Any]], *args: Any) -> Any:
        """Do `work` for one caller with this question at a time, and only for the first on any one occasion."""
        key = hashlib.sha256(question.encode()).hexdigest(), occasion
        async with self._locks.setdefault(key[0], asyncio.Lock()):
            if (answer := self._answers.get(key)) is None:
                try:
                    answer = await work(*args)
                except CannotInstall as error:
                    answer = CannotInstall(*error.args)
            if occasion and not (occasion == "always" and isinstance(answer, CannotInstall)):
                self._answers[key] = answer
                if len(self._answers) > _ANSWERS:
                    del self._answers[next(iter(self._answers))]
        if isinstance(answer, CannotInstall):
            raise CannotInstall(*answer.args)
        return answer

    async def _provide(self, asked: str, requirements: list[str], project: Project | None, uv: RunUv) -> Path:
        contents = await _contents(requirements, uv, self._builder)
        target = self._folder / hashlib.sha256((asked + contents).encode()).hexdigest()[:32]
        if target.exists():
            return target
        self._folder.mkdir(0o700, exist_ok=True)
        unfinished = tempfile.mkdtemp(prefix=_UNFINISHED, dir=self._folder)
        try:
            # uv's own cache would give the last build of a folder whose pyproject.toml has not changed.
            options = _afresh("--reinstall", [text for text in requirements if sources.address_of(text)])
            options += ["--compile-bytecode", "--link-mode=copy", f"--target={os.path.join(unfinished, _LIBRARIES)}"]
            if project:
                await project.install(requirements, options, unfinished, uv)
            else:
                await uv(["pip", "install", *options, "--", *requirements], _NOWHERE, [unfinished])
            _add_site_hook(Path(unfinished, _LIBRARIES))
            if (
                await _contents(requirements, uv, self._builder) != contents
            ):  # It is not known which of the two was installed.
                target = self._folder / os.urandom(16).hex()
            await asyncio.to_thread(disk.sync_tree, Path(unfinished))  # Or a power cut could leave empty files.
            os.rename(unfinished, target)
        except OSError:
            if not target.exists():  # Or another process has installed the same meanwhile.
                raise
        finally:
            shutil.rmtree(unfinished, ignore_errors=True)
        return target


def _add_site_hook(libraries: Path) -> None:
    if not libraries.is_symlink() and any(libraries.glob("*.pth")):
        for theirs in libraries / "sitecustomize", libraries / "sitecustomize.py":
            with suppress(FileNotFoundError):
                theirs.rename(theirs.with_stem("_sitecustomize"))
        with open(libraries / "sitecustomize.py", "xb") as hook:
            hook.write(Path(__file__).with_name("site_hook.py").read_bytes())


def prune(folder: Path) -> None:
    """Delete the installs in an `Installer`'s folder that no script has used for long. It blocks."""
    for path in list(folder.glob("*")):
        is_install = re.fullmatch("[0-9a-f]{32}", path.name) and os.path.isdir(path / _LIBRARIES)
        if is_install or path.name.startswith(_UNFINISHED):  # The folder may have other programs' things too.
            with suppress(FileNotFoundError):
                if time.time() - path.stat().st_mtime > UNUSED_SECONDS:
                    shutil.rmtree(path.rename(folder / (_UNFINISHED + os.urandom(8).hex())), ignore_errors=True)


async def _contents(requirements: list[str], uv: RunUv, builder: Builder) -> str:
    """Text that changes with whatever is behind the requirements' addresses."""
    addresses = {text: found[1] for text in requirements if (found := sources.address_of(text))}
    paths = [path for path in map(sources.local_path, addresses.values()) if path and builder.sees(path)]
    contents = "".join([await asyncio.to_thread(sources.content_hash, path) for path in paths])
    if moving := [text for text, address in addresses.items() if sources.can_move(address)]:
        options = ["--no-deps", "--no-header", "--no-annotate", "--generate-hashes", *_afresh("--upgrade", moving)]
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "asked").write_text("\n".join(moving), "utf-8")
            await uv(["pip", "compile", *options, f"-o{folder}/pinned", f"{folder}/asked"], _NOWHERE, [folder])
            contents += read_output(Path(folder, "pinned")).decode()
    return contents


def _afresh(option: str, addressed: list[str]) -> list[str]:
    """An option of uv's for each of these requirements, or for all packages if one of them has no name."""
    names = [found[0] for found in map(sources.address_of, addressed) if found]
    return [f"{option}-package={name}" for name in names] if all(names) else [option]


async def _run_uv(env: dict[str, str], builder: Builder, words: list[str], folder: str, writable: list[str]) -> None:
    """Run the command `uv WORDS` in a folder, for this Python."""
    import uv

    command = words[: 1 + (words[0] == "pip")]
    process = await builder.start(
        *(uv.find_uv_bin(), *command, "--quiet", "--python", sys.executable, *words[len(command) :]),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        cwd=folder,
        env=env,
        writable=writable,
    )
    try:
        _, said = await wait_for(process.communicate(), INSTALL_SECONDS)
    except TimeoutError:
        raise CannotInstall(f"{CANNOT_INSTALL}: that took over {INSTALL_SECONDS:.0f} s") from None
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        reason = re.sub(r"(?<=://)[^/@\s]+@|(?<=\?)\S+=\S+", "", said.decode(errors="replace")).strip()[-2000:]
        raise CannotInstall(f"{CANNOT_INSTALL}: {reason}")
