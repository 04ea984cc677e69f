"""One slow call does not hold up the calls that lie behind a sort, a filter or a query over all the results."""

import json
import threading

import pytest
from support.waves import PATIENCE, TOOLS, Waves

from lookahead.core.messages import Part
from lookahead.shadow import stand_ins
from lookahead.shadow.processes.protocol import Facts
from lookahead.shadow.state import S

SCORES = "scores = {name: int(ask(name, '0' if name == 'slow' else '1')) for name in ['slow', *'abcdefgh']}\n"
BARRIERS = {
    "sqlite": """
import sqlite3
db = sqlite3.connect(":memory:")
db.execute("create table item (name, score)")
db.executemany("insert into item values (?, ?)", scores.items())
for (name,) in db.execute("select name from item where score > 0 and name > 'f' and name < 'i'").fetchall():
    print(ask(f"then {name}"))
""",
    "pandas": """
import pandas
table = pandas.DataFrame({"name": list(scores), "score": list(scores.values())})
for name in table[table.score > 0].tail(2).name:
    print(ask(f"then {name}"))
""",
    "json": """
import json
for name, score in list(json.loads(json.dumps(scores)).items())[-2:]:
    print(ask(f"then {name}"))
""",
    "label": """
print(ask("then g"), ask("then " + "hgh"[2 * scores["slow"]]))
""",
}


class Straggler(Waves):
    """`slow` is answered only once all of `awaited` have been asked."""

    def __init__(self, awaited):
        super().__init__([9])
        self.awaited, self.all_asked = set(awaited), threading.Event()

    def ask(self, prompt, reply):
        answer = super().ask(prompt, reply)
        if self.awaited.issubset(self.asked):
            self.all_asked.set()
        if prompt == "slow" and not self.all_asked.wait(PATIENCE):
            self.stalled = f"got only {self.asked}"
        return answer


def run(scripts, source, awaited):
    scripts.write(TOOLS, "wave_tools.py")
    script = scripts.write("from wave_tools import ask\n" + source)
    with Waves() as server:
        plain = scripts.plain(script, env={"WAVES": server.url})
    with Straggler(awaited) as server:
        ahead = scripts.ahead(script, env={"WAVES": server.url})
    assert (ahead.code, ahead.stdout, server.stalled) == (0, plain.stdout, None), ahead.stderr
    return server.asked


@pytest.mark.parametrize("barrier", BARRIERS)
def test_calls_behind_a_barrier_start_before_the_slow_one_ends(scripts, barrier):
    if barrier == "pandas":
        pytest.importorskip("pandas")
    lines = BARRIERS[barrier].lstrip().splitlines(keepends=True)
    imports = [line for line in lines if line.startswith("import")]
    asked = run(scripts, "".join([*imports, SCORES, *lines[len(imports) :]]), ["then g", "then h"])
    assert len(asked) == 11


def test_a_call_that_quotes_a_stand_in_is_never_made(scripts):
    source = """
import json
texts = {name: ask(name, f"{name}word {name}prose here") for name in ["slow", *"abcdefgh"]}
for text in dict.fromkeys(json.loads(json.dumps(texts)).values()):
    print(ask(f"then {text}"))
"""
    asked = run(scripts, source, [f"then {name}word {name}prose here" for name in "abcdefgh"])
    assert len(asked) == 18


@pytest.mark.quick
@pytest.mark.parametrize("size", [1, 3, 7, 100])
def test_a_streamed_stand_in_shows_in_the_calls_that_quote_it_however_it_is_cut(monkeypatch, size):
    text = "cheaper parking brings traffic\nback"
    events = "".join(f"data: {json.dumps({'content': text[at : at + size]})}\n\n" for at in range(0, len(text), size))
    parts = tuple(Part("key", 0, events[at : at + 50].encode(), False) for at in range(0, len(events), 50))
    monkeypatch.setattr(S, "facts", Facts.none(), raising=False)
    monkeypatch.setattr(S, "stand_ins", {"place": ((f"stream{size}",), ())}, raising=False)
    S.facts.results[f"stream{size}"] = parts
    stream = b"".join(part.data for part in S.facts.results[stand_ins.stand_in("asked", "place")])
    shown = "".join(json.loads(event.removeprefix(b"data: "))["content"] for event in stream.split(b"\n\n")[:-1])
    assert stand_ins.is_quoted_in(shown.encode())
    assert shown.endswith(" traffic\nback") and len(shown) == len(text)
