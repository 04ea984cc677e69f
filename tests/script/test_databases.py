"""A script that uses a database server is killed and resumed, and ends as it does under plain Python."""

import contextlib
import itertools
import os
import random
import signal
import socket
import tempfile
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pymysql
import pytest
from hypothesis import given
from hypothesis import strategies as st
from psycopg.conninfo import conninfo_to_dict
from support.servers import mysql_server
from support.waiting import wait_until

from lookahead.chaos import database
from lookahead.script.boundary.drivers.statements import MYSQL, POSTGRES, classify

pytestmark = pytest.mark.clusters

HEAD = """
PORT, NAME = int(os.environ["PORT"]), os.environ["NAME"]
DSN = f"host=127.0.0.1 port={PORT} user=load dbname=postgres options=-csearch_path={NAME}"

@tool
def pause(place):
    pass

def stop(place=""):
    pause(place)
    crash(place)
"""
CONNECT = {
    "psycopg": "import psycopg as driver\nconnect = lambda: driver.connect(DSN)",
    "psycopg2": "import psycopg2 as driver\nconnect = lambda: driver.connect(DSN)",
    "pg8000": "import pg8000.dbapi as driver\n"
    "connect = lambda: driver.connect('load', '127.0.0.1', 'postgres', PORT, startup_params={'search_path': NAME})",
    "pymysql": "import pymysql as driver\n"
    "connect = lambda: driver.connect(host='127.0.0.1', port=PORT, user='root', database=NAME)",
}
SEEDS = int(os.environ.get("SEEDS", 2))  # Some of the later ones rightly park, on a setting that was rolled back.
_names = (f"run{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def postgres():
    with database.serving("127.0.0.1") as conninfo, psycopg.connect(conninfo, autocommit=True) as connection:
        connection.port = int(conninfo_to_dict(conninfo)["port"])
        yield connection


@pytest.fixture(scope="module")
def mysql(tmp_path_factory):
    with mysql_server(tmp_path_factory.mktemp("mysql")) as connection:
        yield connection


class Trial:
    """One script, with a schema for its plain run and another for its attempts."""

    def __init__(self, attempts, server, driver, source):
        self.attempts, self._server = attempts, server
        attempts.write(HEAD + CONNECT[driver] + "\n" + textwrap.dedent(source))
        self.env = self._new()

    def _new(self):
        self.sql(f"create schema {(name := next(_names))}")
        self.sql(f"create table {name}.t (n int, u int unique)")
        return {"PORT": str(self._server.port), "NAME": name}

    def sql(self, statement):
        with self._server.cursor() as cursor:
            cursor.execute(statement)
            return list(cursor.fetchall()) if cursor.description else None

    def rows(self, env=None):
        return [n for (n,) in self.sql(f"select n from {(env or self.env)['NAME']}.t order by n")]

    def crash(self, *places):
        for place in places or [""]:
            outcome = self.attempts.run(env=self.env | {"CRASH": str(place)})
            assert outcome.code == -9, outcome.stderr

    def resumes(self, *places):
        plain = self.attempts.scripts.plain(self.attempts.path, **self.attempts.how(env := self._new()))
        assert plain.code == 0, plain.stderr
        self.crash(*places)
        assert self.attempts.finish(env=self.env) == plain.stdout
        assert self.rows() == self.rows(env)

    def parks(self):
        outcome = self.attempts.run(env=self.env)
        assert outcome.code == 75, outcome.stderr
        return outcome.stderr


@pytest.fixture
def trial(request, attempts):
    def make(driver, source):
        return Trial(attempts, request.getfixturevalue("mysql" if driver == "pymysql" else "postgres"), driver, source)

    return make


@pytest.mark.parametrize("driver", CONNECT)
def test_rows_errors_and_open_transactions_survive_crashes(trial, driver):
    source = """
    db = connect()
    cursor = db.cursor()

    @tool
    def save(n):
        cursor.execute("insert into t values (%s, %s)", [n, n])
        return cursor.rowcount

    cursor.executemany("insert into t values (%s, null)", [(n,) for n in range(100, 104)])
    db.commit()
    try:
        save(1), save(1)
    except driver.DatabaseError as error:
        print(type(error), "uplicate" in str(error), getattr(getattr(error, "diag", None), "constraint_name", None))
        stop("failed")
        db.rollback()
    reader = db.cursor()
    reader.execute("select n, 'a', 1.5 from t order by n")
    print([column[0] for column in reader.description], reader.rowcount, reader.fetchmany(1))
    for row in reader:
        print(row, save(row[0] - 100))
        stop(row[0])
        if row[0] == 102:
            db.commit()
    db.commit()
    stop("end")
    cursor.execute("select count(*) from t")
    print(cursor.fetchall(), cursor.fetchone())
    db.close()
    """
    trial(driver, source).resumes("failed", 101, 102, 103, "end")


@pytest.mark.parametrize("driver", CONNECT)
def test_sqlalchemy_resumes(trial, driver):
    dialect = "mysql" if driver == "pymysql" else "postgresql"
    source = f"""
    import sqlalchemy as sa, sqlalchemy.orm
    engine = sa.create_engine("{dialect}+{driver}://", creator=connect, pool_pre_ping=True)

    class Base(sa.orm.DeclarativeBase):
        pass

    class Row(Base):
        __tablename__ = "t"
        u = sa.Column(sa.Integer, primary_key=True, autoincrement=False)
        n = sa.Column(sa.Integer)

    for batch in range(3):
        with sa.orm.Session(engine) as session, session.begin():
            session.add_all(Row(u=2 * batch + k, n=batch) for k in range(2))
            session.flush()
            stop(batch)
            print(session.query(Row).count())
            if "psycopg" in engine.driver:
                print([row.u for row in session.query(Row).order_by(Row.u).yield_per(1)])
                stop(f"streamed {{batch}}")
    """
    trial(driver, source).resumes(1, "streamed 2" if "psycopg" in driver else 2)


@pytest.mark.parametrize("driver", CONNECT)
def test_replay_needs_no_server(trial, driver):
    source = """
    db = connect()
    cursor = db.cursor()
    cursor.execute("insert into t values (%s, 1)", [7])
    db.commit()
    stop("between")
    cursor.execute("select n from t")
    print(cursor.fetchall())
    db.close()
    stop("after")
    """
    run = trial(driver, source)
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        away = {"PORT": str(unused.getsockname()[1])}
        run.crash("between")
        outcome = run.attempts.run(env=run.env | away)
        assert outcome.code == 75 and "cannot reach its server" in outcome.stderr
        run.crash("after")
        assert "7" in run.attempts.finish(env=run.env | away)
    assert run.rows() == [7]


IDIOMS = {
    "nested blocks": """
        db = connect()
        db.autocommit = True
        for batch in range(3):
            with db.transaction():
                db.execute("insert into t values (%s)", [batch])
                with db.transaction():
                    db.execute("insert into t values (-1)")
                    raise driver.Rollback
                stop(batch)
                print(db.info.transaction_status)
        """,
    "a block that fails": """
        db = connect()
        for batch in range(3):
            try:
                with db.transaction():
                    db.execute("insert into t values (%s)", [batch])
                    stop(batch)
                    1 / (batch - 1)
            except ZeroDivisionError:
                print("undone")
        """,
    "settings and a lock": """
        db = connect()
        db.execute("set timezone = 'Asia/Tokyo'")
        db.execute("select pg_advisory_lock(%s)", [1])
        db.commit()
        db.execute("set work_mem = '9MB'")
        db.rollback()
        stop(1), stop(2)
        held = "select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()"
        print([db.execute(query).fetchone() for query in ("show timezone", "show work_mem", held)])
        """,
    "copy": """
        with connect() as db:
            for batch in range(3):
                with db.cursor().copy("copy t (n) from stdin") as copy:
                    copy.write_row([batch])
                    if batch == 2:
                        stop(2)
                    copy.write(b"9\\n")
                if batch == 1:
                    stop(1)
        """,
    "a cursor on the server": """
        from psycopg.rows import namedtuple_row
        with connect() as db, db.cursor("rows", row_factory=namedtuple_row) as cursor:
            cursor.itersize = 2
            for row in cursor.execute("select generate_series(0, 4) as n"):
                print(row)
                stop(row.n)
        """,
    "several results, and arguments that change": """
        from psycopg.types.json import Jsonb
        with connect() as db:
            cursor, values = db.cursor(), [0]
            cursor.executemany("insert into t values (%s) returning n", ([n] for n in (5, 6)), returning=True)
            print([one.fetchone() for one in cursor.results()], db.execute("select %s", [Jsonb({"a": 1})]).fetchone())
            for values[0] in range(3):
                db.execute("insert into t values (%s)", values)
                stop(values[0])
        """,
    "an asynchronous connection in a tool": """
        import asyncio

        @tool
        async def save(n):
            async with await driver.AsyncConnection.connect(DSN) as db:
                return (await db.execute("insert into t values (%s)", [n])).rowcount

        for batch in range(3):
            print(asyncio.run(save(batch)))
            stop(batch)
        """,
    "a pool": """
        from psycopg_pool import ConnectionPool
        with ConnectionPool(DSN, min_size=2) as pool:
            for batch in range(3):
                with pool.connection() as db:
                    db.execute("insert into t values (%s)", [batch])
                    stop(batch)
        """,
    "psycopg2's extras": """
        import io, psycopg2.extras as extras, psycopg2.pool
        pool = psycopg2.pool.SimpleConnectionPool(1, 1, DSN, cursor_factory=extras.DictCursor)
        for batch in range(3):
            with pool.getconn() as db, db.cursor() as cursor:
                extras.execute_values(cursor, "insert into t values %s", [(batch, None), (10, None)])
                cursor.copy_expert("copy t (n) from stdin", io.StringIO("20\\n"))
                cursor.copy_expert("copy t (n) to stdout", out := io.StringIO())
                cursor.execute("select count(*), %s::bytea as b, %s as j from t", [b"x", extras.Json([1])])
                stop(batch)
                print([(row["count"], bytes(row["b"])) for row in cursor], out.getvalue(), db.status, cursor.query)
            db.cursor(cursor_factory=extras.NamedTupleCursor).execute("insert into t values (99)")
            pool.putconn(db)
        """,
}


@pytest.mark.parametrize("idiom", IDIOMS)
def test_an_idiom_resumes(trial, idiom):
    trial("psycopg2" if "psycopg2" in idiom else "psycopg", IDIOMS[idiom]).resumes(1, 2)


@pytest.mark.parametrize(
    "before, after, reason",
    [
        ("create temp table x (n int); commit", "insert into x values (1)", "session was lost"),
        ("select txid_current()", "insert into t values (1)", "gave another result"),
        ("create sequence s; select nextval('s'); commit", "select lastval()", "last generated id"),
    ],
)
def test_a_session_that_cannot_be_restored_parks(trial, before, after, reason):
    source = f"""
    db = connect()
    for statement in {before!r}.split(";"):
        db.execute(statement)
    db.execute("insert into t values (0)")
    stop()
    db.execute({after!r})
    db.commit()
    """
    run = trial("psycopg", source)
    run.crash()
    assert reason in run.parks() and run.rows() == []


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2", "pg8000"])
def test_rows_get_other_ids_only_if_that_is_allowed(trial, driver):
    source = """
    cursor = connect().cursor()
    cursor.execute("create table ids (id serial, n int)")
    cursor.connection.commit()
    cursor.execute("insert into ids (n) values (7)")
    stop()
    cursor.connection.commit()
    """
    run = trial(driver, source)
    run.crash()
    assert "later ids from ids_id_seq" in run.parks()
    assert run.attempts.settle("--not-done", env=run.env).code == 0
    assert run.sql(f"select n from {run.env['NAME']}.ids") == [(7,)]


def generated(seed, driver):
    """Two connections take random steps. Each step may fail, and tells how it went."""
    rng = random.Random(seed)
    setting = "set time_zone = '+0{}:00'" if driver == "pymysql" else "set work_mem = '1{}MB'"
    shown = "select @@time_zone" if driver == "pymysql" else "show work_mem"
    lines = []
    for step in range(40):
        db = rng.randrange(2)
        statement = rng.choice(
            [
                *[f"insert into t values ({step}, {2 * rng.randrange(12) + db})"] * 4,
                f"select n from t where mod(u, 2) = {db} order by n",
                f"delete from t where u = {2 * rng.randrange(12) + db}" if driver != "pymysql" else "select 1",
                *(setting.format(step % 10), shown, "savepoint a", "rollback to savepoint a", "commit()", "rollback()"),
            ]
        )
        lines.append(f"{rng.choice(['step', 'tool(step)'])}({db}, {statement!r})\nstop({step})")
    head = """
dbs = connect(), connect()
def step(which, statement):
    try:
        if statement.endswith("()"):
            return getattr(dbs[which], statement[:-2])()
        cursor = dbs[which].cursor()
        cursor.execute(statement)
        print(statement, cursor.rowcount, cursor.description and cursor.fetchall())
    except driver.Error as error:
        print(statement, type(error).__name__)
        dbs[which].rollback()
"""
    return head + "\n".join(lines) + "\nstep(0, 'commit()'), step(1, 'commit()')", sorted(rng.sample(range(40), 3))


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("driver", CONNECT)
def test_random_transactions_resume(trial, driver, seed):
    source, places = generated(seed, driver)
    trial(driver, source).resumes(*places)


def test_a_table_that_cannot_roll_back_parks(trial):
    source = """
    cursor = connect().cursor()
    cursor.execute("create table old (n int) engine = MyISAM")
    cursor.execute("insert into t values (1, 1)")
    cursor.execute("insert into old values (1)")
    stop()
    cursor.connection.commit()
    """
    run = trial("pymysql", source)
    run.crash()
    try:
        assert "cannot roll back" in run.parks() and run.sql(f"select * from {run.env['NAME']}.old") == [(1,)]
    finally:
        run.sql(f"drop table {run.env['NAME']}.old")


@pytest.mark.parametrize("verdict, rows", [("--done", [2]), ("--not-done", [1, 2])])
def test_a_commit_that_is_cut_short_parks_until_it_is_settled(trial, postgres, verdict, rows):
    source = """
    db = connect()
    db.execute("insert into t values (1, 1)")
    db.commit()
    db.execute("insert into t values (2, 2)")
    db.commit()
    """
    run = trial("psycopg", source)
    table = f"{run.env['NAME']}.t"
    run.sql(f"alter table {table} drop constraint t_u_key, add unique (u) initially deferred")
    with psycopg.connect(postgres.info.dsn) as rival:  # The commit waits for it.
        rival.execute(f"insert into {table} values (1, 1)")
        process = run.attempts.scripts.start("run", "--run-id", "r", run.attempts.path, **run.attempts.how(run.env))
        waiting = "select pid from pg_stat_activity where query = 'COMMIT' and wait_event_type = 'Lock'"
        while not (found := run.sql(waiting)):
            assert process.poll() is None and not threading.Event().wait(0.05)
        process.kill()
        process.communicate()
        run.sql(f"select pg_terminate_backend({found[0][0]}, 60000)")
        rival.rollback()
    assert "a commit" in run.parks()
    assert run.attempts.settle(verdict, env=run.env).code == 0 and run.rows() == rows


def test_a_send_that_no_adapter_covers_is_not_repeated(trial):
    run = trial("psycopg", "connect().pgconn.exec_(b'insert into t values (1)')\nstop()")
    run.crash()
    assert "send to 127.0.0.1" in run.parks() and run.rows() == [1]


@pytest.mark.parametrize(
    "text, dialect, traits",
    [
        ("SELECT count(*) FROM t WHERE a IN (1) -- update", POSTGRES, {"reads_only"}),
        ("select charge(1)", POSTGRES, set()),
        ("select * from t for update", POSTGRES, set()),
        ("with gone as (delete from t returning *) select * from gone", POSTGRES, set()),
        ("insert into t values ('; commit')", POSTGRES, set()),
        ("insert into t values (1); commit", POSTGRES, {"may_commit"}),
        ("call p()", POSTGRES, {"may_commit"}),
        ("create table t (n int)", POSTGRES, set()),
        ("create table t (n int)", MYSQL, {"may_commit"}),
        ("set search_path = a", POSTGRES, {"sets"}),
        ("set autocommit = 1", MYSQL, {"sets", "sets_for_good", "may_commit"}),
        ("select pg_advisory_lock(1), charge(1)", POSTGRES, {"is_unique"}),
        ("listen news", POSTGRES, {"is_unique"}),
    ],
)
def test_what_a_statement_may_do(text, dialect, traits):
    assert {name for name, holds in classify(text, dialect)._asdict().items() if holds} == traits


@given(st.lists(st.sampled_from(["select 1", "select ';'", "/* ; */ insert into t values ($$'$$)", "set a = 1", ""])))
def test_a_commit_is_found_among_any_other_statements(others):
    for place in range(len(others) + 1):
        statement = classify(";".join([*others[:place], "COMMIT", *others[place:]]), POSTGRES)
        assert statement.may_commit and not statement.reads_only


def test_an_insert_that_was_cut_short_in_a_transaction_does_not_get_a_later_id_unasked(trial):
    source = """
    (db := connect()).execute("create table ids (id serial, n int)"), db.commit()
    seconds = "600 * length(current_setting('application_name'))"
    db.execute(f"insert into ids (n) values (7) returning pg_sleep({seconds})")
    db.commit()
    """
    run = trial("psycopg", source)
    how = run.attempts.how(run.env | {"PGAPPNAME": "a"})
    process = run.attempts.scripts.start("run", "--run-id=r", run.attempts.path, **how)
    [(backend,)] = wait_until(lambda: run.sql("select pid from pg_stat_activity where wait_event = 'PgSleep'"))
    process.kill(), process.wait(), run.sql(f"select pg_terminate_backend({backend})")
    assert "later ids from ids_id_seq" in run.parks()
    assert run.attempts.settle("--not-done", env=run.env).code == 0
    assert run.sql(f"select n from {run.env['NAME']}.ids") == [(7,)]


TRANSPARENT = {
    "a generator that fills one row again": """
        def rows():
            row = {}
            for row["n"] in range(3):
                yield row
        cursor.executemany("insert into t values (%(n)s)", rows())
        print(cursor.rowcount)
        """,
    "a generator that fails": """
        db.autocommit = True
        try:
            cursor.executemany("insert into t values (%s)", ([6 // n] for n in (2, 1, 0)))
        except ZeroDivisionError:
            print("failed")
        """,
    "a row that cannot be converted": """
        cursor.execute("select make_date(y, 1, 1) from unnest(array[2001, 2002, 20226, 2004]) y")
        for fetch in cursor.fetchone, cursor.fetchall, cursor.fetchone:
            try:
                print(fetch())
            except Exception as error:
                print(type(error), error)
        """,
    "batches from a cursor on the server": """
        from itertools import islice
        with db, db.cursor("rows") as named:
            named.itersize = 4
            named.execute("select generate_series(1, 9)")
            while batch := list(islice(named, 3)):
                print(batch)
                stop(batch[0][0] // 3 * "never")
            sys.exit()
        """,
    "settings that the driver shows": """
        cursor.execute("set time zone 'Asia/Tokyo'"), db.commit()
        cursor.execute("set local datestyle = 'ISO, DMY'")
        seen = db.info.parameter_status("TimeZone"), db.info.parameter_status("DateStyle")
        stop()
        db.commit()
        print(seen, db.info.parameter_status("TimeZone"), db.info.parameter_status("DateStyle"))
        """,
    "notices": """
        if hasattr(db, "notices"):
            heard = db.notices
        else:
            db.add_notice_handler(lambda notice, add=(heard := []).append: add(notice.message_primary))
        cursor.execute("do $$ begin raise warning 'skipped'; end $$"), db.commit()
        stop()
        print(heard)
        """,
    "a column named temp, and functions that leave nothing": """
        cursor.execute("create function add(int) returns void as 'insert into t values ($1)' language sql")
        db.commit()
        cursor.execute("select 1 as temp, add(1), random() < 2")
        """,
    "rows that the script changes, and reads again": """
        cursor.execute("select json_build_object('n', n) from generate_series(1, 2) n")
        cursor.fetchone()[0].clear(), cursor.scroll(0, "absolute")
        print(cursor.fetchall())
        """,
    "a change of mode inside a transaction": """
        cursor.execute("select 1")
        try:
            db.autocommit = True
        except driver.ProgrammingError as error:
            print(error)
        db.rollback(), stop()
        cursor.execute("insert into t values (1)"), db.rollback()
        """,
    "an error on a cursor that is then closed": """
        cursor.execute("insert into t values (1, 1)"), cursor.execute("savepoint a")
        with db.cursor() as other:
            try:
                other.execute("insert into t values (1, 1)")
            except driver.IntegrityError:
                cursor.execute("rollback to a")
        """,
    "connections that are dropped": """
        def job():
            (own := connect()).autocommit = True
            own.cursor().execute("select pg_try_advisory_lock(hashtext(%s))", [NAME])
            try:
                own.cursor().execute("select * from missing")
            except driver.ProgrammingError:
                return weakref.ref(own)
        import gc, weakref
        gc.disable()
        jobs = job(), job()
        assert not os.environ.get("CRASH") == "" or [one() for one in jobs] == [None, None]
        """,
    "notifications": """
        (own := connect()).autocommit = True
        if callable(heard := own.notifies):
            own.add_notify_handler((heard := []).append)
        for statement in f"listen {NAME}", f"notify {NAME}, 'job'", "select 1":
            own.cursor().execute(statement)
        own.close(), stop()
        print([one.payload for one in heard])
        """,
    "a schema with blocks and functions that leave nothing": """
        cursor.execute('''create table u (a text default 'x'); do $$ begin perform 1; end $$;
            create function built() returns int stable language plpgsql
                as $f$ declare n int; begin execute 'select 1' into n; return n; end $f$''')
        cursor.execute("select built()"), db.commit()
        """,
    "a read under a lock that has been let go": """
        for statement in "pg_advisory_lock(3)", "count(*) from t", "pg_advisory_unlock(3)":
            cursor.execute("select " + statement)
        cursor.execute("insert into t values (1)"), db.commit()
        """,
}
OF_PSYCOPG = {
    "further results after a commit": """
        cursor.executemany("insert into t values (%s) returning n", [[1], [2], [3]], returning=True), db.commit()
        for one in cursor.results():
            print(one.fetchone(), one.rowcount, one.scroll(0, "absolute"), one.fetchall()), stop()
        print(cursor.set_result(-2).fetchall(), cursor.nextset(), cursor.statusmessage, cursor.nextset())
        """,
    "a temporary table that is dropped": """
        for statement in "create temp table x as select 1", "insert into t table x", "commit", "drop table x", "commit":
            db.execute(statement)
        """,
    "a cursor on the server while another table is written": """
        (other := connect()).autocommit = True
        other.execute("create table mail as select generate_series(1, 3) as n")
        with db.cursor("rows") as rows:
            rows.itersize = 1
            for (n,) in rows.execute("select n from mail order by n"):
                other.execute("insert into t values (%s)", [n]), stop()
        """,
    "an error's result": """
        try:
            db.execute("select 1 / 0")
        except driver.DataError as error:
            assert os.environ.get("CRASH") is None or error.pgresult.status
            print(error, error.diag.sqlstate), db.rollback()
        """,
    **{
        f"a {end} by statement inside a block{more}": f"""
        db.autocommit = {"autocommit" in more}
        with db.transaction():
            db.execute("insert into t values (1)")
            with db.transaction():
                {"stop()" if "later" in more else "pass"}
            db.execute("{end}"), db.execute("insert into t values (2)"), stop()
        with db.transaction():
            db.execute("insert into t values (3)")
        """
        for end, more in [("rollback", ""), ("commit", ", with autocommit"), ("rollback", ", later")]
    },
    "a rollback that a block refuses": """
        with db.transaction():
            db.execute("insert into t values (1)")
            for _ in range(2):
                try:
                    db.rollback()
                except driver.ProgrammingError as error:
                    print(error), stop()
        """,
    "a snapshot in which the script only goes on to write": """
        db.isolation_level = driver.IsolationLevel.REPEATABLE_READ
        db.execute("select count(*) from t"), stop()
        db.execute("update t set n = 1")
        """,
    "a row factory that counts": """
        import itertools
        numbers = itertools.count()
        cursor.row_factory = driver.rows.kwargs_row(lambda **row: (row, next(numbers)))
        print(cursor.execute("select unnest(array['a', 'b']) as title").fetchone())
        with db.cursor("named", row_factory=cursor.row_factory) as named:
            print(list(named.execute("select generate_series(1, 2) as n")))
        stop()
        print(cursor.execute("select 1 as n").fetchall())
        """,
    "a row that COPY refuses": """
        cursor.execute("create table words (word text)")
        with cursor.copy("copy words from stdin") as copy:
            for word in "a", "b" + chr(0), "c":
                try:
                    copy.write_row([word])
                except driver.DataError:
                    print("refused")
        """,
    "a connection that goes back to its pool in a transaction": """
        from psycopg_pool import ConnectionPool
        with ConnectionPool(DSN, min_size=1) as pool:
            (own := pool.getconn()).execute("select 1")
            pool.putconn(own), stop()
        """,
}
OF_PSYCOPG2 = {
    "a block with autocommit that is rolled back": """
        db.autocommit = True
        try:
            with db:
                cursor.execute("insert into t values (1)"), stop(), 1 / 0
        except ZeroDivisionError:
            cursor.execute("insert into t values (2)"), db.rollback()
        """,
    "an encoding that is set already": """
        cursor.execute("insert into t values (1)"), db.set_client_encoding(db.encoding)
        """,
    "a lock taken by callproc": """
        cursor.callproc("pg_advisory_lock", [7])
        stop()
        cursor.execute("select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()")
        print(cursor.fetchall())
        """,
    "set_session after a reset": """
        db.autocommit = True
        cursor.execute("reset work_mem"), cursor.execute("reset default_transaction_read_only")
        db.set_session(readonly=True), stop()
        cursor.execute("show transaction_read_only"), db.set_session(readonly=False)
        print(cursor.fetchall())
        """,
    "a named cursor after a setting": """
        cursor.execute("set work_mem = '9MB'"), db.commit(), stop()
        (named := db.cursor("big")).execute("select generate_series(1, 3)")
        print([named.rownumber for _ in named])
        """,
    "an export that fails": """
        import io
        try:
            cursor.copy_expert("copy (select 6 / (3 - n) from generate_series(1, 5) n) to stdout", out := io.StringIO())
        except driver.DataError:
            print(out.getvalue().split()), db.rollback()
        """,
    "a generator that reads what it has inserted": """
        def rows():
            for _ in range(3):
                (other := db.cursor()).execute("select count(*) from t")
                yield other.fetchone()
        cursor.executemany("insert into t values (%s)", rows())
        """,
    "an export that names stdin": """
        import io
        cursor.copy_expert("copy (select 1 as stdin from generate_series(1, 2) stdin) to stdout", out := io.StringIO())
        print(out.getvalue())
        """,
    "a commit by statement": """
        cursor.execute("commit")
        stop()
        cursor.execute("insert into t values (1)")
        sys.exit()
        """,
}
OF_MYSQL = {
    "tables that are unlocked again": """
        cursor.execute("lock tables t write"), cursor.execute("insert into t values (1, 1)"), db.commit()
        cursor.execute("unlock tables")
        """,
    "a start and a rollback that are refused": """
        for n, words in enumerate(["begin transaction", "rollback transaction", "rollback transaction"]):
            cursor.execute("insert into t (n) values (%s)", [n]), n == 2 and stop()
            try:
                cursor.execute(words)
            except driver.ProgrammingError:
                print("refused")
        """,
    "warnings": """
        cursor.execute("insert ignore into t values (1, 1), (2, 1)"), print(db.show_warnings()), stop()
        print(db.show_warnings(), cursor.warning_count)
        """,
    "a statement whose further results are never asked for": """
        from pymysql.constants.CLIENT import MULTI_STATEMENTS
        db = driver.connect(host="127.0.0.1", port=PORT, user="root", database=NAME, client_flag=MULTI_STATEMENTS)
        db.cursor().execute("select 1; select 2"), db.commit()
        cursor = db.cursor()
        """,
    "a ping that connects again": """
        db.close(), db.ping(True)
        cursor.execute("select 1")
        """,
    "settings behind comments": """
        cursor.execute("# Tokyo\\nset time_zone = '+09:00'"), cursor.execute("/*!40101 set @a = 8 */"), db.commit()
        stop()
        cursor.execute("select @@time_zone, @a")
        print(cursor.fetchall())
        """,
    "a setting for the next transaction": """
        cursor.execute("set transaction read only"), db.begin()
        stop()
        try:
            cursor.execute("insert into t values (1, 1)")
        except driver.Error:
            print("refused")
        db.commit()
        """,
    "a setting for one statement": """
        if "MariaDB" in db.get_server_info():
            cursor.execute("set statement max_statement_time = 600 for insert into t (n) values (1)"), db.commit()
        """,
}
CASES = {(driver, name): source for driver in ("psycopg", "psycopg2") for name, source in TRANSPARENT.items()}
CASES |= {("psycopg", name): source for name, source in OF_PSYCOPG.items()}
CASES |= {("psycopg2", name): source for name, source in OF_PSYCOPG2.items()}
CASES["pg8000", "a setting that the driver shows"] = """
cursor.execute("set time zone 'Asia/Tokyo'"), db.commit(), print(db.parameter_statuses["TimeZone"])
"""
CASES |= {("pymysql", name): source for name, source in OF_MYSQL.items()}


@pytest.mark.parametrize("driver, case", CASES)
def test_a_driver_does_what_it_does_under_python(trial, driver, case):
    end = "stop()\ncursor.execute('insert into t (n) values (99)')\ndb.commit()"
    trial(driver, "cursor = (db := connect()).cursor()" + textwrap.dedent(CASES[driver, case]) + end).resumes()


FUNCTION = "create function f() returns {} language plpgsql as $$ begin {}; return null; end $$"
TENANT = "perform set_config('app.tenant', 'a', false)"
ID = "create table ids (id int primary key auto_increment)", "insert into ids values ()", "commit"
DOUBTS = {  # The driver, what it does before the crash, what another client does then, and what it does afterwards.
    "a function's setting": ("psycopg", [FUNCTION.format("int", TENANT), "select f()", "commit"], "", []),
    "a block's setting": ("psycopg", [f"select ';'; do $$ begin {TENANT}; end $$; select $$a$$", "commit"], "", []),
    "a trigger's setting": (
        "psycopg2",
        [
            FUNCTION.format("trigger", TENANT),
            "create table watched (); create trigger g after delete on watched execute function f()",
            "delete from watched",
            "commit",
        ],
        "",
        [],
    ),
    "what no rollback undoes": ("pg8000", ["select pg_reload_conf()"], "", []),
    "a read under a lost lock": (
        "psycopg",
        ["select pg_advisory_lock(2)", "select count(*) from t", "commit"],
        "insert into {}.t values (5)",
        [],
    ),
    "a read under a row lock": (
        "psycopg",
        ["select 1 from t for update limit 0", "select count(*) from t"],
        "insert into {}.t values (5)",
        [],
    ),
    **{
        f"a read under a lock that is left after {name}": (
            driver,
            [*statements, "commit", "select count(*) from t", "commit"],
            "insert into {}.t (n) values (5)",
            [],
        )
        for name, driver, statements in [
            ("an unlock that fails", "pg8000", ["select pg_advisory_lock(11)", "select pg_advisory_unlock(12)"]),
            (
                "one of two",
                "psycopg2",
                ["select pg_advisory_lock(unnest(array[13, 14]))", "select pg_advisory_unlock(13)"],
            ),
            ("a release that fails", "pymysql", ["select get_lock('a', 60)", "select release_lock('b')"]),
        ]
    },
    "a cursor whose table was then written": (
        "psycopg",
        ["declare c cursor for select n from t", "other: insert into t values (5)"],
        "",
        ["fetch 1 from c"],
    ),
    "a function's read of rows that were then changed": (
        "psycopg",
        [
            "create table price (n int); create function cost() returns int as 'select n from price' language sql",
            "commit",
            "insert into t values (cost())",
            "other: insert into price values (5)",
        ],
        "",
        [],
    ),
    "a temporary table whose drop is rolled back": (
        "psycopg",
        ["create temp table x ()", "commit", "drop table x", "rollback"],
        "",
        [],
    ),
    "defaults for later sessions": ("psycopg", ["alter role load reset work_mem", "commit"], "", []),
    "a read of rows that were then locked": (
        "psycopg",
        ["select count(*) from t", "update t set n = 7 where n = 6"],
        "insert into {}.t values (5)",
        [],
    ),
    "a read by the transaction's time": (
        "psycopg",
        ["create table sync (upto timestamptz)", "commit", "select count(*) from t where now() is not null"],
        "insert into {}.t values (5)",
        ["update sync set upto = now()"],
    ),
    "a snapshot": ("pymysql", ["select count(*) from t"], "insert into {}.t (n) values (5)", []),
    **{
        f"the snapshot of {driver}": (
            driver,
            [*start, "select count(*) from pages", "other: insert into t (n) values (5)"],
            "",
            ["select count(*) from t"],
        )
        for driver, level in [("psycopg", ["set transaction isolation level repeatable read"]), ("pymysql", [])]
        for start in [["create table pages (n int)", "commit", *level]]
    },
    **{
        f"a snapshot that {driver} has asked for": (
            driver,
            [start, "select count(*) from t where n = 0"],
            "insert into {}.t (n) values (5)",
            ["select count(*) from t"],
        )
        for driver, start in [
            ("psycopg2", "set transaction isolation level repeatable read"),
            ("pymysql", "start transaction with consistent snapshot"),
        ]
    },
    "ids from a sequence": ("pymysql", ["create sequence s", "insert into t (n) values (10 + nextval(s))"], "", []),
    "ids from a column's sequence": (
        "pymysql",
        ["create sequence s", "create table drawn (id int default next value for s)", "insert into drawn values ()"],
        "",
        [],
    ),
    "the warnings of a committed write": (
        "pymysql",
        ["insert ignore into t values (5, 5), (6, 5)", "commit"],
        "",
        ["show warnings"],
    ),
    "a computed variable": ("pymysql", ["set @id = uuid()", "commit"], "", []),
    "a procedure's parameter": (
        "pymysql",
        ["create procedure due(out n int) set n = 5", "call due(@_due_0)", "commit"],
        "",
        ["select @_due_0"],
    ),
    "a procedure that failed": (
        "pymysql",
        [
            "create procedure pay() begin insert into t (n) values (7); signal sqlstate '45000'; end",
            "fails: call pay()",
        ],
        "",
        [],
    ),
    "the last id": ("pymysql", ID, "", ["update t set n = 0", "select last_insert_id()"]),
    "the last id, in a redo": ("pymysql", [*ID, "update t set n = last_insert_id()"], "", []),
    "a copy of rows that were then changed": (
        "psycopg",
        ["insert into t select n from t", "other: create table later ()"],
        "",
        [],
    ),
}


@pytest.mark.parametrize("case", DOUBTS)
def test_what_cannot_be_restored_parks_until_it_is_settled(trial, case):
    driver, before, meanwhile, after = DOUBTS[case]
    source = f"""
    import contextlib
    def make(statement, own=connect()):
        db = connect() if statement.startswith("other: ") else own
        if statement != "commit":
            with contextlib.suppress(*[driver.Error] * statement.startswith("fails: ")):
                db.cursor().execute(statement.removeprefix("other: ").removeprefix("fails: "))
        if statement == "commit" or db is not own:
            db.commit()
        if db is not own:
            db.close()
    list(map(make, {before!r}))
    stop()
    list(map(make, {[*after, "insert into t (n) values (1)", "commit"]!r}))
    """
    run = trial(driver, source)
    run.crash()
    if meanwhile:
        run.sql(meanwhile.format(run.env["NAME"]))
    assert "--not-done" in (reason := run.parks()) and 1 not in run.rows()
    outcome = run.attempts.settle("--not-done", env=run.env)
    assert outcome.code == 0 and run.rows().count(1) == 1, reason + outcome.stderr


def test_a_read_under_no_lock_may_differ_if_its_rows_were_not_locked(trial):
    source = """
    (db := connect()).execute("create table done (n int)"), db.commit()
    db.execute("select count(*) from t where now() is not null")
    db.execute("insert into t values (1)"), db.execute("update done set n = 1")
    stop()
    db.commit()
    """
    run = trial("psycopg", source)
    run.crash()
    run.sql(f"insert into {run.env['NAME']}.t values (5)")
    run.attempts.finish(env=run.env)
    assert run.rows() == [1, 5]


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2", "pg8000"])
def test_equal_statements_for_two_databases_do_not_change_places(trial, driver):
    source = """
    first, NAME, DSN = connect(), NAME + ", public", DSN + ",public"
    for db in [first, connect()][:: 1 if "CRASH" in os.environ else -1]:
        db.cursor().execute("insert into t values (1)"), db.commit(), stop()
    """
    run = trial(driver, source)
    run.crash()
    assert "another server or account" in run.parks() and run.rows() == [1]


def test_a_new_id_does_not_stand_for_the_last_value_of_a_sequence(trial):
    source = f"""
    cursor = connect().cursor()
    list(map(cursor.execute, {[*ID, "create sequence s", "select next value for s", "commit"]}))
    stop()
    cursor.execute("insert into ids values ()"), cursor.execute("select previous value for s")
    """
    run = trial("pymysql", source)
    run.crash()
    assert "last generated id" in run.parks()


def test_a_write_that_no_rollback_undid_can_be_left_out(trial):
    source = """
    cursor = (db := connect()).cursor()
    cursor.execute("create table kept (n int) engine = MyISAM")
    cursor.execute("insert into t values (1, 1)"), cursor.execute("insert into kept values (1)")
    stop()
    db.commit()
    """
    run = trial("pymysql", source)
    run.crash()
    assert "cannot roll back" in run.parks()
    assert run.attempts.settle("--done", env=run.env).code == 0
    assert run.rows() == [1] and run.sql(f"select * from {run.env['NAME']}.kept") == [(1,)]


def killed_at(run, is_there):
    process = run.attempts.scripts.start("run", "--run-id=r", run.attempts.path, **run.attempts.how(run.env))
    wait_until(is_there)
    process.kill(), process.wait()


def test_a_query_that_was_cut_short_in_one_thread_repeats_no_commit_of_another(trial, postgres):
    source = """
    import threading
    def report():
        connect().execute("select count(*) from gate")
    def pay():
        db = connect()
        for n in range(4):
            db.execute("insert into t values (%s)", [n]), db.commit(), pause(n)
        db.execute("select 1 from gate")
        db.execute("insert into t values (4)"), db.commit()
    threads = [threading.Thread(target=work) for work in (report, pay)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    """
    run = trial("psycopg", source)
    run.sql(f"create table {(gate := run.env['NAME'] + '.gate')} ()")
    with psycopg.connect(postgres.info.dsn) as keeper:
        keeper.execute(f"lock table {gate}")
        killed_at(run, lambda: len(run.sql(f"select 1 from pg_locks where relation = '{gate}'::regclass")) == 3)
    run.attempts.finish(env=run.env)
    assert run.rows() == [0, 1, 2, 3, 4]


def test_a_resume_ends_the_session_of_an_attempt_whose_connection_was_never_closed(trial):
    """The script's socket stays open in the test, so the server hears nothing of the crash, as after a power cut."""
    source = """
    import ctypes
    (db := connect()).execute("insert into t values (1, 1)")
    if "CRASH" in os.environ:  # sendmsg, with the descriptor.
        words = ctypes.c_size_t * 7
        byte, rights = ctypes.c_char(), words(20, 1 | 1 << 32, db.fileno())
        pieces = words(ctypes.addressof(byte), 1)
        ctypes.CDLL(None).sendmsg(0, words(0, 0, ctypes.addressof(pieces), 1, ctypes.addressof(rights), 24), 0)
    stop()
    db.commit()
    """
    run, (ours, theirs) = trial("psycopg", source), socket.socketpair()
    with ours, theirs:
        how = run.attempts.how(run.env | {"CRASH": ""})
        assert run.attempts.scripts.start("run", "--run-id=r", run.attempts.path, stdin=theirs, **how).wait(120) == -9
        assert run.sql("select 1 from pg_stat_activity where state = 'idle in transaction' and query like '%(1, 1)'")
        run.attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_ctrl_c_inside_a_transaction_counts_as_a_crash(trial):
    source = """
    from agent_tools import ask
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with connect() as db:
        db.execute("insert into t values (1)")
        ask("Go on?")
    """
    run = trial("psycopg", source)
    sim, name = run.attempts.scripts.sim, run.attempts.name
    sim.script(["hold"], tool="ask", run=name)
    process = run.attempts.scripts.start("run", "--run-id=r", run.attempts.path, **run.attempts.how(run.env))
    try:
        sim.wait_for(lambda log: log, name)
        process.send_signal(signal.SIGINT)
        assert "KeyboardInterrupt" in next(line for line in process.stderr if "Interrupt" in line)
    finally:
        sim.release()
    process.wait(120)
    run.attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_ddl_that_was_cut_short_may_have_committed_the_transaction(trial, mysql):
    source = """
    cursor = (db := connect()).cursor()
    cursor.execute("insert into t (n) values (1)")
    cursor.execute("alter table report add column b int")
    db.commit()
    """
    run = trial("pymysql", source)
    run.sql(f"create table {(report := run.env['NAME'] + '.report')} (a int)")
    altering = "select id from information_schema.processlist where info like 'alter table%' and state like 'Waiting%'"
    with pymysql.connect(host="127.0.0.1", port=mysql.port, user="root") as reader:
        reader.cursor().execute(f"select * from {report}")
        killed_at(run, lambda: run.sql(altering))
        for (number,) in run.sql(altering):
            with contextlib.suppress(pymysql.Error):  # It may have ended by itself.
                run.sql(f"kill {number}")
        wait_until(lambda: not run.sql(altering))
    assert "alter table" in run.parks()
    assert "may have committed it first" in run.attempts.settle("--not-done", env=run.env).stderr
    assert run.attempts.settle("--done", env=run.env).code == 0 and run.rows() == [1]


def test_a_tool_that_is_settled_with_a_value_may_have_committed_the_transaction(trial):
    source = """
    import subprocess
    @tool
    def publish():
        db.commit()
        return subprocess.run("kill -9 $PPID", shell=True).returncode
    (db := connect()).execute("insert into t values (1)")
    publish()
    db.execute("insert into t values (2)"), db.commit()
    """
    run = trial("psycopg", source)
    run.crash(), run.parks()
    assert "may have committed it" in run.attempts.settle("--done", "--value", "[0]", env=run.env).stderr
    assert run.attempts.settle("--done", env=run.env).code == 0 and run.rows() == [1, 2]


def test_logins_end_in_the_order_that_they_did(trial):
    """A pool hands out its connections in that order."""
    source = """
    import threading
    order, has_ended = [], threading.Event()

    class Slow(driver.extensions.connection):
        def __init__(self, *args):
            "CRASH" in os.environ and has_ended.wait(120)
            super().__init__(*args)

    def log_in(name, factory):
        with driver.connect(DSN, connection_factory=factory) as db:
            order.append(name), has_ended.set()
        db.close()

    threads = [threading.Thread(target=log_in, args=args) for args in (("slow", Slow), ("quick", None))]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    stop()
    print(order)
    """
    run = trial("psycopg2", source)
    run.crash()
    assert run.attempts.finish(env=run.env) == "['quick', 'slow']\n"


GUARDED = """
    import subprocess
    (db := connect()).execute({lock!r})
    n = int({read})
    stop()
    db.execute("insert into t values (%s)", [n]), db.commit()
"""
READS = [
    "subprocess.check_output(['cat', os.environ['NOTES']])",
    "open(os.environ['NOTES']).read()",
]


LOCKS = "select pg_advisory_lock(4)", "select 1 from t for update"


@pytest.mark.parametrize("lock", LOCKS)
def test_a_file_that_is_as_it_was_under_a_lost_lock_does_not_park(trial, lock):
    run = trial("psycopg", GUARDED.format(lock=lock, read=READS[1]))
    Path(run.attempts.how()["env"]["NOTES"]).write_text("1")
    run.resumes()


CLAIM = "select 1 from t for update skip locked"


@pytest.mark.parametrize("lock, ending", [(CLAIM, "db.commit(), "), (LOCKS[1], "db.commit(), ")])
def test_a_worker_that_ran_a_command_under_an_ended_lock_resumes_unaided(trial, lock, ending):
    run = trial("psycopg", GUARDED.format(lock=lock, read=READS[0]).replace("stop()", ending + "stop()"))
    Path(run.attempts.how()["env"]["NOTES"]).write_text("1")
    run.resumes()


@pytest.mark.parametrize(
    "lock, read",
    list(itertools.product([*LOCKS, CLAIM], READS)),
)
def test_what_a_lost_lock_guarded_elsewhere_is_not_taken_for_granted(trial, lock, read):
    run = trial("psycopg", GUARDED.format(lock=lock, read=read))
    (guarded := Path(run.attempts.how()["env"]["NOTES"])).write_text("1")
    run.crash()
    guarded.write_text("2")
    run.attempts.run(env=run.env)
    assert run.rows() == []


@contextlib.contextmanager
def router(port):
    """It connects from another port, and does not pass on a close."""

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                opened.extend(ends := (listener.accept()[0], socket.create_connection(("127.0.0.1", port))))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=pump, args=pair, daemon=True).start()

    opened = [listener := socket.create_server(("127.0.0.1", 0))]
    threading.Thread(target=serve, daemon=True).start()
    try:
        yield listener.getsockname()[1]
    finally:
        for sock in opened:
            with contextlib.suppress(OSError), sock:
                sock.shutdown(socket.SHUT_RDWR)


