"""The step engine under seeded schedules, with no process, thread or real clock.

Each seed makes a script of tasks, tools, reads and side effects, in which every call's arguments depend on the earlier
results of its task. Its attempts interleave at random and crash at random points, and a crash loses any part of what
the journal had not yet saved. An operator who can see the world settles each park truthfully.
"""

import random
import threading
from collections import Counter
from contextvars import Context, ContextVar
from itertools import count
from typing import NamedTuple

import pytest

from lookahead.record import trail
from lookahead.record.past import Past
from lookahead.script.replay import turns, verdicts
from lookahead.script.replay.position import Scope
from lookahead.script.replay.steps import Steps, Visit
from lookahead.script.threads.strands import Strand

pytestmark = pytest.mark.quick

KINDS = "read", "effect", "idempotent", "unsaveable", "socket", "tool"
ONCE = "effect", "unsaveable", "socket"  # A "socket" is a tool that sends by a way that is not recorded.


class Call(NamedTuple):
    name: str
    kind: str
    inner: list


class Crash(BaseException):
    pass


class Parked(BaseException):
    pass


@pytest.fixture(autouse=True)
def stopped_clock(monkeypatch):
    monkeypatch.setattr(turns.patience, "now", lambda: 0.0)


def make_script(rng):
    """Return the calls of the main thread, and of each task."""
    names = count()

    def calls(depth):
        kinds = rng.choices(KINDS if depth < 2 else KINDS[:-1], k=rng.randint(1, 4))
        return [Call(f"call-{next(names)}", kind, calls(depth + 1) if kind == "tool" else []) for kind in kinds]

    return [calls(0) for _ in range(rng.randint(1, 4))]


