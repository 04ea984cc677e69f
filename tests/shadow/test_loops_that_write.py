"""A loop's model calls overlap though each round has a side effect that it checks, or reads that have no mark.

Where the side effect could change a model, the model's mark says that it reads nothing.
"""

import textwrap
from types import SimpleNamespace

import pytest
from support.waves import TOOLS, Waves, _Handler, check_waves

from lookahead.chaos import database
from lookahead.core.errors import UsageError
from lookahead.shadow.libraries import watching
from lookahead.transport.routes import Routes

HEAD = """
import http, os, subprocess, time, urllib.request, requests
from wave_tools import ask_fixed as ask
URL = os.environ["FILES"] + "/write"
def post(text):
    return requests.post(URL, json=["note", text])
def sent(text):
    return post(text).status_code // 100 == 2
"""
CHECKS = {
    "a retry loop": """
        for attempt in range(3):
            if post(text).status_code == 200:
                break
            time.sleep(30)
        else:
            raise RuntimeError
    """,
    "a back-off that goes round": """
        while True:
            status = post(text).status_code
            if status not in (200, 201):
                time.sleep(30)
                continue
            break
    """,
    "a loop's own test": "while not post(text).ok:\n    time.sleep(30)",
    "a helper's verdict": "if not sent(text):\n    break",
    "a range of statuses": "if 200 <= post(text).status_code < 300:\n    print('sent')\nelse:\n    break",
    "a named status": "if post(text).status_code != http.HTTPStatus.OK:\n    break",
    "urllib": "with urllib.request.urlopen(URL, b'[\"a\", 1]') as reply:\n    if reply.status >= 400:\n        break",
    "a true response": "if not post(text):\n    break",
    "a reply's own word": "if not requests.post(URL, json=['note', {'ok': text}]).json().get('ok'):\n    break",
    "a process": "if subprocess.Popen(['true', text]).wait() != 0:\n    break",
    "a command": "if subprocess.run(['true', text]).returncode:\n    break",
    "a shell's code": "if os.system('true') != 0:\n    break",
}


@pytest.mark.parametrize("check", CHECKS)
def test_a_side_effect_is_taken_to_succeed(scripts, check):
    body = textwrap.indent(textwrap.dedent(CHECKS[check]), "    ")
    check_waves(scripts, f"{HEAD}\nfor n in range(12):\n    print(text := ask(n))\n{body}\n", [12])


def test_one_that_fails_after_all_changes_no_result(scripts):
    source = "for n in range(6):\n    print(ask(n))\n    if os.system(f'test {n} != 2'):\n        break\n"
    check_waves(scripts, HEAD + source, [6], wasted=3)


ORM = """
from sqlalchemy import create_engine, select
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column
class Base(DeclarativeBase):
    pass
class Note(Base):
    __tablename__ = "notes"
    id: Mapped[int] = mapped_column(primary_key=True)
    text: Mapped[str]
    reply: Mapped[str] = mapped_column(default="")
engine = create_engine("sqlite:///notes.db")
Base.metadata.drop_all(engine)
Base.metadata.create_all(engine)
session = Session(engine)
session.add_all(Note(text=f"note {n}") for n in range(6))
session.commit()
"""
ORM_LOOPS = {
    "loaded at once": ("for note in session.scalars(select(Note)).all():\n    note.reply = ask(note.text)", [6]),
    "by key": ("for n in range(1, 7):\n    note = session.get(Note, n)\n    note.reply = ask(note.text)", [6]),
    "adding": ("for note in session.query(Note).all():\n    session.add(Note(text=ask(note.text)))", [6]),
    "a queue": ("while note := session.query(Note).filter_by(reply='').first():\n    note.reply = ask(note.text)", []),
    "new keys": (
        "for n in range(3):\n    session.add(note := Note(text=''))\n    session.commit()\n    ask([n, note.id])",
        [],
    ),
}


@pytest.mark.parametrize("loop", ORM_LOOPS)
def test_an_orms_commit_holds_no_call_back_and_wastes_none(scripts, loop):
    source, waves = ORM_LOOPS[loop]
    ending = "\n    session.commit()\nprint([(note.text, note.reply) for note in session.query(Note)])\n"
    check_waves(scripts, ORM + source + ending, waves)


def test_sqlite_sorts_more_than_its_cache_holds(scripts):
    source = """
import sqlite3
db = sqlite3.connect(":memory:")
db.row_factory = sqlite3.Row
db.execute("pragma cache_size = 10")
db.execute("create table t (n, text)")
db.executemany("insert into t values (?, ?)", ((n, f"{n % 7:0200}") for n in range(20_000)))
for n in range(3):
    ask(n)
    rows = db.execute("select sum(n) as total from t where n != ? group by text order by 1", [n]).fetchmany(7)
    print(ask([row["total"] for row in rows]))
"""
    check_waves(scripts, source, [6])