def test_a_dead_mysql_session_behind_a_router_is_ended(attempts, tmp_path_factory):
    source = """
    cursor = (db := connect()).cursor()
    cursor.execute("insert into t values (1, 1)")
    stop()
    db.commit()
    """
    with mysql_server(tmp_path_factory.mktemp("routed")) as server, router(server.port) as port:
        run = Trial(attempts, server, "pymysql", source)
        for statement in "flush privileges", "create user if not exists root", "grant all on *.* to root":
            run.sql(statement)  # With no accounts, MariaDB shows no client's address.
        run.env["PORT"] = str(port)
        run.crash()
        run.attempts.finish(env=run.env)


OWN_CHANGES = """
    cursor = (db := connect()).cursor()
    {mode}
    cursor.execute("select {lock}", [NAME])
    cursor.execute("insert into t values (0, 0), (0, 1), (0, 2)"), db.commit()
    cursor.execute("select u from t where n = %s order by u", [0])
    for (u,) in cursor:
        (writer := db.cursor()).execute("update t set n = n + 1 where u = %s", [u]), db.commit()
        print(u, writer.rowcount, cursor.rowcount)
        stop(u)
"""
AFTER_ANY_WRITE = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="A query of ours there would change what ROW_COUNT() gives."
)
MODES = [
    *((driver, "") for driver in CONNECT),
    *((driver, "db.autocommit = True") for driver in ("psycopg", "psycopg2", "pg8000")),
    pytest.param("pymysql", "db.autocommit(True)", marks=AFTER_ANY_WRITE),
]


