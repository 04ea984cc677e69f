"""Guesses at a server with no declared quota never make a lookup or a side effect go wrong. On a virtual clock."""

import asyncio
import gzip
import hashlib
import json
import math
import random
import time

import pytest
from support.providers import Provider, check_invariants

from lookahead.core.messages import Arrived, Call, Failure, Guess, Head, Kept, Need, Park, Part, Plan, Request
from lookahead.quota.congestion import Phase

from .test_refusals import play

pytestmark = pytest.mark.quick

SEARCH, ORDER = Call("search", None, "script.py:1"), Call("order", None, "script.py:2")
WORDS = "ash birch cedar elm fir gum hazel ivy juniper kapok larch maple nutmeg oak pine quince rowan sage".split()


def prose(seed, words=12):
    return " ".join(random.Random(seed).choices(WORDS, k=words))


PAGES = {  # What the server says of an item, and what it says when it is full.
    "one page": (lambda n: "<p>The page</p>", lambda n: "<p>Please come back later</p>"),
    "no word of load": (lambda n: f"<p>Item {n} is in stock</p>", lambda n: "<p>Einen Moment bitte</p>"),
    "a reference": (lambda n: f"<h1>{prose(n)}</h1>", lambda n: f"<h1>Hold on, item {n}. Ref {n * 7919:x}a1</h1>"),
    "digests": (lambda n: hashlib.sha256(bytes(n)).hexdigest()[:10], lambda n: "queue full"),
    "no results": (lambda n: json.dumps({"results": [{"text": prose(n)}]}), lambda n: '{"results": []}'),
    "other fields": (lambda n: json.dumps({"id": n, "text": prose(n)}), lambda n: '{"note": "later", "wait": 2}'),
    "the same fields": (lambda n: json.dumps({"text": f"value {n}"}), lambda n: '{"text": "unknown"}'),
}


class Site(Provider):
    """It has `slots` places, or takes `most` requests in 3 s. A request with no place is answered after `delay`."""

    delay, most, checks_late, is_packed, order = 0.0, math.inf, False, False, None

    def __init__(self, page, busy=None, **settings):
        super().__init__(**{"latency": (0.7, 0.7), **settings})
        self._page, self._busy, self._taken = page, busy, []

    async def send(self, key, request, *_, **__):
        self.log.append(key)
        await asyncio.sleep(self._dice.uniform(0.001, 0.004))
        if request.method == "POST":
            failure = self.order(self)
            yield Part(key, 0, b"", True, *((None, Failure(failure, "")) if type(failure) is str else (failure, None)))
            return
        self._taken = [at for at in self._taken if at > time.monotonic() - 3]
        is_full = (self.live >= self.slots and not self.checks_late) or len(self._taken) >= self.most
        if not is_full:
            self.live += 1
            self._taken.append(time.monotonic())
        await asyncio.sleep(self.delay if is_full else self.seconds(key))
        self.live -= not is_full
        is_full |= self.checks_late and self.live >= self.slots
        body = (self._busy if is_full else self._page)(int(request.url.rpartition("/")[2])).encode()
        headers = (("Content-Encoding", "gzip"),) * self.is_packed
        yield Part(key, 0, b"", False, Head(200, "", headers))
        yield Part(key, 1, gzip.compress(body) if self.is_packed else body, True)


class Crawl:
    """A script and its agent, which gives it a result once that is saved."""

    def __init__(self, fleet, name="run"):
        self.session, self._parts, self._kept, self._is_parked = fleet.script(name).session, {}, set(), False
        self.session._send = self._hear

    def _hear(self, message):
        if type(message) is Arrived:
            self._parts.setdefault(message.part.key, [])[message.part.number :] = [message.part]
            assert message.part.key not in self._kept, "a saved result is final"
        elif type(message) is Kept and self._parts[message.key][message.number].last:
            self._kept.add(message.key)
        self._is_parked |= type(message) is Park

    def guess(self, items, odds=1.0, key="{}.0l.0.0"):
        self.session.receive(Plan(tuple(Guess(key.format(n), SEARCH, self._get(n), odds) for n in items), {}, ()))

    def _get(self, item):
        return Request("GET", f"http://site/item/{item}", (), b"")

    async def _result(self, need):
        self.session.receive(need)
        while need.key not in self._kept and not self._is_parked:
            await asyncio.sleep(0.005)
        return self._parts.get(need.key)

    async def read(self, item, headers=()):
        request = self._get(item)._replace(headers=headers)
        parts = await self._result(Need(f"{item}.0l.0.0", SEARCH, request))
        check_invariants(self.session)
        body = b"".join(part.data for part in parts)
        return (gzip.decompress(body) if parts[0].head.headers else body).decode()

    async def order(self, item):
        parts = await self._result(Need(f"effect.{item}", ORDER, Request("POST", "http://site/order", (), b""), True))
        return "parked" if not parts else parts[0].failure.kind if parts[0].failure else parts[0].head.status


