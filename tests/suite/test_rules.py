"""The suite's own rules: tiers, and a clean environment."""

import os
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


def test_a_test_fails_with_no_tier_or_if_it_starts_more_than_its_tier_allows(tmp_path):
    for name in "support", "unlisted":
        (tmp_path / name).mkdir()
    shutil.copy(Path(__file__).parents[1] / "support/tiers.py", tmp_path / "support")
    (tmp_path / "starts_one.py").write_text("import subprocess\nsubprocess.run('true')")
    (tmp_path / "unlisted/test_it.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "support.tiers", "-rA"]
    env = os.environ | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1", "COLUMNS": "200"}
    printed = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True).stdout
    assert "test_unmarked - Failed: it has no tier" in printed
    assert "test_that_starts_one - Failed: a quick test has started a process" in printed
    assert "1 failed, 3 passed, 1 error" in printed


@pytest.mark.quick
def test_the_shells_settings_and_keys_are_cleared(monkeypatch):
    cleared = "PYTHONUNBUFFERED PYTHONHASHSEED https_proxy OPENAI_API_KEY MISTRAL_API_KEY AWS_PROFILE NO_COLOR PGHOST"
    kept = "PATH", "PYTHONPATH", "SSL_CERT_FILE", "LOOKAHEAD_STATE"
    monkeypatch.setattr(os, "environ", dict.fromkeys([*cleared.split(), "LOOKAHEAD_PRICES", *kept], "1"))
    clear_environment()
    assert tuple(os.environ) == kept
