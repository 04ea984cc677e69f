"""What earlier attempts at a run did, arranged so that replay can follow it."""

from __future__ import annotations

from collections import deque

from lookahead.core.errors import UsageError
from lookahead.core.identity import Ledger
from lookahead.core.tuples import NamedTuple
from lookahead.record import events, facts, met_waits, notes, trail
from lookahead.record.doubts import OpenDoubts
from lookahead.record.older import Lacks
from lookahead.record.trail import End, Input, Settled, Step

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any


class Diverged(Exception):
    """The script does not do what it did before. It is caught by the runtime, which parks the run."""

    def __init__(self, was: Any, now: Any, line: str = "") -> None:
        rows = [("", "recorded", "now")]
        for label, field in (("call", "shown"), ("line", "line"), ("digest", "asked")):
            rows.append((label, *(getattr(step, field) if step else "(none)" for step in (was, now))))  # type: ignore[arg-type]
        width = max(len(row[1]) for row in rows)
        table = "".join(f"\n  {label:8}{left:{width}}  |  {right}" for label, left, right in rows)
        remedy = "Restore the script and its inputs, then resume; or start afresh under a new run id."
        super().__init__(f"replay diverged from the record:{table}\n{remedy}")
        self.line: str = line or (now or was).line
        self.was: Step | None = was


class _Mark(NamedTuple):
    """Where a strand was when a Ctrl-C may have diverted it."""

    place: int  # Among the entries.
    step: int  # No earlier step followed it.
    strand: int
    shown: str  # Its first call, or nothing for a wait.
    is_other: bool  # It is neither the main thread nor one of its tasks.
    is_job: bool = False  # A pool goes on with its jobs, and one may take long to come to its call.

    def covers(self, strand: int | None, step: int) -> bool:
        return self.strand == strand and step >= self.step


class Earlier:
    """A recorded step, or the script itself, with what happened inside it that replay has not reached yet."""

    def __init__(self, step: Any, is_old: bool = False) -> None:
        self.step = step
        self.is_old = is_old  # It was recorded in format 1, which knows no crossings but HTTP.
        self.ordered: deque[Earlier] = deque()
        self.loose: dict[tuple[str, str], deque[Earlier]] = {}  # Steps of other threads, by name and digest.
        self.disowned: set[tuple[str, str, int]] = set()  # Those of a skipped call's threads, and their strands.
        self.inputs: dict[tuple[int, str], deque[Any]] = {}
        self.interrupts: dict[tuple[int, int], trail.Interrupted] = {}
        self.pieces: list[bytes] = []
        self.strayed = ""  # What it did that is not recorded.
        self.end: End | None = None
        self.has_loose_changes = False  # Other threads or tasks changed files, and the notes go by their names.
        self.is_optional = False  # It is a read that was in flight, and the script may now do something else instead.
        self.has_consequences = False  # The script changed a file or made a step after it may have read this response.

    def left(self) -> list[Earlier]:
        return [*self.ordered, *(step for steps in list(self.loose.values()) for step in list(steps))]

    def wrote(self) -> bool:
        return bool(self.step.write) or any(inner.wrote() for inner in self.left())


