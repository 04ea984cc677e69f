"""No call escapes a declared limit, since quotas that could cover the same call are refused."""

import pytest

from lookahead.calls.scopes import Selectors
from lookahead.core.errors import UsageError
from lookahead.core.quotas import check_apart, check_cancellable, selector_of
from lookahead.script.options import settings_for

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    "names",
    [
        ("model", "model[x]"),
        ("model", "model[other]"),
        ("model[gpt-*]", "model[gpt-5]"),
        ("model[gpt-*]", "model[*-mini]"),
        ("model[gpt-[45]]", "model[gpt-?]"),
        ("model[gpt-5]", "model[key:a1b2]"),
        ("model[key:b2]", "model[key:a1b2]"),
        ("model[x,key:a1b2]", "model[key:a1b2, x]"),
    ],
)
def test_quotas_that_could_cover_one_call_are_refused(names, tmp_path):
    with pytest.raises(UsageError, match="cover the same calls"):
        settings_for(str(tmp_path / "script.py"), quota=[f"{names[0]}=16", f"{names[1]}=600rpm"])


@pytest.mark.parametrize(
    "names",
    [
        ("model[other]", "model[gpt-5]", "model[gpt-5-mini]", "model[claude-*]", "search"),
        ("model[*-mini]", "model[*-nano]"),
        ("model[x,key:a1b2]", "model[x,key:c3d4]", "model[key:0000]"),
    ],
)
def test_quotas_that_are_apart_are_taken_and_are_cancellable_by_their_base(names):
    check_apart(names)
    check_cancellable(["model"], names)


@pytest.mark.parametrize("name", ["model[key:sk-whole-secret", "model[x] y", "model [x]", "model[other,key:a1b2]"])
def test_a_name_that_would_cover_no_call_is_refused(name):
    with pytest.raises(UsageError) as raised:
        selector_of(name)
    assert "secret" not in str(raised.value)


def test_a_tool_that_sends_no_request_counts_among_the_other_calls():
    assert Selectors(["model[*]", "model[other]"]).choose("model", None, "") == "model[other]"
