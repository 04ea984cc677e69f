"""The one engine for every step: match, save the intent, judge, act, and save the outcome, or else park.

`Steps` holds what all the steps of an attempt share. A `Visit` takes one step through the stages that the package's
own docstring describes.
"""

from __future__ import annotations

from time import time

from lookahead.core.identity import digest
from lookahead.process.threads import RLock, get_ident
from lookahead.record import notes, trail
from lookahead.record.facts import Facts
from lookahead.record.past import Diverged
from lookahead.record.trail import Step
from lookahead.record.values import RAISED
from lookahead.script.replay import parks, verdicts
from lookahead.script.replay.doubts import Doubts
from lookahead.script.replay.history import History
from lookahead.script.replay.listeners import Listeners
from lookahead.script.replay.position import Position
from lookahead.script.replay.quick import QuickTools
from lookahead.script.replay.quiet import Quiet, Unrecorded
from lookahead.script.replay.readings import Readings
from lookahead.script.replay.settlements import Settlements
from lookahead.script.replay.stop import Stop

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any, NoReturn

    from lookahead.core.messages import Park
    from lookahead.record.past import Earlier, Past
    from lookahead.script.journal import Journal
    from lookahead.script.replay.position import Scope
    from lookahead.script.threads.order import Order
    from lookahead.script.threads.strands import Strands

_AGAIN = 10**9  # Added to the end of a request's key, it gives one that no other call has.
_ASTRAY = (
    "replay diverged from the record: it has come to a new side effect, {now.shown}, and no thread or task has come to "
    "{was.shown}, which the run made at {was.line}. Restore the script and its inputs, then resume. If that call is "
    "only late, settle this as not done to go on."
)


class Steps(Position):
    """A position that moves on, step by step, and records what it passes."""

    def __init__(
        self,
        past: Past,
        journal: Journal,
        strands: Strands,
        order: Order,
        leave_parked: Callable[[Park, bool], NoReturn],
        call_id: Callable[[Scope], str | None],
        is_trial: bool = False,
    ) -> None:
        """`call_id` gives that of the tool call around a scope. A trial, as by `verify`, only follows the record."""
        super().__init__(strands)
        self.journal, self.order, self.call_id, self.is_trial = journal, order, call_id, is_trial
        self.is_tryout = notes.LIVES() in past.notes  # The run's live script goes on elsewhere.
        self.count = past.last_step  # The number of the latest step of any attempt.
        self.facts, self.lacks = Facts(past.root.inputs, journal.add), past.lacks
        self.listeners, self.history, self.settled = Listeners(), History(past), Settlements(past, journal)
        self.quiet, self.unrecorded = Quiet(self.scope), Unrecorded(self.scope)
        ways_to_park = parks.Parks(leave_parked, past)
        self.park, self.diverged = ways_to_park.park, ways_to_park.diverged
        self.park_if_made_at_stop = ways_to_park.if_made_at_stop
        self.doubts = Doubts(self, journal, ways_to_park, past.doubts)
        self.stop = Stop(self, journal, self.doubts, lambda: self.count)
        self.quick_tools = QuickTools(journal, self.root, past.passed)
        self.readings = Readings(self, journal, self.quick_tools)
        self._catching_up = RLock()

    def is_inside(self) -> bool:
        """Tell whether what this thread does now is accounted for: by a crossing, a closed function or the runtime."""
        body = self.scope.get().body
        return self.detached or self.quiet.overlooks() or bool(body and body.key)

    def is_in_idempotent_tool(self) -> bool:
        """Tell whether this thread is working for a tool whose steps may be repeated."""
        return any(body.tool.idempotent for body in self.bodies())

    def drops_telemetry(self) -> bool:
        """Tell whether another attempt has sent, or is to send, what this one would say about itself here."""
        return self.is_trial or self.is_tryout or self.expects_steps()

    def forbid_skip(self, why: str) -> None:
        """Say that replay cannot skip the tools in progress, since each of them `why`."""
        for body in self.bodies():
            body.forbid_skip(why)

    def catch_up(self) -> None:
        """End the resume, if there is one. Call this before anything new leaves the process."""
        listeners = self.listeners
        if self.is_resuming:
            with self._catching_up:
                while listeners.catching_up:
                    listeners.catching_up.pop(0)()
                if self.is_resuming:
                    self.is_resuming = False
                    _tell(listeners.caught_up)
        _tell(listeners.sending)

    def check_end(self, scope: Scope) -> None:
        """Park if a scope ends before its record does. A tool may leave out reads, as when a cache has filled."""
        for inner in scope.earlier.left() if scope.earlier else ():
            if inner.wrote() or (scope is self.root and inner.step.ordered and not inner.is_optional):
                self.diverged(Diverged(inner.step, None))

    def park_unless_allowed(self, reason: str, line: str, key: str) -> None:
        """Park the run, unless an earlier park with this key has been settled as not done."""
        if not self.settled.is_allowed(key):
            self.park(reason, line, key)

    def stray_outside_tools(self, what: str, line: str, on_new: Callable[[Visit], object]) -> None:
        """Save the intent to send something unrecorded. It will have no outcome, so replay cannot pass it unaided."""
        scope, kind = self.scope.get(), what.rpartition(" ")[2]
        key = f"{kind}.{digest(line.encode(errors='replace'))}"
        shown = f"{what}, used outside any tool"
        visit = Visit(self, scope, Step(0, 0, False, trail.OUTSIDE, kind, key, shown, line, key, 0))
        if visit.has_record():
            self.park_unless_allowed(parks.repeat_outside_tools(what), line, key)
            self.settled.spend(key)
        else:
            if scope.replaying and scope.thread == get_ident():
                self.diverged(Diverged(None, visit.step))
            if not self.is_replaying():
                self.catch_up()
            visit.save_intent(key, 0)
            on_new(visit)
        self.journal.save()


