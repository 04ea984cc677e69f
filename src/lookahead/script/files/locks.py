"""The locks on files that the script held at the crash, which freed them.

Replay takes each again. Another process may have had it meanwhile, and changed what it guards. Files can be looked at
again, which `handles` does. What a server or a command had answered under the lock cannot, so that parks the run.
"""

from __future__ import annotations

import fcntl

from lookahead.record.notes import LIVES, OPERATION, PATH

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.record.past import Past
    from lookahead.record.trail import Step
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder


class Locks:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._replayed: dict[Handle, int] = {}  # The unchecked locks, each with the number of the last step before it.
        self._last_command: Step | None = None

    def find_last_command(self, past: Past) -> None:
        commands = (one.step for one in past.steps.values() if one.step and one.step.name == "subprocess")
        self._last_command = max(commands, key=lambda step: step.number, default=None)

    def note(
        self, handle: Handle, steps: int | None, is_replayed: bool, plain: Callable[..., Any], how: int, *rest: Any
    ) -> None:
        """The script has taken or released a lock, after that many `steps`. Records before format 4 lack those."""
        handle.is_locked, handle.guarded = not how & fcntl.LOCK_UN, ()
        is_released = not (handle.is_locked or any(rest))  # Otherwise it may still hold another range of the file.
        if is_released:
            self._replayed.pop(handle, None)
        elif is_replayed and handle.is_locked and not self._is_private(handle):
            if self._recorder.earlier.of(LIVES):  # A move would free the lock.
                self._recorder.steps.park(f"the script has locked {handle.path}", "", None)
            self._replayed.setdefault(handle, self._last_step() if steps is None else steps)
        if handle.scratch >= 0:  # It has to be taken again on the real file.
            wanted = how | fcntl.LOCK_NB * handle.is_locked
            handle.locks = () if is_released else (*handle.locks, lambda fd: plain(fd, wanted, *rest))

    def check(self) -> None:
        """Park if the script still holds a lock from before the crash, under which it had read more than files."""
        steps = self._recorder.steps
        if not self._replayed or steps.is_replaying() or self._recorder.is_trial:
            return
        reads = filter(None, (steps.history.last_lookup, self._last_command))
        step = max(reads, key=lambda step: step.number, default=None)
        for handle, before in self._replayed.copy().items():
            if handle.fds and self._will_release(handle):
                continue
            self._replayed.pop(handle, None)
            if handle.fds and step and step.number > before and (key := f"lock.{step.number}") not in steps.settled:
                steps.park(
                    f"the lock on {handle.path} was lost with the crash, and {step.shown} was made under it. If nobody "
                    "else has changed what that read, settle it as not done.",
                    step.line,
                    key,
                )

    def _is_private(self, handle: Handle) -> bool:
        """Return whether the file is in a cluster run's own folder, where no other program can lock it."""
        return self._recorder.home.is_made_anew(handle.path)

    def _last_step(self) -> int:
        earlier = self._recorder.steps.scope.get().earlier
        if self._recorder.key()[1] < 0:  # Another thread's steps have no order.
            return 0
        return int(earlier.ordered[0].step.number - 1 if earlier and earlier.ordered else self._recorder.steps.count)

    def _will_release(self, handle: Handle) -> bool:
        """Return whether the run had let go of this lock before the crash, though replay has not come to that yet."""
        earlier, short = self._recorder.earlier, self._recorder.short(handle.path)
        return handle.number in earlier.closed or any(
            answers and key[OPERATION] == "lock" and key[PATH] == short and key[-1] & fcntl.LOCK_UN
            for key, answers in earlier.answers.copy().items()
        )
