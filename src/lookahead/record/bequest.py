"""Makes the beginning of a retry's record from the record of the run before it.

Everything is copied, so the retry never reads the earlier run again. No script's process loads this module.
"""

from __future__ import annotations

import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, NamedTuple

from lookahead.core.api import Conflict
from lookahead.core.callers import own_name
from lookahead.core.identity import digest, fences_of, is_lookup_key, may_be_early
from lookahead.core.messages import UNSENT, Part
from lookahead.dialects.reader import Reader
from lookahead.record import events, facts, inheritance, notes, private, trail, values
from lookahead.record.doubts import OpenDoubts
from lookahead.record.inheritance import CALL, EFFECT, LOOKUP, MODEL, Choice, Heading, Item
from lookahead.record.notes import OPERATION, PATH, REMOVALS
from lookahead.record.older import Lacks
from lookahead.record.trail import End, Input, Leg, Step
from lookahead.store.base import Row, Run
from lookahead.store.endings import ACTIVE
from lookahead.store.record import Record, part_row

_SUFFIX = re.compile(r"(.+)-retry([1-9][0-9]{0,8})", re.DOTALL)
_AGAIN = 10**9  # As in `boundary.responses`, for the key of a request that was settled as not done.
_PLAIN_EVENTS = events.OUTPUT, events.PRINTED, events.EXIT
_UNKNOWN = Item(EFFECT, "", "", "one that its record may lack", None)


class Bequest(NamedTuple):
    entries: list[bytes]  # The beginning of the trail.
    rows: list[Row]  # The results of model calls.


def next_id(run: str) -> str:
    """The id of a run's retry: `a-retry1` for `a`, and `a-retry2` for that."""
    found = _SUFFIX.fullmatch(run)
    return f"{found[1]}-retry{int(found[2]) + 1}" if found else f"{run}-retry1"


def ids_before(run: str) -> list[str]:
    """The ids of the runs that a retry follows."""
    found = _SUFFIX.fullmatch(run)
    return [found[1], *(f"{found[1]}-retry{n}" for n in range(1, int(found[2])))] if found else []


def heading_of(entries: Sequence[bytes]) -> Heading | None:
    """That of a retry, from its trail."""
    entry: Any = trail.decode(entries[1]) if len(entries) > 1 else None
    return Heading(*entry.value) if facts.RETRY_HEADING.is_in(entry) else None


def heading_after(run: str, earlier: Sequence[bytes] | None, name: str, retry: Sequence[bytes]) -> Heading:
    """Return the heading of run `name`, with the trail `retry`, or raise `Conflict` unless it follows `run`.

    `earlier` is this run's trail, unless it has been deleted. A retry has its seed, which tells it from the retry of an
    older run with the same id.
    """
    heading = heading_of(retry)
    if not heading or next_id(heading.earlier) != name or (earlier is not None and _seed(earlier) != _seed(retry)):
        raise Conflict(f"the retry of run {run} needs the id {name}, which another run has: delete that")
    return heading


def _seed(entries: Sequence[bytes]) -> bytes | None:
    return trail.decode(entries[0]).seed if entries else None


def refuse_active(run: Run) -> None:
    if run.state in ACTIVE:
        raise Conflict(f"run {run.id} is {run.state}: wait for its end or cancel it, and then retry it")


def warning(run: Run) -> bytes | None:
    """An entry for the trail of a retried run that could be resumed, and would then repeat what its retry has done.

    One that exited with an error is resumed by `run` with its id. A second retry of it parks for the entry too.
    """
    if run.state == "finished" and run.ending and run.ending.code == 0 and not run.ending.has_passed_limit:
        return None
    reason = f"it has been retried as {own_name(next_id(run.id))}, and may repeat the side effects of that run."
    return trail.encode(trail.Doubt("retried", reason))


