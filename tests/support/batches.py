"""Deals the tests to the workers of `pytest --dist loadgroup` in batches, so that the machine's load is even.

A batch is some tests of one file, which share what the file starts. Each folder's batches are spread over the run.
Otherwise every worker ends up in the slowest folder, and all start clusters at once.
"""

import math
from collections import defaultdict

import pytest

from support.tiers import tier_of

_OWN_CLUSTERS = {"start_cluster", "own_cluster"}
_FOLDERS_OF_LONG_TESTS = {"bench", "cluster", "frameworks", "install"}
_ALONE, _FEW, _MANY = 1, 8, 60
_LAST_CLUSTER = 0.6  # The share of the other tests that come before it. The rest fill the time until it has ended.


def batch_size(item):
    """A test may ask for a shared cluster as it runs, so its fixtures do not always show one."""
    if any(fixture[-1].scope == "module" for fixture in item._fixtureinfo.name2fixturedefs.values()):
        return _MANY
    is_long = item.path.parent.name in _FOLDERS_OF_LONG_TESTS or item.get_closest_marker("timeout")
    if (is_long and tier_of(item) != "quick") or _OWN_CLUSTERS.intersection(item.fixturenames):
        return _ALONE
    return _MANY if tier_of(item) == "clusters" else _FEW


def in_batches(items):
    """Return the batches in the order in which they are dealt."""
    files, kinds = defaultdict(list), defaultdict(list)
    for item in items:
        files[item.path, batch_size(item)].append(item)
    for (path, size), tests in files.items():
        length = math.ceil(len(tests) / math.ceil(len(tests) / size))
        kinds[path.parent, size] += [tests[start : start + length] for start in range(0, len(tests), length)]
    placed = []
    for number, ((_, size), batches) in enumerate(kinds.items()):
        end = 1 if size == _FEW else _LAST_CLUSTER
        for place, batch in enumerate(sorted(batches, key=len, reverse=True)):
            placed.append((end * (place + number / len(kinds)) / len(batches), batch))
    return [batch for _, batch in sorted(placed, key=lambda pair: pair[0])]


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    yield
    if config.getoption("loadgroup", False):
        batches = in_batches(items)
        items[:] = [item for batch in batches for item in batch]
        for number, batch in enumerate(batches):
            for item in batch:
                item.add_marker(pytest.mark.xdist_group(str(number)))
