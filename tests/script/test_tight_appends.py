"""However fast appends come, each has its sum saved."""

from .test_order import PRELUDE, crash, env  # noqa: F401

LOOP = """
out = open(os.environ["OUT"], "a", buffering=1)
for number in range(20_000):
    out.write(f"{number}\\n")
out.write(os.environ["TEXT"] + "\\n")
crash()
"""


def test_a_last_line_that_differs_on_replay_is_not_added_too(attempts, env, tmp_path_factory):  # noqa: F811
    out = tmp_path_factory.mktemp("shared") / "out"
    attempts.write(PRELUDE + LOOP)
    crash(attempts, env | {"OUT": str(out), "TEXT": "one"})
    attempts.run(env=env | {"OUT": str(out), "TEXT": "two"})
    assert out.read_text().split()[-2:] == ["19999", "one"]
