"""A lookup at a server on this machine never overtakes a change to a file that the server reads."""

import os
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path

import pytest
from support.mock_provider import MockProvider
from support.waiting import wait_until

from lookahead.core.identity import LOCAL_FILES, Ledger, url_resource
from lookahead.core.messages import Request
from lookahead.process import open_files
from lookahead.script.ordering import named_files, readers
from lookahead.script.ordering.exposure import Exposure

LOOKUPS = ["--prefetch", "GET */item/*"]
WRITES = {
    "written again": "open(PATH, 'w').write(value)",
    "appended to": "open(PATH, 'a').write(value)",
    "kept open": "kept = kept or open(PATH, 'a'); kept.write(value); kept.flush()",
    "replaced": "open(PATH + '.new', 'w').write(value); os.replace(PATH + '.new', PATH)",
}


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


def number_of(request):
    return int(request.path.rpartition("/")[2])


def was_asked(provider, number, since=0):
    return any(request.path == f"/item/{number}" for request in provider.log[since:])


@pytest.mark.parametrize("reads_from", [0, 5])
@pytest.mark.parametrize("write", WRITES)
def test_a_lookup_sees_a_file_that_it_does_not_name(provider, tmp_path, write, reads_from):
    """A server that first reads the file late does so once its changes have seemed not to matter."""
    path = tmp_path / "setting"

    def answer(request):
        seen = path.read_text()[-1:] if path.exists() and number_of(request) >= reads_from else "-"
        time.sleep(0.02)  # So each change gets a time of its own.
        return {"text": seen}

    provider.answer, provider.awaits = answer, lambda: was_asked(provider, 7)
    outcome = provider.run(
        f"""
        PATH, kept, seen = {str(path)!r}, None, ""
        ask("first")
        for number, value in enumerate("abcdefgh"):
            {WRITES[write]}
            seen += text(post(f"/item/{{number}}"))
        print(seen)
        """,
        LOOKUPS,
    )
    assert outcome.stdout == "-" * reads_from + "abcdefgh"[reads_from:] + "\n", outcome.stderr


def test_a_lookup_sees_which_files_exist_and_what_sqlite_has_committed(provider, tmp_path):
    def answer(request):
        with sqlite3.connect(tmp_path / "db") as database:
            rows = database.execute("select count(*) from t").fetchone()[0]
        return {"text": rows + len(list(tmp_path.glob("flag*")))}

    sqlite3.connect(tmp_path / "db").execute("create table t(x)")
    provider.answer, provider.awaits = answer, lambda: was_asked(provider, 2)
    outcome = provider.run(
        f"""
        import sqlite3
        ask("first")
        for number in range(3):
            open(f"{tmp_path}/flag{{number}}", "w").close()
            print(text(post(f"/item/{{number}}")))
        database = sqlite3.connect("{tmp_path}/db")
        for number in range(3, 6):
            database.execute("insert into t values (1)"), database.commit()
            print(text(post(f"/item/{{number}}")))
        """,
        LOOKUPS,
    )
    assert outcome.stdout.split() == list("123456"), outcome.stderr


def has_next_come(seen, number):
    """Whether the lookup after this one has come early. Each in `seen` is a number, and the count of changes by then.

    An older copy may have been dropped, unless this lookup is itself the last to arrive of the same round.
    """
    own, following = ([changes for one, changes in [*seen] if one == wanted] for wanted in (number, number + 1))
    return len(following) >= len(own) or any(changes >= number for changes in following)


def sizes_seen(provider, path, write):
    """Run a loop whose file has n + 1 bytes at lookup n. One that comes in its turn waits until the next has come."""
    if not readers.notes_reads(str(path.parent)):
        pytest.skip("this disk keeps no times of access")
    seen = []

    def answer(request):
        number, size = number_of(request), path.stat().st_size if path.exists() else 0
        seen.append((number, size))
        time.sleep(0.02)  # So each change gets a time of its own.
        if size == number + 1 and 4 <= number < 15:
            wait_until(lambda: has_next_come(seen, number))
        return {"text": size}

    provider.answer = answer
    outcome = provider.run(
        f"""
        PATH, kept = {str(path)!r}, None
        for number in range(16):
            value = "x" * (number + 1 if {write == "written again"} else 1)
            {WRITES[write]}
            print(text(post(f"/item/{{number}}")))
        """,
        LOOKUPS,
    )
    if outcome.code:
        pytest.fail(outcome.stderr)
    return list(map(int, outcome.stdout.split()))


