"""Faults that users of similar systems have reported, each acted out through the command line."""

import itertools
import json
import signal
import time

import pytest
from support.scripts import overlap
from support.waiting import wait_until

from lookahead.core.errors import PARKED
from lookahead.core.messages import MAX_RESULT
from lookahead.gateway.members.ownership import LEASE_SECONDS

OPENAI = """
import openai

sdk = openai.OpenAI(max_retries={retries})


def complete(prompt):
    messages = [{{"role": "user", "content": prompt}}]
    return sdk.chat.completions.create(model="sim", messages=messages, temperature=1).choices[0].message.content
"""


def crash_in_last_call(place, source):
    """Runs a script up to its `notify("last")`, kills it there, and returns the output after a resume."""
    place.steps("hold", match="last")
    place.start(source)
    place.await_call("last")
    place.crash()
    place.scripts.sim.release()
    place.resume()
    return place.finish()


def test_a_side_effect_that_lasts_three_lease_periods_is_sent_once(clustered):
    clustered.steps({"seconds": 3 * LEASE_SECONDS + 1}, tool="notify")
    clustered.start("print(notify('slow'))")
    assert clustered.finish() == "200\n"
    assert [call["status"] for call in clustered.calls()] == ["done"]


def test_a_side_effect_is_not_resent_by_its_sdk_after_a_dropped_connection(place):
    place.steps("drop-after")
    place.start(OPENAI.format(retries=2) + "\nprint(tool(complete)('charge the card'))")
    place.finish(PARKED)
    assert len(place.calls()) == 1
    assert "settle" in place.stderr


RETRYING = """
@tool(writes="outbox")
def notify(text):
    while True:
        try:
            return http.post("/tools/notify", json={"text": text, "id": call_id()}).status_code
        except httpx.TransportError:
            continue

"""


@pytest.mark.parametrize(("verdict", "sent"), [("--done", 1), ("--not-done", 2)])
def test_settling_frees_a_parked_run_and_keeps_the_call_id(place, verdict, sent):
    place.steps("drop-after", match="first")
    place.start(RETRYING + "for text in ('first', 'second'):\n    print(notify(text))")
    place.finish(PARKED)
    call_id = place.calls()[0]["args"]["id"]
    assert call_id in place.stderr
    assert place.cli("settle", verdict).code == 0
    place.start()
    assert place.finish() == "200\n200\n"
    *firsts, second = [call["args"] for call in place.calls()]
    assert firsts == [{"text": "first", "id": call_id}] * sent
    assert second["text"] == "second" and second["id"] != call_id


def test_a_run_whose_gateway_dies_inside_a_side_effect_goes_on(clustered):
    gateways = clustered.nodes.named("gateway")
    clustered.steps("hold")
    clustered.start("print(notify('first'))")
    clustered.await_call("first")
    clustered.nodes.signal(gateways, signal.SIGKILL)
    clustered.scripts.sim.release()
    clustered.nodes.start(gateways, wait=True)
    assert clustered.finish() == "200\n" and len(clustered.calls()) == 1


def test_a_run_whose_relay_dies_inside_a_side_effect_parks_and_names_the_call_id(clustered):
    relays = clustered.nodes.named("relay")
    clustered.steps("hold")
    clustered.start("print(notify('first'))")
    clustered.await_call("first")
    clustered.nodes.signal(relays, signal.SIGKILL)
    clustered.nodes.start(relays, wait=True)
    clustered.finish(PARKED)
    clustered.scripts.sim.release()
    (call,) = clustered.calls()
    assert call["args"]["id"] in clustered.stderr
    assert json.loads(clustered.cli("show", "--json").stdout)["call_id"] == call["args"]["id"]


def test_one_run_id_submitted_twice_at_once_runs_once(place):
    first = place.start("answer = ask('question')\nnotify(answer)\nprint(answer)")
    others = [place.start() for _ in range(3)]
    outputs = {process.communicate(timeout=100)[0] for process in [first, *others]}
    assert [call["tool"] for call in place.calls()] == ["ask", "notify"]
    assert outputs == {place.calls()[0]["result"] + "\n"}


def test_a_runner_paused_past_its_takeover_wakes_up_and_changes_nothing(clustered):
    nodes = clustered.nodes
    nodes.signal(["runner2"], signal.SIGKILL)
    clustered.steps("hold", match="step 2")
    clustered.steps("hold", match="step 5")
    clustered.start(
        "for step in range(7):\n"
        "    answer = ask(f'step {step}' + (answer[:9] if step else ''))\n"
        "    notify(answer)\n"
        "    print(answer, flush=True)"
    )
    clustered.await_call("step 2")
    nodes.start(["runner2"], wait=True)
    nodes.signal(["runner1"], signal.SIGSTOP)
    clustered.scripts.sim.release()
    clustered.await_call("step 5")
    nodes.signal(["runner1"], signal.SIGCONT)
    time.sleep(3)
    clustered.scripts.sim.release()
    printed = clustered.finish().splitlines()
    assert len(printed) == 7
    answers = [call["result"] for call in clustered.calls("ask")]
    assert answers.pop(2) not in printed  # It came while the runner was paused, so it was neither saved nor used.
    assert printed == answers
    assert printed == [call["args"]["text"] for call in clustered.calls("notify")]


