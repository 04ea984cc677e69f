"""A listing that goes by the kernel's reports finds the same changes as one that looks at every file."""

import mmap
import os
import random
import shutil
from contextlib import suppress

import pytest

from lookahead.workspace import listing
from lookahead.workspace.listing import Listing

pytestmark = pytest.mark.quick


@pytest.fixture
def watched(tmp_path, monkeypatch):
    monkeypatch.setattr(listing, "WATCHED_FROM", 0)
    for number in range(100):
        (tmp_path / f"d{number % 4}").mkdir(exist_ok=True)
        (tmp_path / f"d{number % 4}/f{number}").write_text("old")
    found = Listing()
    for _ in range(2):
        found.refresh([str(tmp_path)], True)
    if not found._watch:
        pytest.skip("this machine does not allow fanotify")
    yield found
    if found._watch:
        found._watch.close()


def listed_anew(top):
    fresh = Listing()
    fresh._may_watch = False
    fresh.refresh([str(top)], True)
    return fresh.stamps


def append(path):
    with open(path, "a") as file:
        file.write("more")


def write_through_a_passing_link(path, other):
    os.link(path, other)
    append(other)
    os.remove(other)


def write_through_a_map(path, _):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0] ^= 1


CHANGES = [
    *[lambda path, _: append(path)] * 4,
    *[lambda path, _: os.mkdir(path)] * 2,
    lambda path, _: os.remove(path),
    lambda path, _: shutil.rmtree(path),
    lambda path, _: os.chmod(path, os.stat(path).st_mode ^ 0o004),
    lambda path, _: os.utime(path, (1, 1)),
    os.rename,
    os.link,
    os.symlink,
    write_through_a_passing_link,
    write_through_a_map,
]


@pytest.mark.parametrize("seed", range(10))
def test_random_changes_are_all_found(watched, tmp_path, seed):
    dice, names = random.Random(seed), ["d0", "d1", "f0", "f1", "new"]
    for _ in range(150):
        before = dict(watched.stamps)
        for change in dice.choices(CHANGES, k=4):
            with suppress(OSError):
                change(*(tmp_path.joinpath(*dice.choices(names, k=dice.randint(1, 3))) for _ in range(2)))
        changed, after = watched.refresh([str(tmp_path)], True), listed_anew(tmp_path)
        assert watched.stamps == after
        differing = {path for path in before | after if before.get(path) != after.get(path)}
        inodes = {after[path].inode for path in differing & after.keys()}
        linked = {path for path, stamp in after.items() if stamp.inode in inodes}
        assert changed == {path: before.get(path) for path in differing | (linked & changed.keys())}


def test_only_what_was_touched_is_looked_at(watched, tmp_path, monkeypatch):
    looked, plain = [], listing.stamp_of
    monkeypatch.setattr(listing, "stamp_of", lambda path: looked.append(path) or plain(path))
    append(file := str(tmp_path / "d1/f1"))
    assert list(watched.refresh([str(tmp_path)], True)) == [file]
    assert sorted(looked) == [str(tmp_path), file]


def test_a_folder_that_is_replaced_while_it_is_open_is_listed_again(watched, tmp_path):
    held = os.open(tmp_path / "d2", os.O_RDONLY)
    shutil.rmtree(tmp_path / "d2")
    (tmp_path / "d2").mkdir()
    append(tmp_path / "d2/other")
    watched.refresh([str(tmp_path)], True)
    os.close(held)
    assert watched.stamps == listed_anew(tmp_path)
