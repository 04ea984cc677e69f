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
