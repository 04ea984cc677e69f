"""`lookahead chaos` passes the product, and fails copies of it that have a bug planted in them."""

import json
import shutil
import signal
from pathlib import Path

import pytest

import lookahead
from lookahead.chaos.machine import isolated
from lookahead.core.errors import UsageError

pytestmark = pytest.mark.timeout(900)

DEPOSED = "--fault unstore:gateway --steps 2 --hold 10 10 --doubles 0 --gateways 2 --clients 16 --quota 100"
USURPED = "--fault usurp:gateway --hold 0 0 --gateways 2"
# For each bug: the file, the text to replace, its replacement, the faults that expose it, and what they then break.
BUGS = {
    "consume before save": (
        "calls/recorder.py",
        "class Recorder:",
        "def _at_once(save):\n"
        "    def parts(self, parts, effect, then, *rest, **more):\n"
        "        save(self, parts, effect, None, *rest, **more)\n"
        "        then and asyncio.get_running_loop().call_soon(then)\n"
        "    return parts\n\n"
        "@lambda cls: setattr(cls, 'parts', _at_once(cls.parts)) or cls\n"
        "class Recorder:",
        USURPED,
        "saved",
    ),
    "no fencing": (
        "store/migrations/postgres/360_no_lock_queues.sql",
        "FROM writable_runs WHERE id = b.id AND epoch = b.epoch",
        "FROM runs WHERE id = b.id",
        USURPED,
        "effects",
    ),
    "no start gate": (
        "cluster/store.py",
        "self._trusted = False\n",
        "self._trusted = True\n",
        "--fault amnesia:store --hold 0 0",
        "saved",
    ),
}


@pytest.fixture
def chaos(scripts, tmp_path):
    try:
        isolated([])
    except UsageError as error:
        pytest.skip(str(error))

    def run(options, env=None):
        command = ["chaos", "--json", "--out", tmp_path / "record", *options.split()]
        outcome = scripts.cli(*command, env=env, timeout=850)
        assert outcome.code in (0, 1), outcome.stderr
        verdict = json.loads(outcome.stdout)
        assert outcome.code == bool(verdict["violations"]) and verdict["runs"] >= 8 and verdict["faults"]
        return verdict["violations"]

    return run


@pytest.mark.processes
@pytest.mark.parametrize(
    "options",
    [
        "--fault kill:runner --fault cut:runner --fault kill:gateway --fault kill:primary --hold 3 12",
        "--fault unplug:cluster --fault amnesia:store --hold 0 0 --doubles 0",
        DEPOSED,
        USURPED,
    ],
)
def test_the_promises_hold(chaos, options):
    assert chaos(options) == []


@pytest.mark.processes
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(chaos, tmp_path, bug):
    name, text, replacement, options, promise = BUGS[bug]
    source = tmp_path / "planted" / "lookahead"
    shutil.copytree(Path(lookahead.__file__).parent, source, ignore=shutil.ignore_patterns("__pycache__"))
    original = (source / name).read_text()
    assert text in original, f"{name} has changed: plant the bug anew"
    (source / name).write_text(original.replace(text, replacement, 1))
    violations = chaos(options, env={"PYTHONPATH": str(source.parent)})
    assert promise in {violation["promise"] for violation in violations}, violations


def test_load_under_faults_from_outside_is_recorded_and_checked_apart(scripts, start_sim, nodes, tmp_path):
    sim, record, elsewhere = start_sim(quota=10), tmp_path / "record", tmp_path / "runner-disk"
    options = ["--sim", sim.url, "--seconds", 6, "--clients", 3, "--traces", elsewhere, "--out", record]
    load = scripts.start("chaos", "load", "--cluster", nodes.config, *options)
    sim.wait_for(lambda log: len(log) > 20)
    nodes.signal(["runner1"], signal.SIGKILL)
    _, stderr = load.communicate(timeout=400)
    assert load.returncode == 0, stderr
    assert scripts.cli("chaos", "check", record).code == 1, "with no traces, nothing can be shown to hold"
    shutil.copytree(elsewhere, record / "traces" / "machine1")
    verdict = scripts.cli("chaos", "check", record)
    assert verdict.code == 0, verdict.stdout


@pytest.mark.processes
def test_a_misspelt_fault_is_named(scripts):
    outcome = scripts.cli("chaos", "--fault", "kil:runner")
    assert outcome.code == 2 and "'kil:runner'" in outcome.stderr and "chaos faults" in outcome.stderr
