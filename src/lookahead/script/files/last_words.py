"""What a thread or a task did with files after a signal, which may have made it leave out the rest of its work.

Its notes are not tied to its steps, so they would still match once it has made up for that work, and be out of date.
"""

from __future__ import annotations

from zlib import crc32

from lookahead.script.files import notes
from lookahead.script.files.earlier import OPERATION, PATH

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.earlier import Answer, Key
    from lookahead.script.files.recorder import Recorder

_COMMITS = crc32(b"commit"), crc32(b"COMMIT")


class LastWords:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder, self._earlier = recorder, recorder.earlier
        self._gone_on: set[object] = set()
        self._whole: set[str] = set()  # The files that were begun after the signal.

    def go_on(self) -> None:
        """The caller begins a step or a change that the record lacks. From here on it looks at files anew.

        What it writes to them is compared. What a statement did depends on the rows that were there, so that parks.
        """
        recorder, earlier = self._recorder, self._earlier
        if not earlier.late or recorder.is_trial:
            return
        if (strand := recorder.runtime.strands.current().name) not in earlier.late:
            return
        with recorder.lock, recorder.quiet:
            self._gone_on.add(strand)
            keys = earlier.late.pop(strand)
            left = [(key, one) for key in keys for one in earlier.answers[key] if one.is_late and not one.errno]
            written = {key[PATH] for key, one in left if key[OPERATION] == "sql" and _is_write(key, one)}
            written &= {key[PATH] for key, one in left if key[OPERATION] == "sql" and one.is_change}
            for path in map(recorder.full, sorted(written)):
                recorder.refuse(f"go on with more work than the run had done when it stopped and wrote to {path}")
            for key in keys:
                answers, is_redone = earlier.answers[key], key[OPERATION] == "sql" and key[PATH] in written
                if key[OPERATION] == "open" and answers and all(one.value and not one.value[2] for one in answers):
                    self._whole.add(key[PATH])
                while answers and answers[-1].is_late and (is_redone or not answers[-1].is_change):
                    earlier.void(key)
                    recorder.add(notes.VOID, key)

    def check(self, key: Key, answer: Answer, path: str) -> Answer | None:
        """For a rename, or the removal or emptying of a file that this attempt has written. None if it is to be new."""
        if not (answer.is_late and key[2] in self._gone_on) or answer.errno:
            return answer
        if key[OPERATION] == "rename" and key[PATH] in self._whole:  # What it writes there has been compared.
            return answer
        self._recorder.refuse(f"{key[OPERATION]} {path} again, as the run did when it stopped")
        self._recorder.add(notes.VOID, key)
        return None


def _is_write(key: Key, answer: Answer) -> bool:
    """Of a statement. A commit of earlier ones is none. One in a transaction has the times between which it wrote."""
    return key[-1] not in _COMMITS if answer.is_change else bool(answer.value[7:-1] and answer.value[7])
