"""A slot lasts as long as its server may be working, and needed calls come first. All on a virtual clock."""

import asyncio
import functools
import itertools
import json
import time

import pytest
from support.attempts import Attempt, MemoryStore
from support.providers import CALL, Fleet, Provider, later
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.calls.session import Session
from lookahead.core.machine import Process
from lookahead.core.messages import Failure, Granted, Guess, Head, Leave, Need, Part, Plan, Put, Request
from lookahead.gateway.members.ownership import Reclaim, Watch
from lookahead.gateway.members.peers import _signals_of
from lookahead.gateway.members.shares import divide, pools_of, want_of
from lookahead.quota.congestion import Signal
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Quota, Start
from lookahead.store.members import Member, Report, Want

OWN = Request("POST", "http://provider/v1/chat/completions", (), b"{}", portable=False)


def virtually(test):
    @functools.wraps(test)
    def run(*args, **kwargs):
        run_virtually(asyncio.wait_for(test(*args, **kwargs), 3600))

    return run


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class Own:
    """A script that makes its calls itself, and only asks for slots."""

    def __init__(self, fleet, name):
        self.granted = {}
        self.session = Session(fleet.hubs[0], name, 1, self._hear)
        self.tell = self.session.receive

    def _hear(self, message):
        if type(message) is Granted:
            self.granted[message.key] = time.monotonic()

    async def wait(self, key):
        """The seconds until it is granted."""
        began = time.monotonic()
        while key not in self.granted:
            await asyncio.sleep(0.01)
        return self.granted[key] - began

    async def take(self, key, own=None, call=CALL):
        self.tell(Need(key, call, None, own=own))
        return await self.wait(key)


def asking(script, **changes):
    """Change each request of a script."""
    usual = script._request
    script._request = lambda key: usual(key)._replace(**changes)
    return script


class Answers(Provider):
    """Its answers to some keys are given by `special`."""

    def __init__(self, special, **limits):
        super().__init__(**limits)
        self.special = special

    def send(self, key, request, *_, **__):
        return self.special(self, key) or super().send(key, request)


async def refusal(key, after, seconds):
    await asyncio.sleep(after)
    yield Part(key, 0, b"", True, Head(429, "", (("Retry-After", str(seconds)),)))


# How long a slot lasts.


@pytest.mark.parametrize("cancellable", [False, True])
@pytest.mark.parametrize(
    ("how", "seconds"), [("timeout", 5), ("left", 30), ("lost", 30), ("dropped", 30), ("ended", 0)]
)
@virtually
async def test_a_call_whose_end_nobody_sees_keeps_its_slot(how, seconds, cancellable):
    fleet = Fleet(Provider(), limit=Limit(1, cancellable=cancellable))
    first = Own(fleet, "first")
    if how == "dropped":
        first.tell(Plan((Guess("a", CALL, None, 1.0),), {}, ()))
        await first.wait("a")
        first.tell(Plan((), {}, ("a",)))
    else:
        await first.take("a", OWN._replace(read_timeout=0.5 if how == "timeout" else None))
    if how == "timeout":
        first.tell(Put(Part("a", 0, b"", True, None, Failure("read_timeout", "timed out"))))
    elif how == "ended":
        first.tell(Put(Part("a", 0, b"", True, Head(200, "", ()))))
    elif how == "left":
        first.tell(Leave("a"))
    elif how == "lost":
        first.session.detach()
    assert await Own(fleet, "second").take("b") == pytest.approx(0 if cancellable else seconds, abs=0.7)
    await fleet.close()


@virtually
async def test_a_dropped_function_that_uses_no_network_frees_its_slot():
    fleet = Fleet(Provider(), limit=Limit(1))
    script = Own(fleet, "script")
    script.tell(Plan((Guess("a", CALL._replace(is_offline=True), None, 1.0),), {}, ()))
    await script.wait("a")
    script.tell(Plan((), {}, ("a",)))
    assert await script.take("b") < 0.2
    await fleet.close()


async def endless(key):
    yield Part(key, 0, b"data: ready\n\n", False, Head(200, "", (("Content-Type", "text/event-stream"),)))
    await asyncio.Event().wait()


@pytest.mark.parametrize(("method", "seconds"), [("GET", 30), ("POST", 600)])
@virtually
async def test_an_endless_stream_gives_way_to_a_call_that_the_script_makes_in_the_middle_of_it(method, seconds):
    fleet = Fleet(Answers(lambda _, key: endless(key)), limit=Limit(1))
    script = Own(fleet, "script")
    script.tell(Need("log", CALL, Request(method, "http://provider/log", (), b"")))
    await asyncio.sleep(1)
    script.tell(Need("job", CALL, None, reading=("log",)))
    assert await script.wait("job") == pytest.approx(seconds, abs=2)
    script.tell(Leave("log"))
    script.tell(Leave("job"))
    await asyncio.sleep(1)
    assert not fleet.hubs[0].gates["model"].demand().busy
    await fleet.close()


