"""The fence in the script's process: what it hears from Python, and when its tracer comes and goes."""

from __future__ import annotations

import _socket
import os
import posix
from _thread import get_native_id
from _weakrefset import WeakSet
from contextlib import suppress
from time import monotonic

from lookahead.core.identity import digest
from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.record import facts
from lookahead.script.boundary.fence import verbs
from lookahead.script.boundary.fence.kept import Kept
from lookahead.script.boundary.fence.sockets import Sockets, is_harmless
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any, NoReturn, Protocol

    from lookahead.script.boundary.fence.guard import Guard
    from lookahead.script.boundary.strays import Strays
    from lookahead.script.heir import Heir
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps
    from lookahead.script.replay.tool_call import ToolCall

    class Foreign(Protocol):
        """What judges C code's use of files, in `files.foreign`."""

        def objection(self, path: str, flags: int, thread: int, source: str = "") -> str | None: ...
        def objection_to_retry(self, since: int, path: str, flags: int) -> str | None: ...


EVENTS = {
    **dict.fromkeys(("socket.connect", "socket.sendto", "socket.sendmsg"), verbs.SOCKET),
    **dict.fromkeys(("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec", "os.spawn"), verbs.PROCESS),
    **dict.fromkeys(("os.fork", "os.forkpty"), verbs.PROCESS),
    **dict.fromkeys(("os.kill", "os.killpg"), verbs.SIGNAL),
    "socket.__new__": None,
}
"""The audit events that `Fence.hear` needs, and the kind of system call that follows each."""

_NATIVE = "native"  # It begins the keys of the parks for what C code does.
_ANEW = ".anew"  # It ends the key of a park in a retry's new work. Settling that allows the next key too.
_RETRY_KEY = "retry.native"  # It covers all the sends in that work, and is never spent.
_LOOK_SECONDS = 0.1
_OF_SENDS = "connect to", "send to", "start a process", "write to a message queue"
_OF_FILES = "change a file", "use /", "read the", "list the", "destroy the", "overwrite /", "rename /", "write to /"


class _Permit:
    """Inside this context the tracer, if there is one, lets the thread send."""

    def __init__(self, fence: Fence, enter: int, leave: int) -> None:
        self._fence, self._enter, self._leave = fence, enter, leave
        self.holders: list[int] = []

    def __enter__(self) -> None:
        if self._fence.is_up:
            self.holders.append(get_ident())
            verbs.say(self._enter)

    def __exit__(self, *_: object) -> None:
        if self._fence.is_up:
            self.holders.remove(get_ident())
            verbs.say(self._leave)


