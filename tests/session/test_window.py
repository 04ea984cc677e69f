"""The allowance for guesses is a window on the program: near calls first, wider with hits, and never past its limit."""

import asyncio

import pytest
from support.providers import CALL, Fleet, Provider
from support.virtual import run_virtually

from lookahead.calls.history import LocalHistory
from lookahead.calls.tariff import Order
from lookahead.calls.waste import Cost, Waste
from lookahead.core.learning import Known, Lesson
from lookahead.core.messages import Guess, Plan
from lookahead.dialects.size import Size
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick


async def loop_of_chains(script, items, steps, dies_after=None, odds=1.0):
    """Run a loop whose items each take some steps in turn. The shadow finds a step once the one before has ended."""
    keys, told = script.keys(items * steps), set()

    async def shadow():
        while True:
            await asyncio.sleep(0.01)
            known = [(at, key) for at, key in enumerate(keys) if not at % steps or keys[at - 1] in script._kept]
            new = tuple(Guess(key, CALL, script._request(key), odds, at + 1.0) for at, key in known if key not in told)
            told.update(guess.key for guess in new)
            script.session.receive(Plan(new, {}, ()))

    await script.session.open(fresh=True)
    looking = asyncio.create_task(shadow())
    for key in keys[:dies_after]:
        told.add(key)
        await script.ask(key)
    await asyncio.sleep(0 if dies_after is None else 10)  # Time for every guess that the limits allow.
    looking.cancel()
    return script.end(dies_after is not None)


def play(*runs, tokens=20):
    """Run the same code once for each set of arguments. Returns each run's seconds, and the calls that it sent."""

    async def whole():
        fleet, figures = Fleet(provider := Provider(latency=(5, 5)), limit=Limit(400)), []
        for number, arguments in enumerate(runs):
            before, script = len(provider.log), fleet.script(f"run{number}", tokens, Owner(program="code"))
            figures.append((await loop_of_chains(script, *arguments), len(provider.log) - before))
            await script.session.ended
        await fleet.close()
        return figures

    return run_virtually(whole())


@pytest.mark.parametrize(("items", "steps", "tokens", "rounds"), [(100, 2, 20, 7), (60, 3, 20, 10), (30, 3, 5000, 12)])
def test_far_items_leave_room_for_the_next_steps_of_near_ones(items, steps, tokens, rounds):
    [(seconds, sent)] = play((items, steps), tokens=tokens)
    assert sent == items * steps and seconds < 5 * (rounds + 0.5)


def test_the_window_grows_with_hits():
    [(seconds, sent)] = play((190, 1))
    assert sent == 190 and seconds < 5 * 2.5


@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize(("used", "most"), [(1, 48), (6, 48), (17, 48), (41, 120)])
def test_a_script_that_dies_wastes_no_more_than_the_limit(steps, used, most):
    [(_, sent)] = play((300, steps, used))
    assert 0.8 * most < sent - used <= most


def test_hits_do_not_widen_the_window_for_doubtful_guesses():
    [(_, sent)] = play((300, 1, 41, 0.9))
    assert 40 < sent - 41 <= 48


def test_code_starts_as_wide_as_its_last_run_only_if_that_ended_well():
    _, (proven, _), (_, wide), (_, narrow) = play((60, 3), (60, 3), (300, 1, 1), (300, 1, 1))
    assert proven < 5 * 3.5
    assert 170 < wide - 1 <= 180 and 40 < narrow - 1 <= 48


def test_a_guess_that_was_placed_too_far_starts_once_it_is_moved():
    async def whole():
        fleet = Fleet(provider := Provider(latency=(5, 5)))
        script = fleet.script("run")
        await script.session.open(fresh=True)
        guesses = tuple(Guess(key, CALL, script._request(key), 1.0, at) for key, at in [("near", 2.0), ("far", 200.0)])
        sent = []
        for plan in Plan(guesses, {}, ()), Plan((), {}, (), (("far", 20.0),)):
            script.session.receive(plan)
            await asyncio.sleep(1)
            sent.append([arrival.key for arrival in provider.log])
        await fleet.close()
        return sent

    assert run_virtually(whole()) == [["near"], ["near", "far"]]


@pytest.mark.parametrize(("lost", "seconds", "allows"), [(10, 0.07, True), (48, 0.07, False), (48, 0.001, False)])
def test_quick_calls_count_by_their_number(lost, seconds, allows):
    waste = Waste(None)
    waste.finished("needed", Cost(0.001), needed=True)
    for _ in range(lost):
        waste.lost(Cost(seconds))
    assert waste.allows(1.0, None) is allows


def test_history_is_kept_in_its_folder(tmp_path):
    LocalHistory(tmp_path).teach("code", Lesson(True, 0, {"model": 200}))
    assert LocalHistory(tmp_path).known("code") == Known(1, 0, {"model": 200})
    assert LocalHistory(tmp_path).known("other code") == Known()


def test_waste_is_judged_by_what_the_code_usually_consumes_and_the_largest_bill_stays():
    order, allowed = Order("line", Size(40_000, 0, 0)), []
    for wasted in 90_000, 800_000, 840_000:
        for waste in (cold := Waste(None), Waste(None, proven_tokens=1_000_000)):
            waste.lost(Cost(tokens=wasted))
            allowed.append(waste.allows(1.0, order))
        assert cold.was_reached
    assert allowed == [False, True, False, True, False, False]
    waste = Waste(None, proven_tokens=1_000_000)
    waste.lost(Cost(tokens=800_000))
    while waste.allows(1.0, order):
        waste.opened(len(allowed), order)
        allowed.append(True)
    assert 800_000 + 10_000 * (len(allowed) - 6) == 1_080_000


def test_proven_code_may_have_more_doubtful_guesses_out_but_not_all_of_its_room():
    _, (_, sent) = play((60, 3), (300, 1, 1, 0.9))
    assert 140 < sent - 1 <= 153


def test_a_long_fan_comes_to_have_a_thousand_guesses_in_flight():
    waste, most = Waste(None), []
    for waste.hits in 0, 200, 5000:
        while not waste.is_full():
            waste.opened(len(most), None)
            most.append(waste.hits)
    assert [sum(hits <= until for hits in most) for until in (0, 200, 5000)] == [256, 600, 1024]