class Past:
    def __init__(self, entries: Iterable[bytes]) -> None:
        self.start: Any = None
        self.lacks = Lacks(trail.VERSION)  # By the format in which the run began.
        self.last_attempt_lacks = self.lacks
        self.printed: trail.Printed | None = None
        self.root = Earlier(None)
        self.steps = {0: self.root}
        self.last_step = 0
        self.ledger = Ledger()
        self.effects: dict[str, int] = {}  # Calls begun of each side-effecting tool.
        self.settled: dict[str, Settled] = {}
        self.doubted: Settled | None = None  # The last settlement as done, while it can still be corrected.
        self.taken_back: list[list[Input]] = []  # For each settlement, the inputs that it has made void.
        self.asked_anew: str | None = None  # The last request that is asked again though a side effect has followed it.
        self.last_steps: tuple[str, str] | None = None  # A key to settle, and the first call made as Ctrl-C unwound it.
        self.dropped: list[Step] = []  # The side effects among such calls, once a settlement has left them out.
        self.suspects: dict[str, _Mark] = {}  # By key: the other threads that made calls meanwhile.
        self.passed: dict[int, int] = {}
        self.fetched: dict[str, Any] = {}
        self.notes: list[notes.Note] = []  # About files and processes.
        self.notes_before: dict[int, int] = {}  # How many of those each command follows, if there are no checkpoints.
        self.work: list[trail.Work] = []
        self.contents: dict[str, Any] = {}
        self.elsewhere: list[trail.Elsewhere] = []
        self.wakes: dict[object, tuple[int, int]] = {}  # The waits that ended, in order: the step and strand of each.
        self._unanswered: list[Any] = []  # Interruptions that no step has followed yet.
        self._is_cut: dict[int, bool] = {}  # By step of this attempt: see `facts.CUT_SHORT`.
        self._unobserved: list[Any] = []  # The latest clock readings and reads, on which nothing depends yet.
        self._open_reads: dict[int, Earlier] = {}  # By strand: a response that has had no consequences yet.
        self._unread: Any = ()  # The steps of those that the next side effect cannot have come from.
        self.doubts = OpenDoubts()
        others = (entry for entry in map(trail.decode, entries) if not self.doubts.take(entry))
        for entry in self._corrected(met_waits.without_those_of_stops(self._without_last_steps(others))):
            _TAKERS[type(entry)](self, entry)
            self._follow_consequences(entry)
        self._end_attempt()
        self._settle_tools()
        self._disown_helpers()
        self.wakes = {wait: who for wait, who in self.wakes.items() if self._comes_again(wait, who[0])}

    @property
    def has_threads(self) -> bool:
        """Whether another thread or task has made a step, or any wait has been put in their order."""
        steps = (earlier.step for earlier in self.steps.values() if earlier.step)
        return any(not step.ordered for step in steps) or any(
            type(wait) is tuple and wait[-1] != START for wait in self.wakes
        )

    def suspect_of(self, step: Step | None) -> str | None:
        """A key to settle, if another thread made this recorded step as Ctrl-C stopped the script."""
        while step and step.ordered and step.parent in self.steps:  # A step inside a tool names no strand.
            step = self.steps[step.parent].step
        keys = (key for key, mark in self.suspects.items() if step and mark.covers(step.strand, step.number))
        return next(keys, None)

    def unfinished_writes(self) -> list[int]:
        steps = [earlier.step for earlier in self.root.left() if not earlier.end]
        return [step.write for step in steps if step.kind == trail.TOOL and step.write]

    def never_run(self) -> set[int]:
        """The steps whose work replay does not repeat. One that is settled as not done does it anew."""
        steps = {number: earlier.step for number, earlier in self.steps.items() if number}
        return {number for number in steps if self._never_runs(number) or trail.name_of(steps[number]) in self.settled}

    def _without_last_steps(self, entries: Iterable[Any]) -> list[Any]:
        """Leave out what the main thread did as it died of Ctrl-C, once that is settled: see `calls.last_steps`."""
        kept: list[Any] = []
        marks: list[_Mark] = []
        effects: list[Step] = []
        deaths = 0
        for entry in entries:
            if type(entry) is Step:
                self.last_step = max(self.last_step, entry.number)
                effects += [entry] * bool(entry.write)
            elif facts.UNWINDS.is_in(entry):
                strand, shown, is_first, who = entry.value
                mark = _Mark(len(kept), self.last_step + 1, strand, shown, bool(who), who == A_JOB)
                marks = [*marks * (not is_first), mark]
            elif facts.DIED.is_in(entry):
                _forget_waits(kept, marks)
                for mark in (mark for mark in marks if mark.is_other):
                    self.suspects[f"ctrl-c.{mark.step}.{mark.strand}"] = mark
                if marks := [mark for mark in marks if mark.shown and not mark.is_other]:
                    self.last_steps = f"ctrl-c.{(deaths := deaths + 1)}", marks[0].shown
            elif type(entry) is Settled and self.last_steps and entry.key == self.last_steps[0]:
                if not entry.done:
                    _cut(kept, [(mark.place, mark.strand) for mark in marks])
                self.last_steps, marks = None, []
            elif type(entry) is Settled and (late := self.suspects.pop(entry.key, None)) and not entry.done:
                later = (at for at, one in enumerate(kept) if type(one) is Step and one.number >= late.step)
                _cut(kept, [(next(later, len(kept)), late.strand)], keeps_files=True)
            kept.append(entry)
        left = {entry.number for entry in kept if type(entry) is Step}
        self.dropped = [step for step in effects if step.number not in left]
        return kept

    def _corrected(self, entries: list[Any]) -> list[Any]:
        """Leave out the reads that followed a result which a settlement has replaced, unless a side effect did too.

        That result is an earlier settlement as done, or the start of an answer that was cut off.
        """
        kept: list[Any] = []
        places: dict[str, int] = {}  # By key: where what followed from its result begins.
        requests: list[str] = []  # Those with no side effect after them.
        acted_on: set[str] = set()  # The others.
        last = None
        for entry in entries:
            if type(entry) is Settled and entry.key in acted_on:
                self.asked_anew = None if entry.done else entry.key
            if type(entry) is trail.Strayed or (type(entry) is Step and (entry.write or entry.kind == trail.OUTSIDE)):
                places.clear()
                acted_on.update(requests)
                requests.clear()
                last = self.doubted = None
            elif type(entry) is Step and entry.kind == trail.HTTP and entry.ordered:
                places[entry.key] = len(kept) + 1
            elif type(entry) is Settled and entry == last:
                self.doubted = None  # The operator stands by it.
            elif type(entry) is Settled:
                if (place := places.pop(entry.key, None)) is not None:
                    kept[place:] = _unaffected(kept[:place], after := kept[place:], entry.key)
                    left = set(map(id, kept[place:]))
                    self.taken_back.append([one for one in after if type(one) is Input and id(one) not in left])
                    is_stream = type(kept[place - 1]) is Step and kept[place - 1].key == entry.key and not entry.done
                    if is_stream and any(type(one) is trail.Files for one in kept[:place]):  # Format 1 has none.
                        kept.insert(place, trail.Files([notes.WITHDRAWN(*_written_by_main(after))]))
                    places = {key: at for key, at in places.items() if at <= place}
                last = self.doubted = entry if entry.done else None
                if entry.done:
                    places[entry.key] = len(kept)
            if type(entry) is Step and entry.kind == trail.HTTP:
                requests.append(entry.key)
            kept.append(entry)
        return kept

    # What each kind of entry adds.

    def _start(self, entry: Any) -> None:
        if entry.version > trail.VERSION:
            raise UsageError(
                f"this run was recorded in format {entry.version}, and this version of lookahead reads formats up to "
                f"{trail.VERSION}: resume it with the version that started it, or choose a new run id"
            )
        self.last_attempt_lacks = lacks = Lacks(entry.version)
        if self.start is None:
            self.start, self.lacks = entry, lacks
        self.root.is_old = lacks.crossings

    def _attempt(self, entry: trail.Attempt) -> None:
        self._end_attempt()
        self._start(entry)

    def _withdrawn(self, entry: trail.Withdrawn) -> None:
        earlier = self.steps[entry.step]
        self.steps[earlier.step.parent].ordered.remove(earlier)
        self.wakes.pop(-entry.step, None)
        if earlier.step.write:
            self.effects[earlier.step.name] -= 1

    def _follow_consequences(self, entry: Any) -> None:
        kind = type(entry)
        if kind is trail.Files:
            if not (changes := [notes.read(note) for note in entry.notes if note[0] in CHANGES]):
                return
            for key in (note.key for note in changes if note.kind == notes.MADE and note.key[notes.STRETCH] < 0):
                self.steps.get(key[notes.STEP_NUMBER], self.root).has_loose_changes = True
            self._note_consequences(*self._open_reads)
        elif kind is trail.Strayed:
            self._note_consequences(*self._open_reads)
        elif kind is Input and entry.kind == facts.UNREAD:
            self._unread = entry.value
        elif kind is Step:
            self._follow_step(entry)
        elif kind is trail.Woke and type(entry.wait) is tuple and (read := self._open_reads.get(entry.strand)):
            awaited = self.steps.get(entry.wait[0], self.root).step
            # A task's blocking call names no strand. A wait outside any tool lies in no step.
            if awaited and awaited.ordered and awaited.number > read.step.number:
                self._note_consequences(entry.strand)
        elif kind is trail.Attempt:
            self._unread = ()
        if (kind is Input and is_passing_time(entry.kind) and entry.stretch >= 0) or (
            kind is Step and entry.ordered and not entry.write and entry.kind != trail.CROSSING
        ):
            self._unobserved.append(entry)
        elif kind not in _OBSERVE_NOTHING or (kind is Input and entry.kind == "stdin"):
            self._unobserved.clear()

    def _follow_step(self, step: Step) -> None:
        outer, unread, self._unread = step, self._unread, ()
        while outer.ordered and outer.parent:  # A step inside a tool names no strand, whichever runs that tool.
            outer = self.steps[outer.parent].step
        self._note_consequences(outer.strand)
        if step.write or step.kind == trail.OUTSIDE:  # Any thread may have been handed what another has read.
            self._note_consequences(*(at for at, read in self._open_reads.items() if read.step.number not in unread))
        elif step.kind == trail.HTTP:
            self._open_reads[outer.strand] = self.steps[step.number]

    def _note_consequences(self, *strands: int) -> None:
        for strand in strands:
            if earlier := self._open_reads.pop(strand, None):
                earlier.has_consequences = True

    def _step(self, step: Step) -> None:
        earlier = self.steps[step.number] = Earlier(step, self.last_attempt_lacks.crossings)
        parent = self.steps[step.parent]
        (parent.ordered if step.ordered else parent.loose.setdefault((step.name, step.asked), deque())).append(earlier)
        if step.name == "subprocess" and self.last_attempt_lacks.checkpoints:
            self.notes_before[step.number] = len(self.notes)
        if step.kind == trail.TOOL and step.write:
            self.effects[step.name] = self.effects.get(step.name, 0) + 1
        if step.kind == trail.TOOL and not self.last_attempt_lacks.tool_starts:
            self.wakes[-step.number] = step.number, step.strand
        if self._unanswered and self._is_main(step):
            if step.kind == trail.CROSSING and not step.write and not self.last_attempt_lacks.harmless_crossings:
                self._unanswered.append(step)  # It changes nothing, like the rollback of a `with` block that is left.
            else:
                self._unanswered.clear()

    def _is_main(self, step: Step) -> bool:
        """The steps inside a tool are `ordered` on whichever thread that tool runs."""
        return step.ordered and (not step.parent or self._is_main(self.steps[step.parent].step))

    def _end(self, end: End) -> None:
        earlier = self.steps[end.step]
        earlier.end = end
        self.wakes.pop(end.step, None)
        self.wakes[end.step] = end.step, earlier.step.strand
        if end.interrupted:
            self._unanswered.append(end)

    def _woke(self, entry: trail.Woke) -> None:
        if type(entry.wait) is tuple:
            self.wakes.setdefault(entry.wait, (entry.wait[0], entry.strand))
        elif entry.wait in self.wakes:
            self.wakes[entry.wait] = self.wakes.pop(entry.wait)

    def _old_end(self, entry: trail.End1) -> None:
        from lookahead.record.older import tool_calls

        self._end(tool_calls.end_of(entry))

    def _old_touch(self, entry: trail.Touch1) -> None:
        if entry.outside:
            self.steps[entry.step].strayed = "started a process, opened a socket or changed a file"

    def _interrupted(self, entry: trail.Interrupted) -> None:
        self.steps[entry.step].interrupts[entry.stretch, entry.nth] = entry
        if entry.ends_run:
            self._unanswered.append(entry)

    def _input(self, entry: Input) -> None:
        self.steps[entry.step].inputs.setdefault((entry.stretch, entry.kind), deque()).append(entry.value)
        if entry.kind == facts.STOPPING:
            self._unanswered.append(entry)
        elif entry.kind == facts.CUT_SHORT:
            pair: Any = entry.value
            self._is_cut.update([pair])

    def _settled(self, entry: Settled) -> None:
        self.settled[entry.key] = entry
        if entry.key == trail.CANCELLED and not entry.done:
            inputs = self.root.inputs
            self.root.inputs = {key: inputs[key] for key in inputs if not key[1].startswith(f"{trail.CANCELLED}.")}

    def _spent(self, entry: trail.Spent) -> None:
        """The step is being made again, so what it had given does not count."""
        self.settled.pop(entry.key, None)
        for earlier in self.steps.values():
            if earlier.step and trail.name_of(earlier.step) == entry.key:
                earlier.end, earlier.pieces, earlier.strayed = None, [], ""

    # Once all are read.

    def _end_attempt(self) -> None:
        self._forget_interruptions()
        self._forget_last_readings()
        self._forget_cut_outcomes()

    def _forget_cut_outcomes(self) -> None:
        """Leave the steps that a stop has cut short as a crash would have. A process's end is among the notes."""
        cut, self._is_cut = {number for number, is_cut in self._is_cut.items() if is_cut}, {}
        for number in cut & self.steps.keys():
            self.steps[number].end = None
        if cut:
            self.notes = [note for note in self.notes if not (_is_exit(note) and cut & {note.number, -note.number})]

    def _forget_last_readings(self) -> None:
        """They led only to a read that may never have been answered. Read afresh, they may expire a token."""
        has_forgotten = False
        while self._unobserved and type(self._unobserved[-1]) is Input:  # These may have gone into an open file.
            self._unobserved.pop()
        for entry in () if self.last_attempt_lacks.observations else self._unobserved:
            if type(entry) is Input:
                self.steps[entry.step].inputs[entry.stretch, entry.kind].pop()
                has_forgotten = True
            else:
                self.steps[entry.number].is_optional = has_forgotten
        self._unobserved.clear()

    def _forget_interruptions(self) -> None:
        """Ctrl-C is replayed if the script went on to other steps. Otherwise it counts as a crash."""
        for entry in self._unanswered:
            if type(entry) is End:
                self.steps[entry.step].end = None
            elif type(entry) is Step:
                self._withdrawn(trail.Withdrawn(entry.number))
                self.wakes.pop(entry.number, None)
            elif type(entry) is not Input:
                del self.steps[entry.step].interrupts[entry.stretch, entry.nth]
        self._unanswered.clear()

    def _settle_tools(self) -> None:
        """The value for a crossing inside a side-effecting tool is that tool's result, unless it is a command's."""
        for earlier in list(self.steps.values())[1:] if self.settled else ():
            settled, tool = self.settled.get(trail.name_of(earlier.step)), self.steps[earlier.step.parent].step
            has_value = settled and settled.done and settled.value != ""
            if settled and has_value and earlier.step.kind == trail.CROSSING and tool and tool.write:
                is_commands = earlier.step.name == "subprocess" and settled.suits_a_command()
                self.settled.update({} if is_commands else {trail.name_of(tool): settled})

    def _disown_helpers(self) -> None:
        """The threads of a skipped tool will not come, and an equal call must not be taken for one of theirs."""
        for name, steps in self.root.loose.items():
            for earlier in list(steps):
                if any(self._is_skipped(self.steps[number]) for number in earlier.step.employers):
                    steps.remove(earlier)
                    self.root.disowned.add((*name, earlier.step.strand))

    def _comes_again(self, wait: object, number: int) -> bool:
        """Whether replay will end this wait: the step's beginning, its end, or one inside it."""
        if not number:
            return True
        earlier = self.steps[number]
        if type(wait) is tuple:
            return not self._never_runs(number)
        outer = filter(None, (earlier.step.parent, *earlier.step.employers))
        if wait == -number:
            return not (earlier.is_optional or any(map(self._never_runs, outer)))
        settled = self.settled.get(trail.name_of(earlier.step))
        return bool(earlier.end) and not (settled and not settled.done) and not any(map(self._never_runs, outer))

    def _never_runs(self, number: int) -> bool:
        """Whether this call is skipped, or is part of one that is."""
        while number:
            earlier = self.steps[number]
            if self._is_skipped(earlier) or any(map(self._never_runs, earlier.step.employers)):
                return True
            number = earlier.step.parent
        return False

    def _is_skipped(self, earlier: Earlier) -> bool:
        if earlier.step.kind != trail.HTTP and (settled := self.settled.get(trail.name_of(earlier.step))):
            return bool(settled.done)
        return bool(earlier.end and earlier.end.plan == trail.SKIP)


