"""Teams divide a quota by their weights, wherever their runs are. All on a virtual clock."""

import asyncio
from collections import Counter

import pytest
from support.rated import Metered, SharingFleet
from support.virtual import run_virtually

from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Preempt, Quota

pytestmark = pytest.mark.quick

WEIGHTS = {"wide": 1, "heavy": 3, "small": 2, "idle": 50}


async def parts_of(limit, gateways, homes):
    """Return each team's part of the calls' time, or under a rate of their tokens, once the start is over."""
    fleet = SharingFleet(Metered(limit, latency=(1, 3), output=(100, 100)), limit, gateways, WEIGHTS)
    runs = []
    for team, count, prompt in ("wide", 90, 200), ("heavy", 40, 800), ("small", 30, 400):
        for number in range(count):
            at = homes[team][number % len(homes[team])] if homes else number % gateways
            agent = fleet.agent(f"{team} {number}", prompt=prompt, max_tokens=100, at=at)
            agent.session.counterpart.claims.owner = Owner("root", team, 1000 * (team == "wide"), team)
            runs.append(asyncio.create_task(agent.chain(200)))
    used = Counter()
    await asyncio.sleep(40 if limit.slots else 150)
    for hub in fleet.hubs:
        hub.on_span = lambda run, span: used.update(
            {run.split()[0]: span.ended - span.started if limit.slots else span.tokens}
        )
    await asyncio.sleep(60 if limit.slots else 240)
    for run in runs:
        run.cancel()
    await fleet.close()
    return {team: amount / used.total() for team, amount in used.items()}


@pytest.mark.parametrize("limit", [Limit(40), Limit(tokens=300_000)], ids=["slots", "tokens"])
@pytest.mark.parametrize(
    ("gateways", "homes"), [(1, None), (4, None), (3, {"wide": [0, 1], "heavy": [2], "small": [1, 1, 2]})]
)
def test_busy_teams_get_their_weights_whatever_their_priorities_and_numbers_of_runs(limit, gateways, homes):
    parts = run_virtually(parts_of(limit, gateways, homes))
    assert parts == pytest.approx({"wide": 1 / 6, "heavy": 3 / 6, "small": 2 / 6}, rel=0.1)


def test_a_priority_does_not_shield_a_teams_guesses_from_a_hang_up():
    quota = Quota(Limit(4, cancellable=True))
    quota.teams.weights = {"a": 1, "b": 1}
    for holder in "a1", "a2", "a3", "b1":
        quota.guess(holder, holder, 0, 1.0, owner=Owner(priority=9 * (holder[0] == "a"), team=holder[0]))
    quota.step(0)
    quota.join("new")
    assert [todo.holder[0] for todo in quota.step(1) if isinstance(todo, Preempt)] == ["a"]
