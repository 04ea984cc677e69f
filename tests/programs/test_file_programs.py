"""Generated scripts are killed after every call in turn, and end with the output and files of plain Python."""

import os

import pytest
from programs.file_programs import FURNITURE, program
from support.trees import tree

CALLS = 6
RANGE = os.environ.get("LOOKAHEAD_TEST_FILE_PROGRAMS")  # Such as 0:200.
SEEDS = range(*map(int, RANGE.split(":"))) if RANGE else [2, 4, 6, 9, 18, 23, 33, 50]  # Each has found a fault.


def furnished(root):
    for name, text in FURNITURE.items():
        (path := (root / "cwd" / name).resolve()).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    return root / "cwd"


@pytest.mark.parametrize("seed", SEEDS)
def test_files_and_output_outlast_a_crash_at_every_call(scripts, tmp_path, seed):
    path, plain_root, root = scripts.write(program(seed, CALLS)), tmp_path / "plain", tmp_path / "ahead"
    plain = scripts.plain(path, cwd=furnished(plain_root))
    assert plain.code == 0, plain.stderr
    how = {"options": ["--run-id", "r"], "cwd": furnished(root), "run": plain.run}
    places = [place for call in range(1, CALLS + 1) for place in (f"in {call}", call)]
    places = [place for place in places if type(place) is int or place in path.read_text()]
    for call in [*places, 2]:  # The last attempt dies in its replay.
        crashed = scripts.ahead(path, env={"CRASH": str(call)}, **how)
        assert crashed.code == -9, (call, crashed.stderr)
    for _ in "resumed", "replayed":
        outcome = scripts.ahead(path, **how)
        assert (outcome.code, outcome.stdout) == (0, plain.stdout), outcome.stderr
        assert tree(root) == tree(plain_root)