@pytest.mark.parametrize(("method", "least", "most"), [("GET", 0.5, 2), ("POST", 25, 31)])
@virtually
async def test_an_endless_stream_that_the_script_has_closed_gives_its_slot_back(method, least, most):
    fleet = Fleet(Answers(lambda _, key: endless(key)), limit=Limit(1))
    script = Own(fleet, "script")
    script.tell(Need("log", CALL, Request(method, "http://provider/log", (), b"")))
    await asyncio.sleep(1)
    script.tell(Leave("log"))
    assert least < await script.take("next") < most
    await fleet.close()


@virtually
async def test_a_refusal_does_not_free_the_slots_of_guesses_that_the_server_goes_on_with():
    provider = Answers(
        lambda _, key: key == "chain 12" and not refused.append(key) and len(refused) < 2 and refusal(key, 0, 1)
    )
    refused, provider.frees_slots, provider.seconds = [], False, lambda key: 0.4 if "chain" in key else 100
    fleet = Fleet(provider, limit=Limit(10))
    await asyncio.gather(fleet.script("chain").chain(30), later(1, lambda: fleet.script("batch").batch(30)))
    assert refused and provider.peak == 10
    await fleet.close()


# Limits by the minute.


@virtually
async def test_a_slot_that_is_given_up_for_a_request_is_not_charged_as_one():
    fleet = Fleet(Provider(), limit=Limit(requests=3))
    script = Own(fleet, "script")
    for number in range(3):
        assert await script.take(f"slot.{number}") < 1
        script.tell(Leave(f"slot.{number}", unused=True))
        assert await script.take(f"request {number}", OWN) < 1
    assert await script.take("one too many") > 55
    await fleet.close()


@virtually
async def test_a_request_that_the_script_sends_counts_for_its_tokens():
    fleet = Fleet(Provider(), limit=Limit(tokens=10_000))
    script, request = Own(fleet, "script"), OWN._replace(body=json.dumps({"messages": "word" * 3000}).encode())
    assert [await script.take(key, request) > 55 for key in "abc"] == [False, False, True]
    await fleet.close()


def test_a_side_effect_counts_against_a_rate_from_when_it_leaves():
    quota = Quota(Limit(requests=1))
    for holder in "ab":
        quota.need(holder, "run", 0, leaves_later=True)
    assert quota.step(0) == [Start("a")]
    assert not quota.step(100), "the store has stalled, and the first has still not left"
    quota.left("a", 100)
    assert not quota.step(159) and quota.step(162)


@virtually
async def test_guesses_with_answers_of_unknown_length_keep_to_a_limit_on_tokens():
    sent = []

    async def long_answer(key):
        sent.append(time.monotonic())
        await asyncio.sleep(5)
        yield Part(key, 0, b'{"usage": {"total_tokens": 2000}}', True, Head(200, "", ()))

    fleet = Fleet(Answers(lambda _, key: long_answer(key)), limit=Limit(tokens=40_000))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(40, "wrong"))
    for key in script.keys(4):
        await script.ask(key)
    assert script.end() < 26 and len(sent) <= 20
    await fleet.close()


# Refusals and timeouts.


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize(
    ("key", "route", "pause", "is_held"),
    [
        ("alice", "search/7", 600, True),
        ("alice", "issues", 600, False),
        ("alice", "issues", 30, True),
        ("bob", "search/7", 600, False),
        ("bob", "issues", 30, False),
    ],
)
@virtually
async def test_a_refusal_holds_back_only_the_side_effects_that_it_concerns(key, route, pause, is_held, gateways):
    fleet = Fleet(Answers(lambda _, key: key == "searcher 5" and refusal(key, 0.2, pause)), gateways)
    searcher = asking(fleet.script("searcher"), url="http://host/search/1", headers=(("Authorization", "alice"),))
    await searcher.batch(6, stop_after=1)
    await asyncio.sleep(1)
    filer = asking(fleet.script("filer"), url=f"http://host/{route}", headers=(("Authorization", key),))
    assert (await filer.chain(1, effect=True) > 5) == is_held
    await fleet.close()


