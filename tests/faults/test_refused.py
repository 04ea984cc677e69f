"""A real script whose side effect is refused after its guesses have been taken."""

import pytest
from support.clusters import primary
from support.scripts import NO_STALLS
from support.waiting import wait_until

from lookahead.core import config
from lookahead.core.errors import PARKED

SOURCE = """
@tool(prefetch=True)
def search(query):
    return http.post("/tools/search", json={"query": query, "k": 1}).status_code

for number in range(4):
    search(f"query {number}")
    if number == 0:
        print(notify("pay"))
"""


@pytest.fixture
def sim(start_sim):
    """Gateways remember a server's refusals and hold guesses back, so each test has a server that they have not met."""
    return start_sim()


def test_it_parks_and_is_sent_again_once_settled(place):
    place.steps("hold", match="query 0")
    place.steps({"status": 429}, match="pay")
    place.start(NO_STALLS + SOURCE)
    place.await_call("query 3")
    place.scripts.sim.release()
    assert place.finish(PARKED) == "" and "early calls may have used up its limit" in place.stderr
    settled = place.cli("settle", "--not-done", "--wait")
    assert (settled.code, settled.stdout, len(place.calls("notify"))) == (0, "200\n", 2), settled.stderr


AFTER_GUESSES = """
import asyncio, sqlite3

bound = httpx.HTTPTransport(local_address="127.0.0.1")
own = httpx.Client(transport=bound, base_url=http.base_url, headers=http.headers)

@tool(prefetch=True)
def search(query):
    return http.post("/tools/search", json={"query": query, "k": 1}).status_code

def pay(client=http):
    return client.post("/tools/notify", json={"text": "pay"}).status_code

def vote():
    return [pay() for _ in range(2)].count(200) * 100

def insist(client=http, note=int):
    for attempt in range(5):
        if (status := pay(client)) != 429:
            return status
        note()

def tries(count=5):
    for _ in range(count):
        yield pay()

def first_success():
    for status in tries():
        if status == 200:
            return status

async def insist_in_a_task():
    async with httpx.AsyncClient(base_url=http.base_url, headers=http.headers, timeout=600) as client:
        while True:
            try:
                return (await client.post("/tools/notify", json={"text": "pay"})).raise_for_status().status_code
            except httpx.HTTPStatusError:
                await asyncio.sleep(0.1)

def with_decorator():
    import tenacity
    return tenacity.retry(retry=tenacity.retry_if_result((429).__eq__))(pay)()

ORDER = {"model": "sim", "store": True, "messages": [{"role": "user", "content": "pay"}]}

def with_sdk(**options):
    import openai
    return openai.OpenAI(**options).chat.completions.with_raw_response.create(**ORDER).status_code

async def with_async_sdk():
    import openai
    return (await openai.AsyncOpenAI().chat.completions.with_raw_response.create(**ORDER)).status_code

def store(status):
    database.execute("insert into results values (?)", [status])
    return database.execute("select group_concat(status) from results").fetchone()[0]

%s
for number in range(4):
    search(f"query {number}")
    if number == 0:
        %s
"""
DATABASE = """
database = sqlite3.connect("results.db", isolation_level=None)
database.execute("create table results (status)")
"""


def start_refused(place, line, times=1):
    place.steps("hold", match="query 0")
    place.steps(*[{"status": 429}] * times, match="pay")
    place.start(NO_STALLS + AFTER_GUESSES % (DATABASE * ("store" in line), line))
    place.await_call("query 3")
    place.scripts.sim.release()


def payments(place):
    return sum("pay" in str(call["args"]) for call in place.calls())


@pytest.mark.parametrize(
    "call",
    [
        "with_sdk(http_client=own)",
        "tool(with_sdk)()",
        "asyncio.run(with_async_sdk())",
        "insist()",
        "insist(own)",
        "tool(with_decorator)()",
        "tool(insist)()",
        "asyncio.run(insist_in_a_task())",
        "next(status for status in iter(pay, None) if status != 429)",
        "any(status == 200 for status in tries()) * 200",
        "any(pay() == 200 for _ in range(5)) * 200",
        "first_success()",
    ],
)
def test_a_script_or_client_that_retries_it_goes_on(place, call):
    start_refused(place, f"print({call})", times=2)
    assert (place.finish(), payments(place)) == ("200\n", 3)


@pytest.mark.parametrize(
    "line",
    [
        "print(pay(own))",
        "print(insist(note=print))",
        "print(tool(prefetch=True)(pay)(own))",
        "print(pay(), flush=True)",
        "print(pay(), file=open('results', 'a'), flush=True); print(open('results').read(), end='')",
        "file = open('results', 'a'); print(pay(), file=file, flush=True); print(open('results').read(), end='')",
        "file = open('results', 'wb', 0); file.write(b'%d' % pay()); print(open('results').read())",
        "print(store(pay(own)))",
    ],
)
def test_a_script_that_acts_on_the_refusal_parks_before_that_shows(place, line):
    start_refused(place, line)
    assert place.finish(PARKED) == "" and "early calls may have used up its limit" in place.stderr
    settled = place.cli("settle", "--not-done", "--wait")
    assert (settled.code, settled.stdout, payments(place)) == (0, "200\n", 2), settled.stderr


@pytest.mark.parametrize("call", ["vote()", "sum(100 for status in tries(2) if status == 200)"])
def test_the_next_turn_of_a_loop_is_not_taken_for_a_retry(place, call):
    start_refused(place, f"print({call})")
    assert (place.finish(PARKED), payments(place)) == ("", 1)
    settled = place.cli("settle", "--not-done", "--wait")
    assert (settled.code, settled.stdout, payments(place)) == (0, "200\n", 3), settled.stderr


def test_a_cluster_does_not_take_the_saved_refusal_for_a_late_outcome(clustered):
    start_refused(clustered, "print(pay())")
    clustered.finish(PARKED)
    looked_at = "SELECT state, epoch - base FROM runs WHERE id = %s AND doubt_rows > 0"
    with primary(config.load(clustered.nodes.config)) as store:
        assert wait_until(lambda: store.execute(looked_at, [clustered.run]).fetchall()) == [("parked", 1)]


def test_a_script_that_gives_up_after_its_retries_parks_at_the_last(place):
    start_refused(place, "print(with_sdk())", times=3)
    assert place.finish(PARKED) == ""
    settled = place.cli("settle", "--not-done", "--wait")
    assert (settled.code, settled.stdout, payments(place)) == (0, "200\n", 4), settled.stderr
