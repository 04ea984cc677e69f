"""The table of replaced names says what a run really replaces."""

import builtins
import fcntl
import inspect
import io
import os
import select
import signal
import sqlite3
import sys
import threading
import time
from fnmatch import fnmatchcase
from pathlib import Path

from lookahead.script.patches import REPLACED

FINDER = Path(__file__).parents[1] / "support" / "replaced_names.py"


def test_every_replaced_name_is_in_the_table_and_every_row_is_in_use(scripts):
    outcome = scripts.ahead(FINDER, options=["--prefetch", "models", "--quota", "model=2"])
    assert outcome.code == 0, outcome.stderr
    found, patterns = outcome.stdout.split(), " ".join(REPLACED.values()).split()
    assert [name for name in found if not any(fnmatchcase(name, pattern) for pattern in patterns)] == []
    assert [pattern for pattern in patterns if not any(fnmatchcase(name, pattern) for name in found)] == []


def test_the_mark_alone_replaces_nothing(scripts):
    assert scripts.plain(FINDER).stdout.split() == []


LOOKS_AT_BUILT_INS = """
    import builtins, copy, fcntl, inspect, io, os, pickle, select, signal, sqlite3, sys, threading, time

    def signature(function):
        try:
            return inspect.signature(function)
        except (ValueError, AttributeError):
            return None

    for name in sys.argv[1:]:
        owner, _, attribute = name.rpartition(".")
        function = getattr(sys.modules[owner], attribute)
        holder = type("Holder", (), {"kept": function})()
        print(name, type(function), repr(function), function.__name__, function.__qualname__, signature(function))
        print(inspect.isbuiltin(function), inspect.ismodule(function.__self__), holder.kept is function)
        print(function.__doc__, pickle.loads(pickle.dumps(function)) is function, copy.deepcopy(function) is function)
"""


def test_the_stand_in_for_a_built_in_function_passes_for_it(scripts):
    names = [
        f"{module.__name__}.{name}"
        for module in (builtins, fcntl, io, os, select, signal, sqlite3, sys, threading, time)
        for name, value in vars(module).items()
        if inspect.isbuiltin(value) and inspect.ismodule(value.__self__) and not name.startswith("_")
    ]
    names = [name for name in names if name != "threading.Lock"]  # Its stand-in is a class, as from Python 3.13 on.
    assert {"time.sleep", "builtins.open", "os.stat", "sys.getrecursionlimit"} <= set(names)
    plain, ahead = (how(scripts.write(LOOKS_AT_BUILT_INS), *names) for how in (scripts.plain, scripts.ahead))
    assert (plain.code, ahead.code) == (0, 0), plain.stderr + ahead.stderr
    assert [line for line in ahead.stdout.splitlines() if line not in plain.stdout] == []
    assert ahead.stdout == plain.stdout