@pytest.mark.parametrize("write", ["appended to", "kept open", "written again"])
def test_lookups_overlap_past_a_file_that_nobody_reads(provider, tmp_path, write):
    assert sizes_seen(provider, tmp_path / "results", write) != list(range(1, 17))


@pytest.mark.parametrize("reads_from", [5, 16])
def test_lookups_overlap_past_commits_until_the_server_reads_them(provider, tmp_path, reads_from):
    """One that comes in its turn waits until the next has come, for as long as the database is unread."""
    if not readers.notes_reads(str(tmp_path)):
        pytest.skip("this disk keeps no times of access")
    path, seen = tmp_path / "db", []

    def commits():  # A row fills a page, so the size tells this without a read.
        return path.stat().st_size // 4096 - 2

    def answer(request):
        number, before = number_of(request), commits()
        seen.append((number, before))
        time.sleep(0.02)  # So each change gets a time of its own.
        if number >= reads_from:
            with closing(sqlite3.connect(path, timeout=60)) as database:
                return {"text": database.execute("select count(*) from t").fetchone()[0]}
        if before == number + 1 and 4 <= number < 15 and reads_from == 16:
            wait_until(lambda: has_next_come(seen, number))
        return {"text": before}

    provider.answer = answer
    outcome = provider.run(
        f"""
        import sqlite3
        database = sqlite3.connect({str(path)!r}, timeout=60)
        database.execute("create table t(x)")
        for number in range(16):
            database.execute("insert into t values (zeroblob(4200))"), database.commit()
            print(text(post(f"/item/{{number}}")))
        """,
        LOOKUPS,
    )
    counts, in_order = list(map(int, outcome.stdout.split())), list(range(1, 17))
    assert outcome.code == 0 and counts[reads_from:] == in_order[reads_from:], outcome.stderr
    assert counts != in_order or reads_from < 16


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows that a server has looked at a file's size")
def test_a_lookup_sees_the_size_of_a_file_that_nobody_reads(provider, tmp_path):
    assert sizes_seen(provider, tmp_path / "results", "appended to") == list(range(1, 17))


@pytest.mark.parametrize(
    ("write", "mark"),
    [("open('notes', 'w').close()", "GET */item/* reads="), ("tool(writes='notes')(open)('notes', 'w')", LOOKUPS[1])],
)
def test_a_mark_can_say_that_a_file_does_not_matter(provider, write, mark):
    provider.answer = lambda request: {"text": request.is_early}
    provider.awaits = lambda: was_asked(provider, 1)
    outcome = provider.run(f"ask('first')\n{write}\nprint(text(post('/item/1')))", ["--prefetch", mark])
    assert outcome.stdout == "True\n", outcome.stderr


@pytest.mark.quick
def test_names_are_found_by_their_endings_and_paths_whole():
    names = [b"out.txt", b"t.txt", b"out", b"ou", b"in.txt", b"a b.md", b"txt"]
    request = Request("POST", "http://localhost/a%20b.md", (), b'{"file": "dir\\/about.txt.gz"}')
    assert named_files.among(names, request) == [b"out.txt", b"t.txt", b"out", b"a b.md", b"txt"]
    assert named_files.whole_paths({b"/a/b", b"/a/c", b"/d"}, b"/x/a/b /a/ c /d") == {b"/a/b", b"/d"}


def test_a_file_from_before_the_early_lookups_voids_none(provider):
    provider.answer = lambda request: {"text": request.is_early}
    provider.awaits = lambda: was_asked(provider, 1)
    outcome = provider.run("open('notes', 'w').close()\nask('first')\nprint(text(post('/item/1')))", LOOKUPS)
    assert outcome.stdout == "True\n", outcome.stderr


@pytest.mark.quick
def test_a_shadow_foresees_that_the_first_write_to_an_open_file_holds_a_lookup_back():
    ledger, reads = Ledger(), (url_resource("http://localhost/item"), LOCAL_FILES)
    ledger.expect_news()
    shadow = ledger.branch()
    ledger.news((LOCAL_FILES,))
    assert [shadow.series(name, reads) for name in "ab"] == [ledger.series(name, reads) for name in "ab"]
    assert shadow.writes == 1