def _is_exit(note: notes.Note) -> bool:
    return bool(note.kind == notes.PROCESS and note.event[0] == events.EXIT)


def _forget_waits(entries: list[Any], marks: list[_Mark]) -> None:
    """Each leaves a blank, so that the places of other marks hold."""
    for mark in (mark for mark in marks if not mark.shown):
        end = next((other.place for other in marks if other.shown and other.strand == mark.strand), len(entries))
        for at in range(mark.place, end):
            if _is_wait_of(mark.strand, entries[at]):
                entries[at] = trail.Observed()


def _is_wait_of(strand: int, entry: Any) -> bool:
    if type(entry) is Input:
        return not entry.step and entry.kind.endswith(f"@{strand}")
    return type(entry) is trail.Woke and entry.strand == strand


def _cut(entries: list[Any], places: list[tuple[int, int]], keeps_files: bool = False) -> None:
    """Take out what each strand did from its place on. Notes of files go only if all else does."""
    start = places[0][0]
    contents = [one for one in entries[start:] if type(one) is trail.Content]
    for place, strand in reversed(places):
        entries[place:] = _unaffected(entries[:place], entries[place:], "", strand)
    has_others = keeps_files or any(type(one) in (Step, End) for one in entries[start:])
    entries[start:] = contents + [one for one in entries[start:] if has_others or type(one) is not trail.Files]