def with_own_changes(trial, driver, mode):
    lock = "get_lock(%s, 600)" if driver == "pymysql" else "pg_advisory_lock(hashtext(%s))"
    return trial(driver, OWN_CHANGES.format(mode=mode, lock=lock))


@pytest.mark.parametrize("driver, mode", MODES)
def test_a_script_that_changed_what_it_read_under_a_lock_resumes_unaided(trial, driver, mode):
    with_own_changes(trial, driver, mode).resumes(0, 1)


@pytest.mark.parametrize("driver", CONNECT)
def test_another_holders_change_is_told_from_the_scripts_own(trial, driver):
    run = with_own_changes(trial, driver, "")
    run.crash(0)
    run.sql(f"update {run.env['NAME']}.t set n = 1 where u = 1")
    assert "gave another result" in run.parks() and run.rows() == [0, 1, 1]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Its rows cannot be made again from the statements that filled it."
)
def test_a_script_with_a_temporary_table_resumes_unaided(trial):
    source = """
    (db := connect()).execute("create temp table x as select 1"), db.commit()
    stop()
    db.execute("insert into t table x"), db.commit()
    """
    trial("psycopg", source).resumes()


SNAPSHOT = """
    cursor = (db := connect()).cursor()
    cursor.execute("create table other (n int)"), cursor.execute("insert into t values (1, 1)"), db.commit()
    cursor.execute("select n from t where n = 0"), cursor.execute("insert into t values (2, 2)")
    stop()
    print(cursor.execute("select n from t"))
"""


