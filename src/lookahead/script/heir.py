"""Decides, for each step of a retry, whether it takes the earlier run's outcome, is made afresh, or parks the run.

The two runs agree until the retry makes a call for which it has inherited nothing, passes over a side effect, or sees
what the earlier run did to a file, after which it may be skipping finished work.
Until then lookups and side effects are replayed. Afterwards lookups are asked afresh, and a side effect parks the run
if any of the earlier run's is still unaccounted for. Marked model calls need no choice: their results are in the
run's record, where the gateway finds them. Only a retry loads this module.
"""

from __future__ import annotations

import os
import re
import stat
import sys
from fnmatch import fnmatchcase
from traceback import walk_stack

from lookahead.core.identity import digest, era_of, fences_of, is_lookup_key
from lookahead.core.messages import Failure, Head, Part
from lookahead.process import origin, proc
from lookahead.record import facts, inheritance, trail, values
from lookahead.record.inheritance import CALL, EFFECT, HELD, LOOKUP, MODEL, NEW, TAKEN, Choice, Heading, Item
from lookahead.record.notes import OPERATION, PATH
from lookahead.record.trail import End, Leg, Step
from lookahead.script import inputs
from lookahead.script.files import raw
from lookahead.script.files.earlier import is_within
from lookahead.script.free_names import FreeNames
from lookahead.script.ordering import named_files
from lookahead.script.replay.steps import Visit

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any, TypeVar

    from lookahead.core.messages import Request
    from lookahead.record.notes import Key
    from lookahead.script.replay.position import Scope
    from lookahead.script.replay.steps import Steps

    T = TypeVar("T", Item, Step)

_BLIND = ("posixpath", "realpath"), ("pathlib", "resolve"), ("shutil", "rmtree")  # They tell nothing of what is there.
_LISTINGS = "listdir", "scandir"
_ALL = "To let it make such side effects without asking, use `lookahead retry --repeat-effects`"
_IDS_KEY = "retry.ids"
_IDS = (
    "This retry has the random ids of run {}, and gives them to other items if it leaves finished ones out. If it "
    "does, put those back and retry, or start a new run. If each id stands for the same item as before, settle this "
    "as not done"
)


