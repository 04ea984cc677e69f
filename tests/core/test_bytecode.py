"""The batch of bytecode from which a run starts is a cache: nothing that happens to it may change what runs."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import lookahead
from lookahead.process import bytecode

_PROGRAM = """
from lookahead.process import bytecode
bytecode.keep_for_this_package()
bytecode.import_together("test", "lookahead.outer")
import lookahead.outer.inner
print(lookahead.outer.VALUE, lookahead.outer.inner.__file__, lookahead.outer.__path__, lookahead.outer.__package__)
"""


class Package:
    def __init__(self, folder):
        self.home = folder / "lookahead"
        for name in bytecode._LOADED_FIRST:
            (self.home / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(lookahead.__file__).parent / name, self.home / name)
        (self.home / "outer").mkdir()
        (self.home / "outer/__init__.py").write_text("from lookahead.outer.inner import VALUE\n")
        (self.home / "outer/inner.py").write_text("VALUE = 1\n")

    def check(self, value, first=""):
        environment = os.environ | {"PYTHONPATH": str(self.home.parent), "PYTHONDONTWRITEBYTECODE": "1"}
        printed = subprocess.check_output([sys.executable, "-Pc", first + _PROGRAM], env=environment, text=True)
        assert printed == f"{value} {self.home}/outer/inner.py {[f'{self.home}/outer']} lookahead.outer\n"

    @property
    def batch(self):
        (path,) = self.home.glob("__pycache__/*.batch")
        return path


@pytest.fixture
def package(tmp_path):
    package = Package(tmp_path / "first")
    package.check(1)
    return package


def test_later_starts_read_only_the_batch(package):
    shutil.rmtree(package.home / "outer/__pycache__")
    package.check(1)
    assert not (package.home / "outer/__pycache__").exists()


def test_a_changed_source_is_noticed(package):
    (package.home / "outer/inner.py").write_text("VALUE = 22\n")
    package.check(22)
    package.check(22)


@pytest.mark.parametrize("kept", [0, 8, 100, -1])
def test_a_batch_that_was_cut_short_is_made_again(package, kept):
    package.batch.write_bytes(short := package.batch.read_bytes()[:kept])
    package.check(1)
    assert package.batch.stat().st_size > len(short)


def test_it_does_not_matter_what_was_imported_when_the_batch_was_made(package):
    (package.home / "early").mkdir()
    (package.home / "early/__init__.py").touch()
    (package.home / "early/late.py").write_text("VALUE = 333\n")
    (package.home / "outer/inner.py").write_text("from lookahead.early.late import VALUE\n")
    for first in "import lookahead.early", "", "import lookahead.early", "import lookahead.outer", "":
        package.check(333, first)


def test_a_module_that_was_there_when_the_batch_was_made_is_imported_beside_it(package):
    (package.home / "early.py").write_text("VALUE = 4444\n")
    (package.home / "outer/inner.py").write_text("from lookahead.early import VALUE\n")
    package.check(4444, "import lookahead.early")
    made = package.batch.read_bytes()
    package.check(4444)
    assert package.batch.read_bytes() == made


def test_a_change_is_noticed_in_a_module_that_was_there_when_the_batch_was_made(package):
    (package.home / "early.py").write_text("BASE = 0\n")
    (package.home / "late.py").write_text("VALUE = 5\n")
    source = "from lookahead.early import BASE\nfrom lookahead.outer.inner import VALUE\nimport lookahead.late\n"
    (package.home / "outer/__init__.py").write_text(source)
    (package.home / "outer/inner.py").write_text("from lookahead.early import BASE as VALUE\n")
    package.check(0, "import lookahead.early")
    (package.home / "early.py").write_text("from lookahead.late import VALUE as BASE\n")
    package.check(5)


def test_a_copy_of_the_package_runs_its_own_files(package, tmp_path):
    package.home = shutil.copytree(package.home, tmp_path / "second/lookahead")
    package.check(1)