SERVER = """
import mmap, os, socket, sys
view = sys.argv[2] == "mapped" and mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
sys.stdin.read()
"""


@contextmanager
def server_of(path, how):
    """Yield the port of a process that has this file mapped, or on a mount with this option, or is `plain`."""
    line = [sys.executable, "-c", SERVER, str(path), how]
    if how in ("ro", "noatime"):
        mount = f'mount --bind "$0" "$0" && mount -o remount,bind,{how} "$0" && exec "$@"'
        line = ["unshare", "-m", "sh", "-c", mount, str(path.parent), *line]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        yield int(server.stdout.readline() or pytest.skip("mounts cannot be made here"))


class Lookups:
    """A script's `Exposure`, with a journal that is a ledger alone."""

    def __init__(self):
        self.ledger, self.lock = Ledger(), nullcontext()
        self.news, self.judge_files = self.ledger.news, self.ledger.judge_files
        self.exposure = Exposure(self, None)

    def change(self, path):
        self.exposure.changing(str(path), False)
        path.write_text("new")
        os.utime(path, (1, 2))
        self.ledger.write(("",))

    def is_held(self, port, headers=()):
        """Make a lookup, and tell whether an early one would have to follow the last change."""
        request, last = Request("GET", f"http://127.0.0.1:{port}/item", headers, b""), self.ledger.writes
        self.exposure.before_request(request, (LOCAL_FILES,))
        self.exposure.asking(request)
        self.exposure.before_lookup({path: object() for path in self.exposure.changed_files}, set(), last)
        return self.ledger.last_write((LOCAL_FILES,)) >= last

    def comes_to_overlap(self, path, port):
        return not [self.change(path) or self.is_held(port) for _ in range(4)][-1]


@pytest.fixture
def setting(tmp_path):
    (path := tmp_path / "setting").write_text("old")
    return path if readers.notes_reads(str(path)) else pytest.skip("this disk keeps no times of access")


@pytest.mark.parametrize("how", ["ro", "noatime", "mapped"])
def test_a_file_counts_for_a_server_whose_reads_would_leave_no_mark(setting, how):
    with server_of(setting, "plain") as plain, server_of(setting, how) as other:
        lookups = Lookups()
        assert lookups.comes_to_overlap(setting, plain)
        assert lookups.is_held(other)
        assert not Lookups().comes_to_overlap(setting, other)


def test_a_file_counts_for_a_server_that_cannot_be_found(setting):
    assert not Lookups().comes_to_overlap(setting, 0)


def commits_come_to_overlap(path, port, server_reads=False):
    """Commit before each of four lookups, and tell whether the last could be early."""
    lookups = Lookups()
    with closing(sqlite3.connect(path)) as database:
        database.execute("create table t(x)")
        os.utime(path, (1, 2))
        for _ in range(4):
            lookups.exposure.changing(str(path), False)
            open_files.hide_reads(str(path))
            database.execute("insert into t values (1)"), database.commit()
            lookups.ledger.write(("",))
            is_held = lookups.is_held(port)
            if server_reads:
                subprocess.run(["cat", path], stdout=subprocess.DEVNULL, check=True)
    return not is_held


def test_a_commit_counts_only_if_a_server_reads_the_database_or_may_do_so_unseen(setting):
    with server_of(setting, "plain") as port, socket.create_server(("127.0.0.1", 0)) as in_this_process:
        assert commits_come_to_overlap(setting.with_name("unread"), port)
        assert not commits_come_to_overlap(setting.with_name("read"), port, server_reads=True)
        assert not commits_come_to_overlap(setting.with_name("shared"), in_this_process.getsockname()[1])


def test_a_database_with_a_log_always_counts(setting):
    setting.with_name("setting-wal").touch()
    with server_of(setting, "plain") as port:
        assert not Lookups().comes_to_overlap(setting, port)


def test_a_folder_is_secret_only_in_the_usual_place_and_until_a_header_names_it(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (served := tmp_path / "served").mkdir()
    for place in served, tmp_path:
        lookups, folder = Lookups(), Path(tempfile.mkdtemp(dir=place))
        lookups.exposure.made_folder(str(folder))
        assert lookups.comes_to_overlap(folder / "result", 0) == (place == tmp_path)
    assert lookups.is_held(0, (("X-Folder", str(folder)),))