class Run:
    """What outlasts an attempt: the saved trail, and what has been done to the world."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.script = make_script(self.rng)
        self.saved = [trail.encode(trail.Start(trail.VERSION, b"seed", None, "/"))]
        self.acts = []  # Each has the call, its arguments and its result.
        self.verdicts = Counter()

    def finish(self):
        """Run the script to its end, and replay it once, which settles the outcomes that could not be saved."""
        seen, acts = self.resume(crashes=12), len(self.acts)
        assert self.resume(crashes=0) == seen and len(self.acts) == acts
        return seen

    def resume(self, crashes):
        for crashes_left in range(crashes, -100, -1):
            attempt = Attempt(self, self.rng.randrange(60) if crashes_left > 0 else -1)
            try:
                return attempt.go()
            except Crash:
                self.saved += attempt.unsaved[: self.rng.randint(0, len(attempt.unsaved))]
            except Parked as parked:
                self.saved += attempt.unsaved
                self.settle(parked.args[0])
        raise AssertionError("the run makes no progress")

    def settle(self, park):
        assert park.key, park.reason
        name, kind = park.line.split()
        assert kind in ONCE, f"a needless park: {park.reason}"
        results = [{"returncode": result} for call, _, result in self.acts if call.name == name]
        self.saved.append(trail.settlement(park.key, bool(results), *results))
        self.verdicts[verdicts.CUT_SHORT if "cut short" in park.reason else verdicts.LOST] += 1


class Attempt:
    """Runs the script once. It is also the engine's journal, its strands and its order of threads."""

    def __init__(self, run, crash_at=-1, is_trial=False):
        self.run, self.crash_at, self.unsaved, self.lock = run, crash_at, [], threading.RLock()
        past = Past(run.saved)
        root = Scope(0, None, past.root if len(run.saved) > 1 else None)
        self.scope = ContextVar("scope", default=root)
        self.steps = Steps(past, self, self, self, self.park, lambda scope: None, is_trial)
        self.seen = {}  # By name: each call's arguments and result.

    def may_crash(self):
        self.crash_at -= 1
        if self.crash_at == -1:
            raise Crash

    def add(self, entry):
        self.may_crash()
        self.unsaved.append(trail.encode(entry))

    def save(self, sync=True):
        self.may_crash()
        self.run.saved += self.unsaved
        self.unsaved = []

    def park(self, park, flushes):
        raise Parked(park)

    def current(self):
        return self.strand

    flush = begin_step = may_crash
    await_rest = await_output = tuple
    asleep = frozenset()

    def go(self):
        self.add(trail.Attempt(trail.VERSION))
        running = [(Strand(n), Context(), self.calls(calls, n)) for n, calls in enumerate(self.run.script)]
        for _ in range(100_000):
            self.strand, context, moves = chosen = self.run.rng.choice(running)
            try:
                context.run(next, moves)
            except StopIteration:
                running.remove(chosen)
            if not running:
                self.steps.check_end(self.steps.root)
                self.save()
                return self.seen
        raise AssertionError("the tasks wait for each other")

    def calls(self, calls, value):
        for call in calls:
            reading = self.steps.readings.recorded(call.name, self.run.rng.random) if not self.strand.name else None
            asked = f"{call.name}({value}, {reading})"
            value = yield from self.call(call, asked)
            self.seen[call.name] = asked, value
        return value

    def call(self, call, asked):
        scope, is_tool, writes = self.scope.get(), call.kind in ("tool", "socket"), call.kind != "read"
        kind, line = trail.TOOL if is_tool else trail.CROSSING, f"{call.name} {call.kind}"
        step = trail.Step(0, scope.number, not self.strand.name, kind, "subprocess", asked, asked, line, "", writes)
        visit = Visit(self.steps, scope, step)
        yield from visit.await_others()
        if not visit.match():
            visit.save_intent("", int(writes))
        elif is_tool:
            visit.renew_if_allowed()
        yield
        has_strayed = bool(visit.earlier and visit.earlier.strayed)
        verdict = visit.judge(has_strayed if is_tool else writes, call.kind == "idempotent")
        self.run.verdicts[verdict] += 1
        if verdict == verdicts.DONE:
            return self.steps.settled[visit.name].given()["returncode"]
        if verdict == verdicts.REPLAYED:
            return visit.earlier.end.result
        if verdict == verdicts.NOT_DONE and is_tool:
            visit.reopen()
        if call.kind == "tool":
            return (yield from self.body(call, visit))
        if is_tool:
            visit.stray("a socket")
        else:
            yield from visit.go_live(writes, self.may_crash)
        result = yield from self.act(call, visit)
        plan = trail.LOST if call.kind == "unsaveable" else trail.SKIP
        visit.save_outcome(trail.End(visit.step.number, plan, result=result), waits=writes)
        return result

    def body(self, call, visit):
        token = self.scope.set(inner := Scope(visit.step.number, visit.scope, visit.earlier))
        result = yield from self.calls(call.inner, visit.step.asked)
        self.scope.reset(token)
        self.steps.check_end(inner)
        if visit.verdict == verdicts.RERUN:
            assert result == visit.earlier.end.result
        else:
            visit.save_outcome(trail.End(visit.step.number, trail.RERUN, result=result), waits=False)
        return result

    def act(self, call, visit):
        if visit.step.write:
            assert trail.encode(visit.step) in self.run.saved, "a side effect began before its intent was saved"
        if visit.step.write and visit.verdict == verdicts.LIVE:
            assert not self.steps.is_resuming
        yield self.may_crash()
        self.run.acts.append((call, visit.step.asked, result := len(self.run.acts) + 1))
        yield self.may_crash()
        return result


@pytest.mark.parametrize("first", range(0, 1000, 250))
def test_each_side_effect_is_made_once_from_the_results_that_the_script_ends_with(first):
    met = Counter()
    for seed in range(first, first + 250):
        run = Run(seed)
        seen = run.finish()
        for call, asked, result in run.acts:
            assert call.kind == "read" or asked == seen[call.name][0], seed
            assert call.kind not in ONCE or result == seen[call.name][1], seed
        assert {result for _, result in seen.values()} <= {result for _, _, result in run.acts}, seed
        acts = len(run.acts)
        assert Attempt(run, is_trial=True).go() == seen and len(run.acts) == acts, seed
        met += run.verdicts
    every = {value for name, value in vars(verdicts).items() if name.isupper() and isinstance(value, str)}
    assert set(met) == every - {verdicts.GIVEN_UP}, "the schedules have to reach each verdict"


def test_a_script_that_has_changed_parks_before_it_acts():
    for seed in range(200):
        run = Run(seed)
        run.finish()
        main, acts = run.script[0], len(run.acts)
        main[run.rng.randrange(len(main))] = Call("another", "effect", [])
        with pytest.raises(Parked, match="diverged"):
            Attempt(run).go()
        assert len(run.acts) == acts, seed


def test_a_script_that_ends_early_parks():
    for seed in range(200):
        run = Run(seed)
        run.finish()
        run.script[0].pop()
        with pytest.raises(Parked, match="diverged"):
            Attempt(run).go()
