"""One slow result holds up only the calls that need it, whatever the script collects its results in."""

from collections import Counter
from pathlib import Path

import pytest
from support.waves import PATIENCE, Waves, check_server

STAGES = """
def first(i, reply="x{0} y{0}"):
    return ask(f"{['now', 'slow', 'next', 'next'][i]} {i}", reply.format(i))
def then(text):
    return ask(f"{'late' if '1' in text else 'then'} {text}")
"""


class Straggler(Waves):
    """`next` is answered once a `then` has come, and `slow` once all of the plain run's have."""

    def __init__(self, plain):
        super().__init__()
        self._due = Counter(prompt for prompt in plain if prompt.startswith("then"))
        assert self._due

    def ask(self, prompt, reply):
        answer = super().ask(prompt, reply)
        most_left = {"slow": 0, "next": self._due.total() - 1}.get(prompt.split()[0], self._due.total())
        with self._changed:
            if not self._changed.wait_for(lambda: self.stalled or self._left().total() <= most_left, PATIENCE):
                self.stalled = f"{prompt} held up {list(self._left())}"
                self._changed.notify_all()
        return answer

    def _left(self):
        return self._due - Counter(self.asked)


def table():
    for entry in Path(__file__).with_name("stragglers").joinpath("scripts.txt").read_text().split("\n## ")[1:]:
        heading, source = entry.split("\n", 1)
        name, *wasted = heading.split()
        yield pytest.param(source, sum(map(int, wasted)), id=name)


@pytest.mark.parametrize(("source", "wasted"), list(table()))
def test_straggler(scripts, source, wasted):
    check_server(scripts, STAGES + source + "\n", Straggler, wasted=wasted)


class SlowOneFirst(Straggler):
    """`now` waits until `slow` is under way."""

    def ask(self, prompt, reply):
        with self._changed:
            self._changed.wait_for(lambda: self.asked or not prompt.startswith("now"), PATIENCE)
        return super().ask(prompt, reply)


def test_a_write_that_comes_to_light_cancels_no_call_on_a_later_read(scripts):
    source = """
from wave_tools import ask_fixed as ask
class Inbox:
    def file(self):
        ask(f"then {write('', 'filed')} {read('receipt')}")
    def skip(self):
        pass
for speed, action in ("now", "file"), ("slow", "skip"):
    getattr(Inbox(), ask(f"{speed} {read(speed)}", action))()
"""
    check_server(scripts, source, SlowOneFirst)