class Visit:
    """This attempt's pass through one step.

    `step` is at first what the adapter has described, with no number. It becomes the recorded step, or the new one.
    """

    earlier: Earlier | None = None
    reads: tuple[str, ...] = ()  # The resources that the step reads.
    verdict = verdicts.LIVE
    may_repeat = False
    has_failed = False  # An adapter sets this if the value that it saves stands for an error.
    _has_strayed = False

    def __init__(self, steps: Steps, scope: Scope, step: Step) -> None:
        self.steps, self.scope, self.step = steps, scope, step
        self.innermost = scope  # A tool call puts its own scope here, so that a park names it and its call id.

    @property
    def name(self) -> str:
        """The key under which an operator settles this step."""
        return trail.name_of(self.step)

    # Match.

    def has_record(self) -> bool:
        """Tell, before the match, whether the record has a step left that this one may be."""
        scope = self.scope
        if self.step.ordered:
            return bool(scope.earlier and scope.earlier.ordered)
        return bool(scope.turns and scope.turns.has(self.step))

    def await_others(self) -> Iterator[Any]:
        """Yield until it is known whether the step is new, and if it is, until other threads have replayed theirs."""
        if self.scope.earlier:
            yield from self._await_own_scope()
        if self.step.write and self.steps.is_resumed and not self.has_record():
            yield from self._await_recorded_effects()

    def _await_recorded_effects(self) -> Iterator[Any]:
        """No recorded side effect can depend on a new one. So if one does not come first, replay has gone astray."""
        steps = self.steps
        scope: Scope | None = self.scope
        while scope:
            if scope.turns and (left := scope.turns.effects_left()):
                key = f"awaited.{left[-1].number}"
                if not steps.settled.is_allowed(key):
                    left = yield from scope.turns.await_effects(steps.strands, steps.order)
                    if left:
                        steps.park_if_made_at_stop(Diverged(left[0], self.step))
                        steps.park(_ASTRAY.format(was=left[0], now=self.step), self.step.line, key)
            scope = scope.parent

    def _await_own_scope(self) -> Iterator[Any]:
        steps, scope, step = self.steps, self.scope, self.step
        assert scope.earlier
        if scope.turns and not step.ordered:
            try:
                yield from scope.turns.await_others(step, steps.strands)
            except Diverged as error:
                steps.diverged(error)
        if not (self.has_record() or scope.earlier.end):
            yield from steps.order.await_rest()
            if step.write or (step.ordered and scope is steps.root):
                yield from steps.order.await_output()

    def match(self, reads: tuple[str, ...] = ()) -> Earlier | None:
        """Move the position on to this step, and return its record if it has one."""
        listeners, self.reads = self.steps.listeners, reads
        _tell(listeners.arriving, self)
        try:
            with self.steps.journal.lock:
                earlier = self.earlier = self._take_record()
        except Diverged as error:
            self.steps.diverged(error)
        _tell(listeners.matched, self)
        if earlier:
            self.step = earlier.step
        else:
            self._leave_record()
            _tell(listeners.new, self)
        return earlier

    def _leave_record(self) -> None:
        """Before a step with no record, end the resume, unless this is a read and the script has more to replay."""
        steps, scope, step = self.steps, self.scope, self.step
        if steps.is_resumed and scope is steps.root:
            is_last_task = get_ident() == steps.main_thread and not (step.ordered or steps.has_steps_left())
            if step.ordered or is_last_task:
                _tell(steps.listeners.past_record)
        # A finished tool may make one more read than it did, as when a cache has been emptied.
        is_extra_read = not step.write and (scope.replaying or steps.root.replaying)
        if not (is_extra_read and steps.is_resuming):
            steps.catch_up()
        if step.write:
            steps.doubts.before_effect()

    def _take_record(self) -> Earlier | None:
        scope, step, strand = self.scope, self.step, self.steps.strands.current()
        strand.steps, strand.takings = strand.steps + 1, 0
        strand.next("step", scope.number)
        if step.ordered:
            scope.begin_stretch()
            found = self._take_next(scope.earlier) if scope.earlier else None
        else:
            strand.readings = 0
            found = scope.turns.take(step, strand.name) if scope.turns else None
        if not found and step.write and scope.earlier and scope.earlier.end:
            raise Diverged(None, step)  # A tool that has finished can make no further side effect.
        return found

    def _take_next(self, record: Earlier) -> Earlier | None:
        """Take the next ordered step. Optional reads that the script no longer makes are withdrawn on the way."""
        asked = self.step.name, self.step.asked
        while record.ordered:
            found = record.ordered.popleft()
            # In format 1, a marked function such as `os.system` had the name of our stand-in for it.
            name = found.step.name.removeprefix("install.<locals>.") if found.is_old else found.step.name
            if (name, found.step.asked) == asked:
                return found
            if not found.is_optional:
                raise Diverged(found.step, self.step)
            self.steps.journal.add(trail.Withdrawn(found.step.number))
        return None

    # Save the intent.

    def save_intent(self, key: str, write: int) -> None:
        """Number a new step and add it to the trail. `write` is its number among the side effects, or 0.

        The entry is saved before the step acts: by `go_live`, by `stray`, or for a request, by the gateway.
        """
        steps, step = self.steps, self.step
        with steps.journal.lock:
            steps.count += 1
            steps.order.begin_step()
            self.step = step = step._replace(
                number=steps.count,
                key=key,
                write=write,
                employers=tuple(body.scope.number for body in steps.employers(self.scope)),
                strand=0 if step.ordered else steps.strands.current().name,
                time=int(time()) if write else step.time,
            )
            if write or step.kind == trail.OUTSIDE:
                steps.settled.correctable = None
            steps.quick_tools.note()
            _tell(steps.listeners.before_intent, step)
            steps.journal.add(step)
            _tell(steps.listeners.after_intent, step)

    def stray(self, what: str) -> None:
        """Save a tool's intent to send something that no step inside it will record."""
        steps = self.steps
        steps.catch_up()
        steps.settled.correctable, self._has_strayed = None, True
        steps.journal.add(trail.Strayed(self.step.number, what))
        steps.journal.save()

    # Judge.

    def judge(self, is_effect: bool, is_idempotent: bool, starts_over: bool = True, was_given_up: bool = False) -> str:
        """Return the verdict on a step whose outcome belongs in the trail, or park the run.

        `is_effect` says that the step acts on the world by itself, and not only through steps inside it.
        `starts_over` says that a repeat does its work anew, so that what it prints may differ from the first time.
        """
        steps, earlier = self.steps, self.earlier
        self.may_repeat = is_idempotent or not is_effect
        if not earlier:
            return verdicts.LIVE
        settled = steps.settled.get(self.name)
        verdict = self.verdict = verdicts.decide(earlier, settled, self.may_repeat, was_given_up)
        if verdict == verdicts.DONE:
            steps.settled.call_ids[self.name] = self.call_id()
        if verdict == verdicts.CUT_SHORT:
            self.park_cut_short(earlier.strayed and f"after it had used {earlier.strayed}")
        elif verdict == verdicts.LOST and earlier.end:
            self.park_lost(earlier.end.note)
        elif verdict in (verdicts.REPEAT, verdicts.GIVEN_UP):
            if is_effect and self.may_repeat:
                _tell(steps.listeners.repeating_effect, self)
            if starts_over:
                _tell(steps.listeners.output_may_differ, None)
        elif verdict == verdicts.NOT_DONE:
            _tell(steps.listeners.output_may_differ, None)
        elif verdict == verdicts.DONE and (self.step.kind == trail.TOOL or not earlier.end):
            _tell(steps.listeners.output_may_differ, settled)
        return verdict

    def judge_request(self) -> trail.Settled | None:
        """Follow the settlements of an HTTP request, and return the one that gives its response, if any does.

        Otherwise the gateway is to be asked under the step's key. It never sends one key twice, so each settlement as
        not done gives the step a new key.
        """
        self.verdict = verdicts.REPLAYED if self.earlier else verdicts.LIVE
        while settled := self.steps.settled.get(key := self.step.key):
            _tell(self.steps.listeners.output_may_differ, settled)
            if settled.done:
                self.steps.settled.call_ids[key] = self.call_id()
                return settled
            front, _, last = key.rpartition(".")
            self.step, self.verdict = self.step._replace(key=f"{front}.{int(last) + _AGAIN}"), verdicts.NOT_DONE
        return None

    def inherit(self, end: trail.End) -> None:
        """Give the step, in place of a verdict, the outcome that it had in the run which this one retries."""
        self.verdict = verdicts.REPLAYED
        if not (self.earlier and self.earlier.end):
            self.steps.journal.add(end)

    def renew_if_allowed(self) -> None:
        """Replace a tool call that is settled as not done with a new step, unless there are steps yet to replay.

        The new step has none of the old one's inputs, so it reads the time afresh.
        """
        steps, earlier, step = self.steps, self.earlier, self.step
        if not (earlier and step.ordered and steps.settled.is_allowed(self.name)):
            return
        if earlier.end or earlier.left() or self.scope.replaying or earlier.is_old:
            return
        steps.catch_up()
        steps.settled.spend(self.name)
        steps.journal.add(trail.Withdrawn(step.number))
        self.step, self.earlier = step._replace(replaces=step.replaces or step.number), None
        self.save_intent(step.key, step.write)
        steps.journal.save()

    # Act.

    def reopen(self) -> None:
        """Use up the settlement that lets a tool's body run again, and forget how that had ended."""
        assert self.earlier
        self.steps.settled.spend(self.name)
        self.steps.journal.save()
        self.earlier.end, self.earlier.is_old = None, False

    @property
    def is_repeat(self) -> bool:
        """Whether an earlier attempt began this step, and this one makes it again."""
        return self.verdict in (verdicts.REPEAT, verdicts.GIVEN_UP, verdicts.NOT_DONE)

    def go_live(self, is_effect: bool, before_repeat: Callable[[], object]) -> Iterator[Any]:
        """Yield until a crossing may act. `before_repeat` may still park the run before it is made a second time."""
        steps = self.steps
        if self.verdict == verdicts.GIVEN_UP and not self.may_repeat:
            self.park_cut_short()  # Its task has not cancelled it this time.
        if steps.is_trial:
            self.park("is a call that the run did not make or did not finish, and verify makes none")
        if steps.is_tryout and self.is_repeat:
            self.park("is under way in the run's live script")
        if self.is_repeat:
            yield from steps.order.await_rest()  # It never ended, so it comes after all that other threads recorded.
            before_repeat()
            if not steps.is_replaying():
                steps.catch_up()
        if self.verdict == verdicts.NOT_DONE:
            steps.settled.spend(self.name)
        if is_effect or steps.is_tryout:  # That never hears that a new crossing is saved, so it makes none.
            steps.journal.save()
        else:
            steps.journal.flush()

    # Save the outcome.

    def save_outcome(self, end: trail.End, waits: bool) -> None:
        """Put the step's end ahead of whatever the script does next. If it `waits`, return only once that is saved."""
        journal = self.steps.journal
        self.note_outcome(end)
        if waits:
            journal.save(sync=False)
        else:
            journal.flush()

    def note_outcome(self, end: trail.End) -> None:
        """Have the end go with the next entries that are saved. It suits a tool that replay can simply run again."""
        if self.step.kind == trail.TOOL and not end.interrupted and (self._has_strayed or end.plan == trail.RERUN):
            # To void the end of a body that runs again costs nothing, so it is treated like a failure.
            has_failed = end.plan == trail.RERUN or any(trail.Leg(*leg).how == RAISED for leg in end.legs[-1:])
            self.steps.stop.judge(self.step, has_failed, heeds_stop=True)
        self.steps.journal.add(end)

    # Park.

    def describe(self, what: str = "", is_unknown: bool = False) -> str:
        """Return a sentence for the operator that says `what` happened to this step."""
        return parks.describe(self.step, self.innermost, self.call_id(), what, is_unknown)

    def call_id(self) -> str | None:
        """Return the id of the tool call that this step is, or lies inside."""
        return self.steps.call_id(self.innermost)

    def park(self, what: str) -> NoReturn:
        """Park the run until this step is settled. `what` follows the step's description in the message."""
        self.steps.park(self.describe(what, "unknown" in what), self.step.line, self.name, self.call_id())

    def park_cut_short(self, when: str = "") -> NoReturn:
        self.park(f"was cut short{when and ' '}{when}, so whether it took effect is unknown")

    def park_lost(self, why: str) -> NoReturn:
        self.park(f"has already run, and cannot be skipped on replay: it {why}")

    def park_changed(self, how: str) -> NoReturn:
        """Park because this is the recorded step, except that `how`."""
        self.steps.diverged(Diverged(self.step, self.step._replace(shown=f"the same, but {how}")))


def _tell(listeners: list[Any], *news: object) -> None:
    for listener in listeners:
        listener(*news)
