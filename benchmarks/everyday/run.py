"""Time ten everyday scripts under Python, `lookahead run` and a cluster, and compare all that they do.

    python benchmarks/everyday/run.py NEW_FOLDER [--modes run,run,run,cluster,kill] [--only NAME,...] [--mark MARK]

It needs git, PostgreSQL, etcd, Redis, ports 25000 to 25011, and the packages openai-agents, pydantic-ai-slim[openai],
langgraph, langchain-openai, anthropic, requests, psycopg, sqlalchemy and redis. The folder keeps each run's `explain`.
"""

import argparse
import glob
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import httpx
import inputs
import psutil
import servers

SCRIPTS = Path(__file__).parent / "scripts"
LOOKAHEAD = str(Path(sys.executable).with_name("lookahead"))
SIM, MODEL, API = "http://127.0.0.1:25000", "http://127.0.0.1:25001", f"http://{inputs.HOST}:25002"
AT_SIM = {"release_notes", "blog_graph", "translate_strings"}
MARKS = {  # Besides `models` and `fixed_models`. They were chosen from the manual, before any run.
    "release_notes": ["command git show *", "command git log *"],
    "support_agent": ["GET */search"],
    "lead_enrichment": ["GET */search"],
    "kata_solver": ["command * check.py rehearse"],
    "sql_analyst": ["sql peek"],
    "research_brief": ["GET */search", "GET */pages/*"],
    "alert_investigator": ["command grep *"],
}
NUMBERS = itertools.count()


def lookahead(*args):
    return subprocess.run([LOOKAHEAD, *map(str, args)], capture_output=True, text=True).stdout


def calls_of(run):
    calls = [call for call in servers.LOG if call["run"] == run] + httpx.get(f"{SIM}/log?run=sk-{run}").json()
    return sorted(calls, key=lambda call: call["start"])


def phrases(value):
    """Give each three made-up words in a row, and each answer's id."""
    text = str(value).replace("\\n", " ")
    found = re.findall(r"\b(?:(?:[b-z][aeiou]){3}|w[0-9a-f]{10})\b", text)
    return set(zip(found, found[1:], found[2:], strict=False)) | set(re.findall(r"resp_\w+", text))


def best(plain):
    """Start each read once the answers that it quotes are in. Keep start-up, local work and side effects in order."""
    calls = plain["calls"]
    now = first = calls[0]["start"] - plain["start"]
    last, answers = calls[0]["start"], []
    for call in calls:
        now += call["start"] - last
        seconds, last = call["end"] - call["start"], call["end"]
        if call["tool"] == "hook":
            now += seconds
            continue
        quoted = phrases(call["args"])
        done = max([first, *(at for said, at in answers if said & quoted)]) + seconds
        answers.append((phrases(call["result"]), done))
        now = max(now, done)
    return now + plain["start"] + plain["seconds"] - last


def runs_script(pid, name):
    return any(os.path.exists(f"/proc/{child.pid}/cwd/{name}.py") for child in psutil.Process(pid).children(True))


def kill_runner(run, name, plain):
    """Kill the run's runner at a random moment of its calls, and start it again."""
    runners = [node for node in json.loads(lookahead("cluster", "ps", "--json")) if node["role"] == "runner"]
    while not (calls := calls_of(run)):
        time.sleep(0.1)
    runners = [node for node in runners if runs_script(node["pid"], name)] or runners
    span = best(plain) - (plain["calls"][0]["start"] - plain["start"])
    time.sleep(max(0, calls[0]["start"] + random.uniform(0.2, 0.9) * span - time.time()))
    for node in runners:
        os.killpg(node["pid"], signal.SIGKILL)
    moment = time.time() - calls[0]["start"]
    time.sleep(1)
    lookahead("cluster", "start", *(node["name"] for node in runners))
    return f"killed {len(runners)} runner at {moment:.1f} s"


