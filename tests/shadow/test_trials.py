"""One slow call does not hold up the calls that lie behind a sort, a filter or a query over all the results."""

import threading

import pytest
from support.waves import PATIENCE, TOOLS, Waves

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
