import pytest

from lookahead.core.job import CannotInstall
from lookahead.runner.dependencies import declared
from lookahead.runner.imports import plan

pytestmark = pytest.mark.quick


def libraries(folder, source, learnt=(), **modules):
    for name, text in {"main": source, **modules}.items():
        path = folder / f"{name.replace('_in_', '/')}.py"
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
    return {name for name in plan(str(folder / "main.py"), [str(folder)], learnt).warm if not name.startswith("?")}


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("import json, httpx\nfrom openai import OpenAI", {"httpx", "openai"}),
        ("import os\nURL = os.environ['URL']\nimport httpx", {"httpx"}),
        ("from dotenv import load_dotenv\nimport openai\nload_dotenv()", {"openai"}),
        ("from dotenv import load_dotenv\nload_dotenv()\nimport openai", set()),
        ("import os, httpx\nos.environ['OMP_NUM_THREADS'] = '1'\nimport numpy", {"httpx"}),
        ("import sys\nsys.path.insert(0, 'vendor')\nimport httpx", set()),
        ("import sys, httpx\nsys.path.insert(0, 'vendor')\nimport h11", set()),
        ("import httpx\nfrom sys import path\npath.insert(0, 'vendor')\nimport h11", set()),
        ("if False:\n    import pandas\ndef f():\n    import numpy", set()),
        ("import logging.config\nlogging.config.dictConfig({'version': 1})\nimport openai", set()),
        ("import logging\nlogging.setLoggerClass(Mine)\nimport openai", set()),
        ("import ssl\nssl.create_default_context = mine\nimport httpx", set()),
        ("import some_other_library", set()),
        ("import httpx\ndef (", set()),
    ],
)
def test_only_imports_that_nothing_can_have_changed_are_made_early(tmp_path, source, expected):
    assert libraries(tmp_path, source) == expected


def test_imports_are_followed_through_the_scripts_own_modules(tmp_path):
    found = libraries(tmp_path, "from pkg import a", pkg_in_a="from .b import x", pkg_in_b="import main, requests")
    assert found == {"requests"}


def test_a_helper_that_changes_the_environment_ends_the_list(tmp_path):
    settings = "import os\ndef apply():\n    os.environ.update(OPENAI_LOG='debug')"
    assert libraries(tmp_path, "import settings\nsettings.apply()\nimport openai", settings=settings) == set()


def test_the_scripts_own_module_is_not_mistaken_for_a_library(tmp_path):
    assert libraries(tmp_path, "import requests", requests="") == set()


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("if x:\n    import openai\ndef f():\n    import pandas", {"openai"}),
        ("def f():\n    import helper", {"openai"}),
        ("import os\nif x:\n    os.environ['OPENAI_LOG'] = 'debug'\nif y:\n    import openai", set()),
        ("if x:\n    import settings, openai", set()),
        ("pass", set()),
    ],
)
def test_an_import_that_a_run_has_made_is_warm_only_if_nothing_could_change_it(tmp_path, source, expected):
    modules = {"helper": "import openai", "settings": "import dotenv"}
    assert libraries(tmp_path, source, learnt=["openai"], **modules) == expected


def block(text):
    return ("# /// script\n" + "".join(f"# {line}\n" for line in text.splitlines()) + "# ///\n").encode()


def test_dependencies_are_read_from_a_file_with_a_bom_and_crlf():
    source = block('dependencies = [\n  "six>=1",\n  "Lookahead_Runtime[cluster]",\n]\nrequires-python = ">=3.9"')
    assert declared(b"\xef\xbb\xbf" + source.replace(b"\n", b"\r\n")) == ["six>=1"]
    assert declared(b"print(1)") == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("dependencies = [", "not valid"),
        ('dependencies = "six"', "must be a list"),
        ('dependencies = ["--index-url=x"]', "not valid"),
        ('requires-python = "<3"', "requires Python <3, and would run on 3"),
    ],
)
def test_a_bad_block_is_explained(text, message):
    with pytest.raises(CannotInstall, match=message):
        declared(block(text))
