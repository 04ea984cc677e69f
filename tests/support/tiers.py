"""Puts each test in a tier, which says what it may start.

A mark on the test or on its file names the tier. Otherwise a test that asks for a cluster's fixture is in `clusters`,
and any other is in the tier of its folder. A test fails if it has no tier, or if it is `quick` and starts a process.
"""

import sys
import threading
import traceback
from pathlib import Path

import pytest

TIERS = {
    "quick": "starts no process",
    "processes": "may start scripts or servers on this machine",
    "clusters": "may start a cluster, or some of its nodes",
}
_OF_PROCESSES = """agent bench core dialects early frameworks install programs queueing quota relay replay report
    reproductions runner script session shadow sim suite transport""".split()
_OF_CLUSTERS = "client cluster faults protocol web".split()
FOLDERS = dict.fromkeys(_OF_PROCESSES, "processes") | dict.fromkeys(_OF_CLUSTERS, "clusters")
_CLUSTER_FIXTURES = {"cluster", "start_cluster"}
_SHARED_PROCESSES = {"sim", *_CLUSTER_FIXTURES}  # An earlier test may have started these.
_STARTS_PROCESS = {"subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"}
_started = []
_TESTS = Path(__file__).parent.parent


def pytest_configure(config):
    sys.addaudithook(_note_process)
    for tier, meaning in TIERS.items():
        config.addinivalue_line("markers", f"{tier}: {meaning}")


def tier_of(item):
    """Return the test's tier, or None if nothing names one."""
    if marked := [mark.name for mark in item.iter_markers() if mark.name in TIERS]:
        return marked[0]
    if _CLUSTER_FIXTURES.intersection(item.fixturenames):
        return "clusters"
    return FOLDERS.get(item.path.relative_to(_TESTS).parts[0])


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if tier := tier_of(item):
            item.add_marker(tier)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup(item):
    _started.clear()
    if not (tier := tier_of(item)):
        pytest.fail(f"it has no tier: mark it as one of {list(TIERS)}, or list its folder in {__file__}", pytrace=False)
    if tier == "quick":
        _started.extend(_SHARED_PROCESSES.intersection(item.fixturenames))
    return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    result = yield
    if _started and tier_of(item) == "quick":
        pytest.fail(f"a quick test has started a process ({_started[0]}): mark it `processes`", pytrace=False)
    return result


def _note_process(event, _):
    """An import happens in whichever test comes first, and another thread may be an earlier test's. Neither counts."""
    if event in _STARTS_PROCESS and threading.current_thread() is threading.main_thread():
        callers = [frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe())]
        if "_find_and_load" not in callers:
            _started.append(event)