@pytest.mark.parametrize("guesses", [True, False])
@virtually
async def test_an_idempotent_side_effect_sees_only_refusals_that_no_guess_can_have_caused(guesses):
    fleet = Fleet(Provider(latency=(1, 1), window=("requests", 10, 8)))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(9 * guesses))
    await asyncio.gather(*map(script.ask, script.keys(9 * (not guesses))))
    await script.ask("order", effect=True, may_repeat=True)
    await fleet.close()
    assert bool(script.errors) != guesses


@pytest.mark.parametrize("may_repeat", [True, False])
@pytest.mark.parametrize("refused_after", [0.01, 1.5])
@virtually
async def test_side_effects_that_a_pause_holds_back_keep_their_order_and_their_spacing(refused_after, may_repeat):
    async def answer(key):
        arrivals.append((key, time.monotonic()))
        is_first = len(arrivals) == 1
        await asyncio.sleep(refused_after if is_first else 5)
        yield Part(key, 0, b"", True, Head(429, "", (("Retry-After", "3"),)) if is_first else Head(200, "", ()))

    arrivals, fleet = [], Fleet(Answers(lambda _, key: key.startswith("put") and answer(key)))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(4))
    for number in range(4):
        script.session.receive(Need(f"put {number}", CALL, script._request("put"), True, may_repeat=may_repeat))
        await asyncio.sleep(1)
    await asyncio.sleep(20)
    await fleet.close()
    if may_repeat and refused_after < 1:
        assert [key for key, _ in arrivals] == ["put 0", *(f"put {number}" for number in range(4))]
    else:  # It cannot be sent again, and guesses may be the cause.
        assert [key for key, _ in arrivals] == [f"put {number}" for number in range(1 + int(refused_after))]
        assert script.session.ended.result().park.key == "put 0"
    assert all(later - earlier > 0.9 for (_, earlier), (_, later) in itertools.pairwise(arrivals))


@virtually
async def test_side_effects_behind_a_guesss_refusal_keep_their_order_and_their_spacing():
    provider = Answers(lambda _, key: key == "refused" and refusal(key, 0.01, 4), latency=(1, 1))
    fleet = Fleet(provider)
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", ["taken", "refused"])
    for number in range(4):
        script.session.receive(Need(f"put {number}", CALL, script._request("put"), True))
        await asyncio.sleep(1)
    await asyncio.sleep(20)
    await fleet.close()
    puts = [each for each in provider.log if each.key.startswith("put")]
    assert [each.key for each in puts] == [f"put {number}" for number in range(4)]
    assert puts[0].at > provider.log[0].at + 4
    assert all(later.at - earlier.at > 0.9 for earlier, later in itertools.pairwise(puts))


@virtually
async def test_a_longer_pause_in_a_second_refusal_reaches_the_other_gateways():
    pauses = {"first 8": (0.2, 1), "first 9": (1.0, 40)}
    provider = Answers(lambda _, key: key in pauses and refusal(key, *pauses.pop(key)))
    fleet = Fleet(provider, 2, Limit(50))
    first = asyncio.create_task(fleet.script("first").batch(10))
    await asyncio.sleep(5)
    await fleet.script("second").batch(10)
    assert {span.fate for span in fleet.spans if span.key.startswith("second")} == {"needed"}
    await first
    await fleet.close()


@pytest.mark.parametrize("gateways", [1, 2])
@virtually
async def test_a_call_that_fails_by_itself_is_not_blamed_on_guesses_that_have_ended(gateways):
    async def broken(key):
        tries.append(key)
        yield Part(key, 0, b"", True, Head(503, "", ()))

    tries = []
    fleet = Fleet(Answers(lambda _, key: key == "second 0" and broken(key)), gateways)
    await fleet.script("first").batch(10)
    assert await (second := fleet.script("second")).chain(1) < 10
    assert second.errors == [503] and len(tries) <= 5
    await fleet.close()


def test_a_lost_gateways_guesses_are_blamed_for_a_minute_only():
    report = Report("lost", Process.current(), {}, signals=(("model", tuple(Signal(guessed=True))),))
    member, watch = Member("lost/1", "deposed", 7, 0, {}, report), Watch({}, 30)
    blamed = []
    for now in range(90):
        watch.observe([member], (), now)
        blamed.append(any(each.guessed for each in _signals_of(member, watch.silence(member, now)).values()))
    assert all(blamed[:60]) and not any(blamed[62:])


class Queues(Provider):
    def __init__(self, workers):
        super().__init__(latency=(2, 2), frees_slots=False)
        self._workers = asyncio.Semaphore(workers)

    async def _work(self, key):
        async with self._workers:
            await super()._work(key)


