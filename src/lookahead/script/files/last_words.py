"""What a thread or a task did with files after a signal, which may have made it leave out the rest of its work.

Its notes are not tied to its steps, so they would still match once it has made up for that work, and be out of date.
"""

from __future__ import annotations

import os
from errno import ENOENT
from zlib import crc32

from lookahead.record import facts, notes
from lookahead.record.notes import OPERATION, PATH, STRAND

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.notes import Key
    from lookahead.script.files.earlier import Answer
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

_COMMITS = {
    crc32(case(verb + ending))
    for verb in (b"commit", b"end")
    for ending in (b"", b";", b" transaction", b" transaction;")
    for case in (bytes.lower, bytes.upper)
}


class LastWords:
    def __init__(self, recorder: Recorder, zones: Zones) -> None:
        self._recorder, self._earlier, self._zones = recorder, recorder.earlier, zones
        # The late changes that replay has not come to. It may never, if only the signal had led to them.
        late = ((key, one) for key, one in self._earlier.changes if one.is_late and not one.errno)
        self._unreached = [(key, one) for key, one in late if key[PATH] and key[OPERATION] != "sql"]
        self._gone_on: set[object] = set()
        self._whole: set[str] = set()  # The files that were begun after the signal.

    def go_on(self) -> None:
        """The caller begins a step or a change that the record lacks. From here on it looks at files anew.

        What it writes to them is compared. What a statement did depends on the rows that were there, so that parks.
        """
        recorder, earlier = self._recorder, self._earlier
        if not earlier.late or recorder.is_trial:
            return
        for item in recorder.steps.facts.all(facts.LAST_ITEM):  # A real item will take its place.
            self._forget(item, is_item=True)
        self._forget(recorder.steps.strands.current().name)

    def before_looking(self, path: str) -> None:
        """Park if a new look at this file or folder would show a late change that replay has not come to."""
        for key, changed in self._unreached_paths():
            is_listed = os.path.dirname(changed) == path and os.path.lexists(changed)
            if (changed == path or is_listed) and not self._zones.is_own(changed):
                self._refuse_unreached(key, changed)

    def before_command(self) -> None:
        """Park if a new command could see a late change that its thread has left out, as it went on with new work."""
        for key, changed in self._unreached_paths():
            if key[STRAND] in self._gone_on and os.path.lexists(changed) and not self._zones.is_own(changed):
                self._refuse_unreached(key, changed)

    def _unreached_paths(self) -> list[tuple[Key, str]]:
        if not self._unreached or self._recorder.is_trial:
            return []
        self._unreached = [(key, one) for key, one in self._unreached if one in self._earlier.answers[key]]
        return [(key, self._recorder.full(short)) for key, _ in self._unreached for short in key[PATH:] if short]

    def _refuse_unreached(self, key: Key, path: str) -> None:
        self._recorder.refuse(f"go on with {path}, which a thread changed when it stopped, and may now leave alone")
        self._unreached = [one for one in self._unreached if one[0] != key]

    def _appended(self, key: Key, answer: Answer) -> int | None:
        """How many bytes, if this opened a file to append to it."""
        sums = (
            self._earlier.checksums.get(answer.opened.handle, ()) if key[OPERATION] == "open" and answer.value else ()
        )
        return sums[1] if len(sums) == 2 and sums[0] in (notes.SOLE, notes.MINGLED) else None

    def _has_lasted(self, statement: Answer) -> bool:
        """Whether its transaction was committed, on whichever thread."""
        return bool(statement.value and self._earlier.ended.get(statement.transaction))

    def _is_harmless(self, key: Key, answer: Answer) -> bool:
        """A commit stands without its note, since the end of its transaction has another."""
        return not answer.is_change or (key[OPERATION] == "sql" and key[-1] in _COMMITS and self._has_lasted(answer))

    def _forget(self, strand: object, is_item: bool = False) -> None:
        """What a worker appended at a clean-up's item is its unfinished batch, which it is going to append again."""
        recorder, earlier = self._recorder, self._earlier
        if strand not in earlier.late:
            return
        with recorder.lock, recorder.quiet:
            self._gone_on.add(strand)
            keys = earlier.late.pop(strand, set())
            left = [(key, one) for key in keys for one in earlier.answers[key] if one.is_late and not one.errno]
            statements = [(key, one) for key, one in left if key[OPERATION] == "sql"]
            written = {key[PATH] for key, one in statements if _is_write(key, one)}
            written &= {key[PATH] for key, one in statements if one.is_change or self._has_lasted(one)}
            for path in map(recorder.full, sorted(written)):
                recorder.refuse(f"go on with more work than the run had done when it stopped and wrote to {path}")
            sizes = [(key, self._appended(key, one)) for key, one in left if is_item]
            appended = {key for key, size in sizes if size is not None}
            for path in sorted({recorder.full(key[PATH]) for key, size in sizes if size}):
                recorder.refuse(f"append again to {path} the last lines, which a worker added as the run stopped")
            for key in keys:
                answers = earlier.answers[key]
                if key[OPERATION] == "open" and answers and all(one.value and not one.opened.size for one in answers):
                    self._whole.add(key[PATH])
            for path in sorted({key[PATH] for key, _ in left if key[OPERATION] == "rename"} - self._whole):
                recorder.refuse(f"go on without {recorder.full(path)}, which the run moved away when it stopped")
            made = {key[PATH] for key, one in left if one.is_change and key[OPERATION] == "open"}
            for key in keys:
                answers = earlier.answers[key]
                if key[PATH] in made and answers and answers[0].errno == ENOENT:  # It has yet to come to making that.
                    continue
                is_redone = key in appended or (key[OPERATION] == "sql" and key[PATH] in written)
                while answers and answers[-1].is_late and (is_redone or self._is_harmless(key, answers[-1])):
                    earlier.void(key)
                    recorder.add(notes.VOID, key)

    def check(self, key: Key, answer: Answer, path: str) -> Answer | None:
        """For a rename, or the removal or emptying of a file that this attempt has written. None if it is to be new."""
        if not (answer.is_late and key[STRAND] in self._gone_on) or answer.errno:
            return answer
        if key[OPERATION] == "rename" and key[PATH] in self._whole:  # What it writes there has been compared.
            return answer
        self._recorder.refuse(f"{key[OPERATION]} {path} again, as the run did when it stopped")
        self._recorder.add(notes.VOID, key)
        return None


def _is_write(key: Key, answer: Answer) -> bool:
    """Of a statement. A commit of earlier ones is none. One in a transaction has the times between which it wrote.

    A copy of the whole database, whose key ends with 0, is no statement.
    """
    return key[-1] not in _COMMITS if answer.is_change else bool(key[-1] and notes.executed(answer.value).span)
