"""Scripts with many calls in flight, and the timers that the runtime's own work must not use up."""

from math import inf
from types import SimpleNamespace

import pytest
from transport.holding_server import HoldingServer

from lookahead import transport
from lookahead.script.boundary import slot_waits

OPTIONS = "--prefetch", "GET /await/*", "--prefetch", "GET /quick/*"
WIDE = """
import asyncio, urllib.request
import aiohttp, httpx

url, plain, looks = os.environ["URL"], sys._current_frames, []
sys._current_frames = lambda: looks.append(1) or plain()

async def main():
    async with aiohttp.ClientSession() as session, httpx.AsyncClient(timeout=None) as client:

        async def ask(path, number):
            if number % 2:
                return (await client.get(f"{url}/{path}")).text
            async with session.get(f"{url}/{path}") as reply:
                return await reply.text()

        async def job(number):
            await ask(f"await/go{number}", number)
            order.append(number)
            await ask(f"quick/{number}/{len(order)}", number)  # A replay in another order would diverge here.

        async def release():
            await session.post(f"{url}/await/await/go39", data=b"")
            for number in range(40):
                await session.post(f"{url}/go{number}", data=b"")

        order = []
        await asyncio.gather(*map(job, range(40)), release())
        return order

print(sorted(asyncio.run(main())) == [*range(40)])
note(len(looks))
crash()
"""


def test_a_crowd_of_requests_looks_at_no_other_threads_and_is_replayed(attempts):
    attempts.write(WIDE)
    with HoldingServer() as server:
        assert attempts.run(*OPTIONS, env={"URL": server.url, "CRASH": ""}).code == -9
        sent = len(server.events)
        assert attempts.finish(*OPTIONS, env={"URL": server.url}) == "True\n"
    assert attempts.notes() == ["0"]
    assert len(server.events) == sent == 121


@pytest.mark.parametrize(
    ("asked", "heard", "left", "answered", "had", "owed"),
    [
        (0, 0, 0, inf, inf, 0),
        (0, 6, 0, inf, inf, 6),
        (0, 0, 0, 1, inf, 9),
        (0, 2, 5, 6, inf, 9),
        (0, 0, 0, 1, 4, 3),
        (0, 0, 0, -5, 4, 4),
        (0, 0, 0, 8, 1, 0),
    ],
    ids=["stuck", "late to leave", "not handed over", "and a slot", "handed over late", "early", "read slowly"],
)
def test_what_a_timer_of_ten_seconds_is_owed_for_lateness(monkeypatch, asked, heard, left, answered, had, owed):
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 10)
    call = SimpleNamespace(needed=heard if left else asked, left=left, ended=min(answered, 10) if had < inf else inf)
    call.heard, call.answered, call.handover = heard, answered, handover(monkeypatch, asked, had)
    assert slot_waits.time_owed(10, 0, [slot_waits.with_lateness(call)], []) == owed


def test_only_the_waits_for_later_parts_count_and_not_the_scripts_work_between_them(monkeypatch):
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 10)
    call = SimpleNamespace(needed=0, left=0, ended=inf, heard=0, answered=3)
    call.handover = handover(monkeypatch, 0, 1, 2, 4, 8, inf)
    assert slot_waits.time_owed(10, 0, [slot_waits.with_lateness(call)], []) == 3


def handover(monkeypatch, *times):
    """Return one whose waits began and ended at these times."""
    clock = iter(times)
    monkeypatch.setattr(transport, "monotonic", lambda: next(clock))
    (made := transport.Handover()).end()
    for _ in times[2::2]:
        made.begin(), made.end()
    return made


# The runtime holds each answer until the script's timers have run out.
LATE = """
import asyncio, threading
import aiohttp, httpx
from lookahead.script.boundary.responses import Response

url, check, are_over = os.environ["URL"] + "/quick/", Response._check, threading.Event()
Response._check = lambda *args: are_over.wait() and check(*args)

async def main():
    async with aiohttp.ClientSession() as session, httpx.AsyncClient(timeout=None) as client:

        async def within():
            async with asyncio.timeout(5):
                return await session.get(url + "a")

        async def release():
            await asyncio.sleep(6.5)
            are_over.set()

        total = session.get(url + "b", timeout=aiohttp.ClientTimeout(total=5))
        waits = asyncio.wait_for(session.get(url + "c"), 5), asyncio.wait_for(client.post(url), 5)
        *replies, _ = await asyncio.gather(within(), total, *waits, release(), return_exceptions=True)
        print(*(type(reply).__name__ for reply in replies))

asyncio.run(main())
"""


