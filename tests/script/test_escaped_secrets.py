"""A step's summary hides a variable's value however a URL spells it."""

from urllib.parse import quote, quote_plus

import pytest

from lookahead.record.arguments import Describer

pytestmark = pytest.mark.quick


@pytest.mark.parametrize("escape", [str, quote, quote_plus])
def test_a_key_in_a_path_is_shown_by_its_name(monkeypatch, escape):
    monkeypatch.setenv("BOT", key := "123:AB+c/d=")
    assert Describer(False).crossing(None, f"GET /bot{escape(key)}/send")[1] == "GET /bot$BOT/send"
