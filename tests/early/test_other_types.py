"""A script may give a subclass of a number wherever Python takes one."""

import pytest


@pytest.mark.parametrize(
    "use",
    [
        "time.sleep(numpy.float64(0.01))",
        "urllib.request.urlopen(URL + '/act', timeout=numpy.float64(200))",
    ],
)
def test_numpys_numbers_are_taken(world, use):
    world.same(f"import numpy\nlook('/a')\n{use}\nprint(look('/b'))", held=False)
