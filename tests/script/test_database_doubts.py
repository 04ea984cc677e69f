"""The script's own code inside a server's statement: converters, handlers and iterators of rows."""

import pytest

from .test_databases import mysql, postgres, trial  # noqa: F401
from .test_operators_steps import server  # noqa: F401

pytestmark = pytest.mark.clusters

# ruff: noqa: F811

CONVERTERS = {
    "dumps": ("psycopg", "from psycopg.types.json import Json; value = Json(0, dumps=convert)"),
    "set_json_dumps": ("psycopg", "from psycopg.types import json as j; j.set_json_dumps(convert); value = j.Json(0)"),
    "a dumper": (
        "psycopg",
        "own = type('Own', (driver.adapt.Dumper,), {'dump': lambda _, one: convert(one).encode()}); "
        "own.__module__ = '__main__'; db.adapters.register_dumper(complex, own); value = 0j",
    ),
    "a loader": ("psycopg", "from psycopg.types.json import set_json_loads; set_json_loads(convert, db); value = 0"),
    "Json": ("psycopg2", "from psycopg2.extras import Json; value = Json(0, dumps=convert)"),
    "an adapter": (
        "psycopg2",
        "driver.extensions.register_adapter(complex, lambda one: driver.extensions.AsIs(convert(one))); value = 0j",
    ),
    "__conform__": (
        "psycopg2",
        "value = type('Own', (), {'__conform__': lambda *_: driver.extensions.AsIs(convert(0))})()",
    ),
    "loads": ("psycopg2", "from psycopg2.extras import register_default_json as j; j(db, loads=convert); value = 0"),
    "an out adapter": ("pg8000", "db.register_out_adapter(complex, convert); value = 0j"),
    "a decoder": ("pymysql", "db.decoders[3] = convert; value = 0"),
}
CONVERTS = """
    import itertools, json
    db, numbers, seen = connect(), itertools.count(), []
    convert = lambda _: ({act}, "7")[1]
    {setup}
    for place in range(3):
        (cursor := db.cursor()).execute("insert into t (n) values ({cast})", [value])
        cursor.execute("{query}"), cursor.fetchall(), db.commit(), stop(place)
"""


def converting(trial, name, act):
    driver, setup = CONVERTERS[name]
    cast, query = ("%s", "select n from t") if driver == "pymysql" else ("%s::text::int", "select '1'::json")
    return trial(driver, CONVERTS.format(act=act, setup=setup, cast=cast, query=query))


@pytest.mark.parametrize(
    ("name", "act"), [("dumps", "next(numbers)"), *((name, "seen.append(1)") for name in CONVERTERS)]
)
def test_a_converter_that_keeps_state_parks_a_resume(trial, name, act):
    (run := converting(trial, name, act)).crash(1)
    assert "[code-in-statement]" in run.parks() and len(run.rows()) == 2
    assert run.attempts.settle("--not-done", env=run.env).code == 0 and len(run.rows()) == 3


@pytest.mark.parametrize("name", CONVERTERS)
def test_one_that_only_computes_parks_nothing(trial, name):
    converting(trial, name, "json.dumps(seen, default=str)").resumes(1)


@pytest.mark.parametrize("commit", ["", "db.commit()"])
def test_a_transaction_is_not_made_again_with_a_converter_that_came_later(trial, commit):
    source = f"""
    from psycopg.types.json import Json, set_json_dumps
    (db := connect()).execute("insert into t values (%s::text::int)", [Json(1)]), {commit}
    set_json_dumps(lambda _: "2"), stop(), db.commit()
    """
    run = trial("psycopg", source)
    if commit:
        run.resumes()
    else:
        run.crash()
        assert "registered a converter" in run.parks() and run.rows() == []


def test_a_handler_that_writes_in_the_middle_of_a_call_parks_a_resume(trial):
    source = """
    (db := connect()).autocommit = (other := connect()).autocommit = True
    signal.signal(signal.SIGALRM, lambda *_: other.cursor().execute("insert into t values (1)"))
    ring = lambda *_: signal.raise_signal(signal.SIGALRM)
    driver.extensions.register_type(driver._psycopg.new_type((20,), "big", ring), cursor := db.cursor())
    cursor.execute("select 1::bigint"), stop()
    """
    (run := trial("psycopg2", source)).crash()
    assert "a signal's handler used psycopg2" in run.parks() and run.rows() == [1]


ROWS = """
    import random
    db, drawn = connect(), []
    db.autocommit = {autocommit}

    def rows():
        for n in range(5):
            drawn.append(random.random() < 2), {each}
            yield [n]

    (cursor := db.cursor()).executemany("insert into t values (%s)", rows())
    print(cursor.rowcount, drawn), stop("open"), db.commit(), stop("committed")
"""
DRIVERS = pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])


@DRIVERS
@pytest.mark.parametrize("each", ["crash(n)", "stop(n)", "n and stop(n)", "print(n), n == 2 and pause(n), crash(n)"])
def test_an_iterator_of_rows_goes_on_after_crashes(trial, driver, each):
    trial(driver, ROWS.format(autocommit=False, each=each)).resumes(1, 3, "open", "committed")


@DRIVERS
def test_rows_that_were_committed_at_once_are_not_sent_again(trial, driver):
    trial(driver, ROWS.format(autocommit=True, each="pause(n)")).resumes("open", "committed")


