"""Puts each test in one of three tiers, by its fixtures and by what its file uses, unless it has a mark."""

import re
from functools import cache

TIERS = {
    "quick": "starts no process",
    "processes": "starts scripts or servers on this machine",
    "clusters": "starts a cluster, or some of its nodes",
}
_CLUSTER_FIXTURES = {"cluster", "start_cluster"}
_PROCESS_FIXTURES = {"scripts", "sim", "start_sim"}
_STARTS_NODES = re.compile(
    r"support\.(replicas|stand_in_runner|store_nodes|stores)\b|running_cluster|chaos\.(lab|trial)|getfixturevalue"
)
_STARTS_PROCESSES = re.compile(
    r"subprocess|multiprocessing|\bfork|Simulator|LOOKAHEAD\b|support\.(attempts|servers|stand_in_gateway)\b"
)


def tier_of(item):
    if marked := [tier for tier in TIERS if item.get_closest_marker(tier)]:
        return marked[0]
    fixtures = set(item.fixturenames)
    files = {str(item.path)}
    for name in fixtures:
        definitions = item._fixtureinfo.name2fixturedefs.get(name, ())
        files |= {one.func.__code__.co_filename for one in definitions if one.baseid not in ("", ".", "tests")}
    if fixtures & _CLUSTER_FIXTURES or any(_has(_STARTS_NODES, file) for file in files):
        return "clusters"
    if fixtures & _PROCESS_FIXTURES or any(_has(_STARTS_PROCESSES, file) for file in files):
        return "processes"
    return "quick"


@cache
def _has(pattern, path):
    with open(path) as file:
        return bool(pattern.search(file.read()))
