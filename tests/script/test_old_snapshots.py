"""A folder that an earlier release saved beside threads is used only if each path ends as its notes say."""

from types import SimpleNamespace

import pytest

from lookahead.record import events, notes
from lookahead.record.older import Lacks
from lookahead.script.files.folder.changes import GONE, NEW, Change
from lookahead.script.files.folder.snapshots import Snapshots

pytestmark = pytest.mark.quick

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
    assert [reason.endswith("log from those of commands") for reason in replay(tmp_path, saved, start)] == [
        True
    ] * parks


@pytest.mark.parametrize(
    ("changed", "state", "parks"),
    [
        pytest.param("out", {}, False, id="the script holds nothing"),
        pytest.param("out", {"held": ["log"]}, True, id="an open file"),
        pytest.param("out", {"databases": ["a.db"]}, True, id="a database"),
        pytest.param("work", {}, True, id="its working folder"),
        pytest.param("/tmp/tmp1", {}, True, id="a temporary folder that replay has not made"),
        pytest.param("out", {"is_tryout": True}, True, id="a live script stays"),
    ],
)
def test_an_awaited_command_is_trusted_only_if_the_script_held_nothing(tmp_path, monkeypatch, changed, state, parks):
    (tmp_path / "work").mkdir()
    monkeypatch.chdir(tmp_path / "work")
    assert len(replay(tmp_path, [saves(changed), ENDS], 0, is_alone=True, **state)) == parks


def replay(top, saved, start, is_alone=False, held=(), databases=(), is_tryout=False):
    """Return the reasons for which the run parks."""
    (top / "log").write_text("1\n"), (top / "out").touch()
    reasons, snapshots = [], [note for note in saved if note.kind == notes.SNAPSHOT]
    recorder = SimpleNamespace(
        earlier=SimpleNamespace(of=lambda _: snapshots),
        steps=SimpleNamespace(is_tryout=is_tryout),
        is_alone=lambda: is_alone,
        is_trial=False,
        refuse=reasons.append,
        root=f"{top}/",
        short=str,
        full=lambda name: str(top / name),
    )
    restorer = SimpleNamespace(made_by_c=set, put=len, is_as=lambda change: change.how != GONE)
    past = SimpleNamespace(notes=saved, notes_before={1: start}, lacks=Lacks(4))
    handles = SimpleNamespace(all=lambda: [SimpleNamespace(path=recorder.full(name)) for name in held])

    def changes_of(note):
        return [Change(how, recorder.full(name)) for how, name in note.changes]

    folder = Snapshots(
        recorder, restorer, changes_of, lambda path: path.startswith(recorder.root), databases, handles, past
    )
    folder.apply(len(snapshots), is_awaited=True), folder.conclude(False)
    return reasons
