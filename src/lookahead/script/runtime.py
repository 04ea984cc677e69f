"""The runtime of the real thread: what marked tools, HTTP transports and recorded inputs call into."""

from __future__ import annotations

import os
from _thread import get_ident
from contextvars import ContextVar
from functools import partial
from time import monotonic, sleep

from lookahead.core import marks
from lookahead.core.errors import PARKED, say
from lookahead.core.identity import digest
from lookahead.core.marks import Tool
from lookahead.core.messages import Exit, Need, Park, Request, Wrote
from lookahead.core.settings import Settings, run_folder
from lookahead.script import alarms, audit, drivers, exchanges, inputs, origin, trail
from lookahead.script.arguments import Describer
from lookahead.script.body import LAZY, Body
from lookahead.script.folder import Folder
from lookahead.script.journal import Journal
from lookahead.script.link import Link
from lookahead.script.past import Earlier, Past
from lookahead.script.printed import Prefix
from lookahead.script.scope import Diverged, Scope
from lookahead.script.spool import Spool
from lookahead.script.streams import Print, Streams
from lookahead.script.tools import QUICK, STREAK, Tools
from lookahead.script.trail import Input, Spent, Step
from lookahead.script.trifles import Trifles
from lookahead.script.writes import Writes, has_children, is_open
from lookahead.transport.routes import Routes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from typing import Any, NoReturn, TypeVar

    from lookahead.core.marks import Exchange

    T = TypeVar("T")

_FAILED = 70
_LAZY_CODE = 0x20 | 0x80 | 0x200  # The flags of a generator, a coroutine and an async generator.
_LATE = 0.1  # The longest that news of quick tools waits for company.
_SHORT_SLEEP = 0.01
_NUMBERS = int, float


