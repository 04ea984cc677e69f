"""The script's dealings with its agent: news, requests, the waits for answers, and the snapshots that it asks for."""

from __future__ import annotations

from time import monotonic

from lookahead.core.messages import Need, Wrote
from lookahead.process.threads import CROWD, are_green, get_ident
from lookahead.script import inputs
from lookahead.script.files import raw
from lookahead.script.threads.summons import Summons
from lookahead.transport import stack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.core.settings import Settings
    from lookahead.script.boundary.overdue import Overdue
    from lookahead.script.heir import Heir
    from lookahead.script.home import Home
    from lookahead.script.link import Link
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps
    from lookahead.shadow.processes.fork import Scene
    from lookahead.transport import Handover

_AGENT_STARTS_IN = 2.0
_SUMMON_AGAIN = 0.02
_LATE = 0.1  # The longest that news of quick tools waits for company.


class InLane(BaseException):
    """Takes a fork for lanes out of the script's wait for an answer, so that it can ask in its own way."""


class Liaison:
    fork_lanes: Callable[[str], bool]  # Is given the key of the awaited request, and returns True in the forks.
    before_fork: Callable[[], None]  # Called in the script's process, before a snapshot is taken.
    become_shadow: Callable[[], None]  # Called in the fork.

    def __init__(
        self,
        steps: Steps,
        home: Home,
        link: Link,
        settings: Settings,
        overdue: Overdue,
        writes: Writes,
        heir: Heir | None,
        effects: dict[str, int],
    ) -> None:
        self.steps, self.home, self.link, self.settings = steps, home, link, settings
        self._journal, self._overdue, self._writes, self._heir = steps.journal, overdue, writes, heir
        self.summons = Summons(steps, link, lambda key, group: self.serve_snapshot(key, group))
        self.effects = effects  # How many calls of each side-effect tool have begun.
        self.desks: dict[str, Callable[[Any], bytes | None]] = {}  # By kind of mark: what makes its early calls here.
        self.shadowed = False  # A snapshot has been taken.
        self.unread: set[int] = set()  # The steps of the reads in flight that have given the script no body yet.
        self._settled = 0  # How many writes the agent knows to have ended.
        self._told = 0.0

    def tell_settled_writes(self) -> None:
        """Tell the agent if more writes have ended than it knows of."""
        if self._journal.ledger.writes != self._settled != self._writes.settled():
            self.wrote(Wrote(0))

    def wrote(self, news: Wrote, late: bool = False) -> None:
        """Count a write as ended, and tell the agent, so that the lookups behind it may start."""
        self._writes.end(news.number)
        if not self.settings.sequential:
            if not self.steps.root.replaying:
                self._settled = self._writes.settled()
            self.tell(news._replace(settled=self._settled), late)

    def tell(self, message: object, late: bool = False) -> None:
        """Send news for which no answer is awaited."""
        self.link.queue(message)
        if not late or monotonic() > self._told + _LATE:
            self._told = monotonic()
            self.link.push()
            if late:
                self.link.poll()

    def ask(self, need: Need, handover: Handover) -> None:
        """Send a request to the agent, behind all that has been recorded so far."""
        inputs.flush()
        self._journal.flush()
        self.link.send(need)
        if not need.sent:
            self.link.slot_waits.begin(self.steps.strands.current(), need.key).handover = handover
        # The sidecar makes sure of this too, once it has synced the intent. For a crowd, it does so once for many.
        if need.effect and self.home.is_local and len(self.link.in_flight) < CROWD:
            self._journal.flush(sync=True)

    def wait(
        self, ready: Callable[[], object], key: str | None, deadline: float | None = None, topic: object = None
    ) -> None:
        """Wait for the agent, as `Link.wait` does. On the main thread, that is also the time to fork a snapshot."""
        if not self._overdue.hears_clocks:
            return self._wait(ready, key, deadline, topic)
        return self._overdue.wait(self._wait, ready, key, deadline, topic)

    def before_end(self) -> None:
        self._overdue.before_end()

    def _wait(self, ready: Callable[[], object], key: str | None, deadline: float | None, topic: object) -> None:
        link, is_main = self.link, get_ident() == self.steps.main_thread
        self.steps.order.baton.rest()
        if self.must_not_fork():
            return link.wait(ready, deadline, topic)

        def may_fork() -> object:
            return link.snapshot and (is_main or (key in link.in_flight and len(link.in_flight) < CROWD))

        while True:
            link.wait(lambda: ready() or may_fork(), deadline, None if is_main else topic)
            if ready() or (deadline is not None and not may_fork() and monotonic() >= deadline):
                return None
            if is_main:
                self.serve_snapshot(key)
            elif deadline is None:
                link.wait(ready, monotonic() + _SUMMON_AGAIN, topic)  # The others of a group get a moment to join it.
                self.summons.send(key)
            else:
                return link.wait(ready, deadline, topic)

    def await_agent(self) -> None:
        """Give the agent time to ask for a snapshot, before a call during which none can be taken."""
        self.link.wait(lambda: self.link.snapshot, monotonic() + _AGENT_STARTS_IN)

    def serve_snapshot(self, key: str | None, group: tuple[str, ...] = ()) -> None:
        """Fork a snapshot if the agent wants one. `key` is that of the call in which the script is waiting."""
        if self.link.snapshot and not self.must_not_fork():
            address, self.link.snapshot = self.link.snapshot, None
            if are_green():  # The script overlaps its own calls, and a fork would run its other greenlets too.
                return
            if stack.is_unknown:  # Its audit hook would hear the fork, and go on running there.
                return
            self.shadowed = True
            self.before_fork()
            self._journal.flush()  # Whether the script is in a call is on record before any early lookup is.
            with self.steps.quiet, raw.permit:  # The fence's tracer may still be with this thread.
                from lookahead.shadow.processes import fork

                if self.desks:
                    from lookahead.shadow.errands import desk

                    desk.open_beside_script(self.desks, self.steps.quiet)
                fork.snapshot(address, self.scene(key)._replace(group=group))

    def scene(self, key: str | None) -> Scene:
        """Return what a shadow has to know of the run so far."""
        from lookahead.shadow.processes.fork import Scene

        return Scene(self._journal.ledger, self.effects, key, self.settings.routes, self.become_shadow, inputs.draws())

    def release(self) -> None:
        """Output may be shown only once what it came from is on its way to being saved."""
        if not self.steps.detached:
            inputs.flush()
            self.steps.readings.observe()
            self._journal.flush()
            if self.home.is_local:
                self.link.push()
            else:
                self.link.drain()

    def must_not_fork(self) -> bool:
        """Tell whether a shadow would pay for calls that the script is about to replay or inherit."""
        return bool(self._heir and self._heir.is_following) or self.steps.expects_steps()
