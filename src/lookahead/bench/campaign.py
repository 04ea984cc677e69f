"""A whole benchmark: its servers, the load with and without lookahead, and the report."""

from __future__ import annotations

import math
import shutil
import socket
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import msgspec

from lookahead.bench import TOOLS, UNMARKED, figures, scripts_in
from lookahead.bench.arrivals import Arrival, arrivals, mixed
from lookahead.bench.load import Load, Outcome, drive
from lookahead.bench.pulse import Pulse
from lookahead.bench.usage import Sampler
from lookahead.cluster import control, layout
from lookahead.core import config
from lookahead.core.errors import UsageError
from lookahead.sim.client import SimClient
from lookahead.sim.process import Simulator

VERSION = 1
TOKENS_A_SECOND = 60
_SLOT_SECONDS = 450  # For each script at scale 1: 5,000 slots for 40,000 scripts an hour.
_SIDES = {"run": ["lookahead", "sequential"], "estimate": ["lookahead"], "only": ["sequential"]}  # By --baseline.


class Options(NamedTuple):
    """`lookahead bench --help` describes each field."""

    cluster: str | None
    sim: Sequence[str]
    scripts: Path
    rate: float
    seconds: float
    warm_up: float
    cool_down: float
    seed: int
    work: float
    baseline: str
    workers: int
    time_limit: float
    runners: int
    gateways: int
    quota: int | None
    cancellable: bool
    simulators: int
    scale: float
    profile: str | None = None
    failure_rate: float = 0.0
    cut_rate: float = 0.0
    patience: float | None = None
    unmarked: float = 0.0
    unmarked_scripts: Path = UNMARKED


@contextmanager
def _own_cluster(options: Options, folder: Path) -> Iterator[config.Config]:
    slots = options.quota or math.ceil(options.rate / 3600 * _SLOT_SECONDS * options.scale)
    quotas = {"model": config.Quota(slots, options.cancellable)}
    cluster = layout.create(str(folder), runners=options.runners, gateways=options.gateways, quotas=quotas)
    try:
        control.up(cluster)
        yield cluster
    except control.StartError as error:
        raise UsageError(f"the cluster did not start: {error}") from None
    finally:
        control.down(cluster)


def _own_simulator(options: Options) -> Simulator:
    real: dict[str, Any] = {"tls": True, "tokens_per_second": TOKENS_A_SECOND} if options.profile == "realistic" else {}
    faults: dict[str, Any] = {"failure_rate": options.failure_rate, "cut_rate": options.cut_rate}
    hang_up = "at-once" if options.cancellable else "never"
    return Simulator(scale=options.scale, output="seeded", hang_up=hang_up, **real, **faults)


def _is_realistic(sim: SimClient) -> bool:
    return all(map(sim.stats().get, ("tls", "tokens_per_second")))


def _with_profile(options: Options, say: Callable[[str], None]) -> Options:
    remedy = f"start each --sim with --tls --tokens-per-second {TOKENS_A_SECOND}"
    if options.profile != "light" and not all(_is_realistic(SimClient(url)) for url in options.sim):
        if options.profile:
            raise UsageError(f"for the realistic profile, {remedy}")
        say(f"using --profile light; for the realistic one, {remedy}")
        return options._replace(profile="light")
    if options.profile != "light" and not options.cluster and not find_spec("openai"):
        raise UsageError("the realistic profile needs the openai package: install it, or use --profile light")
    return options._replace(profile=options.profile or "realistic")


def _realistic_env(sim: SimClient) -> dict[str, str]:
    """What has the workloads' tools reach this simulator by name, over TLS."""
    stats, host = sim.stats(), urlsplit(sim.url).hostname
    name = host if host in stats["tls"]["names"] else stats["tls"]["names"][0]
    return {"AGENT_TLS_URL": f"https://{name}:{stats['tls']['port']}", "AGENT_ROOT": stats["tls"]["certificate"]}


def _copy_scripts(source: Path, folder: Path) -> list[Path]:
    if not (scripts := scripts_in(Path(shutil.copytree(source, folder)))):
        raise UsageError(f"{source} holds no Python scripts")
    return scripts


def _instant_twin(sims: Sequence[SimClient]) -> Simulator:
    """Start a simulator that gives the same answers as these, at once."""
    first, *others = ({name: sim.stats()[name] for name in ("seed", "rules")} for sim in sims)
    if any(other != first for other in others):
        raise UsageError("for --unmarked, start every --sim with the same --seed and --rules")
    return Simulator(scale=0, output="seeded", **first)


