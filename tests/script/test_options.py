import fcntl

import pytest
from support.scripts import overlap

from lookahead.core.errors import UsageError
from lookahead.script.options import settings_for


def settings(tmp_path, text, **flags):
    (tmp_path / "lookahead.toml").write_bytes(text)
    return settings_for(str(tmp_path / "script.py"), **flags)


def test_flags_add_to_the_file_and_override_it(tmp_path):
    text = b'\xef\xbb\xbfprefetch = "GET */a"\r\nmax-waste = "20%"\r\n[quota]\r\nmodel = 4\r\nsearch = "2,60rpm"\r\n'
    found = settings(tmp_path, text, quota=["model=8"], prefetch=["POST */b"])
    assert (found.quotas, found.rates) == ({"model": 8, "search": 2}, {"search": (60, None)})
    assert (found.routes, found.max_waste) == (("GET */a", "POST */b"), 0.2)


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        (b"prefetsh = []", "did you mean prefetch"),
        (b"colour = 1", "the settings are"),
        (b"prefetch = 3", "list of strings"),
        (b"quota = 3", r"write \[quota\]"),
        (b"[quota]\nmodel = 0", "above 0"),
        (b"[quota]\nmodel = 2\nmax_waste = 1", "move it above"),
        (b"max_waste = -1", "0 or more"),
        (b"prefetch = [", "lookahead.toml: "),
        ("prefetch = []".encode("utf-16"), "save it as UTF-8"),
        (b'cancellable = ["modle"]\n[quota]\nmodel = 2', "did you mean model"),
    ],
)
def test_a_wrong_file_gets_its_remedy(tmp_path, text, advice):
    with pytest.raises(UsageError, match=advice):
        settings(tmp_path, text)


@pytest.mark.parametrize(
    ("words", "advice"),
    [
        (["--quota", "model", "script.py"], "NAME=N"),
        (["--qouta", "model=1", "script.py"], "--quota"),
        (["--max-waste=lots", "script.py"], "0.2"),
        (["--run-id", "", "script.py"], "run id"),
        (["missing.py"], "no such file"),
        ([], "SCRIPT"),
    ],
)
def test_a_wrong_command_line_gets_its_remedy(scripts, words, advice):
    scripts.write("print('ran')")
    outcome = scripts.cli("run", *words, cwd=scripts.folder)
    assert (outcome.code, outcome.stdout) == (2, "")
    assert advice in outcome.stderr and "Traceback" not in outcome.stderr


def test_a_misspelt_quota_is_named(scripts):
    path = scripts.write("from agent_tools import ask\nask('a'), ask('b')")
    assert scripts.ahead(path, options=["--quota", "modle=2"]).stderr.count("'modle'") == 1
    assert scripts.ahead(path, options=["--quota", "search=2"]).stderr == ""


def test_an_odd_run_id_stays_in_the_state_folder_which_is_private(scripts):
    assert scripts.ahead(scripts.write("print(1)"), options=["--run-id", "../../a b"]).code == 0
    (folder,) = (scripts.state / "runs").iterdir()
    assert all(path.stat().st_mode & 0o077 == 0 for path in [scripts.state, folder, folder / "trail"])


@pytest.mark.parametrize("pool", ["ThreadPoolExecutor(6)", "ProcessPoolExecutor(6, get_context('fork'))"])
def test_calls_from_a_pool_keep_to_the_quota(scripts, pool):
    path = scripts.write(
        f"""
        from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
        from multiprocessing import get_context
        from agent_tools import ask
        with {pool} as pool:
            print(list(pool.map(ask, "abcdef")))
        """
    )
    assert overlap(scripts.calls(scripts.same(path, options=["--quota", "model=2"]))) <= 2


def test_tools_without_http_keep_to_the_quota_however_they_end(scripts):
    path = scripts.write(
        """
        import time
        from concurrent.futures import ThreadPoolExecutor
        from lookahead import tool
        inside, most = [], []

        @tool(quota="box")
        def inner(n):
            time.sleep(0.02)
            most.append(len(inside))

        @tool(quota="box")
        def work(n):
            inside.append(n)
            inner(n)
            inside.pop()
            return 1 / (n % 2)

        with ThreadPoolExecutor(6) as pool:
            for n in range(6):
                pool.submit(work, n)
        print(most)
        """
    )
    assert scripts.ahead(path, options=["--quota", "box=1"]).stdout == "[1, 1, 1, 1, 1, 1]\n"


def test_a_resource_function_that_fails_is_named_and_changes_nothing(scripts):
    path = scripts.write(
        """
        from lookahead import tool
        save = tool(writes=lambda path: path)(lambda path, text: len(text))
        print(save("a", "text"), save("b", ""))
        """
    )
    assert scripts.same(path).stderr.count("writes=") == 1


def test_with_no_core_to_spare_needed_calls_go_out_and_every_run_is_listed(scripts):
    scripts.state.mkdir()
    with (scripts.state / "turns").open("w") as turns:
        fcntl.lockf(turns, fcntl.LOCK_EX)
        for run, source in ("idle", "pass"), ("asks", "from agent_tools import ask\nask('a')"):
            assert scripts.ahead(scripts.write(source + "\nraise SystemExit(3)"), options=["--run-id", run]).code == 3
            assert scripts.cli("verify", run).code == 0