def test_a_mysql_snapshot_does_not_show_what_changed_while_the_run_was_down(trial):
    run = trial("pymysql", SNAPSHOT)
    run.crash()
    run.sql(f"insert into {run.env['NAME']}.t (n) values (5)")
    assert "snapshot was lost" in run.parks()


def test_a_mysql_transaction_that_has_only_called_models_goes_on_in_a_new_snapshot(trial):
    trial("pymysql", SNAPSHOT.replace("stop()", "__import__('agent_tools').ask('why'), crash()")).resumes()


def test_it_parks_if_a_side_effect_has_come_before_the_new_snapshot(trial):
    source = SNAPSHOT.replace(', cursor.execute("insert into t values (2, 2)")', "")
    (
        run := trial("pymysql", source.replace("stop()", "__import__('agent_tools').ask('why'), crash(), pause(0)"))
    ).crash()
    assert "snapshot was lost" in run.parks()


def test_a_mysql_snapshot_does_not_show_what_changed_in_the_second_that_it_was_taken(trial):
    change = """subprocess.run([sys.executable, "-c", CHANGE, str(PORT), NAME], check=True), stop()"""
    code = (
        "import pymysql, sys; pymysql.connect(host='127.0.0.1', port=int(sys.argv[1]), user='root', "
        "database=sys.argv[2], autocommit=True).query('insert into t values (5, 5)')"
    )
    run = trial("pymysql", f"    import subprocess, sys\n    CHANGE = {code!r}" + SNAPSHOT.replace("stop()", change))
    run.crash()
    assert "snapshot was lost" in run.parks()


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
@pytest.mark.parametrize("name", ["batch", "batch{n}"])
def test_a_transaction_is_not_made_again_from_a_file_that_has_changed(trial, driver, name):
    source = f"""
    cursor = (db := connect()).cursor()
    for n in range(3):
        with open(path := os.path.join(os.environ["SHARED"], f"{name}"), "w") as file:
            file.write(f"{{n}}\\n"), os.chmod(path, 0o644)
        cursor.execute(f"copy t (n) from '{{path}}'")
        stop(n)
    db.commit()
    """
    with tempfile.TemporaryDirectory() as shared:  # The server has another user.
        os.chmod(shared, 0o755)
        run = trial(driver, source)
        run.env["SHARED"] = shared
        run.crash(1)
        if name == "batch":
            assert "would read a file that has changed" in run.parks() and run.rows() == []
        else:
            run.attempts.finish(env=run.env)
            assert run.rows() == [0, 1, 2]


