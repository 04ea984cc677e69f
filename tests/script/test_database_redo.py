"""A resume makes a server's transaction again only if what it depended on, unseen by the script, is still the same."""

import psycopg
import pytest

from lookahead.script.boundary.drivers.catalog import use_of
from lookahead.script.boundary.drivers.statements import MYSQL, POSTGRES

from .test_databases import mysql, postgres, trial  # noqa: F401

SOURCE = """
cursor = (db := connect()).cursor()
for statement in {statements!r}:
    stop() if statement == "stop" else db.commit() if statement == "commit" else cursor.execute(statement)
"""
STOCK = "create table stock (n int, id int)", "insert into stock values (7, 1), (8, 2)"
COPY = "do $$ begin insert into t select sum(n) from stock; end $$"
UPDATE, DELETE = "update {}.stock set n = 9 where id = 1", "delete from {}.stock where id = 1"
STAMPED = (
    "create table stamped (n int, at timestamp default current_timestamp)",
    "insert into stamped values (1, now())",
)


def crashed(trial, driver, before, open_part, after=()):  # noqa: F811
    statements = [*before, "commit", *open_part, "stop", *after, "insert into t (n) values (1)", "commit"]
    (run := trial(driver, SOURCE.format(statements=statements))).crash()
    return run


def another_client(run):
    return psycopg.connect(host="127.0.0.1", port=run.env["PORT"], user="load", dbname="postgres", autocommit=True)


def as_another_client(run, driver, statement):
    """It hangs up, so that a resume need not wait for its count of deletions."""
    if driver == "pymysql":
        return run.sql(statement)
    with another_client(run) as other:
        other.execute(statement)


def assert_parks_until_settled(run, words):
    assert words in run.parks() and not run.rows()
    outcome = run.attempts.settle("--not-done", env=run.env)
    assert outcome.code == 0 and run.rows().count(1) == 1, outcome.stderr


@pytest.mark.clusters
@pytest.mark.parametrize(
    ("driver", "open_part", "other", "words"),
    [
        ("psycopg", [COPY], "", ""),
        ("pg8000", [COPY], "create table {}.apart as select 1", ""),
        ("psycopg2", [COPY], UPDATE, "may have changed"),
        ("psycopg", [COPY], DELETE, "may have changed"),
        ("psycopg", ["create table kept as table stock"], UPDATE, "may have changed"),
        ("psycopg", ["prepare p as insert into t select n from stock", "execute p"], UPDATE, "may have changed"),
        ("psycopg", ["insert into t select count(*) from stock"], "truncate {}.stock", "may have changed"),
        ("psycopg", ["create view v as select n from stock", "insert into t table v"], UPDATE, "may have changed"),
        ("psycopg", [STAMPED[0], "insert into stamped (n) values (1)"], "", "use the time"),
        ("pymysql", ["insert into t (n) select n from stock"], UPDATE, "may have changed"),
        ("psycopg", ["update stock set n = 0 where id = 1"], UPDATE, "would overwrite"),
        ("pymysql", ["update stock set n = 0 where id = 1"], UPDATE, "might overwrite"),
        ("psycopg2", ["update stock set n = 0 where id = 2"], UPDATE, ""),
        ("psycopg", ["declare c cursor for select n from stock"], UPDATE, "Opened again"),
    ],
)
def test_a_statement_is_made_again_only_on_the_rows_that_it_had(trial, driver, open_part, other, words):  # noqa: F811
    run = crashed(trial, driver, STOCK, open_part, ["fetch 1 from c"] * ("cursor" in open_part[0]))
    if other:
        as_another_client(run, driver, other.format(run.env["NAME"]))
    if words:
        assert_parks_until_settled(run, words)
    else:
        run.attempts.finish(env=run.env)
        assert run.rows() == [1, 15][: 1 + (open_part == [COPY])]


@pytest.mark.clusters
@pytest.mark.parametrize("then", ["select 1", "begin"])
def test_a_cursor_does_not_miss_a_deletion_that_its_server_has_yet_to_count(trial, then):  # noqa: F811
    run = crashed(trial, "psycopg", STOCK, ["declare c cursor for select n from stock"], ["fetch 1 from c"])
    with another_client(run) as other:
        for statement in "select pg_stat_force_next_flush(), count(*) from pg_class", DELETE, then:
            other.execute(statement.format(run.env["NAME"]))
        assert "Opened again" in run.parks()


