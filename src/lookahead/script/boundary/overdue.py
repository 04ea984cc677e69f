"""Notices a cluster's script that may have given up on a side effect only because the cluster held it up.

Most timers are held through a stall: see `stalls`. A deadline by the clock cannot be, nor a timer of any other kind.
But a script can act on one only through a strand that goes on while another waits for the side effect. So when such a
strand reads a clock, has a timer go off, hangs up, or moves on to another side effect, the gateway is asked whether the
run was stalled. If it was, the run parks before its next side effect, or its end.

That goes for the strands that supervise the side effect: the main one, and those that started the one that waits. What
any other does, such as a heartbeat or the next worker of a pool, counts only against its own side effects.

A stall, a move or a folder's transfer may also have used the deadline up beforehand. So a request that looks like a
second try parks if any of those has come since the script first read a clock: see `second_tries`. If it equals the
first try, so it does after a side effect's wait for a slot, in a local run too.
"""

from __future__ import annotations

from _contextvars import ContextVar
from _weakref import ref
from time import monotonic

from lookahead.process.threads import RLock, are_green
from lookahead.record import trail
from lookahead.script.boundary import deadlines, second_tries, stalls, transfers

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.threads.strands import Strand

_KIND = "stalled-deadline"
_REASON = (
    "The cluster stalled while a side effect of this script had no answer, and the script looked at the time or went "
    "on meanwhile. It may have given up on that side effect, and be about to repeat or undo it. Check what the server "
    "has before you let it go on. A timeout of the HTTP client's, asyncio's or a future's is held through a stall."
)
_MAIN = 0  # The name of the main strand.
_QUIET = 0.5  # Seconds with no answer, after which a strand that is awake was not woken by one.
_ASK_EVERY = 0.25
_PATIENCE = 120.0
_NEVER = float("inf")

_current: ContextVar[_Effect | None] = ContextVar("lookahead.effect", default=None)
"""The step that this thread or task has last come to, if that is a new side effect."""

waiting: set[_Effect] = set()
"""The side effects that are waiting for the cluster. While there is none, a busy clock need not say who reads it."""


class _Equals:
    """Counts the side effects that ask for the same thing."""

    def __init__(self) -> None:
        self.count = 0
        self.in_company = 0  # Up to this number, any that is still under way has had another beside it, as in a pool.


class _Effect:
    def __init__(self, step: trail.Step, tool: str, strand: Strand, equals: _Equals) -> None:
        self.step, self.tool, self.strand = step, tool, strand
        equals.count += 1
        self._equals, self._number = equals, equals.count
        self.began = 0.0  # Its present wait.
        self.supervisors = {_MAIN, strand.name, *strand.lineage}
        self.first_looks: dict[int, float] = {}  # When each other strand first read a clock.
        self.deadline_from: float | None = None  # If it may be a second try: see `SecondTries.reach`.

    @property
    def has_company(self) -> bool:
        return self._number <= self._equals.in_company

    def note_company(self) -> None:
        """Call while this is under way. Any equal one that has begun since has then been beside it."""
        if self._equals.count > self._number:
            self._equals.in_company = self._equals.count


def note_sent() -> None:
    """Call when this strand's request looks for its answer. An equal one may have begun while it was not waiting."""
    if effect := _current.get():
        effect.note_company()