def test_the_runtimes_own_lateness_is_left_out_of_timers(attempts):
    attempts.write(LATE)
    with HoldingServer() as server:
        printed = attempts.finish(*OPTIONS, env={"URL": server.url})
    assert printed == "ClientResponse ClientResponse ClientResponse Response\n"


# The server has sent all of each answer, and the runtime holds the second part until the script's timers have run out.
LATE_PART = """
import asyncio, threading, urllib.request
import aiohttp, httpx
from lookahead.script.boundary.responses import Response

url, next_part, are_over = os.environ["URL"], Response._next_part, threading.Event()

def late(self):
    if "/stream/" in self._request.url and self._size:
        are_over.wait()
    return next_part(self)

Response._next_part = late

async def main():
    async with aiohttp.ClientSession() as session, httpx.AsyncClient(timeout=None) as client:

        async def timed(name, read):
            await client.post(f"{url}/release/{name}")
            await all_released.wait()
            return await read()

        async def by_aiohttp():
            async with session.get(url + "/stream/a") as reply:
                return await timed("a", lambda: asyncio.wait_for(reply.read(), 5))

        async def by_httpx():
            async with client.stream("GET", url + "/stream/b") as reply:
                return await timed("b", lambda: asyncio.wait_for(reply.aread(), 5))

        async def by_urllib():
            with urllib.request.urlopen(url + "/stream/c", b"") as reply:
                return await timed("c", lambda: asyncio.wait_for(asyncio.to_thread(reply.read), 5))

        async def release():
            await all_released.wait()
            await asyncio.sleep(6.5)
            are_over.set()

        all_released = asyncio.Barrier(4)
        *replies, _ = await asyncio.gather(by_aiohttp(), by_httpx(), by_urllib(), release(), return_exceptions=True)
        print(*(type(reply).__name__ for reply in replies))

asyncio.run(main())
"""


def test_so_is_its_lateness_with_the_rest_of_an_answer(attempts):
    attempts.write(LATE_PART)
    with HoldingServer() as server:
        assert attempts.finish("--prefetch", "GET /stream/*", env={"URL": server.url}) == "bytes bytes bytes\n"


# The runtime holds the answer until the script's deadline has passed. Its server has sent it long before.
BY_THE_CLOCK = """
import urllib.request
from lookahead.script.boundary.responses import Response
from lookahead.process.threads import pause

begin = Response._begin
Response._begin = lambda *args: (begin(*args), pause(5.1))[0]
deadline = time.monotonic() + 5
urllib.request.urlopen(os.environ["URL"], b"").read()
print("in time" if time.monotonic() < deadline else "late")
"""


@pytest.mark.xfail(raises=AssertionError, reason="the script's own deadlines by the clock count the runtime's lateness")
def test_lateness_does_not_pass_a_deadline_by_the_clock_unseen(attempts):
    attempts.write(BY_THE_CLOCK)
    with HoldingServer() as server:
        outcome = attempts.run(env={"URL": server.url})
    assert (outcome.code, outcome.stdout) in ((0, "in time\n"), (75, ""))


# It counts the function calls and returns of all its threads, for a crowd of requests.
COUNTED = """
import asyncio, itertools, threading
import aiohttp

async def main():
    async with aiohttp.ClientSession(os.environ["URL"]) as session:

        async def ask(number):
            async with session.get(f"/quick/{number}") as reply:
                return await reply.text()

        await asyncio.gather(*map(ask, range(20)))

events = itertools.count()
for install in threading.setprofile, sys.setprofile:
    install(lambda *_: next(events))
asyncio.run(main())
sys.setprofile(None)
work = next(events)
note("asked")
crash()
print(work)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each replayed request has a thread, and a turn to await")
def test_replaying_a_crowd_takes_less_work_than_asking_again(attempts):
    attempts.write(COUNTED)
    with HoldingServer() as server:
        env = {"URL": server.url}
        asked = attempts.scripts.plain(attempts.path, **attempts.how(env))
        attempts.run(*OPTIONS, env=env | {"CRASH": ""})
        replayed = attempts.run(*OPTIONS, env=env)
    if len(server.events) != 40:
        raise RuntimeError(replayed.stderr)
    assert int(replayed.stdout) < int(asked.stdout)