STUBBORN = """
import sys, time

@{mark}
def stubborn():
    statuses = []
    while 200 not in statuses:
        statuses.append(chat("try").status_code)
        {log}
        if len(statuses) == {tries} and not os.path.exists({go!r}):
            print("between tries", file=sys.stderr, flush=True)
            time.sleep(600)
    return statuses

print(stubborn())
"""


def crash_between_tries(place, go, tries, mark, log=""):
    """The script has consumed exactly `tries` answers when it is killed, and has sent no other request."""
    if "prefetch" in mark:  # If a save is slow, a shadow sends the second try as a guess, whose 500 is hidden.
        place.options.append("--sequential")
    place.steps(500, 500, 200)
    process = place.start(STUBBORN.format(mark=mark, log=log, tries=tries, go=str(go)))
    assert "between tries\n" in process.stderr
    assert len(place.calls()) == tries
    place.crash()
    go.touch()
    place.resume()


@pytest.mark.parametrize("tries_before", [1, 2])
@pytest.mark.parametrize("mark", ["tool", "tool(prefetch=True)"])
def test_a_crash_between_the_attempts_of_a_call_that_goes_500_500_200(place, mark, tries_before, tmp_path):
    crash_between_tries(place, tmp_path / "go", tries_before, mark)
    assert place.finish() == "[500, 500, 200]\n"
    assert len(place.calls()) == 3


@pytest.mark.parametrize("tries_before", [1, 2])
def test_the_same_crash_while_a_shadow_may_guess_the_next_try(place, tries_before, tmp_path):
    """A guess may use up a failure unseen. Each has its own status, so a try that is sent again still shows."""
    place.steps(*(served := [500, 502, 504, 200]))
    go, log = tmp_path / "go", "print('so far', statuses, file=sys.stderr, flush=True)"
    process = place.start(STUBBORN.format(mark="tool(prefetch=True)", log=log, tries=tries_before, go=str(go)))
    lines = list(itertools.takewhile(lambda line: line != "between tries\n", process.stderr))
    consumed = json.loads(lines[-1].removeprefix("so far"))
    place.crash()
    go.touch()
    place.resume()
    statuses = json.loads(place.finish())
    assert len(consumed) == tries_before and statuses[:tries_before] == consumed
    assert statuses == [status for status in served if status in statuses] and statuses[-1] == 200


def test_a_side_effect_that_also_writes_a_file_elsewhere_goes_on_after_the_same_crash(place, tmp_path):
    log = "print(statuses, file=open(os.environ['TRACES'], 'a'), flush=True)"
    crash_between_tries(place, tmp_path / "go", 2, "tool", log=log)
    assert place.finish() == "[500, 500, 200]\n"
    assert len(place.calls()) == 3 and place.seen() == ["[500]", "[500, 500]", "[500, 500, 200]"]


@pytest.mark.parametrize("call", ["ask", "notify"])
def test_two_calls_swapped_before_a_resume_park_the_run_and_are_shown_side_by_side(local, call):
    source = "{call}({0!r})\n{call}({1!r})\nnotify('last')\nnotify('never')"
    local.steps("hold", match="last")
    local.start(source.format("apples", "pears", call=call))
    local.await_call("last")
    local.crash()
    local.scripts.sim.release()
    local.start(source.format("pears", "apples", call=call))
    local.finish(PARKED)
    assert "apples" in local.stderr and "pears" in local.stderr
    assert len(local.calls()) == 3


def test_a_prompt_built_from_set_order_random_the_date_or_a_uuid_resumes_to_the_same_prompt(place):
    output = crash_in_last_call(
        place,
        """
import datetime, random, uuid

for part in (list({f"w{n}" for n in range(30)}), random.random(), datetime.datetime.now(), uuid.uuid4()):
    seen(part, ask(f"about {part}"))
notify("last")
print("end")
""",
    )
    assert output == "end\n"
    assert len(place.seen()) == 8 and place.seen()[:4] == place.seen()[4:]
    assert set(place.seen()) <= {f"{c['args']['prompt'][6:]} {c.get('result')}" for c in place.calls("ask")}
    assert len(place.calls("notify")) == 1


def test_a_caught_rate_limit_error_has_the_same_headers_after_a_resume(place):
    place.steps({"status": 429, "headers": {"retry-after": "17", "x-limit": "tokens"}}, match="limited")
    source = """
try:
    seen(tool(prefetch=True, quota="single")(complete)("limited"))  # No earlier test has had guesses under this quota.
except openai.RateLimitError as error:
    seen(error.status_code, error.response.headers["retry-after"], error.response.headers["x-limit"])
notify("last")
"""
    crash_in_last_call(place, OPENAI.format(retries=0) + source)
    assert place.seen() == ["429 17 tokens"] * 2
    assert len(place.calls("ask")) == 1


