"""Every order in which events can come to one call's state machine, with the test as its driver, server and store."""

import copy

import pytest

from lookahead.calls import states as s
from lookahead.calls.machine import TRANSITIONS, Machine
from lookahead.calls.states import Do, End, On, State
from lookahead.core.messages import Failure, Kept, Part

pytestmark = pytest.mark.quick

FAILURE = Failure("read_timeout", "timed out")


class World:
    def __init__(self, is_effect, is_doubted):
        self.is_effect, self.may_be_doubted = is_effect, is_doubted
        self.machine = Machine("key")
        self.stage = None  # Of its try: "queued", "admitted", "connecting", "flying" or "landed".
        self.owed = None  # The command that has to be answered next.
        self.is_waiting = self.is_proposed = self.is_forgotten = self.is_closing = self.is_in_doubt = False
        self.is_deferred = self.has_left = False
        self.intent = None  # "saving" or "saved".
        self.writes = ()  # The count of parts after each write that is under way.
        self.written = self.saved = self.readable = 0

    def name(self):
        return repr((vars(self.machine), {name: it for name, it in vars(self).items() if name != "machine"}))

    def events(self):
        machine = self.machine
        if self.owed:
            return self.answers()
        events = [s.Saved(self.writes[0], False, False)] if self.writes else []
        events += [s.IntentSaved(has_slot) for has_slot in self.slots()] if self.intent == "saving" else []
        events += [On.READY] * self.is_waiting + [On.ACTED] * self.is_deferred + [On.HUNG_UP] * self.is_closing
        if not (self.is_forgotten or machine.is_detached):
            events += self.from_session()
        return events + self.from_try()

    def slots(self):
        return {None: [None], "admitted": [True, False]}.get(self.stage, [False])

    def answers(self):
        if self.owed is Do.CLEAR:
            return [On.CLEARED, s.HeldOff(1.0)]
        return (
            [s.Admitted(True), s.Admitted(False), s.HeldOff(1.0)]
            if self.owed is Do.ADMIT
            else [On.TRUSTED, s.Failed(1.0)]
        )

    def from_session(self):
        machine, is_flying = self.machine, self.stage in ("connecting", "flying", "landed")
        if machine.state is State.NEW:
            return [s.Reached(self.is_effect, False, False), *[On.READY] * (not self.is_effect)]
        events = [s.Detached(is_flying, self.is_in_doubt), *[On.CHOSEN] * self.is_proposed]
        if not machine.is_needed:
            events += [s.Reached(False, is_flying, self.is_in_doubt), *[On.GIVEN_UP] * (not machine.is_done)]
        elif not self.is_closing:
            events.append(s.Left(False, False))
        return events

    def from_try(self):
        machine, count = self.machine, len(self.machine.parts)
        if self.stage == "queued":
            return [s.Admitted(True), s.Admitted(False), s.HeldOff(1.0), On.READY]
        if self.stage == "connecting":
            return [On.CONNECTED, s.Undelivered(False), s.Broken(Part("key", 0, b"", True, None, FAILURE))]
        if self.stage != "flying":
            return []
        events = [s.Answered([Part("key", count, b"x", True)], self.may_be_doubted and not count), s.Undelivered(True)]
        if machine.is_needed:
            events.append(s.Broken(Part("key", count, b"", True, None, FAILURE)))
            events += [s.Answered([Part("key", count, b"x", False)], may_defer=it) for it in (True, False) if count < 2]
        if not self.is_effect:
            events += [On.CALLED_OFF, *[s.Failed(None), s.Failed(1.0)] * (not count)]
        elif not count:
            events.append(s.Blamed("guesses"))
        return events + [On.PUT_OFF] * (not machine.is_needed)

    def take(self, event):
        self.owed = None
        match event:
            case s.Saved(count):
                self.saved, self.writes = count, self.writes[1:]
            case s.IntentSaved():
                self.intent = "saved"
            case s.Admitted():
                self.stage = "admitted"
            case s.Answered(parts, is_in_doubt):
                self.stage, self.is_in_doubt = "landed" if parts[-1].last else "flying", is_in_doubt
            case On.CONNECTED:
                self.leave()
            case s.Failed() | On.TRUSTED:
                self.is_in_doubt = False
        self.is_proposed &= event is not On.CHOSEN and type(event) not in (s.Reached, s.Detached)
        self.is_closing &= event is not On.HUNG_UP
        self.is_deferred &= event is not On.ACTED
        for command in self.machine.handle(event, 0.0):
            assert not self.owed, "a command that is answered at once comes last"
            self.carry_out(command, event)
        assert self.readable <= self.written or self.is_deferred, "the script has read what no act would save"

    def leave(self):
        assert not self.is_effect or (self.intent == "saved" and not self.has_left)
        self.stage, self.has_left = "flying", True

    def carry_out(self, command, event):
        match command:
            case s.Complain(what):
                pytest.fail(what)
            case Do.CLEAR | Do.ADMIT | Do.VET:
                self.owed = command
            case Do.PROPOSE:
                self.is_proposed = True
            case Do.START_TRY:
                assert self.stage is None
                self.stage = "queued"
            case s.StopTry():
                self.stage, self.is_waiting = None, False
            case s.Wait():
                self.is_waiting = True
            case Do.SAVE_INTENT:
                self.intent = "saving"
            case Do.TAKE_BACK_INTENT:
                assert not self.has_left
                self.intent = None
            case Do.SEND if self.is_effect and event.has_relay:
                self.stage = "connecting"
            case Do.SEND:
                self.leave()
            case Do.DEFER:
                self.is_deferred = True
            case s.Write(parts):
                assert not self.is_in_doubt and parts[0].number == self.written
                self.written, self.is_deferred = parts[-1].number + 1, False
                self.writes += (self.written,)
            case Kept(_, number) if command.is_deferred:
                assert not (self.is_effect or self.machine.is_done)
                self.readable = number + 1
            case Kept(_, number):
                assert number < self.saved
            case End.CLOSE_SOON:
                self.is_closing = True
            case End() | s.ParkAt():
                self.is_forgotten, self.is_proposed = True, False


def explore(first):
    """Yield each state that can be reached, with the events that it can get."""
    seen, worlds = set(), [first]
    while worlds:
        world = worlds.pop()
        yield world, (events := world.events())
        for event in events:
            (following := copy.copy(world)).machine = copy.copy(world.machine)
            following.machine.parts = list(world.machine.parts)
            following.take(event)
            if (name := following.name()) not in seen:
                seen.add(name)
                worlds.append(following)


@pytest.mark.parametrize(("is_effect", "is_doubted"), [(False, False), (False, True), (True, False)])
def test_no_order_of_events_sends_a_side_effect_twice_shows_an_unsaved_part_or_strands_a_call(is_effect, is_doubted):
    states = set()
    for world, events in explore(World(is_effect, is_doubted)):
        states.add(state := world.machine.state)
        if world.machine.is_needed and state not in (State.RETIRED, State.DROPPED) and not world.machine.is_detached:
            assert [event for event in events if type(event) not in (s.Detached, s.Left)], world.name()
    assert states == set(State) - (s.GUESSES if is_effect else set())


def test_an_event_that_the_table_does_not_allow_changes_nothing():
    machine = Machine("key")
    assert (State.NEW, On.CONNECTED) not in TRANSITIONS
    assert machine.handle(On.CONNECTED, 0.0) == [s.Complain("got CONNECTED while NEW")] and machine.state is State.NEW