class Overdue:
    def __init__(self, gateway: stalls.Gateway, watch_clocks: Callable[[], None], has_quotas: bool) -> None:
        """`watch_clocks` makes the clocks call `read_clock` again, if a busy loop has had them stop."""
        self._gateway, self._watch_clocks, self._lock = gateway, watch_clocks, RLock()
        self.hears_clocks = gateway.may_hold_up = has_quotas or not gateway.is_local
        self._tries, self.deadlines = second_tries.SecondTries(gateway.steps), deadlines.Deadlines(gateway)
        gateway.on_timer, gateway.on_period = self.timer_rang, self._period_ended
        self._answered_at = -_NEVER
        # These are by the name of the strand whose side effects are in doubt. The main one stands for all.
        self._questions: dict[int, list[tuple[stalls.Question, _Effect]]] = {}
        self._stalled: dict[int, _Effect] = {}
        self._has_doubted, self._doubt = False, 0
        self._has_paced = False  # A loop's timed wait has run out, though a call had waited for a slot.
        self._equals: dict[str, ref[_Equals]] = {}  # By what they ask for.

    def wait(self, block: Callable[..., None], *args: Any) -> None:
        """Call a function that waits for the cluster."""
        effect, began = _current.get(), monotonic()
        if effect:
            effect.began = began
            waiting.add(effect)
        if effect or self.deadlines.are_any:
            self._watch_clocks()
        self._tries.note_wait(is_waiting=True)
        try:
            stalls.with_alarm_held(self._gateway, block, *args)
            self.deadlines.answered_at = monotonic()
        except BaseException as error:  # A signal's handler, or a timeout of gevent's.
            if are_green() and type(error).__name__ == "Timeout":
                self.deadlines.cut_short(self._gateway.steps.strands.current().name, "", is_timed=True)
            if effect:
                self.gave_up(effect.step)
            raise
        finally:
            self._tries.note_wait(is_waiting=False)
            if effect:
                waiting.discard(effect)
            if (now := monotonic()) - began > _QUIET:
                self._answered_at = now
        if effect and self._questions:
            self._take_answers()

    # What may follow from a deadline.

    def read_clock(self) -> None:
        """The script's own code has read a clock. A worker that times its own call does not keep looking."""
        self._tries.read_clock()
        if not waiting:
            return None
        strand, now = self._gateway.steps.strands.current(), monotonic()
        for effect in self._unanswered():
            if strand.name in effect.supervisors:
                return self._ask(_MAIN, effect)
            if now - effect.first_looks.setdefault(strand.name, now) >= _QUIET:
                return self._ask(strand.name, effect)
        return None

    def timer_rang(self) -> None:
        """This thread is a `threading.Timer`'s, and is about to call its function."""
        timer = self._gateway.steps.strands.current()
        for effect in self._unanswered():
            is_for_supervisor = not (effect.supervisors - {effect.strand.name}).isdisjoint(timer.lineage[-1:])
            self._ask(_MAIN if is_for_supervisor else timer.name, effect)

    def _period_ended(self) -> None:
        self._has_paced = True
        self._tries.read_clock()

    def gave_up(self, request: trail.Step) -> None:
        """The script has stopped waiting for this step."""
        self._tries.gave_up(request)
        for effect in self._unanswered():
            if effect.step.asked == request.asked:
                self._ask(_MAIN, effect)

    def reach(self, step: trail.Step, is_new: bool) -> None:
        """Call at each step. Park before a side effect that a stall may have led to, or leave that to `blames`."""
        gateway = self._gateway
        if not self.hears_clocks:
            return
        with self._lock:
            deadline_from = self._tries.reach(step, is_new)
        if not (step.write and is_new):
            _current.set(None)
            return
        tool = next((body.tool.name for body in gateway.steps.bodies() if not body.tool.prefetch), "")
        strand = gateway.steps.strands.current()
        with self._lock:
            _current.set(new := _Effect(step, tool, strand, self._equals_of(step.asked)))
        new.deadline_from = deadline_from
        if not (waiting or self._questions or self._stalled):
            return
        for effect in self._unanswered():
            is_sent_on = strand.began > effect.began + _QUIET and not effect.supervisors.isdisjoint(strand.lineage[-1:])
            is_repeat = step.asked == effect.step.asked and not effect.has_company
            if strand.name in effect.supervisors or is_sent_on or is_repeat:
                self._ask(strand.name, effect)
        for effect in waiting.copy():
            if step.asked == effect.step.asked:
                effect.note_company()
        if stalled := self._stalled_for(strand):
            # A park at a request is the better one, since it can be settled as done.
            will_be_request = stalled.step.kind == trail.HTTP and step.kind == trail.TOOL and step.name == stalled.tool
            if not (step.kind == trail.HTTP or will_be_request):
                self._let_it_end(stalled)
                gateway.steps.doubts.hold_effects(_KIND, _REASON)

    def before_end(self) -> None:
        """Park a script that may be ending on a deadline that only a stall has made it miss."""
        if (self._questions or self._stalled) and self._stalled_for(self._gateway.steps.strands.current()):
            self._gateway.steps.doubts.hold_effects(_KIND, _REASON)
            self._gateway.steps.doubts.park_if_any()

    def _equals_of(self, asked: str) -> _Equals:
        """The count is forgotten with the last of its side effects."""
        if not (equals := (known := self._equals.get(asked)) and known()):
            self._equals[asked] = ref(equals := _Equals(), lambda _: self._equals.pop(asked, None))
        return equals

    def blames(self) -> bool:
        """Tell whether lost time may have led to the request that this strand is at. If so, the caller parks."""
        if not (self._stalled and (stalled := self._stalled_for(self._gateway.steps.strands.current()))):
            return self._is_hasty_retry()
        self._let_it_end(stalled)
        # Another thread may still be saving the doubt, which would then park the run a second time.
        self._gateway.link.wait(lambda: self._doubt or not self._has_doubted, monotonic() + _PATIENCE)
        self._gateway.steps.doubts.withdraw(self._doubt)
        return True

    def _is_hasty_retry(self) -> bool:
        """Tell whether this strand's request is a second try whose deadline may have counted the runtime's own time."""
        effect = _current.get()
        if not effect or (since := effect.deadline_from) is None:
            return False
        if not (self._has_lost_time(since) or (self._tries.is_repeat(effect.step.asked) and self._has_queued(since))):
            return False
        self._gateway.link.wait(bool, monotonic() + _QUIET)  # The first try may be only about to leave.
        for other in waiting.copy():
            if other.step.name == effect.step.name:
                self._let_it_end(other)
        return True

    def _has_lost_time(self, since: float) -> bool:
        """Tell whether the run has been restarted, has transferred a large folder or has stalled since that time."""
        if self._gateway.is_local:
            return False
        if since == second_tries.EARLIER_ATTEMPT or transfers.any_since(since):
            return True
        return bool(stalls.Question(self._gateway, monotonic() - since).wait())

    def _has_queued(self, since: float) -> bool:
        """Tell whether a side effect has had to wait for its quota since that time, in a script that minds the time."""
        if not (self._has_paced or self.deadlines.may_be_any()):
            return False
        effects = [call for call in self._gateway.link.slot_waits.covered(_MAIN, since) if call.is_effect]
        if effects:
            stalls.Question(self._gateway, 0.0, effects).wait()
        return any(call.waited() >= _QUIET for call in effects)

    # Asking the gateway.

    def _unanswered(self) -> list[_Effect]:
        if self._gateway.is_local or self._gateway.steps.detached:  # A fork has none of the threads that wait.
            return []
        now = monotonic()
        return [effect for effect in waiting.copy() if now - self._quiet_since(effect) >= _QUIET]

    def _quiet_since(self, effect: _Effect) -> float:
        """A timer that is held goes off only after a calm of its whole length, so no earlier stall explains it."""
        return max(effect.began, self._answered_at, stalls.last_timeout())

    def _ask(self, name: int, effect: _Effect) -> None:
        """This never blocks. In a stall, the answer comes when that is over."""
        with self._lock:
            if name in self._stalled:
                return
            asked = self._questions.setdefault(name, [])
            last = asked[-1][0] if asked else None
            if last is None or (last.is_answered() and monotonic() - last.asked_at >= _ASK_EVERY):
                asked.append((stalls.Question(self._gateway, monotonic() - self._quiet_since(effect)), effect))

    def _take_answers(self) -> None:
        with self._lock:
            for name, asked in self._questions.copy().items():
                while asked and asked[0][0].is_answered():
                    question, effect = asked.pop(0)
                    if question.close():
                        self._stalled.setdefault(name, effect)
                if not asked:
                    del self._questions[name]
            is_new_doubt = _MAIN in self._stalled and not self._has_doubted
            self._has_doubted |= is_new_doubt
        if is_new_doubt:  # A resume would replay the script's way to its next side effect, with no stall to see.
            self._doubt = self._gateway.steps.doubts.add(_KIND, _REASON)

    def _stalled_for(self, strand: Strand) -> _Effect | None:
        """Return the side effect whose stall this strand may be acting on, once the gateway has answered."""
        names = _MAIN, strand.name, *strand.lineage
        with self._lock:
            questions = [question for name in names for question, _ in self._questions.get(name, ())]
        self._gateway.link.wait(lambda: all(question.is_answered() for question in questions))
        self._take_answers()
        return next((self._stalled[name] for name in names if name in self._stalled), None)

    def _let_it_end(self, stalled: _Effect) -> None:
        """If it has not left yet, it would go on the resume, after an operator has looked for its effect."""
        until = monotonic() + _PATIENCE
        self._gateway.link.wait(lambda: stalled not in waiting, until)