def make(run: Run, record: Record, request: str, may_repeat: bool, changed: Sequence[str] = ()) -> Bequest:
    """What a retry of this stopped run begins with. `request` and `may_repeat` are as in `Heading`.

    The retry compares variables as that run did. But if it has `changed` one that is no secret, a request that holds
    the new value must not pass for an earlier one, so it compares their values.
    """
    earlier = _Earlier(run, record)
    was_by_name = next(iter(earlier.inputs[facts.SECRETS_BY_NAME]), not Lacks(earlier.start.version).secrets_by_name)
    before, (written, edited, removed, filled) = earlier.heading, earlier.files()
    results = earlier.model_results()
    inputs = earlier.inputs
    heading = Heading(
        run.id,
        request,
        may_repeat,
        before.has_threads or not all(step.ordered or step.kind == trail.OUTSIDE for step in earlier.steps.values()),
        tuple(results),
        tuple({*before.written, *written}),
        tuple({*before.edited, *edited}),
        tuple({*before.removed, *removed}),
        tuple({*before.filled, *filled}),
        before.since or earlier.began(),
        max(before.steps, len(earlier.steps)),
    )
    entries = [
        earlier.start._replace(version=trail.VERSION),
        facts.RETRY_HEADING.entry(tuple(heading)),
        facts.SECRETS_BY_NAME.entry(all(map(private.is_declared, changed)) and was_by_name),
        *map(facts.RETRY_CHANGED.entry, earlier.inputs[facts.RETRY_CHANGED]),
        *(facts.RETRY_CHANGED.entry(name) for name in changed if not private.is_declared(name)),
        *(facts.USED_SECRET.entry(used) for used in earlier.inputs[facts.USED_SECRET]),
        *(facts.GIVEN_NAMES.entry(names) for names in earlier.inputs[facts.GIVEN_NAMES]),
        facts.PROBE_APART.entry(any(earlier.inputs[facts.PROBE_APART])),
        *map(facts.RETRY_VARIABLES.entry, earlier.variables()),
        *(facts.RETRY_LOGGED.entry((*record, count)) for record, count in earlier.logged().items()),
        facts.RETRY_OUTCOMES.entry(list(earlier.outcomes().items())),
        facts.RETRY_SOURCES.entry(earlier.sources()),
        facts.RETRY_SENT_NATIVELY.entry(any(inputs[facts.SENT_NATIVELY] + inputs[facts.RETRY_SENT_NATIVELY])),
        *(facts.RETRY_ITEM.entry(tuple(item)) for item in earlier.items()),
    ]
    rows = [part_row(part._replace(key=key), False) for key, parts in results.items() for part in parts]
    return Bequest([trail.encode(entry) for entry in entries], rows)


