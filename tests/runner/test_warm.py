"""A script forked from a warm interpreter must not be able to tell."""

import os
import subprocess
import sys

import psutil
import pytest
import trustme
from support.wheels import greeting

from lookahead.core.nodes import Ended
from lookahead.runner.dependencies import Installer
from lookahead.runner.warm import Interpreters


async def test_scripts_share_an_interpreter_that_has_their_libraries(gateway):
    source = """
        import sys
        warm = "httpx" in sys.modules
        import httpx
        print(warm, id(httpx.Client))
    """
    first, second = [
        await gateway.start(source.replace("sys.modules", "getattr(sys, 'modules')"), env={"TASK": n}).output()
        for n in "12"
    ]
    assert first == second and first.startswith("True")


async def test_a_variable_that_a_library_reads_on_import_takes_effect(gateway):
    source = "import openai; print(openai.api_type)"
    for value in (None, "azure", None):
        env = {"OPENAI_API_TYPE": value} if value else {}
        assert await gateway.start(source, env=env).output() == f"{value}\n"


async def test_roots_that_openssl_reads_on_import_are_the_runs(gateway, tmp_path):
    trustme.CA().cert_pem.write_to_path(root := tmp_path / "root.pem")
    source = "import anthropic, aiohttp\nprint(len(aiohttp.connector._SSL_CONTEXT_VERIFIED.get_ca_certs()))"
    assert await gateway.start(source, env={"SSL_CERT_FILE": str(root)}).output() == "1\n"


async def test_a_variable_that_the_script_sets_before_an_import_takes_effect(gateway):
    source = "import os\nos.environ['OPENAI_API_TYPE'] = 'azure'\nimport openai\nprint(openai.api_type)"
    assert await gateway.start(source).output() == "azure\n"


@pytest.mark.parametrize(
    "env", [{"PYTHONHASHSEED": "0"}, {"PYTHONHASHSEED": "7", "TZ": "XYZ-9", "PYTHONOPTIMIZE": "1", "LC_ALL": "C"}]
)
async def test_the_process_looks_like_a_new_python(gateway, env):
    source = (
        "import gc, os, signal, sys, threading, time\n"
        "print(hash('a'), time.tzname, sys.flags, sys.stdout.encoding, sys.stdout.seekable(), gc.isenabled())\n"
        "print([signal.getsignal(n) for n in (1, 2, 13, 15, 17)], signal.pthread_sigmask(0, []))\n"
        "print(threading.active_count(), sys.path[0] == os.getcwd() or not sys.path[0], sys.path[1:], __name__)\n"
        "print(os.system('ls /proc/self/fd | wc -l >&2'))\n"
    )
    plain = subprocess.run(
        [sys.executable, "-c", source], env=os.environ | env, capture_output=True, text=True, input=""
    )
    attempt = gateway.start(source, env=env)
    assert (await attempt.output(), attempt.text(2)) == (plain.stdout, plain.stderr)


@pytest.mark.parametrize("env", [{}, {"PYTHONHASHSEED": "random"}])
async def test_string_hashes_are_the_same_in_every_attempt(gateway, env):
    bare = await gateway.start("print(hash('a'))", env=env, run="one").output()
    assert await gateway.start("import requests; print(hash('a'))", env=env, run="one", epoch=2).output() == bare


@pytest.mark.parametrize("module", ["h11", "certifi", "select", "msgpack"])
async def test_the_scripts_own_module_hides_an_installed_one(gateway, module):
    imports = f"import {module}" if module in ("select", "msgpack") else f"import httpx, {module}"
    source, files = f"{imports}; print(getattr({module}, 'MINE', False))", {f"{module}.py": "MINE = True"}
    expected = module not in sys.builtin_module_names
    assert await gateway.start(source, files).output() == f"{expected}\n"


async def test_the_search_path_may_be_absolute_or_inside_the_folder(gateway, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "elsewhere/far.py").write_text("import httpx")
    env = {"PYTHONPATH": f"lib:{tmp_path / 'elsewhere'}"}
    source = "import far, near, os, sys; print(os.path.relpath(sys.path[1]), sys.path[2])"
    assert await gateway.start(source, {"lib/near.py": ""}, env=env).output() == f"lib {tmp_path / 'elsewhere'}\n"


async def test_forks_do_not_share_random_numbers(gateway):
    source = "import numpy.random, random\nprint(numpy.random.rand(), random.random())"
    first, second = [(await gateway.start(source).output()).split() for _ in range(2)]
    assert set(first).isdisjoint(second)


async def test_a_missing_library_fails_in_the_script(gateway):
    attempt = gateway.start("print('before')\nimport httpx.no_such_module")
    assert (await attempt.end()).code == 1
    assert attempt.text() == "before\n" and "No module named 'httpx.no_such_module'" in attempt.text(2)


async def test_an_environment_that_python_rejects_is_reported(gateway):
    assert "PYTHONHASHSEED must be" in (await gateway.start("", env={"PYTHONHASHSEED": "x"}).first(Ended)).reason


async def test_declared_dependencies_are_installed_once(gateway, tmp_path):
    wheel, env = greeting(tmp_path)
    source = """
        # /// script
        # dependencies = ["greeting{}", "lookahead-runtime"]
        # ///
        import greeting
        print(greeting.TEXT)
    """
    both = [gateway.start(source.format(""), env=env) for _ in range(2)]
    assert [await attempt.output() for attempt in both] == ["hello\n"] * 2
    wheel.unlink()
    assert await gateway.start(source.format("") + "\n", env=env).output() == "hello\n"
    refused = await gateway.start(source.format(">1"), env=env).first(Ended)
    assert "could not be installed" in refused.reason and "greeting" in refused.reason
    assert (await gateway.start("import greeting").end()).code == 1


async def test_a_rehearsed_sdk_leaves_no_trace_and_no_run_shares_its_key(gateway):
    source = """
        import logging, openai, sys
        client = openai.OpenAI()
        print("openai.resources.chat.completions" in sys.modules, logging.root.manager.disable)
        print(client.api_key, client.base_url, client.organization)
    """
    for key in ("first", "second"):
        env = {"OPENAI_API_KEY": key, "OPENAI_BASE_URL": "http://127.0.0.1:1", "OPENAI_ORG_ID": key}
        assert await gateway.start(source, env=env).output() == f"True 0\n{key} http://127.0.0.1:1 {key}\n"
    assert len(psutil.Process(gateway.runner.pid).children()) == 1


async def test_an_install_on_a_live_runner_gets_the_next_script_a_new_interpreter(tmp_path, monkeypatch):
    (packages := tmp_path / "site-packages").mkdir()
    os.utime(packages, (0, 0))
    monkeypatch.syspath_prepend(packages)
    interpreters = Interpreters(env := dict(os.environ))
    first, again = [await interpreters.pick((), env, ()) for _ in range(2)]
    (packages / "library-2.dist-info").mkdir()
    later = await interpreters.pick((), env, ())
    for interpreter in first, later:
        interpreter.close()
        await interpreter._process.wait()
    assert first is again is not later


async def test_installed_packages_are_on_the_disk_before_they_count_as_installed(tmp_path, monkeypatch):
    synced, packages = set(), tmp_path / "packages"
    monkeypatch.setattr(
        os, "fsync", lambda fd: any(packages.glob("lookahead-install-*")) and synced.add(os.fstat(fd).st_ino)
    )
    installed = await Installer(packages, dict(os.environ)).install(["greeting"], greeting(tmp_path)[1])
    assert {path.stat().st_ino for path in installed.rglob("*")} < synced