class Heir:
    def __init__(self, steps: Steps) -> None:
        self._steps, self._heading = steps, Heading(*steps.facts.first(facts.RETRY_HEADING))
        self.keys, self.since = frozenset(self._heading.keys), self._heading.since
        self.may_repeat = self._heading.may_repeat
        self._written, self._edited, self._removed, self._filled = map(frozenset, self._heading[5:9])
        self._renewed: set[str] = set()  # The files that no longer hold what the earlier run wrote.
        # Those that this retry has yet to come to. A new name beside one may be that file again, as with a time in it.
        self._awaited = {path for path in self._written if not is_within(path, self._removed)}
        self._traces = _traces(self._awaited | (self._removed - self._written))
        sources = steps.facts.first(facts.RETRY_SOURCES) or ()  # Earlier releases passed on none.
        self._free_names = FreeNames(pair for pair in sources if pair[0] in self._awaited)
        steps.listeners.matched.append(lambda visit: self._free_names.note_step(visit.step.asked))
        self._seen: set[str] = set()  # Those of them that it has seen. With "", what it saw cannot be unlearnt.
        self._changed: set[bytes] = set()  # The names of the files that it has changed itself.
        self._new_folders: set[str] = set()
        self._contexts: dict[int, str] = {}  # By step.
        self._sure = {None, inheritance.context_for("")}  # The contexts that can stand for one that was not noted.
        self._fresh: set[int] = set()  # The lookups that may see those files.
        self._items = [_addressed(inheritance.read_item(fields)) for fields in steps.facts.all(facts.RETRY_ITEM)]
        self._knows_files = all(item.name for item in self._items)  # Or else the earlier record may lack some.
        self._left: dict[tuple[str, str, str], list[int]] = {}  # The items that are not used up, by identity.
        for number, item in enumerate(self._items):
            self._left.setdefault(item[:3], []).append(number)
        self._owed = {n: item for n, item in enumerate(self._items) if item.role == EFFECT and not item.is_excused}
        self._suspects: dict[int, Item] = {}  # Not owed any more, but a step for the same URL may still repeat one.
        self._places = {(item.name, _place(item.shown)) for item in self._items if item.role == EFFECT}
        self._equal_calls: set[int] = set()  # The calls of tools that the earlier run made too, after a difference.
        self._lookups = sum(item.role == LOOKUP for item in self._items)
        self._choices: dict[tuple[int, str], Choice] = {}
        self._agrees = True
        outcomes = steps.facts.first(facts.RETRY_OUTCOMES)  # Earlier releases passed on none.
        self._outcomes = None if outcomes is None else {asked: iter(got) for asked, got in outcomes}
        self._has_eras = any(era_of(key)[0] for key in self.keys)
        self._has_acted = False  # It has made a side effect anew, which a lookup may have to see.
        self._was_freed = False  # A step that had parked it has been settled.
        self._passed = -1  # The last side effect that it has taken.
        for fields in steps.facts.all(facts.RETRY_CHOICE):
            self._apply(Choice(*fields))

    @property
    def is_following(self) -> bool:
        """Whether a shadow has to wait, since it could pay for calls that are inherited.

        It would ask lookups afresh and build prompts on that, or guess a model call in the wrong era of its server.
        """
        return self._agrees and (self._has_eras or (self._lookups > 0 and not (self._has_acted or self._seen)))

    @property
    def is_past_earlier_runs(self) -> bool:
        """Whether the retry has made more steps than they did, and has come to all their side effects."""
        return self._steps.count > self._heading.steps and not self._owed

    def repeats_log(self, server: str, is_equal: bool) -> bool:
        """Tell whether to leave out a log record, when an earlier run has sent one from the same place. It may park."""
        if is_equal and self._agrees and not self._seen:
            return True
        if self._heading.may_repeat or self.is_past_earlier_runs:
            return False
        if (key := f"effect.log.{digest(server.encode())[:16]}") not in self._steps.settled:
            reason = (
                f"this retry is about to send a log record to {server}, and run {self._heading.earlier} has sent one "
                f"that may be the same. Settled as done, as many such records are left out as that run sent. {_ALL}."
            )
            self._steps.park(reason, origin.line(), key)
        return self._steps.settled.is_done(key)

    def call_id(self, number: int) -> str | None:
        """The id that the earlier run gave this call of a side-effect tool."""
        choice = self._choices.get((number, CALL))
        return self._items[choice.item].outcome[0] if choice and choice.what == TAKEN else None

    def note_context(self, step: Step, context: str) -> None:
        """A step inherits only from an item that has the same."""
        self._contexts[step.number] = context

    def note_variables(self, context: str, variables: dict[str, str]) -> None:
        """Call before a command. Releases that noted no context did note the variables."""
        if variables in self._steps.facts.all(facts.RETRY_VARIABLES):
            self._sure.add(context)

    def note_outcome(self, step: Step, outcome: bytes, is_live: bool) -> None:
        """A client's calls are made afresh. One that gives another answer may have the script skip finished work."""
        if self._outcomes is None or step.name in inheritance.UNTELLING:
            return
        with self._steps.journal.lock:
            earlier = next(self._outcomes.get(step.asked, iter(())), None)
            if is_live and self._owed and earlier != digest(outcome):
                self._steps.facts.note(facts.RETRY_DIFFERS, step.number)
            elif step.number not in self._steps.facts.all(facts.RETRY_DIFFERS):
                return
            self._outcomes = None
            self._see("")

    def before_lookup(self, step: Step, request: Request, is_loopback: bool, has_reads: bool) -> None:
        """One that may be about a file which this retry has changed is asked afresh."""
        if self._changed and (has_reads or (is_loopback and named_files.among(self._changed.copy(), request))):
            self._fresh.add(step.number)

    def enter_tool(self, step: Step) -> str:
        """Return the random stream for a call of a side-effect tool: the earlier call's, or one that no run has had."""
        if found := self._take(step._replace(number=step.replaces or step.number), CALL, step.asked):
            return str(found[1])
        if self._first(CALL, step, step.asked) >= 0:
            self._equal_calls.add(step.number)
        return inheritance.stream_of(step.write, self._heading.earlier)

    def value_of(self, step: Step, quota: str | None) -> bytes | None:
        """The pickled value that a closed function inherits as a lookup. One that only computes is no difference."""
        if step.key in self.keys or not (is_lookup_key(step.key) or quota == "model"):
            return None
        value: bytes | None = self._take(step, LOOKUP, fences_of(step.key)[0])
        return value

    def response_to(self, visit: Visit) -> Part | None:
        """The response that a request inherits, if it does."""
        step, scope = _addressed(visit.step), visit.scope
        if (step.number, MODEL) in self._choices:
            found = self._take(step, MODEL, step.asked)
        elif step.write:
            found = self.before_effect(Visit(visit.steps, scope, step), can_replay=True)
        elif step.key in self.keys or (scope.body and scope.body.key):
            return None
        else:
            found = self._take(step, LOOKUP, step.asked)
        if found is None:
            return None
        data, head, failure, cuts = found
        return Part(step.key, 0, data, True, head and Head(*head), failure and Failure(*failure), cuts)

    def before_crossing(self, visit: Visit, can_replay: bool) -> tuple[End, Any] | None:
        """The end and the events of the command that a crossing inherits, if it does."""
        step = visit.step
        number = self._first(EFFECT, step, step.asked)
        can_replay &= not self._changed  # It may read any of those.
        if can_replay and number >= 0 and (outcome := self._items[number].outcome):
            can_replay = isinstance(values.decode(outcome[0])[1], list | tuple)  # A `Popen` ends with its process id.
            can_replay &= all(_is_here(*left) for left in outcome[3:])
        found = self.before_effect(visit, can_replay)
        return found and (End(step.number, trail.SKIP, [Leg(values.RETURNED, found[0])]), found[1])

    def before_effect(self, visit: Visit, can_replay: bool = False) -> Any:
        """Return the outcome that a recorded side effect inherits, or None if it is to be made. It may park the run."""
        steps, step, scope = self._steps, visit.step, visit.innermost
        with steps.journal.lock:
            choice = self._choices.get((step.number, EFFECT)) or self._choose(self._judge(step, scope, can_replay))
        if choice.what == HELD and (step.number, inheritance.FREED) not in self._choices:
            if not (settled := steps.settled.get(trail.name_of(step))):
                Visit(visit.steps, scope, step._replace(time=0)).park(self._why_held(choice, step))
            self._choose(Choice(step.number, inheritance.FREED, NEW, -1, -1 if settled.done else choice.excuses))
        return self._outcome(choice, step)

    def before_writing(self, path: str, short: str, flags: int) -> bool:
        """Park before a file gets again what it has. Returns False if the user wants these appends left out."""
        is_taken = flags & os.O_EXCL and short in self._awaited and _is_for_tempfile() and raw.status(path)
        if is_taken and os.path.dirname(path) != sys.modules["tempfile"].tempdir:  # It would try the next name.
            self._ask(f"{os.path.dirname(short) or '.'}/", "add a file to", can_skip=False)
        if flags & os.O_EXCL and short in self._awaited:
            self._free_names.note_found(short)
        self._awaited.discard(short)
        if (self._knows_files and short not in self._written) or flags & os.O_EXCL:
            return True
        found = raw.status(path)
        if found and stat.S_ISFIFO(found.st_mode):
            return path.startswith(("/dev/", "/proc/")) or self._ask(short, "write to", can_skip=False)
        if flags & os.O_TRUNC or path.startswith(("/dev/", "/proc/")):
            return True
        # One that is empty or gone may have been drained by its reader, unless the earlier run itself removed it.
        was_filled = short in self._filled and not is_within(short, self._removed)
        if not (was_filled or (found and (found.st_size or not self._knows_files))):
            return True
        return self._ask(short, "write to", can_skip=flags & (os.O_APPEND | os.O_ACCMODE) == os.O_APPEND | os.O_WRONLY)

    def before_change(self, recorder: Any, short: str, verb: str) -> None:
        """Park before a change to a file that would not leave it as the earlier run did."""
        self._awaited.discard(short)
        self._free_names.note_change(short)
        if verb == "mkdir":
            self._new_folders.add(short)
        elif verb in ("make", "replace", "link"):
            self._before_old_name(recorder, short)
        if verb in ("make", "replace", "mkdir", "link") and short not in self._written:
            self._before_new_name(recorder, short)
        was_left = short in self._written and short not in recorder.earlier.left and verb != "remove"
        if was_left and not is_within(short, self._removed) and inputs.spells_inherited_draw(short):
            self._ask_of_ids(short, verb)
        if not self._knows_files:
            is_repeat = verb != "write to"  # That has been asked about as the file was opened.
        elif verb == "commit to":
            is_repeat = short in self._written
        elif short in recorder.earlier.left:  # An earlier attempt of this retry has written it.
            return
        elif verb in ("overwrite", "replace", "truncate", "remove", "rename"):
            # The earlier run may have found no file to read, where this one has read what that run wrote.
            builds_on_it = short in recorder.read and short not in self._renewed
            same = self._removed if verb in ("remove", "rename") else self._edited
            is_repeat = short in same or (builds_on_it and short in self._written)
            self._renewed.add(short)
        else:
            return
        if is_repeat:
            self._ask(short, verb, can_skip=False)

    def note_look(self, key: Key, errno: int | None, is_fresh: bool) -> None:
        """Call for each look at a file, live or on replay. The script may skip the items that have one."""
        short = key[PATH]
        if not errno and short in self._awaited:
            self._awaited.discard(short)
            with self._steps.quiet:
                self._free_names.note_found(short)
        if is_fresh:
            return
        is_trace = short in self._traces.get(os.path.dirname(short) or ".", ())
        inside = self._traces.get(short)
        if key[OPERATION] in _LISTINGS and not errno and inside and _may_show(inside.copy(), is_listing=True):
            self._see("")
        elif is_trace and bool(errno) != (short in self._written) and _may_show({short}, is_listing=False):
            self._see("" if key[OPERATION] in ("read", "sql") else short)

    def note_change(self, short: str) -> None:
        """Call for each change, live or on replay. A script that only tested for this file has not skipped it."""
        self._changed.add(os.fsencode(os.path.basename(short)))
        self._traces.get(os.path.dirname(short) or ".", set()).discard(short)
        if short in self._seen:
            self._seen.discard(short)
            if not self._seen:
                inputs.draw_apart("")

    def _see(self, trace: str) -> None:
        """Its next draws must not be those of the items that it skips."""
        if not self._seen:
            inputs.draw_apart(self._heading.earlier)
        self._seen.add(trace)

    def _before_old_name(self, recorder: Any, short: str) -> None:
        """A file that the earlier run left, in a folder that is still there, may have been taken and acted on."""
        folder, path = os.path.dirname(short), recorder.full(short)
        was_left = short in self._written and short not in self._renewed and not is_within(short, self._removed)
        if (
            not was_left
            or short in recorder.earlier.left
            or folder in self._new_folders
            or raw.status(path, follow=False)
        ):
            return
        if os.path.dirname(path) not in ("/tmp", raw.scratch_folder()) and not recorder.home.is_made_anew(path):
            self._ask(f"{folder or '.'}/", f"add {os.path.basename(short)} again to", can_skip=False)

    def _before_new_name(self, recorder: Any, short: str) -> None:
        (folder, name), shape = os.path.split(short), _shape(short)
        alike = (path for path in self._awaited.copy() if path not in recorder.earlier.left and _shape(path) == shape)
        is_suspect = self._free_names.may_repeat(short, recorder.earlier.left) or any(alike)
        if is_suspect and not raw.status(recorder.full(short)) and not _is_for_tempfile():
            self._ask(f"{folder or '.'}/", f"add {name} to", can_skip=False)

    def _ask(self, short: str, verb: str, can_skip: bool) -> bool:
        """One settlement holds for all that the run does to a file. Returns whether to go ahead."""
        key = f"{'effect' if can_skip else 'retry'}.file.{digest(os.fsencode(short))[:16]}"
        settled = self._steps.settled.get(key)
        if settled and (can_skip or not settled.done):
            return not settled.done
        if not self._heading.may_repeat:
            reason = f"this retry is about to {verb} {short}, which run {self._heading.earlier} "
            reason += "has changed already. " if self._knows_files else "may have changed already. "
            reason += "The new file may be one of that run's once more. " * short.endswith("/")
            reason += "Settled as done, all its appends to that file are left out. " * can_skip
            self._steps.park(f"{reason}{self._ways_on()}.", origin.line(), key)
        if not short.endswith("/") and inputs.has_inherited_draws():  # A file that is new in its folder replaces no id.
            self._ask_of_ids(short, verb)
        return True

    def _ask_of_ids(self, short: str, verb: str) -> None:
        """The nth draw is the same in both runs, so this file may have the same id for another item."""
        if not self._was_freed:
            reason = f"this retry is about to {verb} {short}. {_IDS.format(self._heading.earlier)}."
            self._steps.park_unless_allowed(reason, origin.line(), _IDS_KEY)

    def _ways_on(self) -> str:
        ways = [_ALL] * (not self._heading.may_repeat) + [
            _IDS.format(self._heading.earlier)
        ] * inputs.has_inherited_draws()
        return ". ".join(ways)

    def _take(self, step: Step, role: str, asked: str) -> Any:
        """The outcome of the next equal item, for a step that never parks."""
        with self._steps.journal.lock:
            if (choice := self._choices.get((step.number, role))) is None:
                number = self._first(role, step, asked) if self._agrees and not self._seen else -1
                number = self._lookup(step, asked) if role == LOOKUP else number
                choice = self._choose(Choice(step.number, role, NEW if number < 0 else TAKEN, number))
        return self._outcome(choice, step)

    def _outcome(self, choice: Choice, step: Step) -> Any:
        if choice.what != TAKEN:
            return None
        item = self._items[choice.item]
        is_unsure = item.context is None and self._contexts.get(step.number) not in self._sure
        if is_unsure and not (self._heading.may_repeat or inheritance.is_model_call(step.shown)):
            reason = (
                f"run {self._heading.earlier} is of an earlier release, and may have made {step.shown} with another "
                "account or other variables. If all of those are as before, settle this as not done."
            )
            self._steps.park_unless_allowed(reason, step.line, "retry.contexts")
        return item.outcome

    def _lookup(self, step: Step, asked: str) -> int:
        """An equal lookup that the earlier run made between the same two side effects, or -1."""
        after, before = self._passed, next(iter(self._owed), len(self._items))
        is_stale = self._has_acted or self._seen or step.number in self._fresh
        equal = self._equal(LOOKUP, step, asked) if self._agrees and not is_stale else ()
        return next((number for number in equal if self._heading.has_threads or after < number < before), -1)

    def _judge(self, step: Step, scope: Scope, can_replay: bool) -> Choice:
        number = self._first(EFFECT, step, step.asked)
        can_replay &= not self._seen  # An equal side effect may be a later item's.
        is_next = self._agrees and next(iter(self._owed), number) >= number
        # Threads have no one order, so there an equal side effect is the same one wherever it comes.
        if number >= 0 and can_replay and self._items[number].outcome and (is_next or self._heading.has_threads):
            return Choice(step.number, EFFECT, TAKEN, number)
        if self._heading.may_repeat:
            # The nth draw is the same in both runs. Only an equal side effect shows that its ids are for the same item.
            is_told = self._was_freed or self._steps.settled.is_allowed(_IDS_KEY)
            has_old_ids = number < 0 and self._owed and not is_told and inputs.has_inherited_draws()
            return Choice(step.number, EFFECT, HELD if has_old_ids else NEW, number)
        if number >= 0:
            return Choice(step.number, EFFECT, HELD, number)
        place, suspects = _place(step.shown), self._suspects | self._owed
        alike = [at for at, item in suspects.items() if item.name == step.name and _place(item.shown) == place]
        # A tool that has the earlier run's arguments may send other bytes, as with a new time in them.
        calls = {step.number, *(body.scope.number for body in scope.bodies())}
        is_same_call = not calls.isdisjoint(self._equal_calls) and (step.name, place) in self._places
        what = HELD if self._owed or alike or is_same_call else NEW
        return Choice(step.number, EFFECT, what, -1, min(alike, default=-1))

    def _why_held(self, choice: Choice, step: Step) -> str:
        earlier = self._heading.earlier
        if choice.item >= 0 and self._items[choice.item].outcome is None:
            why = f"Run {earlier} has begun the same, and its outcome was an error or cannot be replayed"
        elif choice.item >= 0:
            why = f"Run {earlier} has made the same, and the two runs have differed since they began"
        else:
            other = self._items[choice.excuses] if choice.excuses >= 0 else next(iter(self._owed.values()), None)
            shown = f", such as {other.shown}" if other else ""
            why = f"This retry differs from run {earlier}, and may be about to repeat a side effect of that run{shown}"
        if inheritance.is_model_call(step.shown):
            why += ". A model call that changes nothing never parks if its run was started with `--prefetch models`"
        return f"has not been made. {why}. {self._ways_on()}"

    def _first(self, role: str, step: Step, asked: str) -> int:
        return next(self._equal(role, step, asked), -1)

    def _equal(self, role: str, step: Step, asked: str) -> Iterator[int]:
        wanted = None, self._contexts.get(step.number)
        return (at for at in self._left.get((role, step.name, asked), ()) if self._items[at].context in wanted)

    def _choose(self, choice: Choice) -> Choice:
        self._steps.facts.note(facts.RETRY_CHOICE, tuple(choice))
        self._apply(choice)
        return choice

    def _apply(self, choice: Choice) -> None:
        self._choices[choice.step, choice.role] = choice
        if choice.item >= 0:
            item = self._items[choice.item]
            self._left[item[:3]].remove(choice.item)
            self._owed.pop(choice.item, None)
            self._suspects.pop(choice.item, None)
            self._lookups -= item.role == LOOKUP
        elif choice.role not in (CALL, inheritance.FREED):
            self._agrees = False
        self._was_freed |= choice.role == inheritance.FREED and self._heading.may_repeat
        if choice.role == EFFECT:
            self._has_acted |= choice.what != TAKEN
            self._passed = max(self._passed, choice.item)
        if choice.what == HELD:
            self._owed.pop(choice.excuses, None)
            self._suspects.pop(choice.excuses, None)
        elif choice.role == inheritance.FREED and choice.excuses >= 0:  # The user has said that the step was a new one.
            self._suspects[choice.excuses] = self._items[choice.excuses]


