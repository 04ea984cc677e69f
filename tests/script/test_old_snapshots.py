"""A folder that an earlier release saved beside threads is used only if each path ends as its notes say."""

from types import SimpleNamespace

import pytest

from lookahead.record import events, notes
from lookahead.record.older import Lacks
from lookahead.script.files.folder.changes import GONE, NEW, Change
from lookahead.script.files.folder.snapshots import Snapshots

OPENS = notes.MADE((0, 0, 0, "open", "log"), 0, (7, 1, 0, None, 0))
ENDS = notes.PROCESS(1, events.EXIT, 0)


def closes(size):
    return notes.CLOSED(7, "log", 1, size, 0)


def saves(name):
    return notes.SNAPSHOT((1,), [(NEW, name)])


@pytest.mark.parametrize(
    ("saved", "start", "parks"),
    [
        pytest.param([OPENS, closes(2), saves("out"), ENDS], 2, False, id="each has its own file"),
        pytest.param([OPENS, ENDS], 1, True, id="a command may have added to an open file"),
        pytest.param([OPENS, ENDS, closes(4)], 1, True, id="it has, by the size at the close"),
        pytest.param([OPENS, ENDS, closes(2)], 1, False, id="it has not"),
        pytest.param([OPENS, closes(2), ENDS], 0, True, id="it has removed what was written while it ran"),
    ],
)
def test_a_run_with_threads_goes_on_only_with_proof(tmp_path, saved, start, parks):
    (tmp_path / "log").write_text("1\n"), (tmp_path / "out").touch()
    reasons, snapshots = [], [note for note in saved if note.kind == notes.SNAPSHOT]
    recorder = SimpleNamespace(
        earlier=SimpleNamespace(of=lambda _: snapshots),
        is_alone=bool,
        refuse=reasons.append,
        short=str,
        full=lambda name: str(tmp_path / name),
    )
    restorer = SimpleNamespace(made_by_c=set, put=len, is_as=lambda change: change.how != GONE)
    past = SimpleNamespace(notes=saved, notes_before={1: start}, lacks=Lacks(4))

    def changes_of(note):
        return [Change(how, recorder.full(name)) for how, name in note.changes]

    folder = Snapshots(recorder, restorer, changes_of, bool, (), past)
    folder.apply(len(snapshots), is_awaited=True), folder.conclude(False)
    assert [reason.endswith("log from those of commands") for reason in reasons] == [True] * parks
