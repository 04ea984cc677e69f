"""A retry beside clients whose calls it cannot replay: C code that sends, and a database that knows what is done."""

import os
from collections import Counter

import pytest
from support.servers import redis_server

from .test_retry import place  # noqa: F401

NATIVE = """
import ctypes, struct
libc, PORT = ctypes.CDLL(None), int(URL.rpartition(":")[2])

def from_c(stays_open=False):
    address = struct.pack("=H", socket.AF_INET) + struct.pack("!H4s8x", PORT, bytes([127, 0, 0, 1]))
    fd, text = libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0), b"GET /?c HTTP/1.0\\r\\n\\r\\n"
    assert libc.connect(fd, address, len(address)) == 0
    libc.write(fd, text, len(text))
    while libc.read(fd, ctypes.create_string_buffer(999), 999) > 0:
        pass
    stays_open or libc.close(fd)
"""
WORK = """
import redis
db = redis.Redis(host="127.0.0.1", port={port}, decode_responses=True)
for item in sorted(db.smembers("pending"))[:{count}]:
    ticket = send("/?ticket")
    print(ticket, uuid.uuid4())
    send("/?" + item)
"""


@pytest.mark.parametrize("send", ["from_c()", "tool(from_c)()", 'libc.system(f"curl -s {URL}/?c".encode())'])
def test_a_send_by_c_code_after_the_first_call_parks_once(place, send):  # noqa: F811
    work = f'{NATIVE}\nfor word in "ab":\n    ask(word)\n    {send}'
    place.fail_after(work)
    outcome = place.retry(work)
    assert (outcome.code, place.seen["c"]) == (75, 2), outcome.stderr
    outcome = place.settle("--not-done")
    assert (outcome.code, place.seen) == (0, Counter(a=1, b=1, c=4)), outcome.stderr


def test_it_parks_also_if_an_edit_has_added_calls_before_it(place):  # noqa: F811
    work = f'{NATIVE}\nfor word in "WORDS":\n    ask(word)\nfrom_c(True), time.sleep(0.2), ask("z")'
    place.fail_after(work.replace("WORDS", "a"))
    work = work.replace("WORDS", "abde")
    assert (place.retry(work).code, place.seen["c"]) == (75, 1)
    assert (place.retry(work, "--repeat-effects", of="-retry1").code, place.seen["c"]) == (0, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earlier run's record has no sign of the send")
def test_it_parks_after_added_calls_also_if_its_connection_was_closed_at_once(place):  # noqa: F811
    work = f'{NATIVE}\nfor word in "WORDS":\n    ask(word)\nfrom_c()'
    place.fail_after(work.replace("WORDS", "a"))
    place.retry(work.replace("WORDS", "abde"))
    assert place.seen["c"] == 1


@pytest.fixture
def db(tmp_path):
    os.mkdir(folder := tmp_path / "redis")
    with redis_server(folder) as client:
        client.sadd("pending", "a", "b")
        yield client


def work_on(db, count):
    return WORK.format(port=db.port, count=count)


def test_an_item_that_a_database_gives_in_place_of_a_finished_one_gets_nothing_of_that_ones(place, db):  # noqa: F811
    first = place.fail_after(work_on(db, 1))
    db.srem("pending", "a")
    assert (place.retry(work_on(db, 1)).code, place.seen) == (75, Counter(ticket=1, a=1))
    outcome = place.retry(work_on(db, 1), "--repeat-effects", of="-retry1")
    assert (outcome.code, place.seen) == (0, Counter(ticket=2, a=1, b=1)), outcome.stderr
    assert set(outcome.stdout.split()).isdisjoint(first.stdout.split())


def test_the_runs_agree_while_the_database_gives_the_same(place, db):  # noqa: F811
    first = place.fail_after(work_on(db, 1))
    outcome = place.retry(work_on(db, 2))
    assert (outcome.code, place.seen) == (0, Counter(ticket=2, a=1, b=1)), outcome.stderr
    assert outcome.stdout.startswith(first.stdout)


SKIPS = 'for item in "ITEMS":\n    '


def test_an_edit_that_leaves_items_out_parks_before_a_request_has_their_ids(place):  # noqa: F811
    work = SKIPS + 'send(f"/{uuid.uuid4()}?{item}")'
    place.fail_after(work.replace("ITEMS", "a"))
    outcome = place.retry(work.replace("ITEMS", "bc"), "--repeat-effects")
    assert (outcome.code, place.seen) == (75, Counter(a=1)) and "random id" in outcome.stderr
    assert (place.settle("--not-done").code, place.seen) == (0, Counter("abc"))


def test_an_edit_that_leaves_items_out_gives_no_command_their_ids(place):  # noqa: F811
    work = SKIPS + 'os.system(f"echo {item} > {FOLDER}/{uuid.uuid4()}.report")'
    place.fail_after(work.replace("ITEMS", "a"))
    place.retry(work.replace("ITEMS", "b"), "--repeat-effects")
    assert "a\n" in [path.read_text() for path in place.folder.glob("*.report")]
