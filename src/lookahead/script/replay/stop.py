"""A stop: a signal or a fatal exception that ends a local attempt. A resume goes on from before it, as after a crash.

What a step gives after that moment may be the stop's doing. The signal has reached the script's commands too, and its
clean-up has set events, closed connections and removed files under the other threads. None of that recurs on a resume,
so such an outcome is not history:

* A command or a tool that was under way, and any step that fails, counts as cut short, whatever it gave.
  But a command's success stands if the signal would have killed it, and the handler has only returned.
* Any other outcome of another thread stands, but if the clean-up had begun, a doubt parks the resume.
* A stream or an input that ends early, and a thread's timed wait that is met, have not ended: see `broken_off`.

If the script goes on with its work, the signal was no stop, and these are taken back.
"""

from __future__ import annotations

from lookahead.process.errors import chain, handled_by
from lookahead.process.threads import RLock, get_ident
from lookahead.record import facts
from lookahead.record.trail import TOOL
from lookahead.script.replay.broken_off import BrokenOff

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.process.errors import Error
    from lookahead.record.trail import Step
    from lookahead.script.journal import Journal
    from lookahead.script.replay.doubts import Doubts
    from lookahead.script.replay.position import Position


class Stop:
    def __init__(self, position: Position, journal: Journal, doubts: Doubts, count: Callable[[], int]) -> None:
        """`count` gives the number of the latest step."""
        self._count = count
        self._position, self._journal, self._doubts = position, journal, doubts
        self.can_be_resumed = False  # A cluster run that fails is over, and no signal reaches it.
        self.is_cleaning_up = False  # The main thread has changed files in a way that a resume may take back.
        self.is_under_way = False  # A signal has come, and the script has not gone on with its work since.
        self.is_signal_due: Callable[[], bool] = bool  # One has come, and waits for the main thread to handle it.
        self._asking = RLock()
        self._is_unwinding = False  # That signal has become an exception.
        self._last_step = 0  # The latest that had begun when a signal came.
        self._last_command = 0  # The same, for a signal that a command could have caught, or that has raised.
        self._cut: list[int] = []  # The steps whose outcomes stand after all if the script goes on.
        self._ever_cut: list[int] = []
        self._doubt = 0
        # What to do if the exception that the main thread was handling turns out to be fatal.
        self._cut_if_fatal: dict[Error, list[int]] = {}
        self._doubt_if_fatal: dict[Error, Step] = {}
        self._fatal: list[Error] = []
        self._broken_off = BrokenOff(journal)
        self._dropped: tuple[int, list[object]] = 0, []  # The main thread's count of steps, and what it gave up then.

    def hear(self, has_raised: bool, last_step: int, kills_commands: bool) -> None:
        """Called from a signal's handler, which may have interrupted anything. So it notes nothing itself.

        If the signal `kills_commands`, one that succeeds has not had it.
        """
        self._last_command = self._last_command if kills_commands else last_step
        self._last_step, self.is_under_way = last_step, True
        self._position.has_had_signal = True
        self._is_unwinding |= has_raised

    def unwinds(self) -> None:
        """The script makes a step as it handles the exception that a signal has led to."""
        self._is_unwinding = True

    def goes_on(self) -> None:
        """The script makes an ordinary step after a signal."""
        with self._journal.lock:
            self._broken_off.goes_on(has_caught=self._is_unwinding)
            if self._is_unwinding:  # It has caught the exception. A handler that only returned may yet end it.
                self._last_step = 0
            self.is_under_way = self._is_unwinding = False
            cut, doubt, self._cut, self._doubt = self._cut, self._doubt, [], 0
            for number in cut:
                self._journal.add(facts.CUT_SHORT.entry((number, False)))
            self._doubts.withdraw(doubt)

    def may_have_begun(self) -> bool:
        """Tell whether what happens now may be the doing of a stop."""
        return self.can_be_resumed and (self.is_under_way or self._mains_error() is not None)

    def judge(self, step: Step, has_failed: bool, heeds_stop: bool, starter: int = 0) -> None:
        """Call before an outcome is saved. A step that `heeds_stop` may end early with no sign of that.

        For the exit of a process, `starter` is the thread that started it. `calls.last_steps` sees to the steps of the
        clean-up itself.
        """
        is_mains = (starter or get_ident()) == self._position.main_thread
        number = -step.number if starter else step.number
        if not is_mains and (has_failed or heeds_stop):
            with self._asking:  # Only the first thread to ask is told.
                if self.is_signal_due():
                    self._last_step = self._last_command = self._count()
        was_running = step.number <= self._last_step
        is_disturbed = self._is_unwinding or (self._position.has_had_signal and self.is_cleaning_up)
        heeds_stop &= step.kind == TOOL or is_disturbed or step.number <= self._last_command
        if was_running and (has_failed or heeds_stop):
            self._cut_short(number, is_mains)
        elif is_mains or not self.can_be_resumed:
            return
        elif has_failed and (self.is_under_way or is_disturbed):
            self._cut_short(number, is_mains)
        elif is_disturbed:
            self._add_doubt(step)
        elif (error := self._mains_error()) and has_failed:
            self._cut_if_fatal.setdefault(error, []).append(number)
        elif error and self.is_cleaning_up:
            self._doubt_if_fatal[error] = step

    def may_have_ended(self, subject: object) -> None:
        """Call before the end of this subject of `facts.BROKEN_OFF` is saved."""
        if not self.can_be_resumed:
            return
        with self._journal.lock:
            if self._fatal:
                self._broken_off.note([subject], True)
            elif self.is_under_way:
                self._broken_off.at_signal(subject)
            elif error := self._mains_error():
                self._broken_off.at_error(subject, error)

    def hangs_up(self, step: int) -> None:
        """The same, where the script has left a step's stream before its end."""
        self.may_have_ended(step)
        if self.can_be_resumed:
            with self._journal.lock:
                self._broken_off.after_step(step, self._count())

    def gives_up(self, subject: object) -> None:
        """The same, where the script has cancelled a job or signalled a process, as a clean-up does.

        So does a loop's iterator that an exception drops, though that exception is not yet being handled.
        """
        self.may_have_ended(subject)
        is_dropped = (self._mains_error() or (0, ""))[1] == "GeneratorExit"
        if is_dropped and self.can_be_resumed and get_ident() == self._position.main_thread:
            steps = self._position.strands.of_thread().steps
            self._dropped = self._dropped if self._dropped[0] == steps else (steps, [])
            self._dropped[1].append(subject)

    def loses_source(self, subject: object) -> None:
        """The same, for an input whose writer has gone. The signal may have killed that, however long ago it came."""
        if self.can_be_resumed and self._position.has_had_signal:
            with self._journal.lock:
                self._broken_off.at_signal(subject)

    def dies_of(self, error: BaseException) -> None:
        """This exception has left the script. Its other threads may still be at work."""
        self._fatal = list(chain(error))

    def finish(self, code: int) -> None:
        """The script and its threads have ended. One that has succeeded has no resume, so all its outcomes stand."""
        with self._journal.lock:
            self._broken_off.finish(code, self._fatal, self._count())
            if code and self._fatal and self._dropped[0] == self._position.strands.of_thread().steps:
                self._broken_off.note(self._dropped[1], True)
        for number in () if code else self._ever_cut:
            self._journal.add(facts.CUT_SHORT.entry((number, False)))
        for error in self._fatal:
            for number in self._cut_if_fatal.get(error, ()):
                self._journal.add(facts.CUT_SHORT.entry((number, True)))
            if step := self._doubt_if_fatal.get(error):
                self._add_doubt(step)

    def _mains_error(self) -> Error | None:
        if self._fatal:
            return self._fatal[0]
        return next(chain(handled_by(self._position.main_thread)), None)

    def _cut_short(self, number: int, is_mains: bool) -> None:
        """After a handler that has returned, a script may go on a little and stop without what its threads have got."""
        with self._journal.lock:
            self._journal.add(facts.CUT_SHORT.entry((number, True)))
            self._ever_cut.append(number)
            if is_mains or self._is_unwinding:
                self._cut.append(number)

    def _add_doubt(self, step: Step) -> None:
        with self._journal.lock:
            self._doubt = self._doubt or self._doubts.add(
                "call-at-stop",
                f"other threads went on with calls as the script stopped, beginning with {step.shown}. Its clean-up "
                "may have changed what they did or got, as by a rollback. If it has not, settle this as not done.",
            )
