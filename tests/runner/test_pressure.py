"""A runner's view of its machine, and how gateways place runs by it."""

import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from lookahead.calls.bookings import Ask, Grant, Scene
from lookahead.core.job import MIB, Job
from lookahead.core.messages import Exit
from lookahead.core.nodes import Beat, Hello, Prepare, Usage
from lookahead.gateway.members.fleet import Fleet, Machine, Runner
from lookahead.runner.cgroups import Cgroups
from lookahead.runner.pressure import Pressure

VERSIONS = {
    2: (
        "0::/pod/box",
        "1 0 0:1 / {root} rw - cgroup2 cgroup2 rw",
        {"pod/memory.max": 640 * MIB, "pod/box/memory.max": "max", "pod/box/cpu.max": "50000 100000"},
    ),
    1: (
        "4:memory:/docker/abc\n1:cpu,cpuacct:/docker/abc\n0::/",
        "1 0 0:1 /docker/abc {root}/m rw - cgroup cgroup rw,memory\n"
        "2 0 0:2 /docker/abc {root}/c rw shared:1 - cgroup cgroup rw,cpu,cpuacct",
        {"m/memory.limit_in_bytes": 640 * MIB, "c/cpu.cfs_quota_us": 50000, "c/cpu.cfs_period_us": 100000},
    ),
}
NEIGHBOUR = """
import sys, time
from pathlib import Path
from lookahead.runner import cgroups, pressure
root = Path(sys.argv[1])
gauge = pressure.Pressure(root / "board", cgroups.Cgroups(root))
print(flush=True)
while True:
    gauge.sample((), 1.0)
    time.sleep(0.05)
"""


def container(root, version):
    memberships, mounts, files = VERSIONS[version]
    for name, text in {"cgroup": memberships, "mountinfo": mounts.format(root=root), **files}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")
    return Cgroups(root)


@pytest.mark.parametrize("version", VERSIONS)
def test_capacity_follows_the_cgroup_and_is_shared_with_other_runners(tmp_path, version):
    gauge = Pressure(tmp_path / "board", container(tmp_path, version))
    assert (gauge.reading.capacity, gauge.cores) == (10, 0.5)
    with subprocess.Popen([sys.executable, "-c", NEIGHBOUR, tmp_path], stdout=subprocess.PIPE) as neighbour:
        neighbour.stdout.readline()
        gauge.sample((), 2.0)
        neighbour.kill()
    assert gauge.reading.capacity == 5 and gauge.reading.load >= 4


def test_cores_are_crowded_only_by_the_scripts_own_work(tmp_path):
    gauge = Pressure(None, container(tmp_path, 2))
    spinning = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(3)]
    try:
        for scripts, crowded in (((), False), ([process.pid for process in spinning], True), ((), False)):
            for _ in range(20):
                gauge.sample(scripts, 0.0)
                time.sleep(0.01)
            assert gauge.reading.is_crowded is crowded
    finally:
        for process in spinning:
            process.kill()
            process.wait()


def settled(gauge, computing, passing=0):
    for _ in range(40):
        gauge.sample(range(computing), 0.0, passing)
    return gauge.reading


def test_room_for_scripts_goes_by_scripts_alone_and_the_price_by_shadows_too(tmp_path, monkeypatch):
    monkeypatch.setattr("lookahead.runner.pressure.proc", SimpleNamespace(status=lambda pid: [b"R"]))
    monkeypatch.setattr("lookahead.runner.pressure.time", clock := SimpleNamespace(monotonic=lambda: 100.0))
    gauge = Pressure(None, container(tmp_path, 1))  # It has half a core.
    idle, shadows, half, full = (settled(gauge, *load) for load in ((0, 0), (0, 6), (2, 0), (5, 1)))
    assert [reading.cpu_room for reading in (idle, shadows, full)] == [20, 20, 0] and half.cpu_room in (10, 11)
    assert [reading.demand for reading in (idle, shadows, half, full)] == pytest.approx([0, 12, 4, 12])
    assert settled(gauge, 0).demand > 1, "a lull does not make cores free"
    clock.monotonic = lambda: 111.0
    assert settled(gauge, 0).demand < 0.01


