"""Sessions at runners, whose slots a gateway gives across a network that stalls and breaks. On a virtual clock."""

import asyncio
import math
import random
import time
from collections import Counter

import pytest
from support.providers import CALL, Fleet, Provider, later
from support.virtual import run_virtually

from lookahead.calls import bookings
from lookahead.calls.bookings import Ask, Bill, End, Quote, Where
from lookahead.calls.outlets import Direct, DirectPassage, Undelivered
from lookahead.calls.purse import Till
from lookahead.calls.saving import Save
from lookahead.core.budgets import Balance, Budget
from lookahead.core.messages import Arrived, Failure, Head, Need, Part
from lookahead.core.prices import Prices
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick

MODEL = Where("model", "provider", True)


def play(scenario, provider, limit=None, gateways=1):
    async def whole():
        fleet = Fleet(provider, gateways, limit, at_runners=True)
        try:
            async with asyncio.timeout(5000):
                return await scenario(fleet)
        finally:
            await fleet.close()

    return run_virtually(whole())


def busy(hub):
    return hub.gates["model"].demand().busy


def need(script, key):
    script.session.receive(Need(key, CALL, script._request(key)))


def till_for(*scripts, budget=None):
    till = Till(asyncio.Event(), Prices({}))
    till.account.confirm(Balance("red", budget=budget and Budget(budget, "tokens", "month")), budget or 0, math.inf)
    for script in scripts:
        script.session.counterpart.claims.draw_on(till, "script.py")
    return till


class Relay:
    """Sends what must outlive a runner, and hangs up when a gateway says so."""

    def __init__(self, fleet):
        self.tries = {}
        for hub in fleet.hubs:
            hub.couriers.relays = self

    def serve(self, script):
        relay = self

        class Passage(DirectPassage):
            relay = "relay"

            async def send(self, request, name="", **hooks):
                parts = asyncio.Queue()

                async def fetch():
                    async for part in DirectPassage.send(self, request, **hooks):
                        parts.put_nowait(part)

                relay.tries[name] = task = asyncio.create_task(fetch())
                task.add_done_callback(lambda _: parts.put_nowait(None))
                try:
                    while part := await parts.get():
                        yield part
                        if part.last:
                            return
                    raise Undelivered(has_left=True)
                finally:
                    task.cancel()

        class Outlet(Direct):
            def passage(self, key, request, *, must_outlive=False, **_):
                return (Passage if must_outlive else DirectPassage)(self._upstream, self._script, key, False)

        script.session.outlet = Outlet(script.session.hub.upstream, script.name)
        return script

    async def hang_up(self, relay, name):
        if name in self.tries:
            self.tries[name].cancel()
            await self.ended(relay, name)

    def hears(self, relay):
        return False

    async def ended(self, relay, name):
        await asyncio.wait([self.tries[name]])
        return not self.tries[name].cancelled()


def test_a_call_that_goes_well_costs_one_ask_one_grant_and_one_end():
    async def scenario(fleet):
        await (script := fleet.script("run")).batch(30)
        cables = script.connection.up, script.connection.down
        return Counter(type(it) for cable in cables for it in cable.sent if type(it).__module__ == bookings.__name__)

    said = play(scenario, Provider(), Limit(40, goal=40))
    assert said.pop(bookings.Promote) < 30 and said.pop(bookings.Terms) == 1
    assert said == {Ask: 30, bookings.Grant: 30, End: 30, bookings.Reached: 30}


def test_no_prompt_reaches_the_gateway():
    async def scenario(fleet):
        await (script := fleet.script("run", tokens=20_000)).batch(3)
        return [len(repr(message)) for message in script.connection.up.sent if type(message) is not Save]

    assert max(play(scenario, Provider(), Limit(4))) < 2000


