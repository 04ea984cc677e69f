import json
from collections import Counter

import pytest

from lookahead.bench import WORKLOADS, scripts_in
from lookahead.bench.arrivals import arrivals
from lookahead.bench.figures import of_runs, of_speedups, quantile
from lookahead.bench.judge import Traced
from lookahead.bench.load import Outcome
from lookahead.bench.waits import longest_stall, split


@pytest.mark.quick
def test_arrivals_are_repeatable_uneven_and_at_the_asked_rate():
    scripts = scripts_in(WORKLOADS)
    hour = arrivals(scripts, 10_000, 3600, seed=1)
    assert hour == arrivals(scripts, 10_000, 3600, seed=1) != arrivals(scripts, 10_000, 3600, seed=2)
    assert len(hour) == pytest.approx(10_000, rel=0.03)
    by_script, by_task = Counter(a.script for a in hour), Counter(a.task for a in hour)
    assert len(by_script) == 12
    assert sum(count for _, count in by_script.most_common(3)) == pytest.approx(5000, rel=0.05)
    assert [count > 1 for _, count in by_task.most_common(4)] == [True, True, True, False]


@pytest.mark.quick
def test_quantiles():
    assert [quantile(range(1, 201), share) for share in (0.01, 0.5, 0.99)] == [2, 100, 198]
    assert quantile([], 0.5) is None


@pytest.mark.quick
def test_only_right_runs_in_the_window_are_timed():
    runs = [
        Outcome(0, "a", "", "warm-up", wait=15, model_calls=[(0, 12)]),
        Outcome(10, "a", "", "timed", wait=4, model_needed=10, model_spent=12, model_calls=[(11, 13)], quota_waits=[2]),
        Outcome(11, "a", "", "wrong", wait=1, faults=["output differs"]),
    ]
    assert {
        "runs_wrong": 1,
        "wait_p99_s": 4,
        "finished_an_hour": 720,
        "needed_share_of_quota": 0.5,
        "extra_model_time": pytest.approx(0.2),
        "model_calls_a_second": 0.2,
        "most_model_calls_at_once": 2,
        "needed_calls_that_waited": 1,
    }.items() <= of_runs(runs, 10, 20, slots=2).items()
    assert of_speedups(runs, [15, 20, 20], 10, 20)["median_by_script"] == {"a": 5}


def test_a_small_load_with_its_baseline(scripts, cluster, start_sim, tmp_path):
    scripts.write("import sys, agent_tools\nfor n in range(6): print(agent_tools.ask(f'{sys.argv[1]} {n}'))")
    sims = [start_sim(output="seeded", tls=True, tokens_per_second=60) for _ in range(2)]
    load = ["bench", "--cluster", cluster.config, "--scripts", scripts.folder, "--rate=7200", "--seconds=3"]
    load += ["--workers=1", *(f"--sim={sim.url}" for sim in sims)]
    outcome = scripts.cli(*load, "--json", tmp_path / "report.json")
    assert outcome.code == 0, outcome.stdout + outcome.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    ahead, plain = report["lookahead"]["figures"], report["sequential"]["figures"]
    assert ahead["runs"] == plain["runs"] > 2 and ahead["needed_calls"] == 6 * ahead["runs"]
    assert plain["extra_model_time"] == 0 and report["speedup"]["median"] > 0
    assert all(ahead[f"{role}_cpu_s"] > 0 and ahead[f"{role}_peak_mb"] > 0 for role in ("runner", "gateway", "store"))
    assert report["options"]["profile"] == "realistic" and plain["extra_tokens"] == 0
    assert all(6 * 2000 <= run["tokens_needed"] <= 6 * 51_000 for run in report["lookahead"]["runs"])
    assert all(sim.stats()["calls"] and not sim.log() for sim in sims)

    for run in report["lookahead"]["runs"]:
        assert sum(run["parts"].values()) == pytest.approx(run["wait"]) and 0 < run["limit"] <= run["latency"]
    assert report["lookahead"]["pulse"][0].keys() >= {"gateways", "running", "guessing"}
    joined = scripts.cli("bench", *["--report", tmp_path / "report.json"] * 2).stdout
    assert "the limit" in outcome.stdout and f" {2 * ahead['runs']} " in joined.partition("by script")[2]
    refused = scripts.cli("bench", "--report", cluster.config)
    assert refused.code == 2 and "as a report" in refused.stderr

    assert scripts.cli(*load, "--baseline=only", "--json", tmp_path / "report.json").code == 0
    assert json.loads((tmp_path / "report.json").read_text()).keys() == {"version", "options", "sequential"}

    other_arrivals = scripts.cli(*load, "--seed=1", "--baseline", tmp_path / "report.json")
    assert other_arrivals.code == 2 and "other arrivals" in other_arrivals.stderr

    scripts.write("import os, agent_tools\nprint(agent_tools.ask('Why?'), 'AGENT_REPLAY' in os.environ)")
    wrong = scripts.cli(*load, "--baseline", tmp_path / "report.json")
    assert wrong.code == 1 and "output differs from a plain replay" in wrong.stdout


