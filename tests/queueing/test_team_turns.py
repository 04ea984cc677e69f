"""How the queue deals the runners' places to teams."""

import random
from collections import Counter

import pytest

from lookahead.gateway.runs.admission import Crowd, Room
from lookahead.gateway.runs.places import Places
from lookahead.store.turns import Line, Turns, place

pytestmark = pytest.mark.quick


def line(team, queued, running=0, priority=0, returning=0, submitter="root"):
    return Line(priority, submitter, f"team:{team}/script.py", queued, returning, running, 0.0, team)


def deal(lines, capacity, weights, turns=None):
    free, dealt = capacity - sum(each.running for each in lines), Counter()
    places = Places(lines, weights, free, 1)
    for each, count in (turns or Turns()).deal(lines, free, places.take, weights, places.take).items():
        dealt[each.team] += count
    return dealt


def test_neither_priorities_nor_many_submitters_win_a_team_more_than_its_weight():
    greedy = [line("greedy", 1000, priority=1000 + number % 2, submitter=str(number)) for number in range(20)]
    dealt = Turns().deal([*greedy, modest := line("modest", 1000)], 40, weights={"modest": 3})
    assert dealt.pop(modest) == 30 and {each.priority for each in dealt} == {1001}


@pytest.mark.parametrize("returning", [0, 100_000])
def test_a_team_alone_gets_nine_tenths_of_the_places_and_forty_others_can_still_start_a_run(returning):
    going = deal([line("big", 100_000, returning=returning)], 1000, {})["big"]
    assert 900 <= going < 920
    others = [line(f"small{number}", 1) for number in range(40)]
    assert deal([line("big", 99_000, going), *others], 1000, {}) == {each.team: 1 for each in others}


@pytest.mark.parametrize("free", [0, 1])
def test_a_team_gets_all_of_its_own_runners_places_and_no_other_team_gets_any(free):
    lines = [line("big", 1000, 100), new := line("new", 10), owner := line("owner", 10, 200)]
    places = Places(lines, {}, free, 3, {"owner": 4, "idle": 50})
    assert Turns().deal(lines, 54 + free, places.take) == Counter({owner: 4, new: free})


def test_a_single_place_is_used():
    assert deal([line("a", 5), line("b", 5)], 1, {}).total() == 1


def test_busy_teams_settle_at_their_weights_as_runs_end():
    weights, going, turns, dice = {"a": 1, "b": 2, "c": 5}, Counter(a=360), Turns(), random.Random(0)
    for _ in range(200):
        going -= Counter(dice.sample([*going.elements()], 10))
        going += deal([line(team, 1000, going[team]) for team in weights], 400, weights, turns)
    assert going == pytest.approx({team: 364 * weight / 8 for team, weight in weights.items()}, rel=0.05)


def test_a_full_quota_admits_a_team_up_to_its_weight_though_anothers_priority_is_higher():
    lines = [line("big", 1000, 110, priority=9), line("new", 1000)]
    crowd, admitted = Crowd(Room(0, 100), lines, {"new": 3}), 0
    while crowd.admits(lines[1]):
        crowd.add(lines[1])
        admitted += 1
    assert admitted == 75 and not crowd.admits(lines[0])


def test_a_runs_place_tells_nothing_of_other_teams():
    assert place([line("big", 1000, priority=9), own := line("own", 3)], own[:3], 2) == 3
