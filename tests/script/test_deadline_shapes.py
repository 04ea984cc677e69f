"""What a script's source says of its timed waits, its retries and its readings of a clock."""

import sys
from contextlib import suppress
from datetime import datetime, timedelta
from types import SimpleNamespace

import pytest

from lookahead.process import origin
from lookahead.script.boundary import comparisons, periods, retry_loops

pytestmark = pytest.mark.quick


class Found(BaseException):
    pass


def at_call(tmp_path, source, look, **variables):
    """Run the source until it calls a method of `it`, and return what `look` makes of that frame."""

    def probe(*_, **__):
        raise Found(look(sys._getframe(1)))

    (path := tmp_path / "script.py").write_text(source)
    it = SimpleNamespace(**dict.fromkeys(["wait", "join", "get", "time", "now", "post"], probe), is_alive=lambda: True)
    with pytest.raises(Found) as found:
        exec(compile(source, path, "exec"), {"it": it, "wait": probe, "suppress": suppress, **variables})
    return found.value.args[0]


PERIODS = [
    "while not it.wait(1): renew()",
    "while it: done, it = wait(it, 1), None",
    "while it.is_alive(): it.join(1)",
    "while True:\n if it.wait(1): break\n beats += 1",
    "while True:\n int()\n is_done = it.wait(1)\n if not is_done: continue\n break",
    "while not it.wait(1):\n if not renew(): raise Lost",
    "while True:\n try: item = it.get(timeout=1)\n except KeyError:\n  renew(); continue\n if not item: break",
    "while True:\n with suppress(KeyError):\n  it.get(timeout=1)\n  break\n renew()",
]
DEADLINES = [
    "while line := str(1):\n try: print(line, it.get(timeout=1))\n except KeyError: print(line, 'late')",
    "todo = [1]\nwhile todo:\n int(todo.pop())\n with suppress(KeyError): it.get(timeout=1)",
    "while True:\n try: got = it.get(timeout=1)\n except KeyError: got = None\n print(got)",
    "it.wait(1)",
    "while not wait([it], 1): it = again()",
    "while not it.wait(1): raise TimeoutError",
    "while not it.wait(1): sys.exit(1)",
    "while not it.get(1): pass",
    "for _ in range(1): it.wait(1)",
    "while not it.wait(1):\n misses += 1\n if misses > 2: break",
    "n = 0\nwhile n < 3:\n if it.wait(1): break\n n += 1",
    "got = []\nwhile len(got) < 3:\n try: got.append(it.get(timeout=1))\n except KeyError: got.append(None)",
    "jobs = [it]\nwhile jobs:\n with suppress(KeyError): jobs.pop().get(1)",
]


@pytest.mark.parametrize("loop", PERIODS + DEADLINES)
def test_which_waits_only_pace_a_loop(tmp_path, loop):
    assert at_call(tmp_path, loop, lambda frame: periods.is_period(origin.place(frame), [])) == (loop in PERIODS)


def test_a_loop_that_starts_what_it_waits_for_is_retrying(tmp_path):
    place = at_call(tmp_path, "while True:\n int()\n if it.wait(1): break", origin.place)
    assert periods.is_period(place, [(place[0], 9)]) and not periods.is_period(place, [(place[0], 2)])


RETRIES = [
    "for n in range(3):\n try: r = it.post(); break\n except OSError as e: time.sleep(2**n)",
    "for n in range(3):\n r = it.post()\n if r.status_code in (429, 503):\n  log.info(n); continue\n break",
    "while not it.post().ok: time.sleep(1)",
    "while True:\n if (r := it.post()).ok:\n  got.append(r); break\n delay *= 2",
]
NO_RETRIES = [
    "for n in range(7):\n if (r := it.post()).ok: votes.append(r)",
    "for n in range(7):\n if it.post().status_code == 500: break",
    "for n in range(7):\n r = it.post()\n if r.ok and r.text == 'yes': break",
    "for n in range(3):\n if it.post().ok: break\nprint(n)",
    "for n in range(3):\n try: it.post(); break\n except OSError as e: errors.append(e)",
    "while not it.post().ok: stats.failures += 1",
    "[it.post() for _ in range(3)]",
]


@pytest.mark.parametrize("loop", RETRIES + NO_RETRIES)
def test_which_loops_only_retry_their_call(tmp_path, loop):
    assert retry_loops.is_retried_at(at_call(tmp_path, loop, origin.place)) == (loop in RETRIES)


MISSED = [
    "def limit(): return limits.get('call', 60)\nif it.time() - began > limit(): stop()",
    "if (taken := it.time() - began) > 10: raise TimeoutError(f'{taken} s')",
    "while it.time() < until: work()",
    "print(it.time() - began > 10)",
    "now = it.time()\nlimit = limits['call']\ntaken = round(now - began)\nif taken >= limit: fall_back()",
    "taken = 0\nwhile taken < 10:\n taken = it.time() - began",
    "taken = 0\ntaken += it.time() - began\nassert taken < 10",
    "def taken(): return it.time() - budget.began\nif taken() > 10: stop()",
    "def is_over(): return it.time() > until\nwhile not is_over(): work()",
    "if it.now() - dawn > timedelta(seconds=10): stop()",
    "if (it.now() - dawn).total_seconds() > 10: stop()",
    "it.get(timeout=max(0, until - it.time()))",
]
UNTOUCHED = [
    "result = {'taken': it.time() - began, 'score': 4}\nif result['score'] > 3: keep()",
    "def call(): return dict(taken=it.time() - began)\nif len(call()) > 3: keep()",
    "if it.time() - began > 10: sys.stderr.write('slow'); sys.stderr.flush()",
    "def limit(): return limits.get('run', 60)\nif it.time() - began > limit(): stop()",
    "if it.time() - began > 10: log.warning('slow')",
    "taken = it.time() - began\nprint(f'{taken / 60} min' if taken > 10 else f'{taken} s')",
    "rate = len(calls) / (it.time() - began)\nleft = 9 / rate if rate > 0 else 0",
    "at = calls[0]\nif it.time() - at > 10: calls[0] = fetch()",
    "print(it.time() - began)",
    "if it.time() - began > 60: stop()",
    "if it.time() - began > 1: stop()",
    "until = it.time() + 10\nwhile it.time() < until: work()",
    "while it.time() < until: time.sleep(1)",
    "while True:\n if it.time() - began > 10:\n  report(); began = it.time()",
    "def renew(): budget.began = 0\ndef token():\n if it.time() - budget.began > 10: renew()\ntoken()",
    "now = it.time()\nwhile calls[0] < now - 10: calls.pop(0)",
]


@pytest.mark.parametrize("source", MISSED + UNTOUCHED)
def test_which_readings_find_a_deadline_passed_only_for_five_lost_seconds(tmp_path, source):
    def differs(frame):
        decisions = comparisons.decisions_at(origin.places(frame, 3))
        return (
            decisions.are_any and len({(*decisions.at(frame, at * 10**9, "now(" in source),) for at in (107, 112)}) > 1
        )

    variables = {
        "began": 100,
        "until": 110,
        "limits": {"call": 10},
        "budget": SimpleNamespace(began=100),
        "calls": [100],
    }
    variables |= {"dawn": datetime.fromtimestamp(100), "timedelta": timedelta}
    assert at_call(tmp_path, source, differs, **variables) == (source in MISSED)