class Site(_Handler):
    def do_GET(self):
        self.server.got.append(self.path)
        body = self.server.files.get(self.path, self.path).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def run_peeking(scripts, source, waves=(), mark="GET */pages/* peek"):
    """Return what the script printed, the model's prompts and the site's GETs."""
    scripts.write(TOOLS, "wave_tools.py")
    head = "import os, time, requests\nfrom wave_tools import ask_fixed as ask\nSITE = os.environ['SITE']\n"
    with Waves(waves) as model, Waves() as site:
        site.RequestHandlerClass, site.got = Site, []
        script = scripts.write(head + textwrap.dedent(source))
        run = scripts.ahead(script, options=["--prefetch", mark], env={"WAVES": model.url, "SITE": site.url})
    assert (run.code, model.stalled) == (0, None), run.stderr
    return run.stdout.split(), model.asked, site.got


def test_a_stale_copy_of_a_get_only_wastes_a_call(scripts):
    source = """
        for n in range(5):
            print(ask(requests.get(f"{SITE}/pages/{n}").text))
            requests.post(f"{SITE}/write", json=["/pages/3", "edited"])
    """
    printed, asked, _ = run_peeking(scripts, source, [5])
    assert printed == ["</pages/0>", "</pages/1>", "</pages/2>", "<edited>", "</pages/4>"]
    assert set(asked) == {"edited", *(f"/pages/{n}" for n in range(5))}


@pytest.mark.parametrize(
    ("path", "pause"), [("pages/next", "pass"), ("other/{n}", "pass"), ("pages/{n}", "time.sleep(0.01)")]
)
def test_a_get_that_is_repeated_unmarked_or_paced_gets_no_copy(scripts, path, pause):
    _, asked, got = run_peeking(
        scripts, f"for n in range(4):\n    ask(requests.get(f'{{SITE}}/{path}').text)\n    {pause}"
    )
    assert len(got) == 4
    assert asked == got


@pytest.mark.parametrize("mark", ["POST * peek", "* * peek", "models peek", "GET * peek quota=docs", "sql"])
def test_only_a_plain_get_can_be_peeked_at(mark):
    with pytest.raises(UsageError):
        Routes([mark])


POSTGRES = """
import psycopg
from psycopg.rows import dict_row
from wave_tools import ask_fixed as ask
db = psycopg.connect(LOGIN)
db.execute("drop table if exists t; drop sequence if exists ids; create sequence ids")
db.execute("create table t as select n, 'row ' || n as text, '' as reply from generate_series(1, 9) n")
db.commit()
def save(n, reply):
    db.execute("update t set reply = %s where n = %s", (reply, n))
    db.commit()
"""
BY_KEY = "for n in range(1, 10):\n    save(n, ask(db.execute('select text from t where n = %s', [n]).fetchone()[0]))"
QUERIES = {
    "a cursor's rows": ("for n, text in db.execute('select n, text from t'):\n    save(n, ask(text))", [9], 0),
    "a query in each round": (BY_KEY, [9], 0),
    "a cursor in each round": (
        "for n in range(1, 10):\n    with db.transaction(), db.cursor(row_factory=dict_row) as cursor:\n"
        "        cursor.execute('select * from t where n = %(n)s', {'n': n})\n"
        "        print(ask([row['text'] for row in cursor]))",
        [9],
        0,
    ),
    "a row that changes": (BY_KEY + "\n    db.execute(\"update t set text = 'new' where n = 9\")", [9], 1),
    "a session with settings": ("db.execute('set search_path = public')\n" + BY_KEY, [], 0),
    "a query that writes": (
        "for n in range(3):\n    print(ask(db.execute(\"select nextval('ids')\").fetchone()))",
        [],
        0,
    ),
}


THROUGH_SQLALCHEMY = """
import sqlalchemy
with sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: db).connect() as connection:
    for n in range(1, 4):
        print(ask(connection.execute(sqlalchemy.text("select text from t where n = :n"), {"n": n}).scalar()))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLAlchemy's own calls of psycopg are not followed")
def test_a_query_through_sqlalchemy_is_peeked_at(scripts, monkeypatch):
    monkeypatch.setattr("support.waves.PATIENCE", 3)
    with database.serving("127.0.0.1") as login:
        check_waves(scripts, f"LOGIN = {login!r}{POSTGRES}{THROUGH_SQLALCHEMY}", [3], options=["--prefetch=sql peek"])


def test_a_query_through_sqlalchemy_is_named_as_the_obstacle_without_its_text(monkeypatch):
    import psycopg
    import sqlalchemy

    monkeypatch.setattr(watching, "S", SimpleNamespace(leaks=(), stop=lambda *said: said))
    monkeypatch.setattr(watching, "is_due_to_holes", lambda _: False)
    failure = sqlalchemy.exc.OperationalError("select 'private'", (), psycopg.OperationalError("not permitted"))
    [reason] = watching.excuse(SimpleNamespace(failure=failure, leaks=0))
    assert "SQLAlchemy" in reason and "private" not in reason


def test_postgresql_loops(scripts):
    with database.serving("127.0.0.1") as login:
        for name, (loop, waves, wasted) in QUERIES.items():
            source = f"LOGIN = {login!r}{POSTGRES}{loop}\nprint(db.execute('select * from t order by n').fetchall())\n"
            marks = [] if name == "a cursor's rows" else ["--prefetch", "sql peek"]
            check_waves(scripts, source, waves, wasted=wasted, options=[f"--run-id={name}", *marks])