@pytest.mark.clusters
def test_an_operator_can_stand_in_for_a_statement_that_now_raises(trial):  # noqa: F811
    source = """
    with (db := connect()).transaction():
        db.execute("insert into t values (5, 5)"), stop(1), db.execute("insert into t values (1)"), stop(2)
    """
    (run := trial("psycopg", source)).crash(1)
    run.sql(f"insert into {run.env['NAME']}.t values (5, 5)")
    assert "raised UniqueViolation" in run.parks()
    run.attempts.settle("--done", env=run.env | {"CRASH": "2"})
    assert run.rows() == [5]
    run.attempts.finish(env=run.env)
    assert run.rows() == [1, 5]


@pytest.mark.clusters
@pytest.mark.parametrize("driver", ["psycopg", "pymysql"])
def test_a_row_does_not_get_a_later_time_unasked(trial, driver):  # noqa: F811
    assert_parks_until_settled(crashed(trial, driver, STAMPED, ["insert into stamped (n) values (2)"]), "use the time")


@pytest.mark.clusters
def test_a_function_that_builds_its_query_may_have_read_anything(trial):  # noqa: F811
    body = "declare n int; begin execute 'select sum(n) from stock' into n; return n; end"
    before = [*STOCK, f"create function total() returns int stable language plpgsql as $$ {body} $$"]
    assert_parks_until_settled(
        crashed(trial, "psycopg", before, ["insert into t values (total())"]), "may have changed"
    )


@pytest.mark.clusters
def test_a_sweep_does_not_go_by_a_time_after_the_scripts_own_commits(trial):  # noqa: F811
    source = f"""
    (other := connect()).execute({STAMPED[0]!r}), other.commit(), (db := connect()).execute("select 1")
    other.execute({STAMPED[1]!r}), other.commit(), stop()
    db.execute("update t set n = extract(year from now()) where n = 0")
    db.execute("delete from stamped where at < now()"), db.commit()
    """
    (run := trial("psycopg", source)).crash()
    assert "`delete from stamped where at <` goes by that time" in run.parks()


@pytest.mark.clusters
def test_an_update_does_not_reach_a_default(trial):  # noqa: F811
    run = crashed(trial, "psycopg", STAMPED, ["update stamped set n = 2"])
    run.attempts.finish(env=run.env)


@pytest.mark.clusters
@pytest.mark.parametrize(
    ("driver", "before", "after"),
    [
        (
            "pymysql",
            [
                "create table parent (id int primary key auto_increment)",
                "create procedure child() insert into t (n) values (last_insert_id() + 10)",
                "insert into parent values ()",
            ],
            "call child()",
        ),
        (
            "psycopg",
            ["create sequence ids", "create table child (n int default currval('ids'))", "select nextval('ids')"],
            "insert into child default values",
        ),
    ],
)
def test_code_on_the_server_does_not_get_another_last_id(trial, driver, before, after):  # noqa: F811
    run = crashed(trial, driver, before, [], [after])
    assert "last generated id" in run.parks() and not run.rows()


@pytest.mark.clusters
@pytest.mark.parametrize(
    ("command", "parks", "rows"),
    [("set @a = 1", False, [1]), ("set @a = uuid()", True, [1]), ("insert into t (n) values (2)", True, [1, 2])],
)
def test_a_command_at_a_login_is_judged_like_any_statement(trial, command, parks, rows):  # noqa: F811
    source = f"""
    db = driver.connect(host="127.0.0.1", port=PORT, user="root", database=NAME, init_command={command!r})
    stop(), db.cursor().execute("insert into t (n) values (1)"), db.commit()
    """
    (run := trial("pymysql", source)).crash()
    if parks:
        assert "init_command" in run.parks() and run.attempts.settle("--not-done", env=run.env).code == 0
    else:
        run.attempts.finish(env=run.env)
    assert run.rows() == rows


