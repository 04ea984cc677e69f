"""What a sandbox costs a run, and what replacing half of the runners under load does.

python benchmarks/replace_runners.py DIR/cluster.toml [RUNS]        # an idle cluster on this machine

Six runners join. Empty scripts then run one at a time, for a team and for none in turn. Last, five teams' runs go
through them while two runners are stopped, one is killed, and three others join.
"""

import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from pathlib import Path

from lookahead import Client, bench
from lookahead.bench.environment import clear_environment
from lookahead.sim.process import Simulator

LOOKAHEAD = [sys.executable, "-m", "lookahead"]
RUNS, RUNNERS, TEAMS = 300, 6, 5
SCRIPT = """from agent_tools import ask, notify
notify("log", plan := ask("plan"))
print(len([ask(f"{plan} {number}") for number in range(4)]))
"""


def start_times(clients, script, repeats):
    """Returns the median milliseconds from submit to result, for each client."""
    times = [[] for _ in clients]
    for _ in range(repeats):
        for client, taken in zip(clients, times, strict=True):
            began = time.monotonic()
            assert client.run(script).code == 0
            taken.append(1000 * (time.monotonic() - began))
    return map(statistics.median, times)


def main(path, count=RUNS):
    operator, count, runners = Client(path), int(count), []
    url = operator.config.api_urls[0]

    def token(flag):
        return subprocess.check_output([*LOOKAHEAD, "cluster", "token", "create", flag, "--dir", path], text=True)

    def join():
        command = [*LOOKAHEAD, "runner", "--url", url, "--capacity=8", f"--data={folder}/{len(runners)}"]
        runners.append(subprocess.Popen(command, env=os.environ | {"LOOKAHEAD_TOKEN": join_token}))

    join_token = token("--runner")
    teams = [Client(url, token(f"--team=replacing{number}")) for number in range(TEAMS)]
    with tempfile.TemporaryDirectory() as folder, Simulator(latency={"ask": 1.0, "notify": 0.01}) as sim:
        Path(folder, "code").mkdir()
        shutil.copy(Path(bench.__file__).parent / "workloads/agent_tools.py", Path(folder, "code"))
        (script := Path(folder, "code/script.py")).write_text(SCRIPT)
        (empty := Path(folder, "code/empty.py")).touch()
        try:
            for _ in range(RUNNERS):
                join()
            plain, enclosed = start_times([operator, teams[0]], empty, 1 + count // 3)
            print(f"an empty script takes {plain:.1f} ms, and {enclosed:.1f} ms in a sandbox", flush=True)
            runs = {uuid.uuid4().hex: teams[number % TEAMS] for number in range(count)}
            for run, team in runs.items():
                team.submit(script, env=sim.env(run), run_id=run)
            outcomes = Counter()
            for number, (run, team) in enumerate(runs.items()):
                if number == count // 3:
                    for end in runners[0].terminate, runners[1].terminate, runners[2].kill:
                        end()
                        join()
                result, effects = team.wait(run), sum(entry["tool"] == "notify" for entry in sim.log(run))
                outcomes["right" if (result.stdout, effects) == (b"4\n", 1) else f"wrong, with {result.code}"] += 1
                outcomes["moved"] += len(team.record(run).places) > 1
            print(f"{count} runs: {dict(outcomes)}")
        finally:
            for runner in runners:
                runner.terminate()
            for runner in runners:
                runner.wait()


if __name__ == "__main__":
    clear_environment()
    main(*sys.argv[1:])
