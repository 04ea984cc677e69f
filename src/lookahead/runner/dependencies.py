"""The packages that a script declares in its PEP 723 block, installed once for each runner."""

from __future__ import annotations

import asyncio
import hashlib
import os
import platform
import re
import shutil
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

INSTALL_SECONDS = 600.0
_BLOCK = re.compile(r"(?m)^# /// script$\s(?P<content>(^#(| .*)$\s)+)^# ///$")  # As PEP 723 gives it.
_INSTALLER_VARIABLES = ("UV_", "SSL_CERT_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY")


class CannotInstall(Exception):
    """The message is for whoever submitted the script."""


def declared(source: bytes) -> list[str]:
    """The requirements of a script, without lookahead itself, which the runner provides."""
    block = _BLOCK.search(source.decode("utf-8-sig", "replace").replace("\r\n", "\n"))
    if block is None:
        return []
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
            f"the script requires Python {pythons}, and this runner has {platform.python_version()}: "
            "change requires-python, or install lookahead on the runners with such a Python"
        )
    return sorted(str(each) for each in requirements if canonicalize_name(each.name) != "lookahead-runtime")


class Installer:
    def __init__(self, folder: Path, base_env: dict[str, str]) -> None:
        self._folder, self._base_env = folder, base_env
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def install(self, requirements: list[str], env: dict[str, str]) -> Path:
        """A folder for PYTHONPATH that holds these packages. uv's own settings are taken from `env`."""
        settings = {name: env[name] for name in sorted(env) if name.startswith(_INSTALLER_VARIABLES)}
        name = hashlib.sha256(repr((sys.version, requirements, settings)).encode()).hexdigest()[:32]
        target = self._folder / name
        async with self._locks[name]:
            if not target.exists():
                self._folder.mkdir(0o700, exist_ok=True)
                partial = tempfile.mkdtemp(prefix="partial-", dir=self._folder)
                try:
                    await _run_uv(requirements, partial, self._base_env | settings)
                    os.rename(partial, target)
                finally:
                    shutil.rmtree(partial, ignore_errors=True)
        os.utime(target)
        return target


async def _run_uv(requirements: list[str], target: str, env: dict[str, str]) -> None:
    import uv

    process = await asyncio.create_subprocess_exec(
        *(uv.find_uv_bin(), "pip", "install", "--quiet", "--compile-bytecode", "--link-mode", "copy"),
        *("--python", sys.executable, "--target", target, "--", *requirements),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        cwd=target,
        env=env,
    )
    try:
        _, said = await asyncio.wait_for(process.communicate(), INSTALL_SECONDS)
    except TimeoutError:
        raise CannotInstall(f"installing the script's dependencies took over {INSTALL_SECONDS:.0f} s") from None
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        reason = re.sub(r"(?<=://)[^/@\s]+@|(?<=\?)\S+=\S+", "", said.decode(errors="replace")).strip()[-2000:]
        raise CannotInstall(f"the script's dependencies could not be installed: {reason}")