class _Earlier:
    """All that a run's record says it did or began, in any of its attempts."""

    def __init__(self, run: Run, record: Record) -> None:
        self._run, self._record, self._parts = run, record, dict(record.parts)
        self.start = trail.Start(trail.VERSION, os.urandom(32), None, "")
        self.steps: dict[int, Step] = {}
        self.inputs: defaultdict[str, list[Any]] = defaultdict(list)
        self._ends: dict[int, End] = {}
        self._strayed: set[int] = set()
        self._settled: dict[str, trail.Settled] = {}
        self._notes: defaultdict[int, list[Any]] = defaultdict(list)
        self._uses: list[notes.Note] = []  # The intents to change a file, and the looks and changes that succeeded.
        self._commands: dict[int, int] = {}  # For each, how often the script had looked at files by its first event.
        self._looks = 0
        self._last_asked = ""  # By a step outside any tool.
        self._sources: dict[str, str] = {}  # By path: what that was when the file was complete.
        self._doubts = OpenDoubts()
        for entry in map(trail.decode, record.trail):
            if not self._doubts.take(entry):
                self._take(entry)
        self.heading = heading_of(record.trail) or Heading("", "", False, False, (), (), (), ())
        self._inherited = list(map(inheritance.read_item, self.inputs[facts.RETRY_ITEM]))
        self._choices = {(one.step, one.role): one for one in (Choice(*it) for it in self.inputs[facts.RETRY_CHOICE])}
        effects = [one for one in self._choices.values() if one.role == EFFECT]
        writes = [(self.steps[one.step].write, self._was_made(one)) for one in effects]
        # The calls of tools that parked it before they had done anything.
        self._only_held = {write for write, _ in writes} - {write for write, was_made in writes if was_made}
        self._events: defaultdict[int, list[Any]] = defaultdict(list)
        for note in self._notes[notes.PROCESS]:
            self._events[note.number].append(note.event)
        self._shares_files = any(self.files()) or len(set(self._commands.values())) > 1

    def _take(self, entry: Any) -> None:
        if type(entry) is trail.Start:
            if entry.version > trail.VERSION or Lacks(entry.version).crossings:
                raise Conflict(f"run {self._run.id} is in format {entry.version}, which cannot be retried: run it anew")
            self.start = entry
        elif type(entry) is Step:
            self.steps[entry.number] = entry
            self._last_asked = self._last_asked if entry.parent else entry.asked
        elif type(entry) is End:
            self._ends[entry.step] = entry
        elif type(entry) is trail.Strayed:
            self._strayed.add(entry.step)
        elif type(entry) is trail.Settled:
            self._settled[entry.key] = entry
        elif type(entry) is trail.Fetched:
            self._parts[entry.key] = [entry.part()]
        elif type(entry) is Input and not entry.step:
            self.inputs[entry.kind].append(entry.value)
        elif type(entry) is trail.Files:
            for note in map(notes.read, entry.notes):
                self._notes[note.kind].append(note)
                self._looks += note.kind == notes.SEEN and not note.errno and _may_be_output(note.key[PATH])
                if note.kind == notes.PROCESS:
                    self._commands.setdefault(note.number, self._looks)
                if note.kind == notes.BEGUN or (note.kind in (notes.SEEN, notes.MADE) and not note.errno):
                    self._uses.append(note)
                if note.kind == notes.CLOSED:
                    self._sources.setdefault(note.path, self._last_asked)
                elif note.kind == notes.MADE and not note.errno and note.key[OPERATION] == "rename":
                    self._sources[note.key[-1]] = self._sources.pop(note.key[PATH], "")

    def began(self) -> int:
        return sum(note.time for note in self._notes[notes.ATTEMPT][:1])

    def variables(self) -> list[Any]:
        """The environments of its commands, as `children.environment` notes them, if their steps do not say."""
        is_noted = any(self.inputs.get(facts.CONTEXT.of(number)) for number in self.steps)
        return self.inputs[facts.RETRY_VARIABLES] + [table[1] for table in self._events[0] if not is_noted]

    def logged(self) -> Counter[tuple[str, str]]:
        """The log records that it, or a run before it, has sent. A retry notes those that it leaves out too."""
        own = Counter((source, "".join(text)) for source, _, *text in self.inputs[facts.LOG_REQUEST])
        for source, text, count in self.inputs[facts.RETRY_LOGGED]:
            own[source, text] = max(own[source, text], count)
        return own

    def outcomes(self) -> dict[str, list[str]]:
        """What its clients' calls gave, by what they asked. A retry that differed has only those that it inherited."""
        found: defaultdict[str, list[str]] = defaultdict(list)
        for number, end in () if self.inputs[facts.RETRY_DIFFERS] else self._ends.items():
            step = self.steps.get(number)
            if step and step.kind == trail.CROSSING and step.name not in inheritance.UNTELLING and end.legs:
                found[step.asked].append(digest(Leg(*end.legs[0]).outcome))
        for asked, before in next(iter(self.inputs[facts.RETRY_OUTCOMES]), ()):
            found[asked] += before[len(found[asked]) :]
        return found

    def sources(self) -> list[tuple[str, str]]:
        """Each file that it, or a run before it, wrote after a step, and what that step asked."""
        inherited = dict(next(iter(self.inputs[facts.RETRY_SOURCES]), ()))
        return [(path, asked) for path, asked in (inherited | self._sources).items() if asked]

    def model_results(self) -> dict[str, list[Part]]:
        """The successes among equal calls are numbered anew, so that the retry does not meet the errors between."""
        series: defaultdict[str, list[int]] = defaultdict(list)
        for key, parts in self._parts.items():
            front, _, last = key.rpartition(".")
            if may_be_early(key) and last.isdigit() and not is_lookup_key(key) and _is_success(parts, is_model=True):
                series[front].append(int(last))
        return {
            f"{front}.{new}": self._parts[f"{front}.{old}"]
            for front, numbers in series.items()
            for new, old in enumerate(sorted(numbers))
        }

    def files(self) -> tuple[set[str], set[str], set[str], set[str]]:
        """The paths that it has written, edited, removed and filled, as in `Heading`."""
        chores = {note.key for note in self._notes[notes.CHORE]}
        sizes = {note.handle: note.size for note in self._notes[notes.CLOSED]}
        read, written, edited, removed, filled = (set[str]() for _ in range(5))
        for note in self._uses:
            key = note.key
            verb, paths = key[OPERATION], [one for one in key[PATH:] if type(one) is str and one]
            if not paths or (key in chores and verb != "open"):  # Keeping a log is a chore too.
                continue
            if note.kind == notes.SEEN:
                read.update(paths[:1] * (verb == "read" and paths[0] not in written))
                continue
            if verb in REMOVALS:
                removed.add(paths[0])
                if verb != "rename":
                    continue
            path = paths[-1] if verb == "rename" else paths[0]
            edited.update({path} & read)
            opened = notes.Opened(*note.value) if verb == "open" and note.kind == notes.MADE and note.value else None
            is_unchanged = opened and sizes.get(opened.handle) == opened.size
            if verb != "open" or (note.kind == notes.MADE and not is_unchanged):
                written.add(path)
                if opened and opened.handle in sizes:
                    filled.add(path)
        return written, edited, removed, filled

    def items(self) -> list[Item]:
        """Its own lookups and side effects, and then those which it had inherited and did not come to."""
        found = [pair for step in self.steps.values() for pair in self._items_of(step)]
        made_at = (
            at for at, (item, error) in enumerate(found) if item.role == EFFECT and not (error or item.is_excused)
        )
        last = max(made_at, default=-1)
        items = []
        for at, (item, error) in enumerate(found):
            if not error or at < last:  # A side effect has followed from this error, so it is part of the story.
                items.append(item)
            elif error == "unknown":
                items.append(item._replace(outcome=None))
        made = [choice for choice in self._choices.values() if self._was_made(choice)]
        used, held = {choice.item for choice in made}, (choice for choice in made if choice.what == inheritance.HELD)
        excused = {choice.excuses for choice in held if self._settled[trail.name_of(self.steps[choice.step])].done}
        for number, item in enumerate(self._inherited):
            if number not in used:
                items.append(item._replace(is_excused=item.is_excused or number in excused))
        is_doubtful = self._doubts.open or self._run.has_lost_record
        return [*items, _UNKNOWN] if is_doubtful else items

    def _was_made(self, choice: Choice) -> bool:
        """A step that has parked the run counts only once it is settled."""
        return choice.what != inheritance.HELD or trail.name_of(self.steps[choice.step]) in self._settled

    def _items_of(self, step: Step) -> Iterator[tuple[Item, str]]:
        """Each comes with its kind of error: none, "refused" if nothing can have changed, or else "unknown"."""
        choices = [one for role in (LOOKUP, EFFECT, MODEL, CALL) if (one := self._choices.get((step.number, role)))]
        for choice in choices:
            if choice.what == inheritance.TAKEN:
                item = self._inherited[choice.item]._replace(is_excused=False)
                yield item, _error_in(item, step)
                if choice.role != CALL:
                    return
            elif not self._was_made(choice):
                return
        context = next(iter(self.inputs.get(facts.CONTEXT.of(step.number), ())), None)
        item = Item(EFFECT, step.name, step.asked, step.shown, None, False, context)
        if step.kind == trail.TOOL and step.write:
            if not any(choice.what == inheritance.TAKEN for choice in choices) and step.write not in self._only_held:
                prefix = inheritance.call_prefix(self.start.seed, self.heading.earlier)
                stream = inheritance.stream_of(step.write, self.heading.earlier)
                yield item._replace(role=CALL, outcome=(f"{prefix}-{step.replaces or step.number}", stream)), ""
            if step.number in self._strayed or any(choice.role == EFFECT for choice in choices):
                yield item, ""
        elif step.kind == trail.OUTSIDE:
            yield item, ""
        elif step.kind == trail.CROSSING and step.write:
            item = item._replace(outcome=self._command(step))
            yield item, _error_in(item, step)
        elif step.kind == trail.HTTP and step.write:
            yield from self._requests_of(step, item)
        elif is_lookup_key(step.key) and (parts := self._parts.get(step.key)) and (outcome := _joined(parts)):
            if step.kind == trail.TOOL:
                yield item._replace(role=LOOKUP, asked=fences_of(step.key)[0], outcome=outcome[0]), ""
            elif _is_success(parts, is_model=False):
                yield item._replace(role=LOOKUP, outcome=outcome), ""
            elif parts[0].head and parts[0].head.status in (404, 410):
                yield item._replace(role=LOOKUP, outcome=outcome), "refused"

    def _requests_of(self, step: Step, item: Item) -> Iterator[tuple[Item, str]]:
        key, was_sent = step.key, False
        while (settled := self._settled.get(key)) and not settled.done:
            front, _, last = key.rpartition(".")
            key, was_sent = f"{front}.{int(last) + _AGAIN}", True
        parts = [] if settled else self._parts.get(key, [])
        if settled or was_sent or parts or key in self._record.intents:
            item = item._replace(outcome=_joined(parts))
            yield item, _error_in(item, step)

    def _command(self, step: Step) -> Any:
        """The outcome, events and exit code of a command, and what it has left, if the script can do without it.

        It cannot if a fresh folder would lack what the command made, if the command may have worked on a file that the
        script makes anew, or if the script looked at files between two commands, since the later may have changed them.
        """
        end, noted = self._ends.get(step.number), list(map(events.read, self._events[step.number]))
        if step.name != "subprocess" or not end or end.plan != trail.SKIP or trail.name_of(step) in self._settled:
            return None
        has_made_files = any(note.has_saved and note.running for note in self._notes[notes.CHECKPOINT])
        if self._shares_files or has_made_files or self._notes[notes.SNAPSHOT] or self._notes[notes.LEFT]:
            return None
        leg, exits = Leg(*end.legs[0]), [event for event in noted if event.kind == events.EXIT]
        if leg.how != values.RETURNED or len(exits) != 1 or any(event.kind not in _PLAIN_EVENTS for event in noted):
            return None
        plain_exit = events.EXIT(exits[0].code, exits[0].gate, None)
        plain_events = [plain_exit if event.kind == events.EXIT else event for event in noted]
        return leg.outcome, plain_events, plain_exit.code, self._left_outside

    @cached_property
    def _left_outside(self) -> tuple[list[str], list[bytes]]:
        """The paths outside a cluster run's folder that its commands have changed, and its machines' boot ids."""
        stands = {note.path: note.stands for note in self._notes[notes.OUTSIDE]}
        return list(filter(stands.get, stands)), sorted({note.boot for note in self._notes[notes.ATTEMPT]})