@pytest.mark.parametrize("calls", [16, 200])
@virtually
async def test_a_timeout_behind_guesses_is_not_shown_under_a_declared_quota(calls):
    fleet = Fleet(Queues(4), limit=Limit(20))
    batch = asyncio.create_task(fleet.script("batch").batch(calls))
    await asyncio.sleep(0.5)
    await asking(fleet.script("small"), read_timeout=5).chain(1)
    await batch
    await asyncio.sleep(5)
    tries = [(span.fate, span.error) for span in fleet.spans if span.key == "small 0"]
    assert ("failed", "read_timeout") in tries and ("needed", "") in tries
    await fleet.close()


@virtually
async def test_a_call_that_is_slow_by_itself_gets_one_more_try():
    provider = Provider()
    provider.seconds = lambda key: 20 if key == "small 0" else 1
    fleet = Fleet(provider, limit=Limit(10))
    batch = asyncio.create_task(fleet.script("batch").batch(200))
    await asyncio.sleep(0.5)
    await asking(fleet.script("small"), read_timeout=5).chain(1)
    assert sum(each.key == "small 0" for each in provider.log) == 2
    await batch
    await fleet.close()


# Waste.


@virtually
async def test_the_first_round_of_guesses_keeps_to_the_limit_on_waste():
    fleet = Fleet(provider := Provider(latency=(5, 5)), limit=Limit(400))
    await fleet.script("script").batch(250, stop_after=2)
    assert 40 < len(provider.log) - 3 <= 48
    await fleet.close()


@virtually
async def test_the_limit_on_waste_holds_over_a_runs_attempts():
    provider, store = Provider(latency=(5, 5)), MemoryStore()
    for _ in range(3):
        hub = Hub(store, {})
        hub.upstream = provider
        script = Attempt(hub, "run", "http://provider")
        await script.session.open()
        script.guess(*(f"wrong {script.session.epoch} {number}" for number in range(100)))
        await asyncio.sleep(6)
        script.session.detach()
        await script.session.idle()
        await hub.close()
    assert 40 < len(provider.log) <= 48


@virtually
async def test_early_results_that_a_resume_uses_are_no_waste():
    provider, store, keys = Provider(latency=(5, 5)), MemoryStore(), [str(number) for number in range(96)]
    for guessed in keys[:48], keys[48:]:
        hub = Hub(store, {})
        hub.upstream = provider
        script = Attempt(hub, "run", "http://provider")
        await script.session.open()
        for key in keys[: keys.index(guessed[0])]:
            script.need(key)
        script.guess(*guessed)
        await asyncio.sleep(6)
        script.session.detach()
        await script.session.idle()
        await hub.close()
    assert len(provider.log) == 96


# Who goes first.


async def full_of_guesses(seconds=20):
    provider = Provider(frees_slots=False)
    provider.seconds = lambda key: seconds if "batch" in key else 0.5
    fleet = Fleet(provider, limit=Limit(10, reserve=2))
    fleet.batch = asyncio.create_task((script := fleet.script("batch")).batch(30))
    await asyncio.sleep(1)
    return fleet, script


@virtually
async def test_new_runs_start_at_once_and_share_the_slots_that_guesses_have_left():
    fleet, _ = await full_of_guesses()
    assert max(await asyncio.gather(*(fleet.script(f"idle{n}").chain(0) for n in range(6)))) < 0.5
    assert max(await asyncio.gather(*(fleet.script(f"chain{n}").chain(4) for n in range(6)))) < 8
    assert fleet.hubs[0].upstream.peak == 10
    await fleet.close()


def test_priority_holds_between_gateways():
    [pool] = pools_of({"model": Limit(8)}).values()
    wants = {}
    for name, priority, calls in ("low", 0, 32), ("high", 9, 8):
        quota = Quota(Limit(4))
        for call in range(calls):
            quota.need(call, name, 0, owner=Owner(priority=priority))
        wants[name] = want_of(pool, quota.demand(1))
    assert divide(8, wants)[1] == {"low": 0, "high": 8}