def _written_by_main(entries: list[Any]) -> set[int]:
    """Return the handles of which these entries have a sum of the main thread's writes."""
    rows = (row for entry in entries if facts.SUMS.is_in(entry) for row in entry.value[1])
    return {target for target, _, writer, size, *_ in rows if size and (writer == 0 or type(writer) is str)}


def _unaffected(before: list[Any], after: list[Any], key: str, own: int = 0) -> list[Any]:
    """Of the entries `after` the result of `key`, those that stand without it: other threads have had their results."""
    steps = {entry.number: entry for entry in before if type(entry) is Step}

    def strand_of(number: int) -> int:
        while number and steps[number].ordered:
            number = steps[number].parent
        return int(steps[number].strand) if number else 0

    own = next((strand_of(step.number) for step in steps.values() if trail.name_of(step) == key), own)
    kept = []
    for entry in after:
        if type(entry) is Step:
            strand = strand_of(entry.parent) if entry.ordered and entry.parent in steps else entry.strand
            is_kept = strand != own and all(not one or one in steps for one in (entry.parent, *entry.employers))
            if is_kept:
                steps[entry.number] = entry
        elif type(entry) is trail.Woke:
            step = entry.wait[0] if type(entry.wait) is tuple else entry.wait
            is_kept = entry.strand != own and (not step or step in steps)
        elif type(entry) is Input and not entry.step:
            is_kept = "@" in entry.kind and not entry.kind.endswith(f"@{own}")
        elif type(entry) is Settled:  # Several streams may have been cut off together.
            is_kept = entry.key != key and any(trail.name_of(step) == entry.key for step in steps.values())
        elif type(entry) is trail.Fetched:
            is_kept = any(step.key == entry.key and strand_of(step.number) != own for step in steps.values())
        elif hasattr(entry, "step"):
            is_kept = entry.step in steps and strand_of(entry.step) != own
        else:
            is_kept = type(entry) in _NEVER_FORGOTTEN
        kept += [entry] * is_kept
    return kept


