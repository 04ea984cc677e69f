"""Calls start behind values that the shadow guesses at, and a wrong guess changes no result."""

import pytest
from support.waves import check_waves

WRITE_ALL = """
from lookahead import tool
from wave_tools import ask_fixed as ask, post

@tool
def save(path, text):
    return post("/write", path, text, "FILES")

"""


def test_a_read_that_is_made_again_is_taken_to_give_the_same(scripts):
    source = "for n in range(6):\n    save(f'pages/{n}.md', ask(f'{n}: ' + read('guide.md')))\n"
    check_waves(scripts, WRITE_ALL + source, [6])


def test_unless_a_side_effect_has_named_it(scripts):
    source = "for n in range(4):\n    print(text := ask(read('notes.md')))\n    save('notes.md', text + str(n))\n"
    check_waves(scripts, WRITE_ALL + source, [])


def test_a_read_is_taken_to_give_what_was_written(scripts):
    source = "for n in range(5):\n    write(f'{n}.md', ask(f'draft {n}'))\n    print(ask(read(f'{n}.md')))\n"
    check_waves(scripts, source, [5, 5])


def test_a_read_that_gives_something_else_is_not_guessed_again(scripts):
    source = """
@tool
def shout(path, text):
    return post("/write", path, text.upper())

for n in range(5):
    shout(f"{n}.md", f"draft {n}")
    print(ask(read(f"{n}.md")))
"""
    check_waves(scripts, WRITE_ALL + source, [], wasted=5)


@pytest.mark.parametrize("numbers", ["range(count)", "range(1, count + 1)", "range(0, count * 2, 2)"])
def test_the_first_turns_of_a_loop_start_before_its_bound_has_arrived(scripts, numbers):
    source = f"count = ask('How many?', 3)\nprint([ask(f'part {{n}}') for n in {numbers}])\n"
    check_waves(scripts, source, [3], wasted=12)


def test_a_prompt_is_taken_to_quote_the_usual_label(scripts):
    source = """
def reply(text, tone):
    tone = ask(f"tone of {text}", tone)
    return ask(f"{tone} reply to {text}")

replies = [reply(n, "formal") for n in range(8)]
print(reply(replies, "casual"))
"""
    check_waves(scripts, source, [8, 8, 2], wasted=1)


def test_a_bound_that_is_lost_is_learnt_turn_by_turn(scripts):
    source = """
from collections import Counter
for n in range(8):
    note, votes = ask(f"note {n}"), Counter()
    while sum(votes.values()) < 3:
        votes[ask(f"vote on {note}", "a")] += 1
    print(votes)
"""
    check_waves(scripts, source, [8], wasted=8)
