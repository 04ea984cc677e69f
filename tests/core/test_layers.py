"""Imports run one way."""

import ast
import gc
import graphlib
from pathlib import Path

import pytest

import lookahead

pytestmark = pytest.mark.quick

LAYERS = [
    "process",
    "core",
    "dialects purity workspace",
    "transport quota store",
    "shadow record upstream",
    "script agent calls",
    "runner gateway relay report",
    "client sim",
    "local cluster",
    "web bench",
    "chaos",
    "cli",
]
RANK = {folder: rank for rank, layer in enumerate(LAYERS) for folder in layer.split()}
ROOT = Path(lookahead.__file__).parent


@pytest.fixture(autouse=True)
def no_collections():
    """A finaliser that fails has its traceback parsed, and Python 3.11 cannot begin one parse within another."""
    gc.disable()
    yield
    gc.enable()


def imported_folders(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.ImportFrom | ast.Import):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            names = [(prefix + alias.name).split(".") for alias in node.names]
            yield from (name[1] for name in names if name[0] == "lookahead" and name[1:2] and name[1] in RANK)


def test_a_folder_imports_only_from_lower_layers():
    upward = {
        f"{path.relative_to(ROOT)} imports {other}"
        for path in ROOT.glob("*/**/*.py")
        for other in imported_folders(path)
        if other != (own := path.relative_to(ROOT).parts[0]) and RANK[other] >= RANK[own]
    }
    assert not upward


def test_gateways_and_reports_read_a_record_without_the_runtime():
    paths = [*ROOT.glob("gateway/**/*.py"), *ROOT.glob("calls/*.py"), *ROOT.glob("report/**/*.py")]
    assert [path.name for path in paths if "script" in imported_folders(path)] == []


def imports_in(folder):
    """Imports inside functions count, and so do those that only the type checker reads."""
    paths = {
        ".".join(path.relative_to(ROOT.parent).with_suffix("").parts).removesuffix(".__init__"): path
        for path in ROOT.glob(f"{folder}/**/*.py")
    }
    imports = {module: set() for module in paths}
    for module, path in paths.items():
        for node in ast.walk(ast.parse(path.read_text())):
            for alias in node.names if isinstance(node, ast.ImportFrom | ast.Import) else ():
                source = getattr(node, "module", alias.name)
                imports[module].add(inner if (inner := f"{source}.{alias.name}") in paths else source)
    return imports


def test_the_modules_of_script_import_each_other_one_way():
    imports = imports_in("script")
    assert "lookahead.script.liaison" in imports["lookahead.script.ends"]
    graphlib.TopologicalSorter(imports).prepare()  # It raises with the modules of a cycle.


def test_the_modules_of_gateway_and_calls_import_each_other_one_way():
    imports = imports_in("gateway") | imports_in("calls")
    assert "lookahead.calls.context" in imports["lookahead.calls.flight"]
    graphlib.TopologicalSorter(imports).prepare()


def test_no_adapter_is_given_the_runtime():
    importers = {module for module, names in imports_in("script").items() if "lookahead.script.runtime" in names}
    assert importers == {"lookahead.script.boot"}
    # An argument of type `Any` needs no import.
    takers = {
        str(path.relative_to(ROOT))
        for path in ROOT.glob("script/**/*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.arg) and node.arg == "runtime"
    }
    assert takers == {"script/boot.py"}


def test_the_step_engine_imports_no_adapter_and_nothing_that_does_io():
    given = {f"lookahead.script.{name}" for name in ("journal", "threads.order", "threads.strands")}  # Types only.
    harmless = {"__future__", "collections.abc", "contextlib", "contextvars", "time", "typing", "lookahead.transport"}
    harmless |= {
        "lookahead.core",
        "lookahead.record",
        "lookahead.process",
        "lookahead.process.errors",
        "lookahead.process.threads",
        "lookahead.purity",
    }
    folders = "lookahead.script.replay.", "lookahead.core.", "lookahead.record."
    for module, names in imports_in("script").items():
        if module.startswith("lookahead.script.replay"):
            assert not {name for name in names - given - harmless if not name.startswith(folders)}, module