def is_passing_time(kind: str) -> bool:
    """Whether an input is a clock reading by which something may expire. An HTTP client only times its requests."""
    words = kind.split(".")
    return words[0] == "clock" and len(words) != 3 and words[1] not in _OF_CPU and _CLIENTS.isdisjoint(words[2:3])


MAINS, A_THREAD, A_JOB = 0, 1, 2  # What the strand of a `facts.UNWINDS` is.
START = "start"  # It ends the name of the wait with which a job begins.
_OF_CPU = "cpu", "thread"
CHANGES = notes.BEGUN, notes.MADE, notes.CLOSED, notes.MARK, notes.WINDOW
_CLIENTS = frozenset({"aiohttp", "http", "httpcore", "httpcore2", "httpx", "httpx2", "logging", "requests", "urllib3"})
_OBSERVE_NOTHING = Input, trail.Work, trail.Tally, trail.Printed, trail.Passed, trail.Attempt
_NEVER_FORGOTTEN = trail.Tally, trail.Files, trail.Attempt
_TAKERS: dict[type, Callable[[Past, Any], object]] = {
    trail.Work: lambda past, entry: past.work.append(entry),
    trail.Start: Past._start,
    trail.Attempt: Past._attempt,
    trail.Withdrawn: Past._withdrawn,
    trail.Observed: lambda past, entry: None,
    Step: Past._step,
    End: Past._end,
    Input: Past._input,
    trail.Interrupted: Past._interrupted,
    trail.Spent: Past._spent,
    trail.Strayed: lambda past, entry: setattr(past.steps[entry.step], "strayed", entry.what),
    trail.Piece: lambda past, entry: past.steps[entry.step].pieces.append(entry.outcome),
    trail.Woke: Past._woke,
    trail.Tally: lambda past, entry: getattr(past.ledger, entry.method)(*entry.args),
    trail.Fetched: lambda past, entry: past.fetched.update({entry.key: entry.part()}),
    trail.Passed: lambda past, entry: past.passed.update({entry.stretch: entry.calls}),
    trail.Printed: lambda past, entry: setattr(past, "printed", entry),
    Settled: Past._settled,
    trail.Files: lambda past, entry: past.notes.extend(map(notes.read, entry.notes)),
    trail.End1: Past._old_end,
    trail.Touch1: Past._old_touch,
    trail.Content: lambda past, entry: past.contents.setdefault(entry.digest, entry),
    trail.Elsewhere: lambda past, entry: past.elsewhere.append(entry),
}


def is_act(entry: bytes) -> bool:
    """Tell whether a resume may take this entry for a consequence of an answer. The rest are the runtime's own."""
    kind = trail.kind_of(entry)
    if kind is trail.Files:  # After a note of `WAKES`, appends to an open file have none.
        return any(note[0] in CHANGES or note[0] == notes.WAKES for note in trail.decode(entry).notes)
    return kind in (Step, trail.Strayed)