def _may_be_output(path: str) -> bool:
    """Whether a command may have made this file. Libraries look at installed ones, such as certificates, unasked."""
    return bool(path) and not path.startswith(("/usr/", "/etc/", "/proc/", "/sys/")) and "/site-packages/" not in path


def _error_in(item: Item, step: Step) -> str:
    if item.outcome is None or step.kind == trail.TOOL:
        return ""
    if step.kind == trail.CROSSING:
        return "" if item.outcome[2] == 0 else "unknown"
    _, head, failure, _ = item.outcome
    if not failure and head[0] < 400:
        return ""
    is_refused = failure[0] in UNSENT if failure else head[0] < 500
    return "refused" if is_refused else "unknown"


def _joined(parts: Sequence[Part]) -> Any:
    """A whole result as one part's data, head, failure and cuts. None if one part cannot stand for it."""
    if not (parts and parts[-1].last) or any(part.raw_from is not None or part.upload for part in parts):
        return None
    if parts[-1].failure and (len(parts) > 1 or parts[-1].failure.kind not in UNSENT):
        return None
    data, cuts = bytearray(), []
    for part in parts:
        cuts += [len(data) + cut for cut in part.cuts]
        data += part.data
    head, failure = parts[0].head, parts[-1].failure
    return bytes(data), head and tuple(head), failure and tuple(failure), cuts


def _is_success(parts: Sequence[Part], is_model: bool) -> bool:
    if not (parts and parts[-1].last) or parts[-1].failure:
        return False
    if (head := parts[0].head) is None or 300 <= head.status < 400:
        return True
    reader = Reader(is_model)
    for part in parts:
        reader.read(part)
    return reader.is_success