def once(work, name, mode, marks, plain=None):
    number = next(NUMBERS)
    run = f"{name}_{mode}_{number}"
    folder = shutil.copytree(work / "inputs", work / run)
    shutil.copy(SCRIPTS / f"{name}.py", folder)
    model = SIM if name in AT_SIM else MODEL
    marks = ["models", *marks, *MARKS.get(name, [])]
    (folder / "lookahead.toml").write_text(f'prefetch = {json.dumps(marks)}\nfixed_models = ["127.0.0.1"]\n')
    env = inputs.databases(run, number) | dict(OPENAI_API_KEY=f"sk-{run}", ANTHROPIC_API_KEY=f"sk-{run}")
    env |= dict(OPENAI_BASE_URL=f"{model}/v1", ANTHROPIC_BASE_URL=model, OPENAI_AGENTS_DISABLE_TRACING="1")
    env |= dict(API_URL=f"{API}/{run}", WEBHOOK_URL=f"{API}/{run}/hook")
    submit = [LOOKAHEAD, "submit", "--wait", "--run-id", run, *(f"--env={key}" for key in env)]
    command = {"python": [sys.executable], "run": [LOOKAHEAD, "run", "--run-id", run]}.get(mode, submit)
    with ThreadPoolExecutor() as pool:
        killed = pool.submit(kill_runner, run, name, plain) if mode == "kill" else ""
        start = time.time()
        ended = subprocess.run([*command, f"{name}.py"], cwd=folder, env=os.environ | env, capture_output=True)
        seconds = time.time() - start
    if killed:
        attempts = json.loads(lookahead("show", run, "--json"))["attempts"]
        killed = f"{killed.result()}, {attempts} attempts, "
    (work / f"{run}.out").write_bytes(ended.stdout + ended.stderr)
    if command is submit:
        lookahead("files", run, "--into", folder, "--force")
    if mode != "python":
        (work / f"{run}.explain").write_text(lookahead("explain", run))
    calls = calls_of(run)
    (work / f"{run}.calls").write_text(json.dumps(calls))
    did = inputs.left_behind(folder, env) | {"output": ended.stdout, "exit code": ended.returncode}
    did["webhooks"] = [call["args"] for call in calls if call["tool"] == "hook"]
    asked = sum(call["end"] - call["start"] for call in calls if call["tool"] == "ask")
    return dict(run=run, start=start, seconds=seconds, calls=calls, did=did, asked=asked, killed=killed)


def serve(stack, work):
    def start(*command, **options):
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, cwd=work, **options))
        stack.callback(process.terminate)

    servers.start("127.0.0.1", 25001)
    servers.start(inputs.HOST, 25002)
    (work / "rules.json").write_text(json.dumps({"APPROVE or REVISE": "<pick APPROVE=6 REVISE=4> <words 12>"}))
    start(LOOKAHEAD, "sim", "--port=25000", "--latency=ask=1.8,0.35,1,3", "--rules=rules.json", "--hang-up=never")
    start("redis-server", "--bind", inputs.HOST, "--port", "25011", "--databases", "999", "--save", "")
    programs, user = max(glob.glob("/usr/lib/postgresql/*/bin")), "postgres" if os.getuid() == 0 else None
    (work / "pg").mkdir()
    shutil.chown(work / "pg", user or os.getuid())
    subprocess.run([f"{programs}/initdb", "-NUpostgres", "pg"], cwd=work, user=user, check=True, capture_output=True)
    options = ["-F", f"-h{inputs.HOST}", "-p25010", "-k", "", "--log_min_messages=fatal"]
    start(f"{programs}/postgres", "-Dpg", *options, user=user)
    time.sleep(4)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=lambda path: Path(path).absolute())
    parser.add_argument("--modes", default="run,run,run,cluster,kill")
    parser.add_argument("--only", default=",".join(sorted(path.stem for path in SCRIPTS.glob("*.py"))))
    parser.add_argument("--mark", action="append", default=[])
    args = parser.parse_args()
    work, names = args.work, args.only.split(",")
    work.mkdir()
    os.environ["LOOKAHEAD_STATE"] = str(work / "state")
    inputs.files(work / "inputs")
    with ExitStack() as stack:
        serve(stack, work)
        with ThreadPoolExecutor(len(names)) as pool:
            jobs = []
            for name in names:
                jobs.append(pool.submit(once, work, name, "python", args.mark))
                time.sleep(5)  # They only wait side by side: each has the cores to itself for its imports.
        plains = [job.result() for job in jobs]
        for plain in plains:
            first = plain["calls"][0]["start"] - plain["start"]
            print(f"{plain['run']}: exit {plain['did']['exit code']}, first call at {first:.1f} s", flush=True)
        for mode in filter(None, args.modes.split(",")):
            if mode != "run" and "LOOKAHEAD_CLUSTER" not in os.environ:
                stack.callback(lookahead, "cluster", "down", "--timeout", 0, "--dir", work / "cluster")
                lookahead("cluster", "up", "--dir", work / "cluster", "--runners", 2, "--quota", "model=200")
                os.environ["LOOKAHEAD_CLUSTER"] = str(work / "cluster" / "cluster.toml")
            for name, plain in zip(names, plains, strict=True):
                got = once(work, name, mode, args.mark, plain)
                differs = [part for part in plain["did"] if plain["did"][part] != got["did"][part]]
                print(
                    f"{got['run']:32} python {plain['seconds']:5.1f} s, best {best(plain):4.1f} s, "
                    f"took {got['seconds']:5.1f} s, {plain['seconds'] / got['seconds']:.2f}x, "
                    f"{best(plain) / got['seconds']:4.0%} of best, {got['asked'] / plain['asked'] - 1:+4.0%} model, "
                    + got["killed"]
                    + (f"DIFFERS in {differs}, exit {got['did']['exit code']}" if differs else "equal"),
                    flush=True,
                )


if __name__ == "__main__":
    main()