def _saved_baseline(path: str, schedule: Sequence[Arrival], profile: str | None) -> dict[str, Any]:
    try:
        saved = msgspec.json.decode(Path(path).read_bytes())
        same = [(run["at"], run["script"], run["task"]) for run in saved["sequential"]["runs"]] == [
            (arrival.at, arrival.script.stem, arrival.task) for arrival in schedule
        ]
    except (OSError, KeyError, TypeError, msgspec.DecodeError):
        raise UsageError(f"--baseline takes {', '.join(_SIDES)} or a --json file with a baseline, not {path}") from None
    if saved.get("version") != VERSION or not same:
        raise UsageError(
            f"{path} has other arrivals: use its --rate, --seconds, --warm-up, --cool-down, --seed and --unmarked"
        )
    if (theirs := saved.get("options", {}).get("profile", "light")) != profile:
        raise UsageError(f"{path} was measured with --profile {theirs}: use that, or another baseline")
    return dict(saved["sequential"])


def run(options: Options, say: Callable[[str], None]) -> dict[str, Any]:
    """The report, as JSON values."""
    start, end = options.warm_up, options.warm_up + options.seconds
    options = _with_profile(options, say)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="lookahead-bench-")))
        scratch.chmod(0o711)  # Under root, the store runs as another user.
        scripts = _copy_scripts(options.scripts, scratch / "scripts")
        shutil.copy(TOOLS, scratch / "scripts")
        unmarked = _copy_scripts(options.unmarked_scripts, scratch / "unmarked") if options.unmarked else []
        schedule = arrivals(scripts, options.rate, end + options.cool_down, options.seed)
        schedule = mixed(schedule, unmarked, options.unmarked, options.seed)
        report: dict[str, Any] = {"version": VERSION, "options": options._asdict()}
        if options.baseline not in _SIDES:
            report["sequential"] = _saved_baseline(options.baseline, schedule, options.profile)

        sims = [SimClient(url) for url in options.sim]
        sims = sims or [stack.enter_context(_own_simulator(options)) for _ in range(options.simulators)]
        envs = [_realistic_env(sim) if options.profile == "realistic" else {} for sim in sims]
        twin = stack.enter_context(_instant_twin(sims)).url if unmarked else ""
        if not options.cluster:
            say("starting a cluster")
        cluster = (
            config.load(options.cluster)
            if options.cluster
            else stack.enter_context(_own_cluster(options, scratch / "cluster"))
        )
        load = Load(cluster.path, [sim.url for sim in sims], envs, options.work, options.workers, options.time_limit)
        load = load._replace(unmarked=unmarked, instant_simulator=twin)
        slots = cluster.quotas["model"].slots if "model" in cluster.quotas else None
        for side in _SIDES.get(options.baseline, ["lookahead"]):
            say(f"{side}: {len(schedule)} runs arrive over {end + options.cool_down:.0f} s")
            before, clock = [sim.stats()["cpu"] for sim in sims], time.monotonic()
            load = load._replace(sequential=side == "sequential", patience=options.patience)
            with Sampler(cluster) as sampler, Pulse(cluster) as pulse:
                began, outcomes = drive(load, schedule)
            busiest = max(sim.stats()["cpu"] - cpu for sim, cpu in zip(sims, before, strict=True))
            found = figures.of_runs(outcomes, start, end, slots) | figures.of_roles(sampler.samples, began, outcomes)
            found["busiest_simulator_cores"] = busiest / (time.monotonic() - clock)
            for outcome in outcomes:
                outcome.model_calls, outcome.saving = [], []
            report[side] = {"figures": found, "began": began, "runs": outcomes, "usage": sampler.samples}
            report[side] |= {"machine": socket.gethostname(), "pulse": pulse.readings}

    if "lookahead" in report:
        report["speedup"] = _speedups(report, start, end)
    return dict(msgspec.to_builtins(report, enc_hook=str))


def _speedups(report: dict[str, Any], start: float, end: float) -> figures.Figures:
    ahead = report["lookahead"]["runs"]
    plain: list[float | None] = [outcome.latency for outcome in ahead]
    if "sequential" in report:
        plain = [None if o.faults else o.wait for o in msgspec.convert(report["sequential"]["runs"], list[Outcome])]
    return figures.of_speedups(ahead, plain, start, end)


def watch(cluster: str, seconds: float) -> dict[str, Any]:
    """Only what this machine's nodes use, for a load that is sent from another."""
    with Sampler(config.load(cluster)) as sampler:
        time.sleep(seconds)
    nodes = {"figures": figures.of_roles(sampler.samples), "usage": sampler.samples, "machine": socket.gethostname()}
    return dict(msgspec.to_builtins({"version": VERSION, "nodes": nodes}))


def read_report(path: str) -> dict[str, Any]:
    try:
        report = msgspec.json.decode(Path(path).read_bytes(), type=dict[str, Any])
    except (OSError, msgspec.DecodeError) as error:
        raise UsageError(f"cannot read {path} as a report of `lookahead bench --json`: {error}") from None
    if report.get("version") != VERSION or not report.keys() & {"lookahead", "sequential", "nodes"}:
        raise UsageError(f"{path} is not a report that this release's `lookahead bench --json` can read")
    return report