def freed_after(reports):
    """The seconds from a gateway's death until any of its share is freed. It reports each longest call for 100 s."""
    watch, now = Watch(pools_of({"model": Limit(100)}), 30, 600), 0
    for now in range(100 * len(reports)):
        report = Report("lost", Process.current(), {"slots:model": Want(longest=reports[now // 100])})
        watch.observe([member := Member("lost/1", "live", now, 0, {"slots:model": 50}, report)], (), now)
    dead = [member._replace(state="dead")]
    return next(n for n in range(1, 9999) if any(type(it) is Reclaim for it in watch.observe(dead, (), now + n)))


def test_one_long_call_is_forgotten_in_time():
    assert freed_after([1000, 1]) > 500 and freed_after([1000, *[1] * 8]) < 35
    quota = Quota(Limit(1))
    quota.need("long", "run", 0)
    quota.step(0)
    quota.release("long", 1000, tokens=0)
    assert (quota.demand(2000).longest_call, quota.demand(5000).longest_call) == (1000, 0)


# What is still open. journal/slots.md says why.


@open_bug("a guess that cannot be cancelled is in the slot of a call that nobody foresaw")
@virtually
async def test_a_burst_of_needed_calls_waits_for_no_guess():
    fleet, _ = await full_of_guesses()
    script = fleet.script("pool")
    await script.session.open(fresh=True)
    await asyncio.gather(*map(script.ask, script.keys(8)))
    seconds = script.end()
    await fleet.close()
    assert seconds < 1


@open_bug("a quota that is not cancellable drains the guesses of a dead run")
@virtually
async def test_a_dead_runs_guesses_free_their_slots():
    fleet, batch = await full_of_guesses(130)
    batch.session.detach()
    await asyncio.sleep(60)
    busy = fleet.hubs[0].gates["model"].demand().guessing
    await fleet.close()
    assert not busy


@open_bug("nobody can tell when such a call ends")
@virtually
async def test_an_unseen_call_of_any_length_keeps_its_slot():
    fleet = Fleet(Provider(), limit=Limit(1))
    await (lost := Own(fleet, "lost")).take("a call of 100 s", OWN)
    lost.session.detach()
    seconds = await Own(fleet, "next").take("b")
    await fleet.close()
    assert seconds >= 100


@open_bug("nobody can tell when a lost gateway's calls end")
def test_a_lost_gateways_share_is_freed_soon_after_its_short_calls():
    assert freed_after([0.5]) < 15


@open_bug("it may have spent its whole share since its last report, and the server counts that for a minute")
def test_a_dead_gateways_share_of_a_rate_is_freed_at_once_if_it_had_spent_none():
    watch = Watch(pools_of({"model": Limit(requests=600, cancellable=True)}), 30, 600)
    report = Report("lost", Process.current(), {"requests:model": Want()})
    dead = [Member("lost/1", "dead", 7, 0, {"requests:model": 600}, report)]
    assert any(type(order) is Reclaim for now in range(15) for order in watch.observe(dead, (), now))


@virtually
async def test_a_side_effect_that_guesses_get_refused_by_an_undeclared_limit_parks_the_run():
    fleet = Fleet(Provider(latency=(1, 1), window=("requests", 10, 8)))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(9))
    script.session.receive(Need("order", CALL, script._request("order"), True))
    ending = await script.session.ended
    await fleet.close()
    assert ending.park.key == "order" and not script.errors


@open_bug("an undeclared queue is found by waiting in it")
@virtually
async def test_wrong_guesses_do_not_slow_a_run_at_a_server_that_queues():
    fleet = Fleet(Queues(2))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(16, "wrong"))
    await script.ask("second")
    seconds = script.end()
    await fleet.close()
    assert seconds < 4 * 1.05


@open_bug("a guess that was hung up on keeps its slot until the server can have seen that")
@virtually
async def test_a_burst_of_needed_calls_waits_for_no_guess_that_can_be_cancelled():
    fleet = Fleet(Provider(latency=(1, 1)), limit=Limit(8, cancellable=True))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first")
    script.guess(script.keys(7, "wrong"), 1.0)
    await asyncio.sleep(0.5)
    began = time.monotonic()
    await asyncio.gather(*map(script.ask, script.keys(8)))
    seconds = time.monotonic() - began
    await fleet.close()
    assert seconds < 1.05


@open_bug("a request that has been sent counts for a minute, and demand can rise faster than any forecast")
@virtually
async def test_a_rise_in_demand_waits_for_no_room_that_guesses_have_used():
    fleet = Fleet(Provider(latency=(5, 5)), limit=Limit(requests=100))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(40, "wrong"))
    await script.ask("second")
    began = time.monotonic()
    await asyncio.gather(*map(script.ask, script.keys(90)))
    seconds = time.monotonic() - began
    await fleet.close()
    assert seconds < 6


@open_bug("a needed call waits out the refusal that guesses have caused")
@virtually
async def test_a_refusal_does_not_make_a_run_slower_than_a_sequential_one():
    fleet = Fleet(Provider(latency=(1, 1), window=("requests", 10, 8)))
    script = fleet.script("script")
    await script.session.open(fresh=True)
    await script.ask("first", script.keys(9, "wrong"))
    await script.ask("second")
    seconds = script.end()
    await fleet.close()
    assert seconds < 2 * 1.05