@pytest.mark.parametrize("driver", ["psycopg", "pymysql"])
def test_savepoints_that_django_names_after_a_thread_are_replayed(trial, driver):
    source = f"""
    cursor = (db := connect()).cursor()
    for n in range(3):
        name = {"`{}`" if driver == "pymysql" else '"{}"'!r}.format(f"s{{os.getpid()}}_x{{n}}")
        cursor.execute(f"SAVEPOINT {{name}}"), cursor.execute("insert into t values (%s, null)", [n])
        stop(n)
        cursor.execute(f"ROLLBACK TO SAVEPOINT {{name}}" if n == 1 else f"RELEASE SAVEPOINT {{name}}")
    db.commit()
    """
    trial(driver, source).resumes(1, 2)


def test_a_read_under_a_lock_is_not_made_again_if_it_may_have_an_effect(trial):
    source = """
    (db := connect()).execute("create sequence s; create view ticket as select nextval('s') as n")
    db.execute("select pg_advisory_lock(hashtext(%s))", [NAME])
    for _ in range(3):
        row = db.execute("select ticket.n from ticket left join t on false").fetchone()
        db.execute("insert into t values (%s)", row), db.commit()
    """
    run = trial("psycopg", source)
    run.attempts.finish(env=run.env)
    assert run.rows() == [1, 2, 3]


