"""The packages that a script declares in its PEP 723 block, installed once for each list."""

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
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from lookahead.core import disk
from lookahead.core.job import CANNOT_INSTALL
from lookahead.runner import sources
from lookahead.runner.launch import search_path

INSTALL_SECONDS = 600.0
UNUSED_SECONDS = 7 * 24 * 3600.0  # What no script has used for this long is deleted.
_OCCASIONS = 10_000  # So many are remembered.
_LIBRARIES = "site-packages"  # By this name the runtime tells libraries from the user's code.
_BLOCK = re.compile(r"(?m)^# /// script$\s(?P<content>(^#(| .*)$\s)+)^# ///$")  # As PEP 723 gives it.
_INSTALLER_VARIABLES = ("UV_", "SSL_CERT_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY")


class CannotInstall(Exception):
    """The message is for whoever submitted the script."""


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


class Installer:
    def __init__(self, folder: Path, base_env: dict[str, str], confine: Callable[[], None] | None = None) -> None:
        """`confine` is called in uv's process, which runs a package's own code if it has to build it."""
        self._folder, self._base_env, self._confine = folder, base_env, confine
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._chosen: dict[tuple[str, str], Path] = {}  # By what was asked, and on which occasion.

    async def install(self, requirements: list[str], env: dict[str, str], occasion: str = "") -> Path:
        """A folder for PYTHONPATH that holds these packages. uv's own settings are taken from `env`.

        An install is named by its requirements, and by the content of those that are given as addresses. Calls with
        the same `occasion` look at that content only once, so that the runs of a batch do not each ask a server.
        """
        settings = {name: env[name] for name in sorted(env) if name.startswith(_INSTALLER_VARIABLES)}
        asked = repr((sys.version, requirements, settings))
        async with self._locks[asked]:
            target = self._chosen.get((asked, occasion))
            if target is None or not target.exists():
                target = await self._provide(asked, requirements, self._base_env | settings)
            if occasion:
                self._chosen[asked, occasion] = target
                if len(self._chosen) > _OCCASIONS:
                    del self._chosen[next(iter(self._chosen))]
        os.utime(target)
        return target / _LIBRARIES

    async def _provide(self, asked: str, requirements: list[str], env: dict[str, str]) -> Path:
        contents = await self._contents(requirements, env)
        target = self._folder / hashlib.sha256((asked + contents).encode()).hexdigest()[:32]
        if target.exists():
            return target
        self._folder.mkdir(0o700, exist_ok=True)
        partial = tempfile.mkdtemp(prefix="partial-", dir=self._folder)
        try:
            # uv's own cache would give the last build of a folder whose pyproject.toml has not changed.
            afresh = [f"--reinstall-package={name}" for name, _ in filter(None, map(sources.address_of, requirements))]
            options = ["--compile-bytecode", "--link-mode=copy", f"--target={os.path.join(partial, _LIBRARIES)}"]
            await _run_uv(["install", *options, *afresh, "--", *requirements], env, self._confine)
            if await self._contents(requirements, env) != contents:  # It is not known which of the two was installed.
                target = self._folder / os.urandom(16).hex()
            await asyncio.to_thread(disk.sync_tree, Path(partial))  # Or a power cut could leave empty files.
            os.rename(partial, target)
        except OSError:
            if not target.exists():  # Or another process has installed the same meanwhile.
                raise
        finally:
            shutil.rmtree(partial, ignore_errors=True)
        return target

    async def _contents(self, requirements: list[str], env: dict[str, str]) -> str:
        """Text that changes with whatever is behind the requirements' addresses."""
        addressed = {text: found for text in requirements if (found := sources.address_of(text))}
        paths = filter(None, (sources.local_path(address) for _, address in addressed.values()))
        contents = "".join([await asyncio.to_thread(sources.content_hash, path) for path in paths])
        if moving := {text: name for text, (name, address) in addressed.items() if sources.can_move(address)}:
            options = ["--no-deps", "--no-header", "--no-annotate", "--generate-hashes"]
            options += [f"--upgrade-package={name}" for name in moving.values()]
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "asked").write_text("\n".join(moving), "utf-8")
                await _run_uv(["compile", *options, f"-o{folder}/pinned", f"{folder}/asked"], env, self._confine)
                contents += Path(folder, "pinned").read_text("utf-8")
        return contents

    def prune(self) -> None:
        """It blocks."""
        for path in list(self._folder.glob("*")):
            with suppress(FileNotFoundError):
                if time.time() - path.stat().st_mtime > UNUSED_SECONDS:
                    shutil.rmtree(path.rename(path.with_name(f"old-{path.name}")), ignore_errors=True)


async def _run_uv(words: list[str], env: dict[str, str], confine: Callable[[], None] | None) -> None:
    """Run the command `uv pip WORDS` for this Python."""
    import uv

    process = await asyncio.create_subprocess_exec(
        *(uv.find_uv_bin(), "pip", words[0], "--quiet", "--python", sys.executable, *words[1:]),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        cwd="/",  # Otherwise uv would take its settings from a project around the cluster's folder.
        env=env,
        preexec_fn=confine,
    )
    try:
        _, said = await asyncio.wait_for(process.communicate(), INSTALL_SECONDS)
    except TimeoutError:
        raise CannotInstall(f"{CANNOT_INSTALL}: that took over {INSTALL_SECONDS:.0f} s") from None
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        reason = re.sub(r"(?<=://)[^/@\s]+@|(?<=\?)\S+=\S+", "", said.decode(errors="replace")).strip()[-2000:]
        raise CannotInstall(f"{CANNOT_INSTALL}: {reason}")
