"""Each form of the question "is this replay?", in the situations that tell it from the others."""

import threading
from contextvars import Context

import pytest

from lookahead.record import trail
from lookahead.record.past import Earlier
from lookahead.script.replay.position import Position, Scope
from lookahead.script.threads.strands import Strands

pytestmark = pytest.mark.quick

QUESTIONS = {
    "resumed": lambda position: position.is_resumed,
    "resuming": lambda position: position.is_resuming,
    "scope": lambda position: position.scope.get().replaying,
    "replaying": Position.is_replaying,
    "thread": Position.thread_is_replaying,
    "behind": Position.is_behind,
    "left": Position.has_steps_left,
    "expects": Position.expects_steps,
}

# What is left in the script's record and in that of the tool in progress, who asks, and which questions are true.
TABLE = [
    (None, None, "main", ""),
    ("", None, "main", "resumed resuming"),
    ("", None, "main caught-up", "resumed"),
    ("step", None, "main", "resumed resuming scope replaying thread behind left expects"),
    ("step", None, "main caught-up", "resumed scope replaying thread behind left expects"),
    ("step", None, "task", "resumed resuming scope replaying thread left expects"),
    ("step", None, "worker", "resumed resuming scope replaying thread left expects"),
    ("step", "", "main", "resumed resuming replaying thread behind left expects"),
    ("step", "", "worker", "resumed resuming replaying left expects"),
    ("", "end", "main", "resumed resuming scope replaying thread behind left expects"),
    ("", "step", "worker", "resumed resuming scope replaying thread behind left expects"),
    ("loose", None, "main", "resumed resuming left expects"),
    ("loose", None, "main caught-up", "resumed left"),
    ("optional", None, "main", "resumed resuming scope replaying thread behind left expects"),
    ("optional", None, "main new-time", "resumed resuming scope replaying thread left expects"),
    ("optional step", None, "main new-time", "resumed resuming scope replaying thread behind left expects"),
]


def record(left):
    earlier = Earlier(None)
    for kind in left.split():
        step = Earlier(trail.Step(1, 0, kind != "loose", trail.HTTP, "ask", "digest", "", "", "", 0))
        step.is_optional = kind == "optional"
        if kind == "end":
            earlier.end = trail.End(1, trail.RERUN)
        elif kind == "loose":
            earlier.loose["ask", "digest"] = [step]
        else:
            earlier.ordered.append(step)
    return earlier


@pytest.mark.parametrize(("script", "tool", "who", "expected"), TABLE)
def test_the_answers(script, tool, who, expected):
    position = Position(Strands(Scope(0, None, None if script is None else record(script))))
    position.is_resuming &= "caught-up" not in who
    position.strands.current().is_task = "task" in who
    if "new-time" in who:
        position.root.read_anew_at = position.root.stretch
    answers = []

    def ask():
        if tool is not None:
            position.scope.set(Scope(1, position.root, record(tool)))
        answers.extend(name for name, question in QUESTIONS.items() if question(position))

    if "worker" in who:
        worker = threading.Thread(target=ask)
        worker.start()
        worker.join()
    else:
        Context().run(ask)
    assert answers == expected.split()


def test_no_two_questions_are_the_same():
    columns = {tuple(name in row[-1].split() for row in TABLE) for name in QUESTIONS}
    assert len(columns) == len(QUESTIONS)