class Runtime:
    def __init__(
        self, fd: int, settings: Settings, saved: Sequence[bytes], past: Past, spool: Spool | None, fresh: bool
    ) -> None:
        """A local run has a `spool`. `fresh` says that the working folder has nothing from an earlier attempt."""
        self.settings, self._local = settings, spool is not None
        self.detached = self._finished = False
        self.shadowed = False  # A snapshot has been taken.
        self.main_thread = get_ident()
        self.link = Link(fd, self._parked_by_gateway, self._lost)
        self.journal = Journal(self.link, spool, len(saved), past.ledger, self._fail)
        self.folder = Folder(fresh, self.journal, past)
        self.root = Scope(0, None, past.root if saved else None)
        self.scope = ContextVar("lookahead.scope", default=self.root)
        self._main_scope = self.root
        self.settled, self.effects = past.settled, past.effects
        self.in_flight: dict[str, str | None] = {}  # The call id of each exchange.
        self.routes, self.describer = Routes(settings.routes), Describer(fresh)
        self._prefix = Prefix(past.printed if spool else None, self._output_changed)
        logs = run_folder(settings.run_id) if spool else None
        self.streams = Streams(self._printed, self._release, logs, self._prefix)
        self._id = digest(past.start.seed)[:20]
        self._steps = len(past.steps) - 1
        self.tools = Tools(settings)
        self.writes = Writes(self.journal, past.unfinished_writes())
        self._trifles = Trifles(self.journal, self.root, past.passed)
        self._trifler: int | None = None  # The main thread, while it is in one of those.
        self._settled = 0  # What the agent was last told of them.
        self._repeats: set[str] = set()
        self._told = self._stamped = 0.0
        self.audit = audit.Audit(self._act)

    # What `marks.Runtime` asks for.

    def call(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        if tool.prefetch and self._is_trifle(tool):
            started, self._trifler = monotonic(), self.main_thread
            try:
                return tool.function(*args, **kwargs)
            finally:
                self._trifler = None
                if monotonic() - started > QUICK:
                    self.tools.habits_of(tool).streak = 0
        function = partial(tool.function, *args, **kwargs)
        if getattr(getattr(tool.function, "__code__", None), "co_flags", 0) & _LAZY_CODE:
            made = function()
        else:
            timed = alarms.is_set() and get_ident() == self.main_thread
            try:
                made = drivers.call(Body(self, tool, args, kwargs), function)
            except Diverged as error:
                self._diverged(error)
            finally:
                if timed and self.recorded("rung", lambda: not alarms.is_set()):
                    alarms.clear()
            if type(made) not in LAZY or not hasattr(tool.function, "__wrapped__"):
                return made
        return drivers.wrap(Body(self, tool, args, kwargs), made, self._diverged)

    def exchange(self, request: Request, direct: Callable[[], Exchange]) -> Exchange:
        try:
            return exchanges.begin(self, request, direct)
        except Diverged as error:
            self._diverged(error)

    def sleep(self, seconds: float) -> None:
        if not (isinstance(seconds, _NUMBERS) and 0 < seconds < 1e9):
            return sleep(seconds)
        if self._trifler == get_ident() and seconds < _SHORT_SLEEP:
            return None if self.root.earlier and self.root.replaying else sleep(seconds)
        scope = self.scope.get()
        body, ordered = scope.body, scope.thread == get_ident()
        if ordered and scope.replaying and not (self.root.earlier and self.root.earlier.loose):
            if alarms.is_set() and self.recorded("alarm", bool):
                alarms.ring_within(seconds)
            return self.turn(scope, stamp=True)
        if body:
            body.waits()
        if get_ident() != self.main_thread:
            return sleep(seconds)
        if pauses := not (body and body.tool.prefetch and not body.exchanged):
            self.journal.pause()
        timed, interrupted = ordered and alarms.is_set(), True
        try:
            if seconds >= _SHORT_SLEEP:
                deadline = monotonic() + seconds
                self._release()
                if body and not body.exchanged:
                    self.wait(bool, body.key, deadline - 0.002)  # A poll's timeout is too coarse for the last bit.
                seconds = max(0.0, deadline - monotonic())
            sleep(seconds)
            interrupted = False
        finally:
            if body:
                body.broken |= interrupted
            if timed:
                self.recorded("alarm", lambda: interrupted)
        return self.turn(scope, stamp=True) if pauses else None

    def call_id(self) -> str | None:
        return self._call_id(self.scope.get())

    def recorded(self, kind: str, produce: Callable[[], T]) -> T:
        """An input such as the time: saved when first read, and the same on replay."""
        if self.detached:
            return produce()
        scope = self.scope.get()
        stretch = scope.stretch if scope.thread == get_ident() else -1
        if stretch < 0 and kind.startswith("clock") and not scope.body:
            return produce()
        if scope.earlier and (values := scope.earlier.inputs.get((stretch, kind))):
            saved: T = values.popleft()
            return saved
        value = produce()
        self._trifles.note()
        self.journal.add(Input(scope.number, stretch, kind, value))
        if kind == "stdin":
            self.journal.flush()
        return value

    # For bodies and exchanges.

    def reach_step(self, scope: Scope, step: Any, reads: tuple[str, ...]) -> Earlier | None:
        """Move on to a step, and return its record if it has one."""
        if step.ordered:
            self.turn(scope, stamp=True)
        for body in self._employers(scope):
            body.exchanged = True  # Skipping it would leave this step unmatched.
        with self.journal.lock:
            earlier = scope.match(step)
        if earlier is None:
            if step.ordered and scope is self.root:
                self._check_output()
            self.writes.before_step(reads)
            if self.journal.ledger.writes != self._settled != self.writes.settled():
                self.wrote(Wrote(0))
            return None
        if step.write and not (scope.body and step.kind == trail.HTTP and scope.body.write):
            self.writes.resume(earlier.step.write)
        return earlier

    def wrote(self, news: Wrote, late: bool = False) -> None:
        self.writes.end(news.number)
        if not self.settings.sequential:
            if not self.root.replaying:
                self._settled = self.writes.settled()
            self.tell(news._replace(settled=self._settled), late)

    def add_step(self, step: Any, key: str, write: int) -> Any:
        with self.journal.lock:
            self._steps += 1
            employers = tuple(body.scope.number for body in self._employers(self.scope.get()))
            step = step._replace(number=self._steps, key=key, write=write, employers=employers)
            self._trifles.note()
            self.journal.add(step)
            if printed := self._prefix.entry_before(step):
                self.journal.add(printed)
        return step

    def turn(self, scope: Scope | None, stamp: bool = False) -> None:
        """Inputs are about to be read in another stretch, of `scope`. `stamp` saves the time, if it has moved on."""
        if scope and get_ident() == self.main_thread:
            self._main_scope = scope
            if stamp := stamp and (scope.earlier is not None or monotonic() > self._stamped + _SHORT_SLEEP):
                self._stamped = monotonic()
            inputs.step(scope.stream, stamp)

    def tell(self, message: object, late: bool = False) -> None:
        """Send news for which no answer is awaited."""
        self.link.queue(message)
        if not late or monotonic() > self._told + _LATE:
            self._told = monotonic()
            self.link.push()
            if late:
                self.link.poll()

    def link_after_trail(self, need: Need) -> None:
        inputs.flush()
        self.journal.flush()
        self.link.send(need)

    def wait(self, ready: Callable[[], object], key: str | None, deadline: float | None = None) -> None:
        """On the main thread, waiting is also the time to fork a snapshot."""
        link = self.link
        if get_ident() != self.main_thread or self._replaying():
            return link.wait(ready, deadline)
        while True:
            link.wait(lambda: ready() or link.snapshot, deadline)
            if ready() or not link.snapshot:
                return None
            self.serve_snapshot(key)

    def serve_snapshot(self, key: str | None) -> None:
        if self.link.snapshot and not self._replaying():
            address, self.link.snapshot = self.link.snapshot, None
            self.shadowed = True
            with self.audit:
                from lookahead.shadow import fork

                scene = fork.Scene(
                    self.journal.ledger, self.effects, key, self.settings.routes, self._become_shadow, inputs.draws()
                )
                fork.snapshot(address, scene)

    # Ends.

    def finish(self, code: int) -> None:
        """The script has ended, and so have its threads and exit handlers."""
        if self.detached:
            return
        try:
            if code >= 0:
                self.root.check_end()
        except Diverged as error:
            self._diverged(error)
        self.streams.flush()
        if code >= 0:
            self._check_output()
        inputs.flush()
        self._trifles.note()
        self.journal.flush()
        self._finished = self.detached = True
        if self._local:
            self.link.queue(Exit(code, {"in_order": self.tools.in_order()}))
        self.link.abandon()
        marks.runtime = None
        self.audit.stop()
        if self._local and os.isatty(2):
            self.link.await_end(0.5)  # The sidecar's summary belongs before the shell's prompt.

    def detach(self) -> None:
        """In a forked child: stop recording, and let go of the run's files and socket."""
        if not self.detached:
            self.detached = True
            marks.runtime = None
            self.audit.stop()
            self.streams.unhook()
            self.link.close()
            self.journal.close()

    def park(self, reason: str, line: str, key: str | None = None, call_id: str | None = None) -> NoReturn:
        self.streams.flush()
        self._leave_parked(Park(reason, line, key, call_id))

    def park_unknown(self, step: Any, scope: Scope, what: str) -> NoReturn:
        call_id = self._call_id(scope)
        name = f"{step.shown} (call id {call_id})" if call_id else step.shown
        self.park(f"{name} {what}.", step.line, step.key or None, call_id)

    def _diverged(self, error: Diverged) -> NoReturn:
        self._leave_parked(Park(str(error), error.line))  # What is still buffered may be off the record, so it is lost.

    def _check_output(self) -> None:
        if self._prefix.is_unchecked:
            self.streams.flush()
            self._prefix.demand_match()

    def _output_changed(self, line: str) -> NoReturn:
        reason = (
            "replay printed something else before this line than the run did. Restore the script and its inputs, "
            "then resume; or start afresh under a new run id."
        )
        self._leave_parked(Park(reason, line))

    def _parked_by_gateway(self, park: Park) -> NoReturn:
        self.park(park.reason, park.line, park.key, park.call_id or self.in_flight.get(park.key or ""))

    def _leave_parked(self, park: Park) -> NoReturn:
        self.audit.stop()
        self.folder.put_back()
        if self._local:
            run = self.settings.run_id
            call_id = f"\nIts call id is {park.call_id}." if park.call_id and park.call_id not in park.reason else ""
            remedy = f"\nFind out, then run `lookahead settle {run}` with --done or --not-done." if park.key else ""
            say(f"run {run} is parked{park.line and ' at '}{park.line}: {park.reason}{call_id}{remedy}")
        self.journal.flush()
        self.link.send(park)
        self.link.abandon()
        os._exit(PARKED)

    def _lost(self) -> NoReturn:
        while self._finished:
            sleep(1)  # A daemon thread that is still in a call as the interpreter shuts down.
        if not self._local:
            os._exit(_FAILED)
        log = os.path.join(run_folder(self.settings.run_id), "sidecar.log")
        self._fail(f"the run's helper process has ended; {log} may say why")

    def _fail(self, cause: str) -> NoReturn:
        say(f"{cause}. To resume, run again with --run-id {self.settings.run_id}")
        os._exit(_FAILED)

    # Hooks.

    def _act(self, kind: str, paths: list[str], subject: Any) -> None:
        scope = self.scope.get()
        inside = [path for path in map(self.folder.inside, paths) if path]
        if kind == audit.REPLACE and not scope.body:
            self.folder.rewritten.update(inside)
        outside = not paths or len(inside) < len(paths)
        try:
            for body in self._employers(scope):
                with self.audit:
                    body.act(kind, outside)
                    body.paths.update(inside)
            if scope.body:
                with self.audit:
                    scope.body.act(kind, outside)
                    for body in scope.bodies():
                        body.paths.update(inside)
                        if kind != audit.WRITE:
                            body.list_folder()
            elif kind in (audit.PROCESS, audit.SOCKET):
                self._act_outside(scope, kind)
                self.writes.outside(has_children if kind == audit.PROCESS else is_open(subject))
            else:
                for path in paths:
                    self.writes.opening(path)
                if not scope.replaying:
                    self.writes.outside()
        except Diverged as error:
            self._diverged(error)

    def _act_outside(self, scope: Scope, kind: str) -> None:
        """A process or socket outside any tool has no result to save, so replay cannot get past it unaided."""
        line = origin.line()
        key = f"{kind}.{digest(line.encode(errors='replace'))}"
        step = Step(0, 0, False, trail.OUTSIDE, kind, key, f"a {kind} opened outside any tool", line, key, 0)
        if scope.earlier and scope.earlier.loose.get((kind, key)) and key not in self._repeats:
            settled = self.settled.get(key)
            if not settled or settled.done:
                self.park(
                    f"replay would open a {kind} that the script opened before, outside any tool. If that is harmless, "
                    "settle it as not done. To have such work skipped on replay, move it into a @tool function.",
                    line,
                    key,
                )
            self.journal.add(Spent(key))
        elif key not in self._repeats:
            self.add_step(step, key, 0)
        self._repeats.add(key)
        self.journal.save()

    def _printed(self, text: Print) -> None:
        for body in self.scope.get().bodies():
            body.prints.append(text)

    def _release(self) -> None:
        """Output may be shown only once what it came from is on its way to being saved."""
        if not self.detached:
            inputs.flush()
            self.journal.flush()
            self.link.push() if self._local else self.link.drain()

    def _become_shadow(self) -> None:
        self.detach()
        inputs.detach()

    def _is_trifle(self, tool: Tool) -> bool:
        if get_ident() != self.main_thread or self.scope.get() is not self.root:
            return False
        return self._trifles.passes(tool, self.tools.habits_of(tool).streak >= STREAK and not self.shadowed)

    def _employers(self, scope: Scope) -> list[Body]:
        """The main thread's tool calls for which this thread may be working."""
        if scope is not self.root or get_ident() == self.main_thread:
            return []
        return [body for body in self._main_scope.bodies() if body.uses_threads]

    def _replaying(self) -> bool:
        return self.root.replaying or self.scope.get().replaying

    def _call_id(self, scope: Scope) -> str | None:
        return f"{self._id}-{scope.number}" if scope.body else None


class Sleep:
    """Its method stands in for `time.sleep`: like a built-in, it does not bind when kept in a class."""

    def sleep(self, seconds: float, /) -> None:
        try:
            marks.runtime.sleep(seconds) if marks.runtime else sleep(seconds)
        except BaseException as error:
            error.__traceback__ = marks.without_runtime_frames(error.__traceback__)
            raise
