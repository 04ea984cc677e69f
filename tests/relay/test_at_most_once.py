"""Whichever node is killed, paused or cut off, and whenever, a side effect leaves once at most.

And a run parks only if the relay that had its call has died, or stays away for over a minute.
"""

import asyncio
import random
from functools import partial

import pytest
from support.relay_world import CALLS, World
from support.virtual import run_virtually

pytestmark = pytest.mark.quick

BRIEF, LONG, TOO_LONG = 1.5, 12.0, 70.0
FAULTS = [("kill", BRIEF), ("reset", 0), *((kind, seconds) for kind in ("pause", "cut") for seconds in (BRIEF, LONG))]


def strike(world, kind, role, seconds):
    """Hit the node of this role that the script is using. To `part` a relay is to cut it from that runner alone."""
    runner = world.runner.name
    links = world.parts[runner].links._links.values()
    relay = next((link.address.name for link in links if link.scripts), "relay1")
    name = {"runner": runner, "relay": relay, "gateway": "gateway"}[role]
    if kind == "part":
        world.cut(name, seconds, runner)
    else:
        getattr(world, kind)(name, seconds)


def play(seed, faults):
    """Return the world once the run has ended and all is calm. `faults` has a kind, role and length by point."""

    async def scenario():
        world = World(seed)
        world.faults = {point: partial(strike, kind=k, role=r, seconds=s) for point, (k, r, s) in faults.items()}
        await world.begin()
        watching = asyncio.create_task(world.watch())
        for _ in range(1000):
            await asyncio.sleep(0.5)
            is_calm = not world.cuts and all(node.backlog is None for node in world.nodes.values())
            if is_calm and world.store.state != "running":
                world.faults.clear()
                await asyncio.sleep(6)
                if world.store.state != "running":
                    break
        watching.cancel()
        world.kept = [trip.key for name in ("relay1", "relay2") for trip in world.parts[name].depot._trips.values()]
        world.problems = list(world.errors)
        world.end()
        return world

    world = run_virtually(scenario())
    record, where = world.store.record(), f"seed {seed}, {faults}"
    assert not world.problems, where
    assert world.store.state != "running", where
    for key in CALLS:
        assert len({part.data for part in record.parts.get(key, ())}) <= 1, f"{key} mixes two answers: {where}"
        if key.startswith("effect"):
            assert world.served[key] <= 1, f"{key} was repeated: {where}"
            assert bool(record.whole(key)) <= world.served[key] <= (key in record.intents), f"{key}: {where}"
    assert world.store.state == "parked" or all(map(record.whole, CALLS)), where
    assert not [key for key in world.kept if key.startswith("effect")], f"a relay keeps them for good: {where}"
    return world


def points(seed):
    return range(1, play(seed, {}).points + 1)


@pytest.mark.parametrize(("kind", "seconds"), FAULTS)
@pytest.mark.parametrize("role", ["runner", "gateway"])
def test_no_fault_of_a_runner_or_a_gateway_parks_the_run(role, kind, seconds):
    for point in points(0):
        assert play(0, {point: (kind, role, seconds)}).store.state == "finished", point


@pytest.mark.parametrize(("kind", "seconds"), [*FAULTS[1:], ("part", LONG), ("part", TOO_LONG)])
def test_a_relay_that_lives_on_costs_neither_a_park_nor_a_restart(kind, seconds):
    for point in points(0):
        world = play(0, {point: (kind, "relay", seconds)})
        assert (world.store.state, world.store.born) == ("finished", 1), point


def test_a_dead_relay_parks_the_run_only_at_a_call_that_it_had_been_told_to_send():
    worlds = [play(0, {point: ("kill", "relay", BRIEF)}) for point in points(0)]
    parked = [world for world in worlds if world.store.state == "parked"]
    assert 0 < len(parked) < len(worlds) / 2
    for world in parked:
        record = world.store.record()
        assert world.goes == len(record.intents)


@pytest.mark.parametrize("kind", ["pause", "cut"])
def test_a_side_effect_is_found_when_its_relay_returns_after_the_run_has_parked(kind):
    for point in points(0)[::2]:
        world = play(0, {point: (kind, "relay", TOO_LONG)})
        assert world.doubts(world.store.record()) in ([], ["stream.1"]), point


@pytest.mark.parametrize("seeds", range(0, 240, 60))
def test_several_faults_at_once(seeds):
    for seed in range(seeds, seeds + 60):
        rng, faults, point = random.Random(seed), {}, 0
        for _ in range(rng.randint(2, 4)):
            (kind, seconds), role = rng.choice(FAULTS), rng.choice(["runner", "relay", "gateway"])
            faults[point := point + rng.choice([1, 2, 5, rng.randint(1, 50)])] = kind, role, seconds
        if ("kill", "relay", BRIEF) not in faults.values():
            assert play(seed, faults).store.state == "finished", f"seed {seed}, {faults}"
        else:
            play(seed, faults)