@pytest.mark.parametrize("change", ["Path('new').write_text('2'), os.replace('new', 'n')", "os.system('echo 2 >> n')"])
@pytest.mark.parametrize("order", ["{}; stop()", "stop(); {}"])
def test_a_file_that_the_script_changed_under_a_lock_does_not_park(trial, change, order):
    source = f"""
    from pathlib import Path
    (db := connect()).execute({CLAIM if "system" in change else LOCKS[1]!r})
    n = int(Path("n").read_text())
    {order.format(change)}
    db.execute("insert into t values (%s)", [n]), db.commit()
    """
    run = trial("psycopg", source)
    (run.attempts.cwd / "n").write_text("1")
    run.crash()
    if "system" in change and order.endswith("stop()"):  # A command may have read anything.
        assert "cannot be checked" in run.parks() and run.attempts.settle("--not-done", env=run.env).code == 0
    else:
        run.attempts.finish(env=run.env)
    assert run.rows() == [1]


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
@pytest.mark.parametrize("mark", ["", "tool", "tool(prefetch=True)"])
def test_an_error_keeps_its_code_on_replay(trial, driver, mark):
    source = f"""
    def divide():
        (db := connect()).autocommit = True
        db.cursor().execute("insert into t select 1 / 0" if {mark!r} == "tool" else "select 1 / 0")
    try:
        {mark}(divide)()
    except driver.DataError as error:
        code = getattr(error, "pgcode", None), getattr(error, "pgerror", None), error.diag.sqlstate
    stop()
    print(code)
    """
    trial(driver, source).resumes()


CHECKS = {
    "exists": "os.path.exists('sent/7')",
    "listdir": "os.listdir('sent')",
    "scandir": "list(os.scandir('sent'))",
    "a tool": "tool(prefetch=True)(lambda: connect().execute('select n from t where n = 8').fetchall())()",
}


@pytest.mark.parametrize(
    ("check", "is_overtaken"), [*((check, True) for check in CHECKS), ("exists", False), ("listdir", False)]
)
def test_a_check_that_work_is_not_done_yet_is_not_trusted_after_its_lock_was_lost(trial, check, is_overtaken):
    source = f"""
    (db := connect()).execute("select pg_advisory_lock(hashtext(%s))", [NAME])
    if not {CHECKS[check]}:
        stop("before"), open("sent/7", "w").close(), stop("after")
        db.execute("insert into t values (7)"), db.commit()
    """
    run = trial("psycopg", source)
    (sent := run.attempts.cwd / "sent").mkdir()
    run.crash("before" if is_overtaken else "after")
    if is_overtaken:
        (sent / "7").touch()
        assert "lock" in run.parks() and run.rows() == []
    else:
        run.attempts.finish(env=run.env)


@pytest.mark.parametrize("lock", ["select pg_advisory_lock(77)", "select pg_advisory_xact_lock(77)"])
@pytest.mark.parametrize("order", ["{}; stop()", "{}; stop(); pause(1)", "stop(); {}"])
def test_a_resume_waits_for_the_next_holder_of_a_lock_before_it_uses_the_file_under_it(trial, postgres, lock, order):
    source = f"""
    from pathlib import Path
    (db := connect()).execute({lock!r})
    {order.format("n = int(Path('n').read_text())")}
    Path("n").write_text(str(n + 1)), db.commit()
    """
    run = trial("psycopg", source)
    (counter := run.attempts.cwd / "n").write_text("0")
    run.crash()
    postgres.execute("select pg_advisory_lock(77)")
    with ThreadPoolExecutor() as pool:
        try:
            resume = pool.submit(run.attempts.run, env=run.env)
            wait_until(lambda: resume.done() or run.sql("select 1 from pg_locks where not granted"))
            assert counter.read_text() == "0"
            counter.write_text("10")
        finally:
            postgres.execute("select pg_advisory_unlock(77)")
    assert (resume.result().code, counter.read_text()) == ((0, "11") if order.startswith("stop") else (75, "10"))


@pytest.mark.parametrize(("ending", "answer"), [("commit", "--done"), ("rollback", None)])
def test_a_transaction_that_was_committed_as_ctrl_c_stopped_the_script_is_not_made_again(trial, ending, answer):
    source = f"""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    db = connect()
    try:
        for n in range(4):
            db.execute("insert into t values (%s)", [n]), stop(n)
            if n == 1 and os.environ.get("CRASH") == "ctrl-c":
                signal.raise_signal(signal.SIGINT)
    except KeyboardInterrupt:
        db.{ending}()
        raise
    db.commit()
    """
    run = trial("psycopg", source)
    assert run.attempts.run(env=run.env | {"CRASH": "ctrl-c"}).code != 0
    if answer:
        assert "as Ctrl-C stopped it" in run.parks()
        asked = run.attempts.settle("--not-done", env=run.env).stderr
        assert "may have committed it" in asked and "settle r --done" in asked
        assert run.attempts.settle(answer, env=run.env | {"CRASH": "2"}).code == 130  # It is killed again.
    run.attempts.finish(env=run.env)
    assert run.rows() == [0, 1, 2, 3]


