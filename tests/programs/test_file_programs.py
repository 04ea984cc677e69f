"""Generated scripts are killed after every call in turn, and end with the output and files of plain Python."""

import os
import uuid

import pytest
from programs.file_programs import FURNITURE, program
from support.trees import tree

CALLS = 6
FOUND_FAULTS = [2, 4, 6, 9, 18, 23, 33, 50, 113, 129, 136, 154]
RANGE = os.environ.get("LOOKAHEAD_TEST_FILE_PROGRAMS")  # Such as 0:200.
SEEDS = range(*map(int, RANGE.split(":"))) if RANGE else FOUND_FAULTS
SHOW_ALL = """
[file.close() for file in held.values()]
for path in sorted(Path().rglob("*")):
    if "__pycache__" not in path.parts and path.is_file() and path.suffix != ".db":
        print(path, oct(path.stat().st_mode), see(path))
print(sqlite3.connect("rows.db").execute("select * from rows").fetchall())
"""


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


@pytest.mark.parametrize("seed", SEEDS[:4] if not RANGE else SEEDS)
def test_a_cluster_run_gets_its_files_back_in_a_fresh_folder(scripts, cluster, seed):
    """`verify` replays it as a resume would, and the script ends by printing all its files."""
    for name, text in FURNITURE.items():
        scripts.write(text, name.removeprefix("../"))
    path = scripts.write(program(seed, CALLS).replace("../away", "away") + SHOW_ALL)
    ran = scripts.submit(cluster, path, options=["--run-id", run := f"files-{uuid.uuid4().hex}"])
    assert ran.code == 0, ran.stderr
    verdict = scripts.cli("verify", "--cluster", cluster.config, run, run=ran.run)
    assert verdict.code == 0, verdict.stdout + verdict.stderr
