"""A pass that replays what no new result bears on finds what a pass that runs everything finds."""

import itertools
import textwrap
import zlib

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from lookahead.core.identity import Ledger
from lookahead.core.messages import Call
from lookahead.shadow import calls, outside, undo  # noqa: F401  (Importing `outside` registers the models.)
from lookahead.shadow.incremental import segments, trail
from lookahead.shadow.native import note_blocked_call
from lookahead.shadow.occurrences import reach
from lookahead.shadow.processes.protocol import Facts, Step
from lookahead.shadow.state import S, Site
from lookahead.shadow.values import Unknown, identity
from lookahead.shadow.worlds import Survey, spread

pytestmark = pytest.mark.quick

PROGRAMS = {
    "chains": """
        def chain(topic):
            entered(topic)
            return ask(f"polish {ask(f'draft {topic}')}")
        def main():
            ask(" ".join([chain(topic) for topic in "abcd"]))
    """,
    "a value that its caller changes": """
        def notes(topic):
            return {"found": [ask(f"first {topic}"), ask(f"second {topic}")]}
        def main():
            for topic in "abc":
                page = notes(topic)
                page["found"].append(topic)
                ask(" ".join(page["found"]))
    """,
    "objects with slots": """
        class Row:
            __slots__ = "left", "right"
        def row(topic):
            made = Row()
            made.left, made.right = [ask(f"left {topic}")], ask(f"right {topic}")
            return made
        def main():
            for topic in "abc":
                one = row(topic)
                one.left.append(one.right)
                ask(" ".join(one.left))
    """,
    "branches and lists of unknown length": """
        def check(topic):
            kept = []
            for part in ask(f"split {topic}").split("-"):
                if ask(f"judge {topic} {part}") < "5":
                    kept.append(ask(f"expand {topic} {part}"))
            return kept
        def main():
            for topic in "abc":
                ask(f"sum up {topic} " + " ".join(check(topic)))
    """,
    "a count in a global": """
        used = 0
        def chain(topic):
            global used
            used += 2
            return ask(ask(topic))
        def main():
            for topic in "abc":
                chain(topic)
                ask(f"used {used}")
    """,
    "a global that a result sets": """
        style = ""
        def chain(topic):
            return ask(ask(topic) + style)
        def main():
            global style
            for topic in "abc":
                style = ask(f"style of {topic}")
                chain(topic)
    """,
    "an argument that is changed": """
        def talk(history, topic):
            history.append(ask(ask(topic)))
        def main():
            history = []
            for topic in "abc":
                talk(history, topic)
                ask(" ".join(history))
    """,
    "side effects": """
        def tell(text):
            entered(text)
            return act(text)
        def main():
            for topic in "abc":
                tell(topic)
                ask(ask(topic))
    """,
    "an equal call that comes to light earlier": """
        def chain(topic):
            return ask(ask("again") + topic)
        def main():
            ask(ask("which")[:0] + "again")
            for topic in "abc":
                chain(topic)
    """,
}
_copies = itertools.count()


class StartOver(BaseException):
    pass


class Native:
    def __init__(self, model):
        calls.models[identity(self)] = model

    def __call__(self):
        raise AssertionError("only its model runs")


def ask(prompt):
    if (found := Survey(prompt)).dark:
        note_blocked_call(found.deps, found.dark)
    return spread(_ask_known, prompt, found)


def _ask_known(prompt):
    reached = reach(prompt.replace(".", " "), Call("ask", "model", "a.py:1"), ())
    number = zlib.crc32(str(reached.key).encode())
    return Unknown(reached.deps) if reached.key is None else f"{number % 10}-{number // 10 % 1000}"


def finish(_):
    raise StartOver


def _act(args, kwargs):
    acts.append((args[0], S.ledger.act(("outbox",))))
    return Unknown(S.pending(f"act#{S.ledger.writes}"))


entries, acts = [], []
NATIVES = {
    "ask": Native(ask),
    "act": Native(lambda *args: trail.side_effect(_act, args, {})),
    "entered": Native(entries.append),
}


def load(folder, name):
    """Each copy has another text, so that it shares nothing with what passes have learnt of the others."""
    path = folder / f"program{next(_copies)}.py"
    path.write_text(f"{textwrap.dedent(PROGRAMS[name])}\n# {path.name}\n")
    namespace = dict(NATIVES)
    exec(compile(path.read_text(), str(path), "exec"), namespace)
    return namespace["main"]


def run_pass(main):
    """The calls that it is sure of, and whether another pass would follow each result."""
    undo.roll_back()
    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 1000, (), 0))
    S.replaying, S.stack, S.deadline = False, [Site("site", "a.py:1", True)], S.deadline + 1000
    segments.begin_pass()
    try:
        calls.call(main, (), {})
    except StartOver:
        return run_pass(main)
    assert not S.stops and not S.raised
    sure = [key for key, (_, odds) in S.wanted.items() if odds == 1]
    return sure, [key for key in sure if S.names[key] in S.wakes]


@pytest.fixture(autouse=True)
def shadow(monkeypatch):
    for name, value in {"send": lambda message: None, "finish": finish, "facts": Facts.none()}.items():
        monkeypatch.setattr(S, name, value, raising=False)
    S.undo.clear()


@pytest.mark.parametrize("name", PROGRAMS)
@settings(derandomize=True, deadline=None, max_examples=12, suppress_health_check=list(HealthCheck))
@given(order=st.randoms(use_true_random=True))
def test_results_in_any_order_lead_to_the_calls_that_whole_passes_find(tmp_path, name, order):
    S.facts = Facts.none()
    replaying, whole = load(tmp_path, name), load(tmp_path, name)
    while True:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(segments, "_is_worth_keeping", lambda owner: False)
            expected = run_pass(whole)
        assert run_pass(replaying) == expected
        if not expected[0]:
            break
        S.facts.results[order.choice(expected[0])] = ()
    assert len(S.facts.results) >= 6


def test_a_result_runs_only_the_function_that_waited_for_it(tmp_path):
    main = load(tmp_path, "chains")
    for _ in range(2):
        run_pass(main)
    entries.clear()
    S.facts.results["draft c.0.0.0"] = ()
    sure, _ = run_pass(main)
    assert entries == ["c"]
    assert [key.split()[0] for key in sure] == ["draft", "draft", "polish", "draft"]


def test_a_skipped_wrapper_still_counts_its_side_effect(tmp_path):
    main = load(tmp_path, "side effects")
    for _ in range(2):
        run_pass(main)
    entries.clear()
    acts.clear()
    run_pass(main)
    assert (entries, acts) == ([], [("a", 1), ("b", 2), ("c", 3)])