@pytest.mark.parametrize(
    ("text", "reads_file"),
    [("copy t from '/a'", True), ('copy t (n, "from") from %s', True), ('copy t (n, "from") from stdin', False)],
)
def test_only_a_copy_from_a_path_reads_a_file(text, reads_file):
    assert classify(text, POSTGRES).reads_file == reads_file


@pytest.mark.parametrize("has_come", [False, True])
def test_a_failed_open_under_a_lost_lock_is_checked(trial, has_come):
    source = """
    (db := connect()).execute("select pg_advisory_lock(hashtext(%s))", [NAME])
    try:
        open("sent").close()
    except FileNotFoundError:
        stop(), db.execute("insert into t values (7)"), db.commit(), open("sent", "w").close()
    """
    run = trial("psycopg", source)
    run.crash()
    if has_come:
        (run.attempts.cwd / "sent").touch()
    assert (run.attempts.run(env=run.env).code, run.rows()) == ((75, []) if has_come else (0, [7]))


def test_threads_on_one_connection_each_record_the_state_that_their_own_statement_left(trial):
    source = """
    import threading
    (db := connect()).autocommit = True
    (other := connect()).cursor().execute("create table busy (n int)"), other.commit()
    other.cursor().execute("lock table busy")
    go = threading.Event()
    (waiter := threading.Thread(target=lambda: (go.wait(), db.cursor().execute("select n from busy")))).start()

    def read(text, cursor):  # It runs once the driver has let go of the connection.
        go.set(), time.sleep(1)

    driver.extensions.register_type(driver.extensions.new_type((20,), "big", read), cursor := db.cursor())
    cursor.execute("insert into t values (1) returning n::bigint")
    go.set(), stop(), other.rollback(), waiter.join(), db.cursor().execute("insert into t values (2)")
    """
    run = trial("psycopg2", source)
    run.crash()
    assert "[code-in-statement]" in run.parks()  # For `read`, which sets an event.
    assert run.attempts.settle("--not-done", env=run.env).code == 0
    assert run.rows() == [1, 2]


def test_threads_share_a_connection_with_its_notices_and_copies(trial):
    source = """
    from concurrent.futures import ThreadPoolExecutor
    (db := connect()).autocommit = True
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    notices = []

    def work(n):
        db.execute(f"do $$ begin perform pg_sleep(0.01); raise notice '{n}'; end $$")
        with db.cursor().copy("copy t (n) from stdin") as copy:
            copy.write_row([n])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(20)))
    stop(), work(20), print(sorted(notices))
    """
    trial("psycopg", source).resumes()


@pytest.mark.parametrize("driver", CONNECT)
def test_a_connection_that_has_read_under_a_lock_is_freed_as_it_is_dropped(trial, driver):
    lock = "get_lock(%s, 0)" if driver == "pymysql" else "pg_try_advisory_lock(hashtext(%s))"
    source = f"""
    import gc, weakref
    gc.disable()

    def job():
        cursor = (db := connect()).cursor()
        cursor.execute("select {lock}", [NAME]), cursor.execute("select count(*) from t")
        cursor.execute("insert into t (n) values (1)"), db.commit()
        return weakref.ref(db)

    print(job()() is None)
    """
    run = trial(driver, source)
    plain = run.attempts.scripts.plain(run.attempts.path, **run.attempts.how(run._new()))
    assert run.attempts.finish(env=run.env) == plain.stdout


@pytest.mark.parametrize("driver", CONNECT)
def test_an_error_has_pythons_traceback_also_on_replay(trial, driver):
    source = """
    import traceback
    db = connect()
    for value in 1, "\\ud800":
        try:
            try:
                {}[value]
            except KeyError:
                db.cursor().execute("select nope, %s", [value])
        except Exception:
            print(ascii(traceback.format_exc().replace(__file__, "")))
            db.rollback()
    stop()
    """
    trial(driver, source).resumes()


def test_a_buffer_that_is_filled_again_is_redone_as_it_was(trial):
    source = """
    cursor, buffer = (db := connect()).cursor(), bytearray(1)
    for buffer[0] in 1, 2, 3:
        cursor.execute("insert into t values (get_byte(%s, 0))", [driver.Binary(buffer)])
    stop(), db.commit()
    """
    trial("psycopg2", source).resumes()


def test_a_session_that_was_reset_resumes(trial):
    source = """
    (db := connect()).autocommit = True
    db.execute("discard all")
    db.autocommit = False
    stop(), db.execute("insert into t values (1)"), db.rollback(), db.execute("insert into t values (2)"), db.commit()
    """
    trial("psycopg", source).resumes()


@pytest.mark.parametrize("place", ["before", "after"])
def test_a_rollback_that_the_driver_leaves_out_loses_no_rows(trial, place):
    source = """
    (db := connect()).autocommit = True
    (cursor := db.cursor()).execute("begin")
    cursor.execute("insert into t values (1)"), stop("before"), db.rollback(), stop("after"), cursor.execute("commit")
    """
    trial("psycopg2", source).resumes(place)


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2", "pg8000"])
def test_a_statement_that_still_waits_is_ended_before_the_run_parks(trial, postgres, driver):
    text = "/* a job */ with commits as (select 1) insert into t select * from commits on conflict do nothing"
    run = trial(driver, f"(db := connect()).autocommit = True\ndb.cursor().execute({text!r})")
    name = run.env["NAME"]
    waiting = f"select from pg_locks where relation = '{name}.t'::regclass and not granted"
    with postgres.transaction():
        run.sql(f"lock table {name}.t")
        process = run.attempts.scripts.start("run", "--run-id", "r", run.attempts.path, **run.attempts.how(run.env))
        wait_until(lambda: postgres.execute(waiting).rowcount)
        process.kill(), process.communicate()
        run.parks()
        wait_until(lambda: not postgres.execute(waiting).rowcount)
    run.attempts.settle("--not-done", env=run.env)
    run.attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_workers_that_skip_locked_rows_get_the_same_ones_again(trial):
    source = """
    import threading
    (db := connect()).execute("insert into t select generate_series(1, 6)"), db.commit()
    claimed, go = threading.Semaphore(0), threading.Event()

    def work():
        with connect() as db:
            [n] = db.execute("select n from t where n < 10 order by n limit 1 for update skip locked").fetchone()
            claimed.release(), go.wait()
            db.execute("update t set n = n + 10 where n = %s", [n])

    for _ in range(6):
        threading.Thread(target=work).start(), claimed.acquire()
    stop(), go.set()
    """
    trial("psycopg", source).resumes()


def test_a_copy_from_a_file_whose_header_was_skipped_is_recorded(trial):
    source = """
    with open("rows.csv", "w") as file:
        file.write("n\\n1\\n2\\n")
    with open("rows.csv") as file:
        next(file), (db := connect()).cursor().copy_from(file, "t", columns=["n"])
    db.commit(), stop()
    """
    trial("psycopg2", source).resumes()


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_rows_that_an_iterable_gives_are_drawn_on_the_record(trial, driver):
    source = """
    class Progress:
        def __len__(self):
            raise TypeError

        def __iter__(self):
            for n in range(3):
                drawn.append(n), stop(n)
                yield [n]

    drawn, db = [], connect()
    db.cursor().executemany("insert into t values (%s)", Progress())
    stop("open"), db.commit(), stop("committed"), print(drawn)
    """
    trial(driver, source).resumes(1, "open", "committed")


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_a_dicts_view_is_redone_as_it_was(trial, driver):
    source = """
    db, scores = connect(), {}
    for n in 1, 2, 3:
        scores.clear(), scores.update({n: None, 9: None})
        db.cursor().executemany("insert into t values (%s, %s)", scores.items())
    stop(), db.commit()
    """
    trial(driver, source).resumes()


@pytest.mark.parametrize("last", [1, 2])
def test_an_argument_that_cannot_be_copied_is_redone_only_if_it_is_unchanged(trial, last):
    source = f"""
    db, buffer = connect(), bytearray([1])
    db.execute("insert into t values (get_byte(%s, 0))", [driver.Binary(memoryview(buffer))])
    buffer[0] = {last}
    stop(), db.commit()
    """
    (run := trial("psycopg", source)).crash()
    assert (run.attempts.run(env=run.env).code, run.rows()) == ((0, [1]) if last == 1 else (75, []))


def test_a_transaction_that_began_in_the_middle_of_a_statement_parks(trial):
    source = """
    options = {"autocommit": True, "client_flag": driver.constants.CLIENT.MULTI_STATEMENTS}
    cursor = (db := driver.connect(host="127.0.0.1", port=PORT, user="root", database=NAME, **options)).cursor()
    cursor.execute("insert into t (n) values (1); start transaction; insert into t (n) values (2)")
    cursor.execute("insert into t (n) values (3)")
    stop(), db.commit()
    """
    (run := trial("pymysql", source)).crash()
    assert "later parts" in run.parks() and run.rows() == [1]


def test_sqlites_logs_in_a_folder_that_was_listed_under_a_lock_park_nothing(trial):
    source = """
    import sqlite3
    (db := connect()).execute("select pg_advisory_lock(hashtext(%s))", [NAME])
    os.listdir()
    (cache := sqlite3.connect("cache.db")).execute("pragma journal_mode = wal")
    cache.execute("create table if not exists seen (n)")
    stop(), db.execute("insert into t values (1)"), db.commit()
    """
    (run := trial("psycopg", source)).crash()
    run.attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_a_pipeline_is_replayed(trial):
    source = """
    with (db := connect()).pipeline():
        db.execute("insert into t values (1)")
    db.commit(), stop()
    """
    trial("psycopg", source).resumes()


