"""One heap stands for many worlds: each must see what it would have seen had it run alone."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lookahead.core.identity import Ledger
from lookahead.core.marks import Tool
from lookahead.shadow import heap, members, undo
from lookahead.shadow.chance import partition, sample
from lookahead.shadow.processes.protocol import Facts, Step
from lookahead.shadow.state import S
from lookahead.shadow.tools import resources
from lookahead.shadow.values import ALL, MAX_CASES, WORLDS, Blocked, Split, Unknown, choice
from lookahead.shadow.worlds import Survey, apply, settle

pytestmark = pytest.mark.quick

KINDS = 4
"""The worlds fall into this many kinds, by their number."""
OF_KIND = [sum(1 << world for world in range(kind, WORLDS, KINDS)) for kind in range(KINDS)]
seeded = settings(derandomize=True, deadline=None, max_examples=150)
some_kinds = st.sets(st.integers(0, KINDS - 1), min_size=1)
keys, numbers = st.sampled_from("abc"), st.integers(0, 3)
steps = st.lists(st.tuples(some_kinds, st.sampled_from(["append", "store", "attribute", "add"]), keys, numbers))


class Record:
    a = b = c = 0


def begin():
    S.undo.clear()
    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 100, (), 0))


def mask_of(kinds):
    return sum(OF_KIND[kind] for kind in kinds)


def seen_by(kind, read):
    S.guard = OF_KIND[kind]
    value = read()
    Survey(value)
    return settle(value)


def run_together(program):
    items, table, record, found = [9], {"a": 9}, Record(), {9}
    for kinds, operation, key, number in program:
        S.guard = mask_of(kinds)
        if operation == "append":
            undo.before_change(items)
            items.append(heap.item_for(ALL, number))
        elif operation == "store":
            heap.set_item(table, key, number)
        elif operation == "attribute":
            heap.set_attribute(record, key, apply(int.__add__, heap.get_attribute(record, key), number))
        else:
            heap.add_member(found, number)
    return items, table, record, found


def run_alone(kind, program):
    items, table, record, found = [9], {"a": 9}, Record(), {9}
    for _, operation, key, number in (step for step in program if kind in step[0]):
        if operation == "append":
            items.append(number)
        elif operation == "store":
            table[key] = number
        elif operation == "attribute":
            setattr(record, key, getattr(record, key) + number)
        else:
            found.add(number)
    return items, table, record, found


def observe(kind, items, table, record, found):
    return (
        seen_by(kind, lambda: items),
        seen_by(kind, lambda: members.length(items)),
        seen_by(kind, lambda: table),
        [seen_by(kind, lambda key=key: members.contains(table, key)) for key in "abc"],
        [seen_by(kind, lambda key=key: heap.get_attribute(record, key)) for key in "abc"],
        [seen_by(kind, lambda number=number: members.contains(heap.view(found), number)) for number in range(10)],
    )


@seeded
@given(steps)
def test_each_world_sees_only_its_own_changes(program):
    begin()
    shared = run_together(program)
    for kind in range(KINDS):
        items, table, record, found = run_alone(kind, program)
        attributes = [getattr(record, key) for key in "abc"]
        expected = (
            items,
            len(items),
            table,
            [key in table for key in "abc"],
            attributes,
            [n in found for n in range(10)],
        )
        assert observe(kind, *shared) == expected


@seeded
@given(steps)
def test_a_pass_is_undone(program):
    begin()
    items, table, record, found = run_together(program)
    undo.roll_back()
    assert (items, table, vars(record), found, S.is_last) == ([9], {"a": 9}, {}, {9}, False)


@seeded
@given(st.lists(st.one_of(st.integers(0, 99), st.floats(0, 1), st.text(max_size=1)), min_size=1, max_size=64))
def test_a_choice_gives_each_world_its_value_or_none(values):
    begin()
    cases = list(zip(partition(len(values), "test"), values, strict=True))
    merged = choice([case for case in cases if case[0]], 2)
    outcomes = merged.cases if type(merged) is Split else [(ALL, merged)]
    assert len(outcomes) <= MAX_CASES
    assert sum(mask for mask, _ in outcomes) == ALL
    for mask, value in cases:
        assert all(type(one) is Unknown or one == value for worlds, one in outcomes if worlds & mask)


@pytest.mark.parametrize("share", [0, 0.1, 0.5, 0.85, 1])
def test_every_pass_samples_the_same_share_of_the_worlds(share):
    begin()
    first = sample(share, "here")
    begin()
    assert sample(share, "here") == first
    assert first.bit_count() / WORLDS == pytest.approx(share, abs=0.06)


@pytest.mark.parametrize("use", [str, len, bool, iter, hash, float, lambda x: x + 1, lambda x: x > 1, lambda x: x.a])
def test_library_code_cannot_use_an_unknown(use):
    with pytest.raises(Blocked) as blocked:
        use(Unknown(6))
    assert blocked.value.deps == 6


def test_a_write_of_unknown_text_is_still_known_by_its_path():
    begin()
    write = Tool(print, False, None, None, lambda path, text: f"files/{path}")
    assert resources(write, ("a", Unknown(2)), {}) == ("files/a",)
    assert resources(write, (Unknown(2), "text"), {}) is None
