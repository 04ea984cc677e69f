"""A lookup at a server on this machine never overtakes a change to a file that the server reads."""

import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.mock_provider import MockProvider
from support.waiting import wait_until

from lookahead.core.identity import LOCAL_FILES, Ledger, url_resource
from lookahead.core.messages import Request
from lookahead.script.ordering import named_files, readers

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
    import sqlite3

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
            wait_until(lambda: (number + 1, number) in seen or (number + 1, size) in seen)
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
import http.server, mmap, os, sys, time
view = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ) if sys.argv[2] == "mapped" else None

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        seen = view[:1] if view else open(sys.argv[1], "rb").read()
        time.sleep(0.05)  # So each change gets a time of its own.
        self.send_response(200), self.send_header("Content-Length", len(seen)), self.end_headers()
        self.wfile.write(seen)

server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
"""


@contextmanager
def server_of(path, how):
    """Yield the port of a server that reads this file plainly, through a mapping, or on a mount with this option."""
    line = [sys.executable, "-c", SERVER, str(path), how]
    if how in ("ro", "noatime"):
        mount = f'mount --bind "$0" "$0" && mount -o remount,bind,{how} "$0" && exec "$@"'
        line = ["unshare", "-m", "sh", "-c", mount, str(path.parent), *line]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        try:
            yield int(server.stdout.readline() or pytest.skip("mounts cannot be made here"))
        finally:
            server.kill()


@pytest.mark.parametrize("how", ["ro", "noatime"])
def test_a_lookup_sees_a_file_on_a_mount_that_notes_no_reads(provider, tmp_path, how):
    (path := tmp_path / "setting").write_text("-")
    with server_of(path, how) as port:
        source = f"""
            from urllib.request import urlopen
            for number, value in enumerate("abcdefghijkl"):
                with open({str(path)!r}, "w") as file:
                    file.write(value)
                print(urlopen(f"http://127.0.0.1:{port}/item/{{number}}").read().decode(), end="")
        """
        outcome = provider.run(source, LOOKUPS)
    assert outcome.stdout == "abcdefghijkl", outcome.stderr


def test_a_file_passes_for_unread_only_if_every_server_would_leave_a_mark(tmp_path):
    (path := tmp_path / "setting").write_text("-")
    if not readers.notes_reads(str(path)):
        pytest.skip("this disk keeps no times of access")
    known = readers.Readers()
    with server_of(path, "plain") as plain, server_of(path, "mapped") as mapped:
        assert not known.add(plain) and known.would_show(str(path), (1,))
        assert known.add(mapped) and not known.would_show(str(path), (1,))
    unseen = readers.Readers()
    assert not unseen.add(0) and not unseen.would_show(str(path), (1,))


@pytest.mark.parametrize(
    ("made", "headers"), [("tempfile.mkdtemp(dir=SERVED)", "{}"), ("tempfile.mkdtemp()", "{'X-Folder': folder}")]
)
def test_a_folder_is_no_secret_where_a_server_looks_or_once_a_header_names_it(provider, tmp_path, made, headers):
    (served := tmp_path / "served").mkdir()

    def answer(request):
        return {"text": len(list(Path(request.headers.get("X-Folder", served)).rglob("*.txt")))}

    provider.answer, provider.awaits = answer, lambda: was_asked(provider, 3)
    source = f"""
        import json, tempfile
        from urllib.request import Request, urlopen
        SERVED = {str(served)!r}
        folder = {made}
        ask("first")
        for number in range(4):
            open(f"{{folder}}/{{number}}.txt", "w").close()
            url = f"http://127.0.0.1:{provider.server_port}/item/{{number}}"
            print(json.load(urlopen(Request(url, headers={headers})))["text"])
    """
    if "Folder" in headers:  # A shadow can foresee those requests only once the script has made the folder.
        provider.awaits = lambda: True
    outcome = provider.run(source, LOOKUPS)
    assert outcome.stdout.split() == list("1234"), outcome.stderr
