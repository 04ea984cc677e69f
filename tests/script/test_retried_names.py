"""A retry knows a new file's name for a sibling of the earlier run's, whichever id was drawn."""

import pytest

from lookahead.script.heir import _shape

pytestmark = pytest.mark.quick

EARLIER = "out/303e70ab-6121-45d7-bc29-ef351533f185.txt"


@pytest.mark.parametrize("drawn", ["7c1d02e9-fade-4e01-9a3b-5d7e0c1f2a44", "abcdefab-0b1c-4aaa-beef-ABCDEFABCDEF"])
def test_an_id_with_a_word_of_only_letters_is_like_any_other(drawn):
    assert _shape(f"out/{drawn}.txt") == _shape(EARLIER)


def test_names_that_are_no_ids_differ():
    assert len({_shape(path) for path in (EARLIER, "out/summary.txt", "out/index.txt", "out/1.txt")}) == 4