SINGLE = """
@tool(prefetch=True, quota="single")
def single(prompt, timeout=600):
    try:
        return chat(prompt, timeout=timeout).status_code
    except httpx.HTTPError as error:
        return type(error).__name__

"""


@pytest.mark.parametrize(
    ("step", "result"),
    [
        (200, "200"),
        (500, "500"),
        ("hold", "ReadTimeout"),
        ("drop", "RemoteProtocolError"),
        ("cut", "RemoteProtocolError"),
    ],
)
def test_with_a_quota_of_one_the_next_call_is_admitted_however_the_first_ends(place, step, result):
    place.steps(step, step, match="first")
    place.start(SINGLE + f"print(single('first', {1 if step == 'hold' else 600}), single('second'))")
    assert place.finish() == f"{result} 200\n"


def test_with_a_quota_of_one_a_wrong_guess_gives_way(place):
    place.steps("hold", match="wrong")
    place.start(
        SINGLE + "if ask('fork') != ask('other'):\n    print(single('right'))\nelse:\n    print(single('wrong'))"
    )
    assert place.finish() == "200\n"


@pytest.mark.parametrize("end", ["cancel", "runner", "gateway", "relay"])
def test_with_a_quota_of_one_the_next_run_is_admitted_after_a_cancel_or_a_death(clustered, end):
    nodes, second = clustered.nodes, type(clustered)(clustered.scripts, clustered.nodes)
    clustered.steps("hold" if end == "cancel" else {"seconds": 3})
    clustered.start(SINGLE + "print(single('first'))")
    clustered.await_call("first")
    if end == "cancel":
        assert clustered.cli("cancel").code == 0
    else:
        nodes.signal(nodes.named(end), signal.SIGKILL)
        nodes.start(nodes.named(end), wait=True)
    second.start(SINGLE + "print(single('second'))")
    assert second.finish() == "200\n"
    clustered.finish(130 if end == "cancel" else 0)
    assert overlap(clustered.calls() + second.calls()) == 1


def test_three_gateways_with_a_quota_of_ten_never_exceed_ten_together(scripts, start_sim, nodes):
    scripts.sim = start_sim(quota=10, latency={"ask": (0.1, 0.6, 0.02, 0.5)})
    path = scripts.write("from agent_tools import ask\nprint(len({ask(f'item {n}') for n in range(25)}))")
    scripts.submit(nodes, path)
    shipped = [f"--env={name}={value}" for name, value in scripts.sim.env("crowd").items()]
    runs = [scripts.start("submit", "--cluster", nodes.config, "--wait", *shipped, path) for _ in range(15)]
    assert {run.communicate(timeout=200)[0] for run in runs} == {"25\n"}
    stats = scripts.sim.stats()
    assert stats["refused"] == 0 and 5 <= stats["peak"] <= 10


def test_a_short_store_stall_kills_no_healthy_run(clustered):
    stores = clustered.nodes.named("store")
    clustered.start("seen('attempt')\nfor n in range(8):\n    notify(ask(f'step {n}'))\nprint('end')")
    wait_until(lambda: clustered.calls("notify"))
    clustered.nodes.signal(stores, signal.SIGSTOP)
    time.sleep(10)
    clustered.nodes.signal(stores, signal.SIGCONT)
    assert clustered.finish() == "end\n"
    assert clustered.seen() == ["attempt"]
    assert len(clustered.calls("ask")) == len(clustered.calls("notify")) == 8
    assert json.loads(clustered.cli("show", "--json").stdout)["attempts"] == 1


def test_a_result_of_five_megabytes_is_saved_and_replayed(place):
    source = "import zlib\nbig = ask('Reply as: <bytes 5000000>|big')\nseen(len(big), zlib.crc32(big.encode()))"
    crash_in_last_call(place, source + "\nnotify('last')")
    first, second = place.seen()
    assert first == second and first.startswith("5000000 ")
    assert len(place.calls("ask")) == 1


def test_a_result_past_the_limit_passes_through_once(place, start_sim):
    place.scripts.sim = start_sim()
    prompt = f"Reply as: <bytes {MAX_RESULT + 1000}>"
    place.start(OPENAI.format(retries=5) + f"\nprint(len(tool(prefetch=True)(complete)({prompt!r})))")
    assert int(place.finish()) >= MAX_RESULT + 1000
    assert place.scripts.sim.stats()["calls"] == 1


@pytest.mark.processes
def test_short_answers_do_not_wait_for_tokens_that_they_never_used(scripts, start_sim):
    """Each call is estimated at about 300 tokens, and uses under 60."""
    scripts.sim = start_sim(tokens_per_minute=3000, latency={"ask": 0.01})
    path = scripts.write("from agent_tools import ask\nfor n in range(25):\n    ask(str(n), '<words 1>')")
    outcome = scripts.ahead(path, options=["--quota", "model=3000tpm"], timeout=250)
    starts = [call["start"] for call in scripts.calls(outcome)]
    assert len(starts) == 25 and starts[-1] - starts[0] < 60, "a call waited for the minute to pass"
    assert scripts.sim.stats()["refused"] == 0
