"""Libraries that no list knows, installed in site-packages, each built as some agent framework is."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from support.waves import check_waves

LIBRARY = """
import asyncio, contextvars, functools, inspect, json, os, queue, sqlite3, threading
from concurrent.futures import ThreadPoolExecutor
from wave_tools import post

def ask(prompt):
    return post("/ask", prompt, None)

def steps(prompt, tool=str):
    return ask(tool(ask(prompt)))

async def in_child_task(prompt):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(asyncio.to_thread(steps, prompt))
    return task.result()

def run_sync(prompt):
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return asyncio.run(in_child_task(prompt))
    raise RuntimeError("await it instead")

def start(prompt):
    return asyncio.create_task(in_child_task(prompt))

def on_a_thread(prompt):
    answers = queue.Queue()
    threading.Thread(target=lambda: answers.put(steps(prompt))).start()
    return answers.get()

@functools.cache
def _background():
    threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever, daemon=True).start()
    return loop

def on_its_own_loop(prompt):
    async def work():
        return steps(prompt)
    return asyncio.run_coroutine_threadsafe(work(), _background()).result()

def side_by_side(prompt):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(ask, [prompt + " for", prompt + " against"]))

def events(prompt):
    yield (first := ask(prompt))
    yield ask(first)

def logged(prompt):
    os.makedirs("logs", exist_ok=True)
    with open("logs/calls", "a") as log, sqlite3.connect("logs/cache.db") as cache:
        print(prompt, file=log)
        cache.execute("create table if not exists seen (prompt)")
        cache.execute("insert into seen values (?)", [prompt])
    return steps(prompt)

def described(function):
    assert inspect.isfunction(function)
    return inspect.getsource(function).split()[2] + str(function.__annotations__)

def prompted(function):
    return functools.wraps(function)(lambda *args: steps(function(*args)))

_depth = contextvars.ContextVar("depth", default=0)

def traced(prompt):
    token = _depth.set(_depth.get() + 1)
    try:
        return steps(f"{prompt} at depth {_depth.get()}")
    finally:
        _depth.reset(token)

class Checkpointer:
    def __init__(self):
        self.threads = {}

    def run(self, thread, prompt):
        self.threads.setdefault(thread, []).append(prompt)
        return steps(str(self.threads[thread]))

class Chat:
    def __init__(self):
        self.history = []

    def say(self, prompt):
        self.history.append(prompt)
        self.history.append(ask(" ".join(self.history)))
        return self.history[-1]

    def say_then_note(self, prompt):
        self.history += [prompt, ask(" ".join([*self.history, prompt]))]
        return self.history[-1]

def evaluate(prompts):
    answers = []
    for prompt in prompts:
        answers.append(steps(prompt))
    return answers
"""
START = """
import asyncio, sys
sys.path.append({!r})
import agentkit as kit
PROMPTS = [f"Tell me about number {{n}}" for n in range(4)]
"""
LOOP = "for prompt in PROMPTS:\n    print({})"
AWAITED = "async def main():\n    for prompt in PROMPTS:\n        print(await {})\nasyncio.run(main())"
SCRIPTS = {
    "a callback": "def shout(text):\n    return text.upper()\n" + LOOP.format("kit.steps(prompt, shout)"),
    "a child task": AWAITED.format("kit.in_child_task(prompt)"),
    "a task that it hands back": AWAITED.format("kit.start(prompt)"),
    "a guard against a running loop": LOOP.format("kit.run_sync(prompt)"),
    "a thread and a queue": LOOP.format("kit.on_a_thread(prompt)"),
    "a loop on a thread of its own": LOOP.format("kit.on_its_own_loop(prompt)"),
    "a stream of events": "for prompt in PROMPTS:\n    for event in kit.events(prompt):\n        print(event)",
    "a log and a cache": LOOP.format("kit.logged(prompt)"),
    "a decorator that makes the call": "@kit.prompted\ndef about(text):\n    return text\n"
    + LOOP.format("about(prompt)"),
    "a tool that is made in the loop": """
def one(prompt):
    @kit.described
    def shout(text: str) -> list[str]:
        return [text.upper()]
    return kit.steps(prompt + shout)
print([one(prompt) for prompt in PROMPTS])""",
    "a context variable": LOOP.format("kit.traced(prompt)"),
    "a checkpointer": "saver = kit.Checkpointer()\n" + LOOP.format("saver.run(prompt[-1], prompt)"),
    "the loop itself": "print(kit.evaluate(PROMPTS))",
}


def check(scripts, source, waves, **how):
    folder = scripts.write(LIBRARY, "site-packages/agentkit.py").parent
    return check_waves(
        scripts,
        START.format(str(folder)) + source + "\n",
        waves,
        options=["--prefetch", "POST */ask quota=model"],
        **how,
    )


@pytest.mark.parametrize("name", SCRIPTS)
def test_both_steps_of_every_input_overlap_with_no_waste(scripts, name):
    check(scripts, SCRIPTS[name], [4, 4])


def test_first_calls_that_a_library_makes_side_by_side_overlap_with_the_rest(scripts):
    check(scripts, LOOP.format("kit.side_by_side(prompt)"), [8])


# The longer the calls take, the more snapshots and lanes there are, and each makes its own wrong guesses.
CHAT = """
from lookahead.core import marks
if runtime := marks.runtime:
    runtime.liaison.must_not_fork = lambda: sum(runtime.journal.ledger.counts.values()) > 1
