"""Notes, events and facts have names, and are stored as they were before they had any."""

import msgpack
import pytest

from lookahead.record import events, facts, notes, older, trail
from lookahead.record.kinds import Kinds
from lookahead.record.past import Past

pytestmark = pytest.mark.quick

NOTES = """
0=ATTEMPT 1=SEEN 2=BEGUN 3=MADE 4=CLOSED 5=MARK 6=STEP 7=KEPT 8=CHUNK 9=WINDOW 10=DISK 11=SNAPSHOT 12=SCAFFOLD
13=MARKER 14=UNWINDING 15=UNDO 16=STOPPED 17=ROWS 18=ENDED 19=BACKUP 20=LEFT 21=PROCESS 22=FINISHED 23=RESUMED
24=TIME 25=DECIDED 26=FULL 27=OUTSIDE 28=READ 29=VOID 30=AFTER 31=ASIDE 32=DEALT 33=CHORE 34=REMOVED 35=TRUSTED
36=OTHERS 37=COPY 38=BACKED_UP 40=SHOWN 41=WITHDRAWN 42=QUIET 43=WAKES 44=STOPS_WITH 45=EDITED 46=HEARD 47=LINKED
48=GONE 49=NAMESPACE 50=APPENDED 60=KILLED 70=NEIGHBOURS
"""
EVENTS = """
0=OUTPUT 1=PRINTED 2=INPUT 3=EXIT 4=OVERFLOW 5=RESTART 6=STDIN 7=SESSION 8=CANCELS 9=REOPENED 10=CLOSED 11=TAKEN
12=TAKEN_AT_EXIT 13=BEGAN 14=SPAN 15=SHARED
"""


@pytest.mark.parametrize(("module", "tags"), [(notes, NOTES), (events, EVENTS)], ids=["notes", "events"])
def test_stored_tags_keep_their_meaning(module, tags):
    stored = {name: int(tag) for tag, name in (pair.split("=") for pair in tags.split())}
    assert {name: getattr(module, name) for name in stored} == stored


def test_a_tag_cannot_be_given_twice():
    (kinds := Kinds()).define(1)
    with pytest.raises(ValueError, match="tag 1"):
        kinds.define(1, "path")


def test_a_named_note_is_stored_as_its_tag_and_fields():
    note = notes.CLOSED(7, "log", 11, 12, 13, notes.SOLE, 5)
    assert (note.kind, note.path, note.time, note.checksums) == (notes.CLOSED, "log", 13, (notes.SOLE, 5))
    assert trail.encode(trail.Files([note])) == msgpack.packb([19, [[[4, 7, "log", 11, 12, 13, -3, 5]]]])


def test_a_note_may_lack_the_fields_that_came_later():
    assert [notes.read(stored).repeats for stored in [(1, (), 0, None), (1, (), 0, None, 3)]] == [0, 3]
    attempts = [notes.read((0, b"boot", "host", 1, None, *process)) for process in [(), (20, 30)]]
    assert list(map(older.is_in_format_2, attempts)) == [True, False]


def test_a_note_of_an_unused_kind_can_be_read():
    assert notes.read((39, "anything")).kind == 39


def test_a_fact_is_an_input_that_only_later_attempts_are_given():
    entries = [trail.Start(trail.VERSION, bytes(32), None, "/")]
    first = facts.Facts({}, entries.append)
    for worker in 1, 2:
        first.note(facts.TAKER.of(9), worker)
    assert first.last(facts.TAKER.of(9)) is None
    assert trail.encode(entries[1]) == msgpack.packb([5, [0, -1, "taker.9", 1]])
    second = facts.Facts(Past(map(trail.encode, entries)).root.inputs, entries.append)
    assert (second.first(facts.TAKER.of(9)), second.last(facts.TAKER.of(9))) == (1, 2)
    assert second.subjects(facts.TAKER) == ["9"]
