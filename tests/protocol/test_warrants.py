"""A gateway believes a runner only about the scripts that it was given."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lookahead.core import machine
from lookahead.core.config import Config
from lookahead.core.handover import Gone, Strays
from lookahead.core.membership import Identity, Ticketed
from lookahead.core.nodes import Beat, FilePiece, Hello, LateRows, Outcome
from lookahead.gateway.front.sizing import cores_for
from lookahead.gateway.front.warrants import Warrants
from lookahead.gateway.members.fleet import Fleet, Machine, Runner
from lookahead.gateway.runs.programs import Program
from lookahead.runner.roster import Tickets
from lookahead.store.record import Place

pytestmark = pytest.mark.quick


def gateway(secret="the secret"):
    return Warrants(Config("", secret, (), {}), Fleet(print), Mock(), None, None, None)


def runner(name="one", capacity=1000):
    channel = SimpleNamespace(heard=0, mark=b"mark")
    return Runner(channel, Hello(name, "", capacity), Machine(4))


def holding(*tickets):
    held = Tickets()
    for ticket in tickets:
        held.keep(ticket)
    return held


@pytest.mark.parametrize("news", [Gone("a", 3), LateRows("a", 3, 0, ()), Outcome("a", (), 3)])
def test_news_of_a_run_needs_its_ticket_at_any_gateway(news):
    assert gateway().believed(runner(), holding(gateway().ticket("one", "a", 3)).attach(news)) == news
    wrong = [gateway().ticket(*each) for each in (("two", "a", 3), ("one", "a", 5))]
    wrong += gateway().ticket("one", "b", 3)._replace(run="a"), gateway("another").ticket("one", "a", 3)
    for held in holding(), holding(*wrong):
        assert gateway().believed(runner(), held.attach(news)) is None


def test_a_runner_reports_only_its_own_strays_and_saves_only_its_own_runs_files():
    strays = holding(gateway().ticket("one", "a", 1)).attach(Strays((("a", 2, 1), ("b", 2, 1))))
    assert gateway().believed(runner(), strays) == Strays((("a", 2, 1),))
    (given := runner()).guests["a"] = None
    pieces = [FilePiece(run, 1, 0, b"") for run in "ab"]
    assert [gateway().believed(given, piece) for piece in pieces] == [pieces[0], None]


def greet(fleet, name, is_within_machine=True):
    Warrants(Config("", "the secret", (), {}), fleet, Mock(), None, None, lambda vetting: vetting.close())
    channel = Mock(mark=Identity(name, "token").mark, is_within_machine=is_within_machine)
    fleet._greet(channel, Hello(name, machine.identity(), 1, "boot", token="token"))
    return fleet.runners[-1]


def test_a_runner_that_gives_anothers_boot_is_not_offered_that_ones_scripts():
    first, _ = greet(fleet := Fleet(print), "first"), greet(fleet, "second")
    assert fleet.runner_at(Place("first", "boot", (), "", ())) is first


@pytest.mark.parametrize("is_within_machine", [True, False])
def test_a_joined_runner_is_on_the_gateways_machine_only_if_its_connection_agrees(is_within_machine):
    assert greet(Fleet(print), "one", is_within_machine).local == is_within_machine


TEAMS = Hello("one", "machine", 1, "boot", process=tuple(machine.Process.current()), token="token", team="a")


@pytest.mark.parametrize("change", [{"capacity": "all"}, {"cores": 0}, {"process": ("table", "pid", "")}])
def test_a_teams_runner_with_a_malformed_greeting_is_not_let_in(change):
    with pytest.raises(ValueError, match="malformed Hello"):
        (fleet := Fleet(print))._greet(Mock(), TEAMS._replace(**change))
    assert not fleet.runners


@pytest.mark.parametrize(
    "message", [Beat(0, cpu_capacity="all"), Beat(0, finishing=5), Ticketed(Strays((("a", "later", 1),)), ())]
)
def test_a_malformed_message_of_a_teams_runner_reaches_nothing_that_runs_share(message):
    (fleet := Fleet(errands := Mock()))._greet(Mock(), TEAMS)
    with pytest.raises(ValueError, match="malformed"):
        fleet._hear(fleet.runners[0], message)
    assert fleet.room(10) == 0 and fleet.runners[0].finishing == () and not errands.called


def test_the_cores_needed_follow_cpu_room_and_quota():
    busy, idle = [Program(cores=0.35)], [Program(cores=0.0, has_finished=True)]
    assert cores_for(10, 90, [runner()], busy, {}) == (4, 50)
    assert cores_for(10, 90, [runner()], busy, {"model": 20}) == (4, 10)
    assert cores_for(10, 90, [runner(capacity=10)], idle, {"model": 20}) == (4, 40)