def test_a_crash_among_them_parks(trial):
    (run := trial("psycopg", ROWS.format(autocommit=True, each="stop(n)"))).crash(3)
    assert "[cut-statement]" in run.parks()
    assert run.attempts.settle("--not-done", env=run.env).code == 0 and run.rows() == [0, 1, 2, 3, 4]


@DRIVERS
@pytest.mark.parametrize("second", ["[object()]", "1 / 0"])
def test_replay_draws_as_many_rows_as_the_driver_had(trial, driver, second):
    source = f"""
    rows, db = map(eval, ["[1]", {second!r}, "[3]"]), connect()
    try:
        db.cursor().executemany("insert into t values (%s)", rows)
    except (driver.Error, ZeroDivisionError) as error:
        print(type(error), list(rows))
    stop("open"), db.commit(), stop("committed")
    """
    trial(driver, source).resumes("open", "committed")


@DRIVERS
def test_a_row_is_freed_before_the_next_but_one_is_drawn(trial, driver):
    source = """
    class Space:
        def __del__(self):
            print("removed")

    rows = (print(n) or {"n": n, "space": Space()} for n in range(4))
    connect().cursor().executemany("insert into t values (%(n)s)", rows)
    """
    run = trial(driver, source)
    lines = run.attempts.finish(env=run.env).split()
    assert lines.count("removed") == 4 and lines.index("removed") < lines.index("3")


@pytest.mark.parametrize(("place", "code"), [("3", 75), ("open", 75), ("committed", 0)])
def test_an_iterator_that_comes_to_use_the_connection_is_in_doubt_until_the_commit(trial, place, code):
    each = "n == 2 and db.commit(), crash(n)"
    (run := trial("psycopg2", ROWS.format(autocommit=False, each=each))).crash(place)
    assert run.attempts.run(env=run.env).code == code
    assert run.rows() == ([0, 1] if code else [0, 1, 2, 3, 4])


@DRIVERS
@pytest.mark.parametrize(("ending", "code"), [("commit", 75), ("rollback", 0)])
def test_rows_that_a_clean_up_has_committed_are_not_written_again(trial, driver, ending, code):
    source = f"""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    rows = ([n] for n in range(4) if not (n == 2 and "STOP" in os.environ and signal.raise_signal(signal.SIGINT)))
    try:
        (db := connect()).cursor().executemany("insert into t values (%s)", rows), db.commit()
    finally:
        db.{ending}()
    """
    run = trial(driver, source)
    assert run.attempts.run(env=run.env | {"STOP": ""}).code == -2
    left = run.rows()
    # At Ctrl-C, psycopg cancels whatever the server is still running. That rolls the rows back, under Python too.
    assert left == [0, 1] * bool(code) or (driver == "psycopg" and not left)
    assert run.attempts.run(env=run.env).code == code
    assert run.rows() == (left if code else [0, 1, 2, 3])


@pytest.mark.parametrize(("call", "code"), [("post()", 75), ("ask('why')", 0)])
@pytest.mark.parametrize(
    "lock", ["select pg_advisory_lock(hashtext(current_schema))", "table t for update skip locked"]
)
def test_a_lost_lock_parks_after_an_unmarked_request_but_not_after_a_models(trial, server, lock, call, code):
    source = f"""
    import urllib.request
    from agent_tools import ask
    post = lambda: urllib.request.urlopen("http://{server.host}/stock", b"1").read()
    (db := connect()).execute({lock!r}), {call}, stop()
    db.execute("insert into t values (1)"), db.commit()
    """
    (run := trial("psycopg", source)).crash()
    assert run.attempts.run(env=run.env).code == code
    assert run.rows() == ([] if code else [1])


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_usual_arguments_of_the_scripts_own_classes_park_nothing(trial, driver):
    source = """
    import dataclasses, enum, functools, json
    Json = __import__("psycopg.types.json" if driver.__name__ == "psycopg" else "psycopg2.extras", fromlist="Json").Json

    class Kind(enum.StrEnum):
        ONE = "1"
        def __str__(self):
            return self.value

    @dataclasses.dataclass
    class Page:
        n: int
        def show(self):
            print(self)

    class Encoder(json.JSONEncoder):
        def default(self, page):
            return page.n

    cursor, add = (db := connect()).cursor(), "insert into t values (length(%s::text))"
    cursor.execute(add, [Kind.ONE])
    cursor.execute(add, [Json(Page(1), dumps=functools.partial(json.dumps, default=str))])
    cursor.executemany(add, [[Json(n, dumps=functools.partial(json.dumps, cls=Encoder))] for n in range(1000)])
    stop("open"), db.commit(), stop("committed")
    """
    trial(driver, source).resumes("open", "committed")


@pytest.mark.parametrize(("between", "code"), [("os.system('true')", 75), ("pass", 0)])
def test_an_update_does_not_get_a_snapshot_from_after_a_side_effect_of_the_resume(trial, between, code):
    source = f"""
    from agent_tools import ask
    (db := connect()).isolation_level = driver.IsolationLevel.REPEATABLE_READ
    db.execute("select 1"), ask("why"), crash()
    {between}
    db.execute("update t set n = 1"), db.commit()
    """
    (run := trial("psycopg", source)).crash()
    assert run.attempts.run(env=run.env).code == code
