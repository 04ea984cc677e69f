"""Each benchmark runs to its end on a tiny input. Its figures are not looked at."""

import shlex
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
ALONE = {
    "batch_tail.py": "--slots 10 --minutes 1 --seeds 1 short",
    "calm_costs.py": "--seeds 1 --slots 10",
    "commands.py": "--size 0.001",
    "congestion.py": "--seeds 1 calm",
    "drivers.py": "1",
    "local_work.py": "keywords",
    "overhead.py": "--pairs 1 start",
    "prefix_cache.py": "--words 2000 --questions 3 --scale 0.02",
    "quota_pressure.py": "--slots 10 --seconds 3 --policy lookahead",
    "rate_limits.py": "--gateways 2 --runs 5",
    "resume/check.py": f"--only calm {shlex.quote(str(BENCHMARKS))}/resume/batch1/aiohttp_effects.py",
    "spare_slots.py": "--slots 40 --gateways 1 --seeds 1 --seconds 60",
    "speedup.py": "--scale 0.01 --work 0.01 majority_vote",
    "tool_calls.py": "--rows 100 counter",
    "wide.py": "--clients threads --widths 5 --rounds 1",
}
WITH_NODES_OF_THEIR_OWN = {
    "aged_store.py": "--rate 3600 --writers 1 --seconds 4 --life 1 --seal 1 --keep 2 --aged 10",
    "failover.py": "--mix 0.001",
    "failures.py": "deaths --size 0.005 --runners 2 --only 'killed, hang-ups honoured'",
    "fault_table.py": "kill:runner --scripts 2 --calls 5 --seconds 0.2 --nodes 2",
    "gateway_cpu.py": "recording --workloads majority_vote --scale 0.02 --live 2 --echoes 1 --runners 3 "
    "--warm-up 1 --seconds 1",
    "gateway_load.py": "--runners 2 --scripts 10 --latency 0.1 --seconds 1",
    "large_folder.py": "1",
    "lost_time.py": "--scripts 2 --calls 4 --seconds 0.2",
    "store_load.py": "--rate 100 --writers 1 --seconds 2 --runs 5",
    "store_locks.py": "--gateways 4 --overloaded 1 --runs 5 --commit-ms 10 --seconds 2",
    "teams.py": "--teams 8 --rows 20 --runners 2 --places 8 --seconds 2 --latency 0.3",
}
ON_A_CLUSTER = {
    "batches.py": "4 4",
    "replace_runners.py": "3",
    "runner_costs.py": "2",
    "search.py": "100",
    "warm_start.py": "1",
}
ELSEWHERE = {
    "dependence.py": "speedup.py uses it",
    "frameworks/run.py": "tests/frameworks uses it",
    "local_work_script.py": "local_work.py runs it",
    "timing.py": "the others use it",
    "wide_script.py": "wide.py runs it",
}


def run(scripts, name, *arguments):
    outcome = scripts.cli(BENCHMARKS / name, *arguments, program=[sys.executable], timeout=280)
    assert outcome.code == 0, outcome.stdout + outcome.stderr
    assert outcome.stdout


def test_every_benchmark_is_listed():
    listed = {*ALONE, *WITH_NODES_OF_THEIR_OWN, *ON_A_CLUSTER, *ELSEWHERE}
    assert {path.name for path in BENCHMARKS.glob("*.py")} <= listed


@pytest.mark.parametrize("name", ALONE)
def test_one_that_needs_no_cluster(scripts, name):
    run(scripts, name, *shlex.split(ALONE[name]))


@pytest.mark.clusters
@pytest.mark.parametrize("name", WITH_NODES_OF_THEIR_OWN)
def test_one_that_starts_nodes(scripts, name):
    run(scripts, name, *shlex.split(WITH_NODES_OF_THEIR_OWN[name]))


@pytest.mark.parametrize("name", ON_A_CLUSTER)
def test_one_that_is_given_a_cluster(scripts, start_cluster, name):
    run(scripts, name, start_cluster("--runners=1", "--gateways=1").config, *ON_A_CLUSTER[name].split())