def test_the_runners_cpu_includes_scripts_that_have_ended(scripts, cluster, start_sim, tmp_path):
    scripts.write("import time, agent_tools\nagent_tools.ask('Why?')\nwhile time.process_time() < 1: pass")
    load = ["--scripts", scripts.folder, "--rate=7200", "--seconds=3", "--workers=1", "--sim", start_sim().url]
    outcome = scripts.cli("bench", "--cluster", cluster.config, *load, "--baseline=only", "--json", tmp_path / "r.json")
    assert outcome.code == 0, outcome.stdout + outcome.stderr
    found = json.loads((tmp_path / "r.json").read_text())["sequential"]["figures"]
    assert found["runner_cpu_s"] >= 0.95 * found["runs"] > 0


def test_watching_reports_each_role(scripts, cluster):
    outcome = scripts.cli("bench", "--cluster", cluster.config, "--watch", "--seconds=0.5")
    assert outcome.code == 0 and all(f"{role}_peak_mb" in outcome.stdout for role in ("runner", "gateway", "store"))


def test_an_interrupted_load_ends_at_once_with_its_workers(scripts, cluster, start_sim):
    scripts.write("import agent_tools\nagent_tools.ask('Why?')")
    sim = start_sim()
    sim.script(["hold"])
    load = ["--scripts", scripts.folder, "--rate=3600", "--seconds=3600", "--workers=2", "--sim", sim.url]
    process = scripts.start("bench", "--cluster", cluster.config, *load)
    sim.wait_for(len)
    process.terminate()
    assert "Traceback" not in process.communicate(timeout=60)[1]  # The workers hold the pipes too.
    assert process.returncode == 1
    sim.release()


def test_a_load_that_never_drains_is_reported(scripts, cluster, start_sim, tmp_path):
    scripts.write("import agent_tools\nagent_tools.ask('Why?')")
    sim = start_sim(latency={"ask": 3600})
    load = ["--scripts", scripts.folder, "--rate=7200", "--seconds=2", "--workers=1", "--sim", sim.url]
    outcome = scripts.cli("bench", "--cluster", cluster.config, *load, "--baseline=estimate", "--patience=0.1")
    assert outcome.code == 1 and "--patience ran out" in outcome.stdout and "Traceback" not in outcome.stderr


@pytest.mark.quick
def test_a_wait_is_split_by_where_each_call_was():
    trace = [Traced("", "", 101, 105), Traced("", "", 107, 110), Traced("", "", 110, 113)]
    times = ("ask", 151.5, 154), ("ask", 152, 159), ("notify", 161, 162)
    served = [{"tool": tool, "start": start, "end": end} for tool, start, end in times]
    parts, added = split(trace, served, due=100, ended=114, server_ahead=50)
    assert parts == {"start": 1, "local": 2, "out": 1.5, "needed": 2.5, "early": 2, "effect": 1, "back": 3, "end": 1}
    assert added == [1.5, 2]
    assert longest_stall(trace, served, due=100, ended=114, server_ahead=50) == 3
    assert longest_stall(trace, served, due=100, ended=130, server_ahead=50) == 18