def _traces(paths: set[str]) -> dict[str, set[str]]:
    """By folder, those of the paths that can tell of finished work. A lone folder above others only holds them."""
    found: dict[str, set[str]] = {}
    for path in paths:
        found.setdefault(os.path.dirname(path) or ".", set()).add(path)
    for inside in found.values():
        if len(folders := inside & found.keys()) == 1:
            inside -= folders
    return found


def _may_show(traces: set[str], is_listing: bool) -> bool:
    """Whether this look can tell the script of these paths. The standard library makes some for its own ends."""
    patterns = []
    for frame, _ in walk_stack(sys._getframe()):
        if origin.is_users(frame.f_code.co_filename):
            break
        package, function = str(frame.f_globals.get("__name__")).partition(".")[0], frame.f_code.co_name
        if package.startswith("importlib") or (package, function) in _BLIND:
            return False
        if is_listing and package in ("glob", "pathlib") and type(pattern := frame.f_locals.get("pattern")) is str:
            patterns += pattern.split("/")
    return not patterns or any(fnmatchcase(os.path.basename(path), one) for path in traces for one in patterns)


def _is_for_tempfile() -> bool:
    return any(frame.f_globals.get("__name__") == "tempfile" for frame, _ in walk_stack(sys._getframe()))


def _shape(path: str) -> tuple[str, str]:
    """A path without the words in its name that may be a time, a count or an id. An id's word can lack a digit."""
    return os.path.dirname(path), re.sub(r"(?i)[\da-f]{4,}|[a-f]*\d[\da-f]*", "0", os.path.basename(path))


def _is_here(paths: list[str], boots: list[bytes]) -> bool:
    """Whether this attempt has the files that the earlier run's commands left, as it does not in a new sandbox."""
    is_same_boot = all(proc.table().startswith(boot.strip()) for boot in boots)
    return not paths or (is_same_boot and all(raw.status(path, follow=False) for path in paths))


def _addressed(one: T) -> T:
    """Add a request's address to its digest, which lacks the host so that a server may move before a resume."""
    is_request = one.shown.startswith(f"{one.name} ") and one.shown.endswith(" bytes)")
    return one._replace(asked=f"{one.asked} {_place(one.shown)}") if is_request else one


def _place(shown: str) -> str:
    """What a step shows, without the size of a request's body."""
    return shown.rpartition(" (")[0] or shown
