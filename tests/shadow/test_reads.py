"""Reads that wait their turn after a write do not hold up the calls that are built on them."""

import pytest
from support.waves import check_waves

LOOPS = {
    "from one place": "for name in names:\n    print(ask(read(name)))",
    "from two places": "for name in names:\n    print(ask(read(name) + read(name + '.meta')))",
    "of a setting, again and again": "for name in names:\n    print(ask(read('style') + read(name)))",
    "between spells of work": (
        "for name in names:\n    text = read(name)\n    sum(range(3_000_000))\n    print(ask(text))"
    ),
}


@pytest.mark.parametrize("loop", LOOPS)
def test_calls_on_reads_after_a_write_overlap(scripts, loop):
    source = "names = [f'dir/{n}' for n in range(6)]\nwrite('', 'all')\n" + LOOPS[loop] + "\n"
    check_waves(scripts, source, [6])


SLOW_READ = """
import json, os, urllib.request
from lookahead import tool

@tool(prefetch=True, reads="dir", quota="files")
def slow_read(request):
    return urllib.request.urlopen(os.environ["WAVES"] + "/ask", json.dumps([request, None]).encode()).read()

write('', 'all')
"""


def test_a_loop_of_reads_after_a_write_takes_two_waves(scripts):
    check_waves(scripts, SLOW_READ + "print([slow_read(n) for n in range(6)])\n", [5, 5], wasted=4)


def test_model_calls_that_read_a_write_go_once_and_together(scripts):
    source = "print([slow_read({'model': 'm', 'messages': [n]}) for n in range(6)])\n"
    check_waves(scripts, SLOW_READ + source, [6])