@pytest.mark.parametrize("is_cancellable", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_the_quota_holds_and_no_slot_leaks_while_links_stall_break_and_move(seed, is_cancellable):
    async def upset(script, hub):
        while True:
            await asyncio.sleep(dice.uniform(0.1, 4))
            fault = dice.choice(["stall", "stall and break", "break", "move"])
            if "stall" in fault:
                script.connection.hold(True)
                await asyncio.sleep(dice.uniform(0.1, 3))
            if fault == "stall":
                script.connection.hold(False)
                continue
            script.connection.release() if fault == "move" else script.connection.cut()
            await asyncio.sleep(dice.choice([0, 0.3, 2]))
            await script.move_to(hub)

    async def live(script, hub):
        faults = asyncio.create_task(later(0.5, lambda: upset(script, hub)))
        await dice.choice([script.batch, script.gamble, script.chain])(15)
        faults.cancel()
        script.connection.hold(False)
        return script.errors

    async def scenario(fleet):
        relay, [hub] = Relay(fleet), fleet.hubs
        errors = await asyncio.gather(*(live(relay.serve(fleet.script(f"run{n}")), hub) for n in range(4)))
        await asyncio.sleep(100)
        assert not any(hub.gates["model"].demand()[:-1]) and not hub.host("provider").users
        return errors

    dice, provider = random.Random(seed), Provider(seed, frees_slots=is_cancellable)
    assert play(scenario, provider, Limit(8, cancellable=is_cancellable)) == [[]] * 4
    assert provider.peak <= 8


def test_a_call_in_flight_keeps_its_first_gateways_slot_and_one_that_waits_asks_the_next():
    async def scenario(fleet):
        script, (old, new) = fleet.script("run"), fleet.hubs
        await script.session.open(fresh=True)
        both = asyncio.gather(script.ask("flying"), script.ask("waiting"))
        await asyncio.sleep(1)
        script.connection.release()
        await script.move_to(new)
        await asyncio.sleep(1)
        holders = [[key for _, key, _ in hub.gates["model"].holders()] for hub in (old, new)]
        await both
        return holders, busy(old), busy(new)

    provider = Provider(latency=(5, 5))
    assert play(scenario, provider, Limit(1), gateways=2) == ([["flying"], ["waiting"]], 0, 0)
    assert [arrival.key for arrival in provider.log] == ["flying", "waiting"]


def test_a_slot_on_a_lost_link_is_held_until_its_try_is_known_or_bound_to_be_over():
    class Uneven(Provider):
        def seconds(self, key):
            return 5 if key == "short" else 1000

    async def scenario(fleet):
        script, [hub], held = fleet.script("run"), fleet.hubs, []
        need(script, "short"), need(script, "long")
        await asyncio.sleep(1)
        script.connection.cut()
        await asyncio.sleep(20)
        held.append(busy(hub))
        await script.move_to(hub)
        await asyncio.sleep(300)
        held.append(busy(hub))
        script.connection.cut()
        await asyncio.sleep(200)
        return [*held, busy(hub)]

    assert play(scenario, Uneven(), Limit(4, cancellable=True)) == [2, 1, 0]


@pytest.mark.parametrize(("is_cancellable", "held"), [(True, 0), (False, 1)])
def test_a_dead_runners_slot_is_free_at_once_only_if_its_server_stops(is_cancellable, held):
    async def scenario(fleet):
        need(script := fleet.script("run"), "key")
        await asyncio.sleep(1)
        script.connection.cut(is_dead=True)
        await asyncio.sleep(1)
        return busy(fleet.hubs[0])

    assert play(scenario, Provider(latency=(20, 20)), Limit(4, cancellable=is_cancellable)) == held


@pytest.mark.parametrize("is_cancellable", [False, True])
@pytest.mark.parametrize("relay_dies", [False, True])
def test_a_relays_word_frees_a_dead_runners_slot_only_if_its_server_has_stopped(relay_dies, is_cancellable):
    async def scenario(fleet):
        script, [hub], held = (relay := Relay(fleet)).serve(fleet.script("run")), fleet.hubs, []
        script.session.receive(Need("key", CALL, script._request("key")._replace(body=b'{"stream": true}')))
        await asyncio.sleep(1)
        script.connection.cut(is_dead=True)
        [sending] = relay.tries.values()
        if relay_dies:
            sending.cancel()
        for seconds in 1, 10, 25:
            await asyncio.sleep(seconds)
            held.append(busy(hub))
        return held

    held = play(scenario, Provider(latency=(10, 10)), Limit(4, cancellable=is_cancellable))
    assert held == ([1, 0, 0] if not relay_dies else [0, 0, 0] if is_cancellable else [1, 1, 0])


@pytest.mark.parametrize(("pause", "hears_of_it"), [(5, True), (60, True), (60, False)])
def test_a_grant_that_a_paused_runner_reads_after_its_link_was_closed_sends_nothing(pause, hears_of_it):
    async def scenario(fleet):
        script = fleet.script("run")
        script.connection.down.is_held = True
        need(script, "key")
        await asyncio.sleep(pause)
        script.connection.up.is_cut = True
        script.connection.hold(False)
        await asyncio.sleep(0.01)
        if hears_of_it:
            script.connection.cut()
        await asyncio.sleep(10)

    play(scenario, provider := Provider(), Limit(1))
    assert not provider.log


def test_a_needed_call_does_not_wait_for_the_cancellable_guesses_of_a_silent_runner():
    async def scenario(fleet):
        await (silent := Relay(fleet).serve(fleet.script("silent"))).session.open(fresh=True)
        silent.guess(silent.keys(3))
        await asyncio.sleep(1)
        assert provider.live == 3
        silent.connection.hold(True)
        await (other := fleet.script("other")).session.open(fresh=True)
        for key in other.keys(3):
            need(other, key)
        await asyncio.sleep(0.5)
        return [arrival.key for arrival in provider.log[3:]]

    provider = Provider(latency=(50, 50))
    assert len(play(scenario, provider, Limit(4, cancellable=True))) == 3 and provider.peak <= 4


def test_the_script_sees_nothing_of_a_guess_that_is_hung_up_on_just_as_it_is_reached():
    class Streams(Provider):
        async def send(self, key, *_, **__):
            self.log.append(key)
            name, head = b"%d" % len(self.log), Head(200, "OK", (("Content-Type", "text/event-stream"),))
            yield Part(key, 0, b'data: {"try": %s}\n\n' % name, False, head)
            await asyncio.sleep(10)
            yield Part(key, 1, b"data: [DONE]\n\n", True)

    async def scenario(fleet):
        script, seen = Relay(fleet).serve(fleet.script("run")), []
        script.session._send = lambda said: type(said) is Arrived and seen.append(said.part.data)
        script.session.on_stream_cut = lambda: seen.append("cut")
        await script.session.open(fresh=True)
        script.guess(["key"])
        await asyncio.sleep(1)
        script.connection.hold(True)
        need(script, "key")
        await asyncio.sleep(1)
        await fleet.script("other").session.open(fresh=True)
        await asyncio.sleep(1)
        script.connection.hold(False)
        await asyncio.sleep(20)
        return seen

    assert play(scenario, Streams(), Limit(2, cancellable=True)) == [b'data: {"try": 2}\n\n', b"data: [DONE]\n\n"]


@pytest.mark.parametrize(("gap", "expected"), [(0.5, ["read_timeout"]), (1.5, [200])])
def test_a_timeout_is_no_result_if_its_runner_was_cut_off(gap, expected):
    class SlowOnce(Provider):
        async def send(self, key, *_, **__):
            self.log.append(key)
            await asyncio.sleep(4)
            failure = Failure("read_timeout", "") if len(self.log) == 1 else None
            yield Part(key, 0, b"", True, None if failure else Head(200, "OK", ()), failure)

    async def scenario(fleet):
        script, parts = fleet.script("run"), []
        script.session._send = lambda said: type(said) is Arrived and parts.append(said.part)
        need(script, "key")
        await asyncio.sleep(1.1)
        script.connection.hold(True)
        await asyncio.sleep(gap)
        script.connection.hold(False)
        await asyncio.sleep(10)
        return [part.failure.kind if part.failure else part.head.status for part in parts]

    assert play(scenario, SlowOnce()) == expected


@pytest.mark.parametrize("fault", ["none", "move", "break", "stall"])
def test_a_try_that_two_gateways_may_charge_is_charged_by_one_name(fault):
    async def scenario(fleet):
        tills = [till_for(script := fleet.script("run"))]
        need(script, "key")
        await asyncio.sleep(0.5)
        if fault == "stall":  # Its end is sent, and never arrives.
            await asyncio.sleep(1.4)
            script.connection.hold(True)
            await asyncio.sleep(0.5)
        if fault != "none":
            script.connection.release() if fault == "move" else script.connection.cut()
            await asyncio.sleep(5 * (fault == "break"))  # It ends while the script has no gateway.
            moving = asyncio.create_task(script.move_to(fleet.hubs[1]))
            await asyncio.sleep(0)
            tills.append(till_for(script))
            await moving
        await asyncio.sleep(60)
        assert not any(till.opened for till in tills)
        return [len(till.used) for till in tills], [row for till in tills for row in till.named]

    unnamed, named = play(scenario, Provider(latency=(2, 2)), Limit(4), gateways=2)
    assert unnamed == ([1] if fault == "none" else [0, 0])
    assert len({row["try"] for row in named}) == (fault != "none")
    assert [row["is_whole"] for row in named] == {"none": [], "move": [True, True]}.get(fault, [False, True])


def test_no_word_of_a_runners_gives_it_more_than_the_quota_or_money_back():
    async def scenario(fleet):
        script, [hub] = fleet.script("run"), fleet.hubs
        till, say = till_for(script, budget=1000), script.connection.up.send
        quote = Quote("m", -5, -(10**15), -7, -1, False)
        for number in range(-10, 0):
            say(Ask(number, "k", MODEL, "t", math.nan, credit=math.nan, weight=(-9, -9, True, -9), quote=quote))
            say(bookings.Promote(number)), say(bookings.Rank(number, math.inf)), say(bookings.GiveWay(number))
        await asyncio.sleep(1)
        granted = [it.number for it in script.connection.down.sent if type(it) is bookings.Grant]
        assert len(granted) == busy(hub) == 3
        for number in [*range(-10, 0), *range(-10, 0), 12345]:
            say(End(number, True, -1, 10**15, math.nan, bill=Bill(-(10**9), "m", (-1, -1, -1, -(10**9)), True, True)))
        say(bookings.PauseHost("provider", -5))
        await asyncio.sleep(1)
        assert busy(hub) == 0 and till.account.room(time.monotonic()) == 1000
        return await fleet.script("other").chain(3)

    assert play(scenario, Provider(), Limit(3)) < 5


@pytest.mark.parametrize("second", [Ask(1, "k", MODEL, "t", None), Ask(2, "k", MODEL, "t", None, adopts="b/boot/0/2")])
def test_a_runner_may_not_ask_twice_for_one_slot_or_name_anothers_try(second):
    async def scenario(fleet):
        far = fleet.script("run").connection.far
        far.hear(Ask(1, "k", MODEL, "t", None))
        with pytest.raises(ValueError, match="a runner has"):
            far.hear(second)

    play(scenario, Provider(), Limit(3))


@pytest.mark.parametrize(("stalled", "held"), [("relay", 30), ("gateway", 30), ("server", 68)])
def test_only_a_slow_server_makes_later_lost_calls_keep_their_slots_longer(stalled, held):
    async def scenario(fleet):
        script, [hub] = Relay(fleet).serve(fleet.script("run")), fleet.hubs
        script.session.receive(Need("slow", CALL, script._request("slow")._replace(body=b'{"stream": true}')))
        await asyncio.sleep(1)
        [flight] = script.session.flights
        flight.passage.was_away = lambda since: stalled == "relay"
        hub.may_send = lambda: stalled != "gateway"
        await asyncio.sleep(50)
        hub.may_send, began = lambda: True, time.monotonic()
        need(script, "lost")
        await asyncio.sleep(1)
        script.connection.cut(is_dead=True)
        while busy(hub):
            await asyncio.sleep(0.1)
        return time.monotonic() - began

    assert play(scenario, Provider(latency=(45, 45)), Limit(4)) == pytest.approx(held, abs=1)