class Fence:
    def __init__(self, steps: Steps, strays: Strays, writes: Writes) -> None:
        self._steps, self.strays, self._writes = steps, strays, writes
        self.is_up = False  # The tracer is watching.
        self.permit = _Permit(self, verbs.ENTER, verbs.LEAVE)
        self.permit_all = _Permit(self, verbs.ENTER_ALL, verbs.LEAVE_ALL)
        self.behind: WeakSet[Any] = WeakSet()  # Sessions of drivers that replay has left work for.
        self.waiting: dict[int, Callable[[], None]] = {}  # By thread: what to do first if its step turns out to be new.
        self._guard: Guard | None = None
        self._heir: Heir | None = None
        self._sockets = Sockets()
        self.know, self.recorded_servers = self._sockets.know, self._sockets.recorded
        self._kept = Kept(self._sending_on_kept, lambda: steps.scope.get().body)
        self.connecting_in_chore = self._kept.opening_in_chore
        self._collectors: list[object] = []
        self._noted: set[str] = set()
        self._looked = monotonic()

    def begin(self, watch_foreign: Callable[[], Foreign], heir: Heir | None) -> None:
        """Call this while the process has one thread, and before forks are followed."""
        steps = self._steps
        if not steps.is_resuming:
            return
        steps.listeners.catching_up.append(self._catch_up)
        if line := self._steps.facts.first(facts.ACCEPTED):
            self._park_unless_settled("accepted a connection, whose requests replay cannot give it again", line)
        allowed = {key for key, settled in steps.settled.items() if key.startswith(_NATIVE) and not settled.done}
        if any(key.endswith(_ANEW) for key in allowed):
            steps.settled.allow(_RETRY_KEY)
        with steps.unrecorded:
            foreign = watch_foreign()
        self._heir = heir

        def allows(action: str) -> bool:
            return _key(action) in allowed or _key(action) + _ANEW in allowed

        def for_retry(path: str, flags: int) -> str | None:
            return foreign.objection_to_retry(heir.since, path, flags) if heir and heir.since else None

        def on_open(path: str, flags: int) -> None:
            with steps.quiet:
                action = foreign.objection(path, flags, get_native_id())
            if action and _key(action) not in allowed:
                self._trapped(action)

        try:
            with steps.unrecorded:
                from lookahead.script.boundary.fence.guard import Guard

                on_retrys_open = for_retry if heir and (heir.since or self._watches_retry()) else None
                self._guard = Guard(allows, self._trapped, foreign.objection, on_retrys_open)
        except (ImportError, OSError) as error:
            if line := self._steps.facts.first(facts.SENT_NATIVELY):
                self._park_unless_settled(f"sent from C code, which replay cannot watch for here ({error})", line)
            from lookahead.script.boundary.fence import untraced

            untraced.watch_files(lambda: steps.is_resuming and not steps.is_inside(), on_open)
            what = f"loaded C code whose sends replay cannot watch for here ({{}}; {error}; allow ptrace to have that)"
            return untraced.watch(
                lambda: steps.is_resuming or (self._watches_retry() and not self._is_past_retried()),
                lambda name: self._park_unless_settled(what.format(name), origin.line()),
            )
        self.is_up = True
        if self._watches_retry():
            verbs.say(verbs.RETRYING)
        when_imported("multiprocessing.util", self._follow_spawns)
        if allowed:
            for key in allowed:
                steps.settled.spend(key)
            steps.journal.save()

    def hear(self, event: str, args: tuple[Any, ...], frame: FrameType) -> bool:
        """Python is about to make a system call. Returns whether that may be a process or a socket to be recorded."""
        steps, kind = self._steps, EVENTS[event]
        if kind is None:
            self._kept.wrapping(frame.f_locals.get("fileno"), args[0])
            is_accepted = frame.f_back and frame.f_back.f_code.co_name == "accept"
            if is_accepted and not (steps.quiet.overlooks() or "multiprocessing" in origin.modules()):
                self._note(facts.ACCEPTED)
            return False
        if kind == verbs.SOCKET:
            sock, address = args
            if address is None or is_harmless(sock.family, address):
                return False
            if sock.type == _socket.SOCK_DGRAM and address in self._collectors:
                return False
            if event == "socket.connect":
                # That sends nothing, and is the usual way to learn this machine's address. The tracer sees any send.
                if sock.type == _socket.SOCK_DGRAM and not steps.scope.get().body:
                    return False
                self.know(sock.fileno())
        elif kind == verbs.SIGNAL:
            if not args[1] or abs(args[0]) == posix.getpid():
                return False
            if not (args[0] == 0 or abs(args[0]) == os.getpgrp() or _is_child(abs(args[0]))):
                self.strays.stray("a signal")
        if self.is_up and get_ident() not in self.permit.holders:
            verbs.say(kind)
        return kind != verbs.SIGNAL

    def exempt(self, url: str) -> None:
        """A collector of telemetry is there. C code and datagrams may reach it at any time."""
        from urllib.parse import urlsplit

        parts = urlsplit(url)
        is_path = parts.scheme in ("unix", "")
        port = 0 if is_path else parts.port or (443 if parts.scheme == "https" else 80)
        self._collectors.append(parts.path if is_path else (parts.hostname, port))
        if self._guard and self.is_up:
            with self._steps.unrecorded, suppress(OSError):
                found = () if is_path else _socket.getaddrinfo(parts.hostname, port)
                for address in {parts.path} if is_path else {f"{one[4][0]}:{port}" for one in found}:
                    self._guard.exempt(address)

    def connecting(self, sock: Any) -> None:
        """The script is about to use a socket that is not recorded."""
        steps = self._steps
        if line := self._steps.facts.first(facts.KEPT_CONNECTION):
            what = "left a connection open in a tool, and a new one would lack whatever its server had kept for it"
            self._park_unless_settled(what, line)
        if (body := steps.scope.get().body) and sock.type != _socket.SOCK_DGRAM and not self._kept.opening(body, sock):
            steps.forbid_skip("used a bare `_socket.socket`, which may still be open")
        elif not body and sock.type != _socket.SOCK_DGRAM and not hasattr(type(sock), "tells"):
            self._kept.opening_outside(sock)

    def _sending_on_kept(self) -> None:
        """Outside a tool that is a write, which lasts as if the script had opened the socket there."""
        steps = self._steps
        self.strays.stray("a socket")
        if not (steps.is_inside() or steps.scope.get().body):
            self._writes.outside(self._kept.is_any_left)

    def leaving(self, body: ToolCall) -> None:
        """A tool call that has sent something unrecorded is ending."""
        if self._kept.left_by(body) and body.write:
            self._note(facts.KEPT_CONNECTION)

    def look(self, reads: tuple[str, ...]) -> None:
        """Before a new step: count what C code has sent as a write, so that no early read is taken for a later one."""
        if reads or monotonic() > self._looked + _LOOK_SECONDS:
            self._looked = monotonic()
            with self._steps.quiet:
                has_sent = self._sockets.have_sent()
            if has_sent:
                self._writes.outside(bool)
                self._note(facts.SENT_NATIVELY)

    def _catch_up(self) -> None:
        if self._guard:
            with self._steps.unrecorded:
                self._guard.lift()
            self._free_thread()
            self._steps.listeners.sending.append(self._free_thread)
        if self.behind:
            import gc

            gc.collect()  # A connection that the script has dropped must not get its transaction back.
        # Workers that skip locked rows get the same ones again only in the same order.
        behind = sorted(self.behind, key=lambda session: getattr(session, "locking_step", 0))
        for session in () if self._steps.is_trial else behind:  # A verify redoes nothing.
            session.on_caught_up()
        if prepare := self.waiting.get(get_ident()):
            prepare()

    def _free_thread(self) -> None:
        if self.is_up and self._guard and self._guard.free(self._is_past_retried()):
            self.is_up = False
            self._guard.close()

    def _watches_retry(self) -> bool:
        """Whether this is a retry in whose new work C code may repeat an earlier run's sends unasked."""
        return bool(self._heir and not self._heir.may_repeat and not self._steps.settled.is_allowed(_RETRY_KEY))

    def _is_past_retried(self) -> bool:
        """An edit may add steps before a send, so their count tells nothing if an earlier run is known to have sent."""
        has_sent = self._watches_retry() and self._steps.facts.first(facts.RETRY_SENT_NATIVELY)
        return bool(self._heir and self._heir.is_past_earlier_runs and not has_sent)

    def _trapped(self, action: str) -> NoReturn:
        when = "in an earlier run" if self._heir else "before the crash"
        is_new_work = self._watches_retry() and not self._steps.is_resuming and action.startswith(_OF_SENDS)
        self._steps.park(
            f"replay has come to C code that would {action}, and may have done so {when}. If that is "
            "harmless, settle it as not done. Otherwise start afresh, and do it through a library that lookahead "
            "records, or in a subprocess.",
            origin.line(),
            _key(action) + _ANEW * is_new_work,
        )

    def _follow_spawns(self, util: Any) -> None:
        """The helpers and workers of `multiprocessing` start with no audit event."""
        real = util.spawnv_passfds

        def spawnv_passfds(*args: Any) -> Any:
            with self.permit:
                return real(*args)

        util.spawnv_passfds = spawnv_passfds

    def _note(self, fact: facts.Fact) -> None:
        if fact not in self._noted:
            self._noted.add(fact)
            self._steps.facts.note(fact, origin.line() or "the script")
            self._steps.journal.save()

    def _park_unless_settled(self, what: str, line: str) -> None:
        key = f"run.{digest(what.partition('(')[0].encode())}"
        self._steps.park_unless_allowed(
            f"the script has {what}. If that is harmless, settle it as not done.", line, key
        )


def _key(action: str) -> str:
    """To allow a connection is to allow the sends on it.

    One settlement covers all files. It lasts for one attempt, so with one for each, no attempt could pass two of them.
    """
    if action.startswith(_OF_FILES):
        return f"{_NATIVE}.files"
    return f"{_NATIVE}.{digest(action.split(' to ', 1)[-1].encode(errors='replace'))}"


def _is_child(pid: int) -> bool:
    """A child of this attempt is no process that an earlier one has signalled."""
    try:
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except (OSError, AttributeError):
        return False
    return True
