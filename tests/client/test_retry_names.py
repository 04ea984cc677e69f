"""A retry gives no item another's random id, and no earlier file a second name."""

import sqlite3
from contextlib import closing

import pytest

from .test_retry import place  # noqa: F401

LOCAL = pytest.mark.parametrize("place", ["local"], indirect=True)
HEAD = "import itertools, pathlib, random, secrets\nout = pathlib.Path(FOLDER, 'out')\nout.mkdir(exist_ok=True)\n"


def loop(body, items):
    return HEAD + f'for item in "{items}":\n    ' + body.replace("\n", "\n    ")


def texts(place):  # noqa: F811
    return sorted(path.read_text() for path in place.folder.glob("out/**/*.txt"))


@LOCAL
@pytest.mark.parametrize(
    "body",
    [
        '(out / f"{uuid.uuid4()}.txt").write_text(item)',
        '(out / f"r{uuid.uuid4().hex[:8].upper()}.txt").write_text(item)',
        '(out / f"{secrets.token_urlsafe()}.txt").write_text(item)',
        '(out / "draft").write_text(item)\n(out / "draft").replace(out / f"{secrets.token_hex(4)}.txt")',
        '(own := out / uuid.uuid4().hex).mkdir(exist_ok=True)\n(own / "report.txt").write_text(item)',
        'os.system(f"echo -n {item} > {out}/{random.randrange(10**9)}.txt")',
        'subprocess.run(f"echo -n {item} > {out}/$ID.txt", shell=True, env={"ID": secrets.token_urlsafe()})',
    ],
)
def test_an_edit_that_leaves_an_item_out_parks_before_its_id_names_anothers_file(place, body):  # noqa: F811
    place.fail_after(loop(body, "a"))
    outcome = place.retry(loop(body, "bc"), "--repeat-effects")
    assert (outcome.code, texts(place)) == (75, ["a"]) and "random ids" in outcome.stderr
    assert (place.settle("--not-done").code, texts(place)) == (0, ["b", "c"])


def test_it_parks_before_a_statement_stores_that_id(place):  # noqa: F811
    body = """with sqlite3.connect(out / "db") as db:
        db.execute("replace into reports values (?, ?)", (uuid.uuid4().int % 10**9, item))"""
    (place.folder / "out").mkdir()
    with closing(sqlite3.connect(place.folder / "out/db")) as db:
        db.execute("create table reports (id primary key, item)")
        place.fail_after(loop(body, "a"))
        outcome = place.retry(loop(body, "b"), "--repeat-effects")
        assert (outcome.code, db.execute("select item from reports").fetchall()) == (75, [("a",)]), outcome.stderr
        assert place.settle("--not-done").code == 0


@LOCAL
def test_ids_park_nothing_that_is_equal_or_has_a_plain_name(place):  # noqa: F811
    body = 'send(f"/{uuid.uuid4()}?{item}"), random.random()\n'
    place.fail_after(loop(body, "a") + '\n(out / "2027.txt").write_text(item)')
    outcome = place.retry(loop(body, "ab") + '\n(out / "2027.txt").write_text(item)', "--repeat-effects")
    assert (outcome.code, place.seen, texts(place)) == (0, {"a": 1, "b": 1}, ["b"]), outcome.stderr


SEARCHES = [
    'n = 0\nwhile (path := out / f"r{n}.txt").exists(): n += 1\npath.write_text(item)',
    'path, n = out / "r.txt", 0\nwhile os.path.isfile(path): path = out / f"r ({(n := n + 1)}).txt"\n'
    "path.write_text(item)",
    'for n in itertools.count():\n    if not (path := out / f"r{n}.txt").exists(): break\npath.write_text(item)',
    'n = next(n for n in range(9) if not os.path.exists(f"{out}/{n}.txt"))\n(out / f"{n}.txt").write_text(item)',
    'for n in range(9):\n    try:\n        with open(out / f"{n}.txt", "x") as file: file.write(item)\n        break\n'
    "    except FileExistsError: pass",
]
IN_TWO_STEPS = 'ask(item)\nn = sum((out / f"{n}.txt").exists() for n in range(9))\n(out / f"{n}.txt").write_text(item)'


def parks_before_a_second_name(place, body):  # noqa: F811
    place.fail_after(loop(body, "a"))
    outcome = place.retry(loop(body, "ab"))
    assert (outcome.code, texts(place)) == (75, ["a"]), outcome.stderr
    assert (place.settle("--not-done").code, texts(place)) == (0, ["a", "a", "b"])


@LOCAL
@pytest.mark.parametrize("body", SEARCHES)
def test_a_search_for_a_free_name_parks(place, body):  # noqa: F811
    parks_before_a_second_name(place, body)


def test_so_does_any_like_name_once_the_earlier_files_call_is_made_again(place):  # noqa: F811
    parks_before_a_second_name(place, IN_TWO_STEPS)


@LOCAL
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it does all that a script does which skips finished items"
)
def test_so_does_a_count_of_the_names_with_no_call_before_it(place):  # noqa: F811
    parks_before_a_second_name(place, IN_TWO_STEPS.partition("\n")[2])


@LOCAL
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows which names come from `random`")
def test_a_name_from_random_is_not_given_to_another_item(place):  # noqa: F811
    body = '(out / f"{random.randrange(10**9)}.txt").write_text(item)'
    place.fail_after(loop(body, "a"))
    place.retry(loop(body, "b"))
    assert "a" in texts(place)


@LOCAL
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a script that takes the next free name does the same")
def test_a_script_that_asks_again_before_it_skips_a_numbered_file_does_not_park(place):  # noqa: F811
    body = 'text = ask(item)\nif not (path := out / f"r{item}.txt").exists(): path.write_text(text)'
    place.fail_after(loop(body, "1"))
    assert place.retry(loop(body, "12")).code == 0


@pytest.mark.parametrize(
    "body",
    [
        "if not path.exists(): path.write_text(ask(item))",
        'if path.exists(): continue\nwith open(path, "w") as file: file.write(ask(item))',
        "path.write_text(ask(item))",
    ],
)
def test_a_script_that_skips_or_rewrites_its_numbered_files_does_not_park(place, body):  # noqa: F811
    body = 'path = out / f"r{item}.txt"\n' + body
    place.fail_after("ask('plan')\n" + loop(body, "12") + "\nask('3')")
    outcome = place.retry("ask('plan')\n" + loop(body, "1234"))
    assert (outcome.code, texts(place)) == (0, ["1#1", "2#1", "3#1", "4#1"]), outcome.stderr