def crawl(site, count=12, guessed_after=0.02):
    """Return the pages that a loop gets, and its seconds."""

    async def scenario(fleet):
        run, began = Crawl(fleet), time.monotonic()
        if not guessed_after:
            run.guess(range(count))
            await asyncio.sleep(0.01)
        else:
            asyncio.get_running_loop().call_later(guessed_after, run.guess, range(1, count))
        return [await run.read(item) for item in range(count)], time.monotonic() - began

    return play(scenario, site)


SERVERS = {
    "at once": {},
    "after the usual time": {"delay": 0.7},
    "of uneven pace": {"latency": (0.4, 1.2), "delay": 0.1, "is_packed": True},
    "once it has worked": {"checks_late": True},
}


@pytest.mark.parametrize("guessed_after", [0, 0.02, 0.73], ids=["with the first", "beside it", "after it"])
@pytest.mark.parametrize("slots", [1, 3, 8])
@pytest.mark.parametrize("server", SERVERS.values(), ids=SERVERS)
@pytest.mark.parametrize("pages", PAGES.values(), ids=PAGES)
def test_a_busy_page_is_never_the_answer(pages, server, slots, guessed_after):
    got, _ = crawl(Site(*pages, slots=slots, **server), guessed_after=guessed_after)
    assert got == [pages[0](item) for item in range(12)]


@pytest.mark.parametrize("pages", PAGES.values(), ids=PAGES)
def test_a_single_busy_page_is_noticed(pages):
    assert crawl(Site(*pages, slots=11))[0] == [pages[0](item) for item in range(12)]


@pytest.mark.parametrize("pages", PAGES.values(), ids=PAGES)
def test_a_busy_page_for_a_rate_that_python_keeps_is_never_the_answer(pages):
    assert crawl(Site(*pages, most=5))[0] == [pages[0](item) for item in range(12)]


def test_a_full_server_keeps_some_overlap():
    site = Site(*PAGES["one page"], slots=6)
    got, seconds = crawl(site, 40)
    assert set(got) == {"<p>The page</p>"} and seconds < 40 * 0.7 / 2.5


@pytest.mark.parametrize("guessed_after", [0, 0.02])
@pytest.mark.parametrize("pages", PAGES.values(), ids=PAGES)
def test_a_server_with_room_is_asked_nothing_twice(pages, guessed_after):
    _, seconds = crawl(site := Site(pages[0], latency=(0.5, 1.2)), 40, guessed_after)
    assert len(site.log) == 40 and seconds < 2


@pytest.mark.parametrize(
    "page",
    [
        lambda n: PAGES["no results"][n % 3 == 1](n),
        lambda n: json.dumps({"name": prose(n), "calendar": "busy"}),
        lambda n: json.dumps({"sky": random.Random(n).choice(["clear", "cloudy", "rain", "snow"])}),
    ],
    ids=["some empty", "a calendar", "a few values"],
)
def test_true_answers_that_look_odd_cost_a_few_requests(page):
    got, seconds = crawl(site := Site(page), 40)
    assert got == [page(item) for item in range(40)] and len(site.log) <= 50 and seconds < 40 * 0.7 / 2


def test_a_server_that_is_busy_with_others_is_believed():
    got, seconds = crawl(Site(*PAGES["one page"], slots=0), 4)
    assert set(got) == {"<p>Please come back later</p>"} and seconds < 6


@pytest.mark.xfail(strict=True, reason="one slow stand-in that has the form of an answer cannot be told from one")
def test_a_lone_stand_in_that_looks_like_an_answer_is_noticed():
    assert crawl(Site(prose, lambda n: prose("stale"), slots=11, delay=0.7))[0] == list(map(prose, range(12)))


@pytest.mark.xfail(strict=True, reason="only an answer that came alone settles a doubt")
def test_a_false_alarm_does_not_wait_for_unused_lookups():
    async def scenario(fleet):
        run, began = Crawl(fleet), time.monotonic()
        asyncio.get_running_loop().call_later(0.02, run.guess, [1, 2], 0.5)
        await run.read(0)
        return time.monotonic() - began

    assert play(scenario, Uneven(lambda n: "The room is busy", others=10)) < 0.7 * 1.05


def orders(site):
    async def scenario(fleet):
        run, got = Crawl(fleet), []
        asyncio.get_running_loop().call_later(0.02, run.guess, range(1, 10))
        while len(got) < 10 and "parked" not in got:
            await run.read(len(got))
            got.append(await run.order(len(got)))
        return got

    return play(scenario, site)