PROMPTS += [f"And now number {n}, please" for n in range(4)]
chat = kit.Chat()
"""


@pytest.mark.parametrize("method", ["say", "say_then_note"])
def test_a_conversation_costs_a_snapshot_at_most_one_round_of_wrong_guesses(scripts, method):
    check(scripts, CHAT + LOOP.format(f"chat.{method}(prompt)"), [], wasted=7)


def test_a_pass_that_notices_a_conversation_makes_only_one_wrong_guess(scripts):
    """Only the first call and the first pass's guesses quote no answer. How many passes follow depends on time."""
    asked = check(scripts, CHAT + LOOP.format("chat.say(prompt)"), [2], wasted=7)
    assert sum("<" not in prompt for prompt in asked) == 2


@pytest.mark.parametrize("draw", ["np.random.randint(10**6)", "rng.integers(10**6)", "frame.sample().a.item()"])
def test_generators_in_c_start_each_pass_from_the_same_state(scripts, draw):
    setup = "import numpy as np, pandas as pd\nnp.random.seed(0)\nrng = np.random.default_rng(0)\n"
    setup += "frame = pd.DataFrame({'a': range(1000)})\n"
    check_waves(
        scripts, setup + f"for _ in range(4):\n    n = {draw}\n    print(ask(f'{{n}} {{ask(str(n))}}'))\n", [4, 4]
    )


def test_no_prompt_is_built_on_a_pipe_that_the_shadow_cannot_read(scripts):
    source = """
import subprocess
from wave_tools import ask_fixed as ask
with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server:
    for n in range(4):
        print(ask(f"What to look up for {n}?"), file=server.stdin, flush=True)
        print(ask(f"Answer from {server.stdout.readline()}"))
"""
    check_waves(scripts, source, [4])


def test_a_loop_in_a_test_that_pytest_runs(scripts):
    source = """
import pytest
def test_it():
    for n in range(4):
        assert ask(ask(str(n)))
if __name__ == "__main__":
    print(pytest.main([__file__, "-p", "no:cacheprovider", "-p", "no:terminal", "-c", "/dev/null", "--noconftest"]))
"""
    check_waves(scripts, source, [4, 4])


def test_a_loop_in_a_notebook_cell(scripts):
    source = """
import linecache
cell = "for n in range(4):\\n    print(ask(ask(str(n))))\\n"
linecache.cache["<cell-input-1>"] = len(cell), None, cell.splitlines(True), "<cell-input-1>"
exec(compile(cell, "<cell-input-1>", "exec"))
"""
    check_waves(scripts, source, [4, 4])


NO_LANES = {"agent.lanes.starter": "Lanes._ask_for_fork = lambda *_, **__: None"}


@pytest.mark.parametrize(
    "loop",
    [
        "pandas.DataFrame({'name': names}).apply(lambda row: restore(row['name']), axis=1).tolist()",
        "pandas.Series(names).map(restore).tolist()",
        "pandas.DataFrame({'name': names}).groupby('name')['name'].apply(lambda group: restore(group.name)).tolist()",
    ],
)
def test_a_librarys_loop_goes_on_from_an_item_that_has_had_a_side_effect(scripts, loop):
    scripts.changes = scripts.changes | NO_LANES
    source = """
import pandas
from wave_tools import ask_fixed as ask, post
names = ["a", "b", "c", "d", "e"]
def restore(name):
    first = ask(name)
    if name == "b":
        post("/write", "log", first, "FILES")
        first = ask(first + post("/read", "log", None, "FILES"))
    return ask(first)
"""
    check_waves(scripts, source + f"print({loop})\n", [1, 1, 1, 4, 4], snapshot_after=3)


def test_a_pass_goes_past_an_unmarked_grpc_call(scripts):
    scripts.changes = scripts.changes | NO_LANES
    server = grpc.server(ThreadPoolExecutor(1))
    handlers = {"Put": grpc.unary_unary_rpc_method_handler(lambda data, _: data)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("store", handlers)])
    source = f"""
import grpc
from wave_tools import ask_fixed as ask
put = grpc.insecure_channel("127.0.0.1:{server.add_insecure_port("127.0.0.1:0")}").unary_unary("/store/Put")
for name in "abcd":
    print(put(name.encode()), ask(name))
"""
    server.start()
    try:
        check_waves(scripts, source, [4])
    finally:
        server.stop(0)
