"""The check, as replay goes live, that it has come to every lasting change in the record.

A change that it has passed by is on the disk, though the script no longer knows of it, and may make it a second time.
The other half of the account is `Operations.guard`, which keeps replay from making a change that the record lacks.
"""

from __future__ import annotations

import os
from zlib import crc32

from lookahead.record import notes
from lookahead.record.notes import OPERATION, PATH, STEP_NUMBER, STRETCH
from lookahead.script.files import pids

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.notes import Key
    from lookahead.record.past import Past
    from lookahead.script.files.earlier import Answer
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.substitutes import Substitutes
    from lookahead.script.files.zones import Zones

_NO_DIGITS = str.maketrans("", "", "0123456789")
_HARMLESS = "mkdir", "chmod", "chown", "utime"  # To make one of these again, or never, costs no data.


class Accounts:
    def __init__(self, recorder: Recorder, zones: Zones, past: Past, made: set[str], substitutes: Substitutes) -> None:
        """Make it before replay takes any step from `past`. This attempt adds to `made` the paths that it makes."""
        self._made, self._substitutes = made, substitutes
        self._recorder, self._earlier, self._zones = recorder, recorder.earlier, zones
        self.is_open = True  # Some thread's changes have yet to be checked.
        self._is_main_done = False
        self._steps, waiting = {0}, past.root.left()  # Those whose work replay repeats.
        never_run = past.never_run()
        while waiting:
            if (earlier := waiting.pop()).step.number not in never_run:
                self._steps.add(earlier.step.number)
                waiting += earlier.left()
        # The threads of a skipped tool do not come, and their changes cannot be told from those of other threads.
        skipped = [one for one in map(past.steps.__getitem__, never_run) if one.strayed or one.step.write]
        self._lacks_threads = bool(skipped)
        self._lacks_late_threads = any(one.step.name != "subprocess" for one in skipped)  # A command has none.

    def check(self, has_threads: bool, has_ended: bool = False) -> None:
        """While the script `has_threads`, only the main thread is known to have caught up.

        Once it `has_ended`, no thread is going to come to what it did at a stop.
        """
        if not self.is_open or (has_threads and self._is_main_done and not has_ended):
            return
        recorder, earlier = self._recorder, self._earlier
        self.is_open, self._is_main_done = has_threads, True
        left = [
            (key, answer)
            for key, answer in earlier.passed_by()
            if self._is_expected(key, answer, has_threads and not (has_ended and answer.is_late))
        ]
        unmade = {key[PATH] for key, _ in left if key[OPERATION] == "open"}
        self._substitutes.drop_twins(is_final=True)
        for key, answer in left:
            path = recorder.full(key[PATH])
            is_temporary = key[PATH] in unmade and not os.path.lexists(path) and earlier.removals[key[PATH]] > 0
            is_replaced = self._substitutes.is_replaced(key[PATH])
            if answer.attempt < earlier.old_attempts and self._is_usual_in_format2(key, answer):
                continue
            if (key[OPERATION] != "rename" and (is_temporary or is_replaced)) or (is_replaced and answer.errno is None):
                continue
            if not (recorder.home.is_fresh and self._zones.is_rebuilt(path, answer.attempt)):
                shown = recorder.full(key[PATH + (key[OPERATION] == "rename")])
                recorder.refuse(f"go on without coming to a change that the run had made to {shown}")
                earlier.void(key)
                recorder.add(notes.VOID, key)
                self._zones.keep_standing()

    def _is_usual_in_format2(self, key: Key, answer: Answer) -> bool:
        """That has no process ids, and keeps the note of a clean-up's commit, even if that has added no statement."""
        if key[OPERATION] != "sql":
            ours = {path.translate(_NO_DIGITS) for path in self._made if pids.is_in(os.fsencode(path), [os.getpid()])}
            return key[OPERATION] != "rename" and self._recorder.full(key[PATH]).translate(_NO_DIGITS) in ours
        if not (answer.value and (transaction := answer.transaction) and key[-1] == crc32(b"commit")):
            return False
        left = (one for other, all in self._earlier.answers.items() if other[OPERATION] == "sql" for one in all)
        return not any(one.transaction == transaction and not one.is_change for one in left)

    def _is_expected(self, key: Key, answer: Answer, has_threads: bool) -> bool:
        if key[STEP_NUMBER] not in self._steps or key[OPERATION] in _HARMLESS or key in self._earlier.chores:
            return False
        may_lack = self._lacks_late_threads if answer.is_late else self._lacks_threads
        return notes.is_mains(key) or not (has_threads or (key[STRETCH] < 0 and may_lack))