class Uneven(Site):
    def seconds(self, key):
        return 0.7 if key.startswith("0.") else self.others


OK = Head(200, "", ())
FAILURES = pytest.mark.parametrize("failure", [Head(500, "", ()), "disconnected"], ids=["500", "lost"])


@FAILURES
@pytest.mark.parametrize("most", [0, 3])
def test_a_side_effect_waits_for_its_runs_lookups(failure, most):
    assert orders(Uneven(prose, others=1.5, order=lambda site: failure if site.live > most else OK)) == [200] * 10


@FAILURES
def test_a_side_effect_that_cannot_wait_so_long_parks_if_it_fails(failure):
    assert orders(Uneven(prose, others=20, order=lambda site: failure if site.live > 3 else OK)) == ["parked"]


def wait_of_order(guess, gained=()):
    """Return for how long a side effect is kept back beside the slow lookups that `guess` starts."""

    class Quick(Site):
        def seconds(self, key):
            return 0.2 if int(key.partition(".")[0]) < 50 else 60

    async def scenario(fleet):
        (run := Crawl(fleet)).guess(gained)
        await asyncio.sleep(5)
        for item in gained:
            await run.read(item)
        guess(run)
        await asyncio.sleep(0.1)
        began = time.monotonic()
        assert await run.order(0) == 200
        return time.monotonic() - began

    return play(scenario, Quick(PAGES["no word of load"][0], order=lambda _: OK))


@pytest.mark.parametrize("gained", [(), range(40)])
def test_a_side_effect_waits_only_briefly_however_much_its_run_has_gained(gained):
    assert wait_of_order(lambda run: run.guess([50, 51], odds=0.5), gained) < 2.1


@pytest.mark.xfail(strict=True, reason="without the wait, a server's own failure would park the run")
def test_a_side_effect_spends_only_gained_time_on_lookups_that_go_unused():
    assert wait_of_order(lambda run: run.guess([50, 51], odds=0.5)) < 0.05 * 5


def test_a_long_loop_keeps_its_overlap_beside_side_effects():
    async def scenario(fleet):
        run, began = Crawl(fleet), time.monotonic()
        run.guess(range(20))
        for item in range(200):
            await run.read(item)
            run.guess([item + 20])
            await run.order(item)
        return time.monotonic() - began

    site = Site(prose, latency=(0.5, 1.2), order=lambda _: OK)
    assert play(scenario, site) < 200 / 20 * 1.2 + 2


def test_a_lookup_in_doubt_goes_again_with_the_scripts_own_headers():
    class Noting(Site):
        def send(self, key, request, *args, **options):
            self.headers[key] = request.headers
            return super().send(key, request, *args, **options)

    async def scenario(fleet):
        (run := Crawl(fleet)).guess(range(12))
        await asyncio.sleep(2)
        return [await run.read(item, (("traceparent", "own"),)) for item in range(12)]

    pages = PAGES["no word of load"]
    site = Noting(*pages, slots=11, headers={})
    assert play(scenario, site) == [pages[0](item) for item in range(12)]
    assert {site.headers[key] for key in site.log[12:]} == {(("traceparent", "own"),)}


@FAILURES
def test_a_servers_own_failure_reaches_the_script(failure):
    answers = iter([failure, *[OK] * 9])
    got = orders(Uneven(prose, others=1.5, order=lambda site: next(answers)))
    assert got == [getattr(failure, "status", failure)] + [200] * 9


@FAILURES
def test_a_server_that_often_fails_with_no_guess_there_is_believed_beside_them(failure):
    async def scenario(fleet):
        run = Crawl(fleet)
        for item in range(4):
            await run.order(item)
        run.guess(range(1, 10), odds=0.5)
        await asyncio.sleep(0.1)
        return await run.order(4)

    answers = iter([OK, failure, OK, OK, failure])
    site = Uneven(prose, others=60, order=lambda _: next(answers))
    assert play(scenario, site) == getattr(failure, "status", failure)


@FAILURES
def test_a_rare_failure_among_other_runs_guesses_reaches_the_script(failure):
    async def scenario(fleet):
        Crawl(fleet, "other").guess(range(1, 20))
        await asyncio.sleep(0.1)
        run = Crawl(fleet)
        return [await run.order(item) for item in range(10)][-1]

    answers = iter([*[OK] * 9, failure])
    site = Uneven(prose, others=60, order=lambda _: next(answers))
    assert play(scenario, site) == getattr(failure, "status", failure)


