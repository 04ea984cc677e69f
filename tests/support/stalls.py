"""Decides what a test's local runs take for a wait, so that no stall of the machine changes the test's result.

The runtime cannot tell a stall from a wait in C code. After either it gives up its early lookups, which is safe, but
fails a test that counts calls or holds answers until they overlap. So such a test runs with `no_stalls`: sleeps and
calls of functions that wait still count, while time spent blocked or busy and switches of context do not.

A test with `real_waits` runs as shipped, and must pass however many stalls there are. `pytest --false-waits` checks
that, by having such runs and their shadows take every gap between two calls for a wait, and not await the sidecar.
"""

import sys

MARKS = {
    "no_stalls": "its local runs take no time spent blocked for a wait",
    "real_waits": "its local runs notice waits as shipped",
}
FOLDERS_WITH_NO_STALLS = {"agent", "core", "early", "report", "shadow", "transport"}
"""Most of their tests count calls. In other folders, `real_waits` is the default."""

STEADY_SHADOW = {
    "shadow.pauses": "times_blocked = lambda: 0",
    "shadow.lanes.runtime": "_BLOCKED = 1000",
    "script.liaison": "_AGENT_STARTS_IN = 60",  # Until then, a tool's first call waits for the sidecar.
}
"""The part of `no_stalls` that a test with `real_waits` needs, if it waits for a lookup to go early."""
_NO_STALLS = STEADY_SHADOW | {
    "script.ordering.waits": "_BLOCKED = _BUSY = 1000",
    "script.ordering.brief_waits": "has_waited_since = lambda *_: False",
}
_STALLED_WATCH = """
class Watch(Watch):
    def stop(self):
        measured = super().stop()
        return measured if brief_waits.has_kept_core_since(None) else max(measured, (_BLOCKED, _BLOCKED))
"""
_FALSE_WAITS = {
    "script.ordering.waits": _STALLED_WATCH,
    "script.ordering.brief_waits": "has_kept_core_since = lambda _: False",
    "shadow.pauses": "note_if_blocked = lambda *_: wait()",
    "shadow.lanes.runtime": "_BLOCKED = -1",
    "script.liaison": "_AGENT_STARTS_IN = 0",
}
# Each module is changed as it loads, so a run and its shadow import what they would have, and when.
_LAUNCHER = """
import os, sys
sys.path[0] = os.devnull
from lookahead.process import bytecode

def load(code, names, changes={changes!r}):
    exec(code, names)
    if change := changes.get(names["__name__"].removeprefix("lookahead.")):
        before = set(names)
        exec(change, names)
        assert set(names) == before, "the runtime no longer has a name in " + change

bytecode.exec = load
from lookahead.__main__ import main
main()
"""


def launcher(changes):
    """Return a command like `lookahead`, which runs some code at the end of each module that `changes` names."""
    return sys.executable, "-c", _LAUNCHER.format(changes=changes)


def changes_for(item):
    """Return what `launcher` has to change for this test."""
    default = "no_stalls" if item.path.parent.name in FOLDERS_WITH_NO_STALLS else "real_waits"
    if next((mark.name for mark in item.iter_markers() if mark.name in MARKS), default) == "no_stalls":
        return _NO_STALLS
    return _FALSE_WAITS if item.config.getoption("--false-waits") else {}


def pytest_addoption(parser):
    parser.addoption("--false-waits", action="store_true", help="have runs take every gap between calls for a wait")


def pytest_configure(config):
    for name, meaning in MARKS.items():
        config.addinivalue_line("markers", f"{name}: {meaning}")
