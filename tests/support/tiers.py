"""Puts each test in a tier, which says what it may start.

A mark on the test or on its file names the tier. Otherwise a test that asks for a cluster's fixture is in `clusters`,
and any other is in the tier of its folder.
"""

from pathlib import Path

import pytest

TIERS = {
    "quick": "starts no process",
    "processes": "may start scripts or servers on this machine",
    "clusters": "may start a cluster, or some of its nodes",
}
_OF_PROCESSES = """agent bench core dialects early frameworks install programs queueing quota replay report
    reproductions runner script session shadow sim suite transport""".split()
_OF_CLUSTERS = "client cluster faults protocol web".split()
FOLDERS = dict.fromkeys(_OF_PROCESSES, "processes") | dict.fromkeys(_OF_CLUSTERS, "clusters")
_CLUSTER_FIXTURES = {"cluster", "start_cluster"}
_TESTS = Path(__file__).parent.parent


def pytest_configure(config):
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


def pytest_runtest_setup(item):
    if not tier_of(item):
        pytest.fail(f"it has no tier: mark it as one of {list(TIERS)}, or list its folder in {__file__}", pytrace=False)
