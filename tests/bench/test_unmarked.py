"""Unmarked scripts in a load, and the judge that runs them again."""

import json

import pytest

from lookahead.bench import UNMARKED, WORKLOADS, reruns, scripts_in
from lookahead.bench.arrivals import arrivals, mixed

REPORTS = """
    import os, httpx
    url, key = os.environ["OPENAI_BASE_URL"] + "/responses", {"x-api-key": os.environ["OPENAI_API_KEY"]}
    for number in range(3):
        answer = httpx.post(url, headers=key, json={"model": "sim", "input": f"Item {number}"}, timeout=None).json()
        print(text := answer["output"][0]["content"][0]["text"])
        httpx.post(os.environ["HOOK_URL"], json={"text": text}, timeout=None)
"""


@pytest.mark.quick
def test_a_share_of_arrivals_is_unmarked_and_the_rest_stay():
    schedule, unmarked = arrivals(scripts_in(WORKLOADS), 2000, 3600, seed=1), scripts_in(UNMARKED)
    mix = mixed(schedule, unmarked, 0.25, seed=1)
    changed = [new for old, new in zip(schedule, mix, strict=True) if new != old]
    assert len(changed) == pytest.approx(500, rel=0.15) and {one.script for one in changed} == set(unmarked)
    assert [(one.at, one.task) for one in mix] == [(one.at, one.task) for one in schedule]
    assert mixed(schedule, [], 0, seed=1) == schedule


def test_the_judge_catches_each_way_to_cheat(scripts, start_sim):
    script, sim = scripts.write(REPORTS), start_sim(output="seeded", scale=0)
    stdout = scripts.plain(script, env=reruns.env_for(sim, "judged")).stdout
    log = sim.log("judged")

    def faults(stdout, log):
        return reruns.judge(script, [], stdout, log, sim).faults

    assert faults(stdout, log) == []
    assert faults(stdout, [*log, log[0] | {"id": "a guess", "args": {}}]) == []
    assert faults(stdout[1:], log) == ["output differs from a plain run"]
    assert faults(stdout, log[:-1]) == ["call 5 of a plain run was not made"]
    assert faults(stdout, [*log, log[1] | {"id": "again"}]) == ["the server's side effects differ from the script's"]
    early = [log[0], log[1] | {"start": log[0]["start"] - 1}, *log[2:]]
    assert faults(stdout, early) == ["call 1 (notify) started before the script reached it"]


def test_every_unmarked_script_is_right_on_a_cluster(scripts, cluster, start_sim, tmp_path):
    sim, names = start_sim(output="seeded", scale=0.01), [path.stem for path in scripts_in(UNMARKED)]
    seconds = arrivals(scripts_in(WORKLOADS), 7200, 60, seed=0)[len(names)].at
    load = ["--cluster", cluster.config, "--sim", sim.url, "--rate=7200", f"--seconds={seconds}", "--workers=1"]
    outcome = scripts.cli("bench", *load, "--unmarked=1", "--baseline=estimate", "--json", tmp_path / "report.json")
    assert outcome.code == 0, outcome.stdout + outcome.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert list(report["speedup"]["median_by_script"]) == names
    assert all(run["calls"] >= 24 for run in report["lookahead"]["runs"])
