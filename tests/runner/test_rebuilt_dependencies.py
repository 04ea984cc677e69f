"""A dependency that is named by its address is installed again when what is there has changed."""

import functools
import http.server
import os
import subprocess
import threading

import pytest
from support.wheels import BACKEND, build_wheel

from lookahead.runner.dependencies import Installer


def wheel(folder, score):
    return f"scorer @ {build_wheel(folder, 'scorer', f'SCORE = {score!r}').as_uri()}"


def source_folder(folder, score):
    if not (folder / "pyproject.toml").exists():
        (folder / "backend.py").write_text(BACKEND.format(name="scorer"))
        (folder / "pyproject.toml").write_text(
            '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
        )
    (folder / "scorer.py").write_text(f"SCORE = {score!r}")
    return f"scorer @ {folder.as_uri()}"


def branch(folder, score):
    source_folder(folder, score)
    for words in ["init", "-b", "main"], ["add", "."], ["-c", "user.name=a", "-c", "user.email=a@b", "commit", "-m."]:
        subprocess.run(["git", *words], cwd=folder, check=True, capture_output=True)
    return f"scorer @ git+{folder.as_uri()}@main"


@pytest.fixture
def place(tmp_path):
    (folder := tmp_path / "source").mkdir()
    return folder


@pytest.fixture
def install(tmp_path):
    env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    installer = Installer(tmp_path / "packages", env)
    settings = {"UV_CACHE_DIR": str(tmp_path / "cache")}

    async def installed(requirement, occasion=""):
        return await installer.install([requirement], settings, occasion) / "scorer.py"

    return installed


@pytest.mark.parametrize("publish", [wheel, source_folder, branch])
async def test_a_rebuilt_dependency_is_installed_again_and_an_unchanged_one_is_not(install, place, publish):
    first = await install(requirement := publish(place, "old"))
    assert await install(requirement) == first
    assert publish(place, "new") == requirement
    assert [first.read_text(), (await install(requirement)).read_text()] == ["SCORE = 'old'", "SCORE = 'new'"]


async def test_a_server_is_asked_once_for_each_occasion(install, place):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=place)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.utime(file := build_wheel(place, "scorer", "old"), (1e9, 1e9))
        requirement = f"scorer @ http://127.0.0.1:{server.server_port}/{file.name}"
        assert (await install(requirement, "monday")).read_text() == "old"
        build_wheel(place, "scorer", "new")
        assert (await install(requirement, "tuesday")).read_text() == "new"
        server.shutdown()
    assert (await install(requirement, "monday")).read_text() == "old"
