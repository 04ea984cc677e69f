"""The suite's own rules: tiers, batches, reports of failures, and a clean environment."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lookahead.bench.environment import clear_environment

TESTS = """
import subprocess, pytest

def test_unmarked(): pass

@pytest.mark.quick
def test_that_starts_nothing(): pass

@pytest.mark.quick
def test_that_imports_a_library(): import starts_one

@pytest.mark.quick
def test_that_starts_one(): subprocess.run("true")

@pytest.mark.processes
def test_that_may_start_one(): subprocess.run("true")
"""


def run_pytest(root, plugin, files, *options):
    """Return what pytest prints for a suite of these files."""
    shutil.copytree(Path(__file__).parents[1] / "support", root / "support")
    for name, text in files.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_text(text)
    command = [sys.executable, "-m", "pytest", "-p", f"support.{plugin}", *options]
    env = os.environ | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1", "PYTEST_ADDOPTS": "", "COLUMNS": "200"}
    return subprocess.run(command, cwd=root, env=env, capture_output=True, text=True).stdout


def test_a_test_fails_with_no_tier_or_if_it_starts_more_than_its_tier_allows(tmp_path):
    files = {"starts_one.py": "import subprocess\nsubprocess.run('true')", "unlisted/test_it.py": TESTS}
    printed = run_pytest(tmp_path, "tiers", files, "-rA")
    assert "test_unmarked - Failed: it has no tier" in printed
    assert "test_that_starts_one - Failed: a quick test has started a process" in printed
    assert "1 failed, 3 passed, 1 error" in printed


def test_every_test_runs_once_and_clusters_are_spread_among_the_others(tmp_path):
    many = "import pytest\n@pytest.mark.parametrize('n', range({}))\ndef test_it(n): pass".format
    files = {"cluster/test_own.py": many(6), "script/test_local.py": many(80)}
    options = "-p", "xdist", "-n1", "--dist=loadgroup", "--no-loadscope-reorder", "-v"
    ran = re.findall(r"PASSED (\S+)", run_pytest(tmp_path, "batches", files, *options))
    assert len(ran) == len(set(ran)) == 86
    assert "".join(name[0] for name in ran) == ("c" + "s" * 8) * 6 + "s" * 32


def test_a_long_failure_is_cut_and_its_cause_is_one_line(tmp_path):
    files = {"test_it.py": "def test_long():\n    raise ValueError('first\\n' + 'x' * 9000 + '\\nlast')"}
    printed = run_pytest(tmp_path, "causes", files, "--causes=causes", "-rN")
    assert "test_it.py:2: in test_long\nValueError: first" in printed and "x\nlast" in printed and len(printed) < 4000
    [cause] = (tmp_path / "causes").read_text().splitlines()
    assert cause.startswith("test_it.py::test_long (line 2): ValueError: first x")


@pytest.mark.quick
def test_the_shells_settings_and_keys_are_cleared(monkeypatch):
    cleared = "PYTHONUNBUFFERED PYTHONHASHSEED https_proxy OPENAI_API_KEY MISTRAL_API_KEY AWS_PROFILE NO_COLOR PGHOST"
    kept = "PATH", "PYTHONPATH", "SSL_CERT_FILE", "LOOKAHEAD_STATE"
    monkeypatch.setattr(os, "environ", dict.fromkeys([*cleared.split(), "LOOKAHEAD_PRICES", *kept], "1"))
    clear_environment()
    assert tuple(os.environ) == kept