@pytest.mark.parametrize(
    ("available", "used", "cached", "scripts", "room"),
    [
        (900, 0, 0, 1, 9),
        (900, 448, 0, 1, 2),
        (900, 600, 0, 1, 0),
        (900, 600, 152, 1, 2),
        (99, 0, 0, 1, 0),
        (99, 0, 0, 0, 1),
    ],
)
def test_room_for_scripts_ends_with_the_free_memory(tmp_path, monkeypatch, available, used, cached, scripts, room):
    monkeypatch.setattr("lookahead.runner.pressure._machine_memory", lambda: (1000 * MIB, available * MIB))
    gauge = Pressure(None, container(tmp_path, 2))
    (tmp_path / "pod/memory.current").write_text(str(used * MIB))
    (tmp_path / "pod/memory.stat").write_text(f"anon 1\ninactive_file {cached * MIB}\n")
    gauge.sample([1] * scripts, 0.0)
    assert gauge.reading.memory_room == room


@pytest.mark.parametrize(("scripts", "has_room"), [(1, True), (100, True), (200, False)])
def test_a_large_machine_that_other_programs_fill_still_takes_scripts(tmp_path, monkeypatch, scripts, has_room):
    monkeypatch.setattr("lookahead.runner.pressure._machine_memory", lambda: (128 << 30, 12 << 30))
    gauge = Pressure(None, container(tmp_path, 2))
    gauge.sample([1] * scripts, 0.0)
    assert bool(gauge.reading.memory_room) == has_room


def test_a_container_that_is_full_of_cached_paths_has_room(tmp_path, monkeypatch):
    monkeypatch.setattr("lookahead.runner.pressure._machine_memory", lambda: (1000 * MIB, 900 * MIB))
    gauge = Pressure(None, container(tmp_path, 2))
    (tmp_path / "pod/memory.current").write_text(str(600 * MIB))
    (tmp_path / "pod/memory.stat").write_text(f"anon 1\nslab_reclaimable {152 * MIB}\n")
    gauge.sample([1], 0.0)
    assert gauge.reading.memory_room == 2


def test_a_runner_whose_cores_are_full_gets_no_run_until_they_have_room():
    fleet = fleet_of(4.0)
    [runner] = fleet.runners
    fleet._hear(runner, Beat(10, cpu_capacity=10))
    assert fleet.room(50) == 0 and fleet.choose(None) is None
    fleet._hear(runner, Beat(10, cpu_capacity=13))
    assert fleet.room(50) == 3 and fleet.choose(None) is runner


def fleet_of(*loads):
    fleet = Fleet(lambda runner, message: None)
    for number, load in enumerate(loads):
        sent = []
        runner = Runner(SimpleNamespace(heard=0, send=sent.append, sent=sent), Hello(str(number), "", 100), Machine(8))
        fleet.runners.append(runner)
        fleet._hear(runner, Beat(10 - number, load=load))
    return fleet


def test_runs_go_to_the_least_pressed_machine_until_their_cost_evens_it_out():
    fleet = fleet_of(0.5, 2.0)
    chosen = [fleet.choose(None, cores=1.0).name for _ in range(40)]
    assert chosen[:11] == ["0"] * 11 and "1" in chosen


def test_a_run_resumes_on_the_runner_that_was_kept_warm_for_it():
    fleet, job = fleet_of(0.5, 0.3, 0.4), Job("0" * 64, "script.py")
    for _ in range(2):
        fleet.prepare_standby(fleet.runners[0], job, {})
    assert [runner.channel.sent for runner in fleet.runners] == [[], [Prepare(job, {})], []]
    fleet.runners[2].machine.reported = 0.1
    assert fleet.choose("0", resumed=job.program).name == "1"
    assert fleet.choose(None).name == "2"


async def test_an_import_under_an_if_is_reported_and_can_then_be_warm(gateway):
    source = "import sys\nprint('httpx' in getattr(sys, 'modules'))\nif sys.argv:\n import httpx"
    cold = gateway.start(source)
    assert await cold.output() == "False\n"
    assert [usage.imports for usage in cold.of(Usage) if usage.imports] == [("httpx",)] and cold.of(Usage)[-1].cores
    assert await gateway.start(source, imports=("httpx",)).output() == "True\n"


async def test_waiting_for_quota_does_not_count_against_the_time_limit(gateway):
    source = """
        import time, urllib.request
        try:
            urllib.request.urlopen("http://127.0.0.1:1/", b"")
        finally:
            time.sleep(600)
    """
    queued = gateway.start(source, time_limit=2, local=False)
    ask = await queued.first(Ask)
    assert (await gateway.start("import time; time.sleep(600)", time_limit=2.5).end()).code == 124
    assert not queued.of(Exit)
    queued.send(Grant(ask.number, Scene()))
    assert (await queued.end()).code == 124
