"""A lookup that follows a poll is not answered from before it, even if the poll has no sleep."""

import threading

import pytest
from early.conftest import PRELUDE

from lookahead.agent.polls import Polls
from lookahead.core.messages import Head, Part


@pytest.mark.parametrize(
    "poll",
    [
        "while look('/status') != 'done': pass",
        "for _ in range(5):\n    if look('/status') == 'done': break",
    ],
)
def test_the_result_is_looked_up_after_the_poll(world, poll):
    def answer(request):
        if request.path in ("/status", "/result"):
            return "done" if len(world.sent("/status")) > 2 else "pending"

    world.answer, world.awaits = answer, lambda: world.sent("/result")
    assert world.same(f"ask('first')\n{poll}\nprint(look('/result'))") == "done\n"


@pytest.mark.parametrize("options", [[], ["--sequential"]], ids=["ahead", "in order"])
def test_the_same_after_a_crash_in_the_poll(world, scripts, options):
    def answer(request):
        if request.path == "/status" and len(world.sent("/status")) == 2:
            first.kill()
        return "done" if len(world.sent("/status")) > 3 else "pending"

    world.log, world.state, world.is_through = [], {}, threading.Event()
    world.answer, world.awaits = answer, lambda: world.sent("/result")
    path = scripts.write(f"""{PRELUDE}
ask("first")
job = tool(writes="nothing")(lambda: http("/act", "start"))()
while look("/status", job) != "done": pass
print(look("/result"))
ask("last")
""")
    ports = {"WORLD": world.server_port, "MODEL": world.model.server_port}
    env = {name: f"http://127.0.0.1:{port}" for name, port in ports.items()}
    first = scripts.start("run", "--run-id", "r", path, env=env)
    first.communicate(timeout=240)
    again = scripts.ahead(path, options=["--run-id", "r", *options], env=env, run=first.run, cwd=first.cwd)
    assert again.stdout == "done\n", again.stderr


@pytest.mark.quick
@pytest.mark.parametrize(
    ("early", "first_status", "is_poll"),
    [
        (["other.0l.0.0"], 200, True),
        (["other.0l.0.0"], 404, True),
        (["other.0l.0.0"], 503, False),
        (["other.0l.0.0", "job.0l.0.1"], 200, False),
        (["other.0l.0.0", "job.0l.0.2"], 200, False),
        (["prompt.0.0.0"], 200, False),
    ],
)
def test_votes_and_retries_are_no_polls(early, first_status, is_poll):
    polls, verdicts = Polls(), []
    for key in early:
        polls.started(key)
    for turn, status in enumerate([first_status, 200]):
        polls.reached(key := f"job.0l.0.{turn}")
        verdicts.append(polls.arrived(key, [Part(key, 0, b"", True, Head(status, "", ()))]))
    assert verdicts == [False, is_poll]
