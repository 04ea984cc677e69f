"""Times loops on agent frameworks under plain Python and under `lookahead run --prefetch models`, in pairs.

    python benchmarks/frameworks/run.py [GROUP | GROUP/DRIVER ...] [--install-only]

Each folder here is a group of drivers with its own requirements, which are installed in `.venv-frameworks`. A driver
states its longest chain of dependent calls (`# chain:`), and how many calls plain Python makes at once on average
(`# at once:`, if not 1). Best is the plain time with the waiting cut to that chain. Each run has a fresh home.
"""

import argparse
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from mock_models import Mock

from lookahead.bench.scratch import scratch_folder

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parent.parent
VENVS = Path(os.environ.get("FRAMEWORK_VENVS", PROJECT / ".venv-frameworks"))
LOOKAHEAD = ["-m", "lookahead", "run", "--prefetch", "models"]
NO_OTHER_HOSTS = {
    "AGNO_TELEMETRY": "false", "ANONYMIZED_TELEMETRY": "False", "AWS_EC2_METADATA_DISABLED": "true",
    "CREWAI_DISABLE_TELEMETRY": "true", "CREWAI_DISABLE_VERSION_CHECK": "true", "CREWAI_TRACING_ENABLED": "false",
    "DO_NOT_TRACK": "1", "HAYSTACK_TELEMETRY_ENABLED": "False", "HF_HUB_DISABLE_TELEMETRY": "1", "HF_HUB_OFFLINE": "1",
    "LANGSMITH_TRACING": "false", "LITELLM_LOCAL_MODEL_COST_MAP": "True", "LITELLM_TELEMETRY": "False",
    "NO_GCE_CHECK": "true", "OPENAI_AGENTS_DISABLE_TRACING": "1", "OTEL_SDK_DISABLED": "true",
    "PYDANTIC_AI_NO_BANNER": "1",
}  # fmt: skip


class Run(NamedTuple):
    seconds: float
    calls: int
    outcome: tuple  # What must be equal: the exit code, the output and the files.
    stderr: str


def python_of(group):
    return VENVS / group / "bin/python"


def install(group):
    wanted = (HERE / group / "requirements.txt").read_text() + (PROJECT / "pyproject.toml").read_text()
    stamp = VENVS / group / ".installed"
    if not (stamp.exists() and stamp.read_text() == wanted):
        uv = [sys.executable, "-m", "uv", "--quiet"]
        shutil.rmtree(VENVS / group, ignore_errors=True)
        subprocess.run([*uv, "venv", "--python", sys.executable, VENVS / group], check=True)
        packages = ["--editable", PROJECT, "--requirement", HERE / group / "requirements.txt"]
        if os.environ.get("PINS"):
            packages += ["--constraint", PROJECT / f".ci/constraints-{group}.txt"]
        subprocess.run([*uv, "pip", "install", "--python", python_of(group), *packages], check=True)
        stamp.write_text(wanted)


def run(driver, mock, arguments=(), **variables):
    with scratch_folder() as home, tempfile.TemporaryDirectory() as work:
        env = {"PATH": "/usr/bin:/bin", "HOME": home, "LANG": "C.UTF-8", **NO_OTHER_HOSTS}
        env |= {"PYTHONPATH": os.pathsep.join([str(HERE), str(PROJECT / "src")]), "AWS_DEFAULT_REGION": "us-east-1"}
        env |= dict.fromkeys(["OPENAI_BASE_URL", "OPENAI_API_BASE"], mock.url + "/v1")
        env |= dict.fromkeys(["ANTHROPIC_BASE_URL", "GOOGLE_GEMINI_BASE_URL", "AWS_ENDPOINT_URL"], mock.url)
        keys = "OPENAI_API_KEY ANTHROPIC_API_KEY GEMINI_API_KEY AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY"
        env |= dict.fromkeys(keys.split(), "no-such-key") | variables
        command, began = [python_of(driver.parent.name), *arguments, driver], time.monotonic()
        done = subprocess.run(command, cwd=work, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        files = {path.name: path.read_bytes() for path in Path(work).rglob("*") if path.is_file()}
        return Run(time.monotonic() - began, mock.calls, (done.returncode, done.stdout, files), done.stderr)


def stated(driver, name, default=None):
    found = re.search(rf"^# {name}: ([\d.]+)", driver.read_text(), re.M)
    return float(found[1]) if found else default


def timed(driver, latency, arguments=(), **variables):
    with Mock(latency) as mock:
        return run(driver, mock, arguments, **variables)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=sorted(path.parent.name for path in HERE.glob("*/*.txt")))
    parser.add_argument("--install-only", action="store_true")
    parser.add_argument("--latency", type=float, default=1.0, help="of each call, in seconds")
    parser.add_argument("--jobs", type=int, default=1, help="drivers at once")
    args = parser.parse_args()
    for group in {name.partition("/")[0] for name in args.names}:
        install(group)
    drivers = [path for name in args.names for path in sorted(HERE.glob(f"{name}{'' if '/' in name else '/*'}.py"))]

    def compare(driver):
        timed(driver, 0, LOOKAHEAD, INPUTS="2")  # So that no timed run compiles the packages.
        return driver, timed(driver, args.latency), timed(driver, args.latency, LOOKAHEAD)

    rows = []
    with ThreadPoolExecutor(args.jobs) as pool:
        for driver, plain, ahead in pool.map(compare, [] if args.install_only else drivers):
            turns = plain.calls / stated(driver, "at once", 1)
            best = plain.seconds - (turns - stated(driver, "chain")) * args.latency
            is_equal = ahead.outcome == plain.outcome and plain.outcome[0] == 0
            rows.append((plain.seconds / ahead.seconds, best / ahead.seconds, is_equal))
            times = f"plain {plain.seconds:5.1f} s, lookahead {ahead.seconds:5.1f} s, {rows[-1][0]:4.1f}x"
            calls = f"{ahead.calls} calls for {plain.calls}{'' if is_equal else ', NOT EQUAL'}"
            print(f"{driver.stem:26} {times}, {rows[-1][1]:4.0%} of best, {calls}", flush=True)
    if rows:
        near, mean = sum(share >= 0.8 for _, share, _ in rows), statistics.geometric_mean(row[0] for row in rows)
        print(f"{near} of {len(rows)} within 80% of best; geometric mean {mean:.2f}x")
    sys.exit(not all(is_equal for *_, is_equal in rows))


if __name__ == "__main__":
    main()