def test_a_false_alarm_holds_up_no_other_run():
    """Not even beside a guess that was hung up on, which keeps a repeated answer in doubt."""

    class Slow(Site):
        def seconds(self, key):
            return 6 if int(key.partition(".")[0]) >= 100 else 0.7

    def page(item):
        return PAGES["no results"][item % 3 == 1](item)

    async def read(reader):
        reader.guess(range(6))
        return [await reader.read(item) for item in range(6)]

    async def scenario(fleet):
        reader, other, buyer, took = Crawl(fleet, "reader"), Crawl(fleet, "other"), Crawl(fleet, "buyer"), []
        other.guess([100, 101])
        await asyncio.sleep(0.6)
        other.session.receive(Plan((), {}, ("100.0l.0.0",)))
        await asyncio.sleep(0.6)
        reading = asyncio.create_task(read(reader))
        while not reading.done():
            began = time.monotonic()
            assert await buyer.order(len(took)) == 200
            took.append(time.monotonic() - began)
            await asyncio.sleep(0.2)
        return reading.result(), max(took), phases(fleet)

    got, longest_order, ends = play(scenario, site := Slow(page, order=lambda _: OK), gateways=2)
    assert got == list(map(page, range(6))) and site.log.count("1.0l.0.0") > 2
    assert longest_order < 0.05 and ends == {Phase.CALM}


def phases(fleet):
    return {hub.host("site").gate.quota.congestion.phase for hub in fleet.hubs}


def read_beside_another_gateways_guesses(pages, is_first=False):
    """They fill the server for 3 s. Return whether a lookup gets its true answer, and the gateways' phases."""

    class Patient(Uneven):
        async def send(self, *call, **_):
            async def work():  # It goes on after a hang-up.
                return [part async for part in Uneven.send(self, *call)]

            for part in await asyncio.shield(work()):
                yield part

    async def scenario(fleet):
        run, other = Crawl(fleet), Crawl(fleet, "other")
        if not is_first:
            await run.read(0)
        other.guess(range(100, 104))
        await asyncio.sleep(0.6)
        return await run.read(1) == pages[0](1), phases(fleet)

    return play(scenario, Patient(*pages, slots=4, others=3), gateways=2)


def test_a_page_that_tells_of_load_waits_out_the_lookups_of_all_gateways():
    assert read_beside_another_gateways_guesses(PAGES["one page"]) == (True, {Phase.CALM})


@pytest.mark.xfail(strict=True, reason="it goes again beside the guesses of other gateways")
def test_a_page_with_no_word_of_load_is_noticed_beside_another_gateways_guesses():
    assert read_beside_another_gateways_guesses(PAGES["no word of load"])[0]


def test_one_odd_answer_holds_no_guess_of_another_gateway():
    async def scenario(fleet):
        run, other = Crawl(fleet), Crawl(fleet, "other")
        await run.read(0)
        other.guess([100])
        await asyncio.sleep(0.6)
        reading = asyncio.create_task(run.read(1))
        await asyncio.sleep(4.5)
        other.guess([101])
        await asyncio.sleep(0.1)
        assert site.log[-3:] == ["1.0l.0.0", "1.0l.0.0", "101.0l.0.0"] and not reading.done()
        await reading

    play(scenario, site := Uneven(lambda n: PAGES["no results"][n == 1](n), others=4), gateways=2)


@pytest.mark.xfail(strict=True, reason="the first answer that a process gets has nothing to be compared with")
def test_a_first_answer_is_no_busy_page_that_another_runs_guesses_cause():
    assert read_beside_another_gateways_guesses(PAGES["no word of load"], is_first=True)[0]


@pytest.mark.parametrize("ending", ["answered", "run ended"])
def test_a_word_of_load_holds_other_gateways_guesses_only_while_it_is_in_doubt(ending):
    async def scenario(fleet):
        run, other = Crawl(fleet), Crawl(fleet, "other")
        other.guess([100])
        await asyncio.sleep(0.6)
        reading = asyncio.create_task(run.read(0))
        await asyncio.sleep(1)
        other.guess([101])
        await asyncio.sleep(1)
        assert site.log == ["100.0l.0.0", "0.0l.0.0"]
        if ending == "answered":
            await reading
        else:
            reading.cancel()
            run.session.detach()
        await asyncio.sleep(0.2)
        assert site.log[-1] == "101.0l.0.0"

    play(scenario, site := Uneven(lambda n: "The room is busy" if n == 0 else prose(n), others=4), gateways=2)


def test_a_lookups_early_copy_counts_as_a_hit_once_the_script_makes_it_after_a_write():
    async def scenario(fleet):
        (run := Crawl(fleet)).guess(range(100))
        for item in range(60):
            await asyncio.sleep(1)
            await run._result(Need(f"{item}.1l.0.0", SEARCH, run._get(item)))

    play(scenario, site := Site(prose))
    assert sum(key.endswith(".0l.0.0") for key in site.log) == 100