@pytest.mark.quick
@pytest.mark.parametrize(
    ("text", "dialect", "sources", "overwrites"),
    [
        ("insert into a values (1) on conflict (n) do update set n = a.n + 1", POSTGRES, "", "a"),
        ("insert into s.a (n) select n from s.b", POSTGRES, "b", ""),
        ("insert into a table b", POSTGRES, "b", ""),
        ("update only a set n = b.n from b", POSTGRES, "b", "a"),
        ("update a set n = (select max(n) from a)", POSTGRES, "a", "a"),
        ("delete from a using b", POSTGRES, "b", "a"),
        ("delete from a where a.n = 1", POSTGRES, "", "a"),
        ("merge into a using b on true when matched then delete", POSTGRES, "b", "a"),
        ("copy a from stdin", POSTGRES, "", ""),
        ("create table a (n int references b)", POSTGRES, "", ""),
        ("update a, b set a.n = b.n", MYSQL, "b", "a"),
        ("update a set n = 1, m = 2", MYSQL, "", "a"),
        ("insert into a values (1) on duplicate key update n = 2", MYSQL, "", "a"),
    ],
)
def test_which_tables_a_statement_reads_and_overwrites(text, dialect, sources, overwrites):
    use = use_of(text, dialect)
    assert (use.sources & {"a", "b"}, use.overwrites & {"a", "b"}) == (set(sources), set(overwrites))


PIPELINES = """
(db := connect()).autocommit = {autocommit}
for n in range(3):
    with db.pipeline() as pipeline:
        stop(f"entered {{n}}")
        (many := db.cursor()).executemany("insert into t values (%s) returning n", [[n], [n + 10]], returning=True)
        count, late = db.execute("select count(*) from t"), db.cursor(row_factory=driver.rows.dict_row)
        print(count.fetchall(), many.fetchall(), many.nextset(), many.fetchall())
        with db.transaction():
            db.cursor().executemany("insert into t values (%s)", iter([[n + 20]]))
        db.commit(), pipeline.sync(), stop(f"synced {{n}}")
        late.execute("select max(n) from t")
    db.commit(), stop(f"left {{n}}"), print(late.rowcount, late.fetchall())
    try:
        with db.pipeline():
            db.execute("insert into t values (-1, 1)"), db.execute("insert into t values (-1, 1)")
    except driver.IntegrityError as error:
        print(error.sqlstate), db.rollback()
"""


@pytest.mark.clusters
@pytest.mark.parametrize("autocommit", [True, False])
def test_pipelines_are_replayed_with_their_results_and_errors(trial, autocommit):  # noqa: F811
    trial("psycopg", PIPELINES.format(autocommit=autocommit)).resumes("left 0", "entered 1", "synced 1", "left 2")


@pytest.mark.clusters
@pytest.mark.parametrize("autocommit", [True, False])
@pytest.mark.parametrize(("verdict", "rows"), [("--done", [2]), ("--not-done", [1, 2])])
def test_a_pipeline_that_was_cut_short_is_settled(trial, autocommit, verdict, rows):  # noqa: F811
    source = f"""
    (db := connect()).autocommit = {autocommit}
    with db.pipeline():
        db.execute("insert into t values (1) returning n").fetchall(), stop(), db.execute("insert into t values (2)")
    db.commit()
    """
    (run := trial("psycopg", source)).crash()
    assert "used a pipeline" in run.parks() and not run.rows()
    outcome = run.attempts.settle(verdict, env=run.env)
    assert (outcome.code, run.rows()) == (0, rows), outcome.stderr


@pytest.mark.clusters
def test_a_pipeline_with_a_commit_of_its_own_is_left_to_the_fence(trial):  # noqa: F811
    source = """
    with (db := connect()).pipeline():
        first = db.execute("insert into t values (1) returning n")
        db.execute("commit")
    assert first.fetchall() == db.execute("select n from t").fetchall()
    stop()
    """
    (run := trial("psycopg", source)).crash()
    assert "a pipeline of psycopg" in run.parks() and run.rows() == [1]


@pytest.mark.clusters
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows that these would be the same again.")
@pytest.mark.parametrize(
    ("driver", "statement"), [("pymysql", "update stamped set n = 2"), ("psycopg", "update stamped set at = now()")]
)
def test_an_open_update_that_nobody_has_overtaken_resumes_unaided(trial, driver, statement):  # noqa: F811
    run = crashed(trial, driver, STAMPED, [statement])
    run.attempts.finish(env=run.env)
