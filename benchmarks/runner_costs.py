"""What a script on the openai SDK costs a runner: time to its first call, memory while it waits, and CPU.

python benchmarks/runner_costs.py DIR/cluster.toml [SCRIPTS]        # an idle cluster on this machine

Each script imports the SDK under an `if`, makes one slow call, and then 30 quick ones that can overlap.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.bench.usage import Sampler
from lookahead.sim.process import Simulator

LIVE, GAP_SECONDS = 40, 0.25
SCRIPT = """import os, sys, time
from lookahead import tool
if "URL" in os.environ:
    import openai
client = openai.OpenAI(base_url=os.environ["URL"] + "/v1", api_key=sys.argv[1])

@tool(prefetch=True, quota="model")
def ask(text):
    answer = client.chat.completions.create(model="m", messages=[{"role": "user", "content": text}])
    return answer.choices[0].message.content

print(time.time(), file=sys.stderr)
plan = ask("plan")
answers = [ask(f"{plan} {number}") for number in range(30)]
print(ask("".join(answers)[:2000]))
"""


def load(client, shipment, url, count, **options):
    """Returns the seconds from each submit until that script came to its first call."""
    runs = {}
    for number in range(count):
        began = time.time()
        runs[client.submit(shipment, [f"{began} {number}"], env={"URL": url}, **options)] = began
        time.sleep(max(0.0, began + GAP_SECONDS - time.time()))
    results = {client.wait(run)[1::2]: began for run, began in runs.items()}
    assert all(code == 0 for code, _ in results), results
    return [float(said.split()[0]) - began for (_, said), began in results.items()]


def main(path, count=LIVE):
    client, live = Client(path), int(count)
    with tempfile.TemporaryDirectory() as folder:
        (script := Path(folder, "script.py")).write_text(SCRIPT)
        shipment = client.pack(script)
    with Simulator(latency={"ask": 0.05}) as quick, Simulator(latency={"ask": 6.0}) as slow:
        for _ in range(2):
            load(client, shipment, quick.url, min(8, live))
        for name, url, sequential in (("--sequential", quick.url, True), ("lookahead", slow.url, False)):
            with Sampler(client.config) as sampler:
                waits = sorted(load(client, shipment, url, live, sequential=sequential))
            uses = [sample.roles["runner"] for sample in sampler.samples]
            memory = (max(use.megabytes for use in uses) - uses[0].megabytes) / live
            print(
                f"{name}: first call after {statistics.median(waits):.3f} s, at worst {waits[-1]:.3f} s; "
                f"{uses[-1].cpu / live:.2f} s of CPU a script" + ("" if sequential else f"; {memory:.1f} MB while live")
            )


if __name__ == "__main__":
    clear_environment()
    main(*sys.argv[1:])