def test_the_call_after_a_mysql_servers_last_words_finds_the_connection_lost(trial):
    source = """
    cursor = connect().cursor()
    for text in "kill connection_id()", "select 1", "select 2":
        try:
            cursor.execute(text)
        except driver.Error as error:
            print(type(error))
    stop()
    """
    trial("pymysql", source).resumes()


def test_a_procedure_that_still_runs_is_ended_only_before_its_repeat(trial, postgres):
    run = trial(
        "psycopg", "(db := connect()).autocommit = True\ndb.execute('do $$ begin insert into t values (1); end $$')"
    )
    name, command = run.env["NAME"], ("run", "--run-id", "r", run.attempts.path)
    waiting = lambda: run.sql(f"select pid from pg_locks where relation = '{name}.t'::regclass and not granted")  # noqa: E731
    with postgres.transaction():
        run.sql(f"lock table {name}.t")
        process = run.attempts.scripts.start(*command, **run.attempts.how(run.env))
        wait_until(waiting)
        process.kill(), process.communicate()
        first = waiting()
        assert run.parks() and waiting() == first
        process = run.attempts.scripts.start("settle", "r", "--wait", "--not-done", **run.attempts.how(run.env))
        wait_until(lambda: (now := waiting()) and first[0] not in now)
    assert (process.wait(120), run.rows()) == (0, [1])


def test_a_replayed_error_keeps_no_locals(trial):
    source = """
    import gc, weakref
    gc.disable()

    def job():
        local = set()
        try:
            db.cursor().execute("select nope")
        except driver.Error:
            stop()
        return weakref.ref(local)

    db = connect()
    print(job()())
    """
    trial("pymysql", source).resumes()


def test_a_copy_from_a_file_with_a_bad_byte_raises_the_drivers_error(trial):
    source = """
    with open("rows.csv", "wb") as file:
        file.write(b"1\\n\\xe9\\n")
    with open("rows.csv", encoding="utf-8") as file:
        try:
            (db := connect()).cursor().copy_from(file, "t", columns=["n"])
        except driver.Error as error:
            print(type(error)), stop(), db.rollback()
    """
    trial("psycopg2", source).resumes()


def test_a_later_patch_of_a_cursors_class_counts(trial):
    source = """
    class Cursor(driver.extensions.cursor):
        def execute(self, text):
            super().execute(text)

    (cursor := (db := connect()).cursor(cursor_factory=Cursor)).execute("insert into t values (1)")
    Cursor.execute = lambda self, text: print(text)
    cursor.execute("delete from t"), db.commit(), stop()
    """
    trial("psycopg2", source).resumes()


def test_a_copy_takes_rows_that_its_own_connection_has_fetched(trial):
    source = """
    (named := (db := connect()).cursor("n")).execute("select generate_series(1, 3)")
    next(rows := iter(named))
    with db.cursor().copy("copy t (n) from stdin") as copy:
        copy.write_row(next(rows))
    named.close(), db.commit(), stop()
    """
    trial("psycopg", source).resumes()


def test_one_thread_ends_the_copy_that_another_began(trial):
    source = """
    import threading
    block, begun = (db := connect()).cursor().copy("copy t (n) from stdin"), []
    (thread := threading.Thread(target=lambda: begun.append(block.__enter__()))).start(), thread.join()
    begun[0].write_row([1]), block.__exit__(None, None, None), stop(), db.commit()
    """
    trial("psycopg", source).resumes()


def test_a_handler_that_comes_in_a_call_can_wait_for_another_threads_call(trial):
    source = """
    import threading
    (db := connect()).autocommit = True
    go = threading.Event()
    (worker := threading.Thread(target=lambda: (go.wait(), db.cursor().execute("insert into t values (1)")))).start()
    signal.signal(signal.SIGTERM, lambda *_: (go.set(), worker.join()))
    kind = driver.extensions.new_type((20,), "big", lambda *_: signal.raise_signal(signal.SIGTERM))
    driver.extensions.register_type(kind, cursor := db.cursor())
    cursor.execute("select 1::bigint"), cursor.fetchall()
    """
    (run := trial("psycopg2", source)).attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_a_parameter_that_the_statement_does_not_name_may_change(trial):
    source = """
    import threading
    with (lock := threading.Lock()):
        (db := connect()).cursor().execute("insert into t values (%(n)s)", {"n": 1, "lock": lock})
    stop(), db.commit()
    """
    trial("psycopg2", source).resumes()


def test_a_copy_from_a_packed_file_of_unknown_size_is_read_in_pieces(trial):
    source = """
    import gzip, io

    class File(io.TextIOWrapper):
        def read(self, size):
            return super().read(size)

    with open("rows.gz", "wb") as file:
        file.write(gzip.compress(b"n\\n1\\n"))
    next(file := File(gzip.open("rows.gz")))
    (db := connect()).cursor().copy_from(file, "t", columns=["n"]), db.commit()
    """
    (run := trial("psycopg2", source)).attempts.finish(env=run.env)
    assert run.rows() == [1]


def test_rows_in_a_container_are_not_copied(trial):
    source = """
    class Space:
        def __del__(self):
            print("removed")

    jobs = {1: {"n": 1, "space": Space()}}
    connect().cursor().executemany("insert into t values (%(n)s)", jobs.values())
    print("inserted", flush=True)
    """
    run = trial("psycopg", source)
    assert run.attempts.finish(env=run.env).startswith("inserted")


def test_no_row_is_drawn_after_one_that_psycopg_refuses(trial):
    source = """
    rows = iter([[1], [object()], [3]])
    try:
        connect().cursor().executemany("insert into t values (%s)", rows)
    except driver.Error:
        print(list(rows))
    """
    run = trial("psycopg", source)
    assert run.attempts.finish(env=run.env) == "[[3]]\n"


def test_an_index_that_was_being_built_at_the_crash_is_not_left_invalid(trial, postgres):
    source = """
    @tool(idempotent=True)
    def migrate():
        with driver.connect(DSN, autocommit=True) as db:
            db.execute("create index concurrently if not exists by_n on t (n)")

    migrate()
    """
    run = trial("psycopg", source)
    name = run.env["NAME"]
    with postgres.transaction():
        run.sql(f"insert into {name}.t values (1)")
        process = run.attempts.scripts.start("run", "--run-id", "r", run.attempts.path, **run.attempts.how(run.env))
        wait_until(lambda: run.sql("select 1 from pg_locks where locktype = 'virtualxid' and not granted"))
        process.kill(), process.communicate()
        assert run.attempts.run(env=run.env).code == 75


@pytest.mark.parametrize("rest", ["", "db.commit()"])
def test_a_restored_connection_is_freed_as_it_is_dropped(trial, rest):
    source = f"""
    import gc, weakref
    gc.disable()

    def job():
        cursor = (db := connect()).cursor()
        cursor.execute("select pg_advisory_lock(hashtext(%s))", [NAME]), cursor.execute("select count(*) from t")
        stop(), pause("new")
        {rest}
        return weakref.ref(db)

    print(job()())
    """
    trial("psycopg2", source).resumes()


@pytest.mark.parametrize("handler", ["time.sleep(1)", "worker.join()"])
def test_a_handler_that_comes_in_a_commit_keeps_its_place_among_other_threads_calls(trial, handler):
    source = f"""
    import threading
    db, other = connect(), connect()
    other.cursor().execute('''
        create function hold() returns trigger language plpgsql as $$ begin lock gate; return null; end $$;
        create table gate (n int);
        create constraint trigger hold after insert on t initially deferred for each row execute function hold()
    ''')
    other.commit(), other.cursor().execute("lock gate")

    def work():
        if "CRASH" in os.environ:
            while db.get_transaction_status() != driver.extensions.TRANSACTION_STATUS_ACTIVE:
                pass
            signal.pthread_kill(threading.main_thread().ident, signal.SIGHUP)
        other.rollback(), db.cursor().execute("insert into t values (2)")

    signal.signal(signal.SIGHUP, lambda *_: {handler})
    db.cursor().execute("insert into t values (1)")
    (worker := threading.Thread(target=work)).start()
    db.commit(), worker.join(), stop(), db.commit()
    """
    (run := trial("psycopg2", source)).crash()
    if "join" in handler:  # The worker has to pass the commit, or deadlock.
        assert "[shared-connection]" in run.parks() and run.rows() == [1]
    else:
        run.attempts.finish(env=run.env)
        assert run.rows() == [1, 2]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Replay leaves out the driver's own code that sets these."
)
@pytest.mark.parametrize(
    "source",
    [
        "(cursor := connect().execute('select 1')).close(), print(cursor.description), stop()",
        "with (db := connect()).transaction(), db.transaction() as inner:\n    print(inner.savepoint_name)\nstop()",
    ],
    ids=["a closed cursor", "a savepoint"],
)
def test_what_psycopg_shows_of_its_objects_is_the_same_on_replay(trial, source):
    trial("psycopg", source).resumes()


@pytest.mark.parametrize(
    "source",
    [
        pytest.param(
            "with (db := connect()).cursor().copy('copy t from stdin'):\n    print(db.info.transaction_status)\nstop()",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is not recorded."),
        ),
        "(db := connect()).execute('select 1'), db.cancel(), stop()",
    ],
    ids=["the status in a COPY", "a cancel"],
)
def test_a_step_that_psycopg_leaves_to_libpq_parks_no_resume(trial, source):
    trial("psycopg", source).resumes()
