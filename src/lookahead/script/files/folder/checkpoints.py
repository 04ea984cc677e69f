"""Takes a checkpoint at each point where the script may learn of another's change, and has replay meet it there.

Some are taken between points, as when a command ends in the background. So each thread or task also notes the first
of its points that follows anyone's checkpoint. Replay applies all checkpoints up to a point's own.
"""

from __future__ import annotations

import posix
from collections import Counter
from contextlib import contextmanager, nullcontext
from functools import cached_property
from itertools import chain
from time import monotonic
from zlib import crc32

from lookahead.process import proc
from lookahead.process.threads import get_ident, pause
from lookahead.record import notes
from lookahead.script.boundary import transfers
from lookahead.script.files import trees
from lookahead.script.files.earlier import is_within
from lookahead.script.files.folder import indexes, ties
from lookahead.script.files.folder.authorship import Authorship
from lookahead.script.files.folder.changes import DATABASE, LEFT, LOST, Change
from lookahead.script.files.folder.native_reads import NativeReads
from lookahead.script.files.folder.restoring import Restorer
from lookahead.script.files.folder.saving import Saver
from lookahead.script.files.folder.snapshots import Snapshots
from lookahead.script.threads import errands
from lookahead.script.threads.baton import get_native_id
from lookahead.workspace.chunks import Chunks, Unavailable, timer_stopped

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection, Iterable, Iterator
    from typing import Any

    from lookahead.record.notes import Key, Note
    from lookahead.record.past import Past
    from lookahead.script.files.contents import Contents
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

NEVER, IF_CHEAP, ALWAYS = range(3)
"""Whether a live run looks for changes at a point. It always does around side effects and commands."""

OUTPUT = "output"  # In the name of a point at which the script has read from a command.
_FREE_SECONDS, _SHARE = 0.25, 0.02  # What the other looks may take: so much time, and then this share of the run's.
_GLANCE, _IDLE_GLANCES = 0.001, 3
_PATIENCE = 10.0  # Seconds for which replay waits for a thread that computes. Each wait in vain quarters that.
_LAST_GLANCES = 500  # Before a park.


class Checkpoints:
    def __init__(
        self,
        recorder: Recorder,
        contents: Contents,
        handles: Handles,
        zones: Zones,
        commands: Collection[int],
        past: Past,
    ) -> None:
        self._recorder, self._handles, self._zones, self._commands = recorder, handles, zones, commands
        self._chunks = Chunks(recorder.parts.link, contents)
        self._authorship = authorship = Authorship(recorder, self._zones, self._commands)
        self._saver = Saver(recorder, authorship, handles, self._chunks)
        self.databases = self._saver.databases
        self._restorer = Restorer(recorder, authorship, handles, self._chunks, self.databases)
        self.native_reads = NativeReads()
        self._snapshots = Snapshots(
            recorder, self._restorer, self.changes_of, zones.is_own, self.databases, handles, past
        )
        self._notes = recorder.earlier.of(notes.CHECKPOINT)
        self._places = {note.key: at for at, note in enumerate(self._notes) if note.key}
        self.output_stops: dict[Key, list[int]] = {}  # By command's stream: the counts of bytes that are such places.
        for key in [key for key in self._places if key[2:3] == (OUTPUT,)]:
            self.output_stops.setdefault(key[:3], []).append(key[3])
        self._temporary = {top for note in self._notes for top in note.temporary}
        self._blind = {note.checkpoint for note in recorder.earlier.of(notes.BLIND)}
        self._applied, self._count = 0, len(self._notes)
        self._is_blind = self._has_acted = False
        self._is_concluded = not recorder.earlier.attempts
        self._has_old_indexes = not self._is_concluded
        self._epoch = 0  # How many checkpoints have saved anything.
        self._met: dict[Key, int] = {}  # By strand and kind of point: the epoch at the last one.
        self._counts: dict[int, dict[int, tuple[int, Counter[Key]]]] = {}  # By scope and strand: a stretch's points.
        self._in_step: dict[int, int] = {}  # By strand: whether to look for changes at its step's end.
        self._legs: dict[int, int] = {}  # By step: how often its tool has yielded.
        self._ran: set[int] = set()  # The commands that have ended since the last checkpoint.
        self._waiters: set[str] = set()  # The threads that are waiting for the others.
        self._may_be_mapped = False  # By the C code of a tool that replay skips.
        self._is_at_work = self._was_mixed = False
        self._patience = _PATIENCE
        self._cheap_from = monotonic() - _FREE_SECONDS / _SHARE  # By then the run has earned the time that they took.

    def begin(self) -> None:
        self._authorship.begin()

    # Points.

    def pass_step(self, begins: bool, leaves: bool, acts: bool) -> None:
        """A step `begins` or ends. Only one that `leaves` the process is a point."""
        strand = self._recorder.key()[notes.STRAND]
        self._has_acted |= acts
        look = (ALWAYS if acts else IF_CHEAP) * leaves if begins else self._in_step.pop(strand, NEVER)
        if not look:
            if self._commands:  # A resume has to know whether they had changed anything by this step.
                self.take((), ALWAYS)
            return
        if begins:
            # A server that a side effect has set to work in the folder may report on that in any answer.
            self._in_step[strand] = ALWAYS if self._has_acted else look
        look = ALWAYS if self._commands else look
        if begins or not errands.current.get():
            self.pass_point(look, "step")
        else:  # On replay, this thread comes here before its task's turn.
            self.take((), look)

    def end_wait(self, wait: Key | None) -> None:
        """A sleep has ended, or a wait for a command, for its output or for an errand."""
        look = IF_CHEAP if self._commands else NEVER
        if not wait:
            return self.pass_point(look, "wait")
        is_commands = wait[2:3] in (("command",), (OUTPUT,))
        return self.pass_named_point(look, wait, wait[:3] if is_commands else (self._recorder.key()[notes.STRAND],))

    def pass_point(self, look: int, kind: str, *detail: object) -> None:
        """This thread or task has come to its next point of this kind."""
        scope, stretch, strand = place = self._recorder.key()
        strands = self._counts.setdefault(scope, {})
        if strand not in strands or strands[strand][0] != stretch:
            strands[strand] = stretch, Counter()
        counts, what = strands[strand][1], (kind, *detail)
        counts[what] += 1
        self.pass_named_point(look, (*place, *what, counts[what]), (strand, kind))

    def pass_named_point(self, look: int, key: Key, series: Key) -> None:
        """As `pass_point`, for one that has a name of its own. Those of one `series` come in a fixed order."""
        recorder = self._recorder
        if (at := self._places.get(key)) is not None:
            self._apply(at + 1, is_there=True)
        elif self._is_concluded and (look or self._met.get(series, 0) < self._epoch) and not recorder.is_behind():
            with recorder.lock, recorder.quiet:
                if not self.take(key, look) and self._met.get(series, 0) < self._epoch:
                    recorder.add(notes.CHECKPOINT, key, False, (), False, (), (), ())
                    self._count += 1
                self._met[series] = self._epoch
                recorder.hand_over()

    def is_private(self, path: str) -> bool:
        """Tell whether a path is in a private place, or in one that replay has yet to get from a checkpoint."""
        return self._zones.is_own(path) or (self._applied < len(self._notes) and is_within(path, self._temporary))

    def use(self, *paths: str, changes: bool = False) -> None:
        """The script is about to look at these private paths, or it `changes` them."""
        self._restorer.before_use(paths)
        if self._applied == len(self._notes):
            self._restorer.refuse_lost(paths)
        look = NEVER
        if self._is_concluded and any(map(self._authorship.has_changed, paths)):
            look = ALWAYS if changes or self._commands or self._has_acted else IF_CHEAP
        self.pass_point(look, "use", self._recorder.short(paths[0]))

    @contextmanager
    def changing(self, *paths: str, source: str = "", counts: bool = True, is_exclusive: bool = True) -> Iterator[None]:
        """Around an operation of the script's, live or on replay. It `counts` if it changes content or names."""
        authorship, weight = self._authorship, 0
        is_repeated = not source or self._zones.is_own(source)  # A file from a shared place comes as anyone's would.
        paths = tuple(filter(self._zones.is_own, paths)) * is_repeated
        authorship.enter(paths, is_exclusive)
        if source and paths:
            authorship.carry(source, paths[0])
        try:
            yield
            weight = counts * self._weight()
        finally:
            authorship.leave(paths, weight)
            if self._restorer.waiting:
                with self._at_work() as is_free:
                    if is_free:
                        self._restorer.settle()

    def follow_writes(self, handle: Handle, file: Any, is_log: bool, is_on: Callable[[], bool]) -> None:
        """Count each of a raw file's writes as the script's. It has its buffer's lock then, and must take no other."""
        plain = file.write

        def write(data: Any, /) -> Any:
            return self.write(handle, plain, data, is_log) if is_on() else plain(data)

        vars(file)["write"] = write

    def write(self, handle: Handle, plain: Callable[[Any], Any], data: Any, is_log: bool = False) -> Any:
        """Make a write to a private file. The lines of a log may differ on replay."""
        paths, size = (handle.path,) if self._zones.is_own(handle.path) else (), 0
        self._authorship.enter(paths, is_exclusive=not handle.is_shared)
        try:
            return (size := plain(data))
        finally:
            weight = 0 if not size else self._weight() if is_log else crc32(data) + 1
            self._authorship.leave(paths, weight, size if handle.appends else None)

    def _weight(self) -> int:
        return hash((self._recorder.key()[notes.STRAND],)) % (1 << 32) + 1

    # Commands, and tools that replay skips.

    def before_command(self) -> None:
        self.catch_up()
        if self._has_old_indexes:
            self._has_old_indexes = False
            indexes.refresh({*self._authorship.paths, *self._snapshots.changed()})
        self.take((), ALWAYS)

    def after_command(self, number: int) -> None:
        """It no longer counts as running."""
        self._ran.add(number)
        self.take((), ALWAYS)

    def end_tool(self, step: int, is_skipped: bool) -> None:
        self._counts.pop(step, None)
        self._may_be_mapped |= is_skipped
        if is_skipped:  # Replay will not come to the points inside it.
            self._met.clear()
        if changed := self._authorship.end_tool(step, is_skipped):
            self._authorship.doubt([*changed, *trees.scan(changed)])

    def return_from_tool(self, step: int, has_strayed: bool, is_over: bool) -> None:
        """Pass the point at which the script gets a tool's result. Replay may skip all the points inside the tool."""
        leg = self._legs.pop(step, 0)
        if not is_over:
            self._legs[step] = leg + 1
        if (key := (step, 0, "tool", leg)) in self._places or has_strayed:
            self.pass_named_point(NEVER, key, (self._recorder.key()[notes.STRAND], "tool"))

    def saved_during(self, command: int) -> Iterator[Change]:
        """Yield the changes that earlier attempts saved while this command was running."""
        for note in *self._snapshots.notes, *self._notes:
            yield from (one for one in (self.changes_of(note) if command in note.running else ()) if one.how != LEFT)

    # The live run.

    def take(self, key: Key, look: int) -> bool:
        """Save what has changed, and return whether that took a note."""
        recorder, began = self._recorder, monotonic()
        if recorder.is_trial or not self._is_concluded or look < (IF_CHEAP if began > self._cheap_from else ALWAYS):
            self._is_blind |= bool(look and self._commands)
            return False
        with self._at_work() as is_free:
            if not is_free:
                return False
            running, self._ran = tuple(sorted({*self._commands, *self._ran})), set()
            is_alone = bool(key) and recorder.is_alone()
            try:
                changes = self._saver.describe(bool(running), not (self._commands or self._may_be_mapped))
                self._may_be_mapped = False
                stored = [tuple(change) for change in changes]
                manifest = self._chunks.commit(stored) if changes else ()
            except BaseException:  # As from a signal's handler.
                lost = self._saver.give_up()
                self._note(key, False, running, lost, [tuple(Change(LOST, recorder.short(one))) for one in lost], ())
                raise
            saved = {recorder.full(change.path) for change in changes if change.how != LEFT}
            if is_noted := bool(changes) or (is_alone and self._was_mixed):
                if self._is_blind:
                    recorder.add(notes.BLIND, self._count)
                self._note(key, is_alone, running, saved, () if manifest else stored, manifest)
            self._is_blind = False
            if look == ALWAYS:
                self._authorship.await_tick()
            else:
                self._cheap_from += (monotonic() - began) / _SHARE
        return is_noted

    def _note(
        self, key: Key, is_alone: bool, running: tuple[int, ...], saved: set[str], changes: Any, manifest: Iterable[str]
    ) -> None:
        recorder, temporary = self._recorder, self._zones.temporary
        tops = sorted({_top(path, temporary) for path in saved if is_within(path, temporary)})
        tied = ties.note(recorder, self._handles, self._zones, saved) if saved else ()
        recorder.add(notes.CHECKPOINT, key, is_alone, running, bool(saved), tops, tied, changes, *manifest)
        self._count += 1
        self._was_mixed = not is_alone and (self._was_mixed or bool(saved or running))
        self._authorship.unsettled.clear() if is_alone else self._authorship.unsettled.update(saved)
        if saved:
            self._epoch += 1
            recorder.flush()

    # Replay.

    @property
    def is_behind(self) -> bool:
        return not self._is_concluded

    def pass_snapshots(self, count: int) -> None:
        """An earlier release had taken so many snapshots by this command's end."""
        with self._at_work():
            self._snapshots.apply(count, is_awaited=True)

    def apply_all(self) -> None:
        if self._snapshots.notes:
            with self._at_work():
                self._snapshots.apply(len(self._snapshots.notes), is_awaited=False)
        self._apply(len(self._notes), is_there=False)

    def catch_up(self) -> None:
        """Call before anything new leaves the process. Parks unless the private places are as the run had them."""
        if self._is_concluded:
            return
        self.apply_all()
        if self._restorer.waiting and not self._recorder.is_alone():
            self._await_threads(_LAST_GLANCES, self._is_settled)
        with self._at_work():
            if not self._is_concluded:
                self._snapshots.conclude(self.native_reads.has_had_any)
                self._restorer.conclude()
                self._is_concluded = True

    def changes_of(self, note: Note) -> list[Change]:
        full = self._recorder.full
        changes = (Change(*fields) for fields in self._manifests.get(note.manifest, note.changes))
        return [
            one._replace(path=full(one.path), names=tuple(map(full, one.names)), origin=one.origin and full(one.origin))
            for one in changes
        ]

    @cached_property
    def _manifests(self) -> dict[tuple[str, ...], Any]:
        """Reading them also tells where each chunk is."""
        keys = [note.manifest for note in (*self._snapshots.notes, *self._notes) if note.manifest]
        try:
            with self._at_work():
                return {manifest: self._chunks.read_manifest(manifest) for manifest in keys}
        except Unavailable as error:
            self._recorder.refuse(f"go on without what commands left in its folder, since {error}")
            return {}

    def _apply(self, count: int, is_there: bool) -> None:
        """Put the first `count` in place. The script `is_there` if it has come to the point of the last."""
        recorder = self._recorder
        if count <= self._applied:
            return
        if not recorder.is_alone() and any(note.has_saved for note in self._notes[self._applied : count]):
            self._await_threads(_IDLE_GLANCES, lambda: count <= self._applied)
        with self._at_work() as is_free:
            if not is_free or count <= self._applied:
                return
            first, due, self._applied = self._applied, self._notes[self._applied : count], count
            is_exact = is_there and due[-1].is_alone and recorder.is_alone()
            had_commands, restorer = any(note.running for note in due), self._restorer
            changes = list(map(self.changes_of, due))
            restorer.look(chain.from_iterable(changes), had_commands or any(note.has_saved for note in due))
            for at, (note, its_changes) in enumerate(zip(due, changes, strict=True), first):
                if at in self._blind:
                    restorer.check_reads(its_changes, self.native_reads)
                self._epoch += note.has_saved
                for top in note.temporary:
                    self._zones.adopt(top)
                self._saver.inexact.update(one.path for one in its_changes if one.how == DATABASE)
                restorer.hold_to(its_changes, bool(note.running), is_exact)
                if note.ties:
                    ties.follow(recorder, self._handles, note.ties, is_exact, restorer.waiting)
            if had_commands:
                restorer.drop_extra(is_exact)
                self.native_reads.forget()

    def _is_settled(self) -> bool:
        with self._at_work():
            self._restorer.settle()
        return not self._restorer.waiting

    def _await_threads(self, glances: int, is_over: Callable[[], bool]) -> None:
        """Let the other threads finish what they are doing. C code's work on files has no place in any order."""
        recorder, idle, deadline = self._recorder, 0, monotonic() + self._patience
        with recorder.unlocked(), recorder.quiet:
            self._waiters.add(ours := str(get_native_id()))
            try:
                while idle < glances and not is_over():
                    if monotonic() > deadline + glances * _GLANCE:
                        self._patience /= 4
                        return
                    recorder.steps.order.baton.keep()
                    pause(_GLANCE)
                    others = set(posix.listdir("/proc/self/task")) - self._waiters
                    is_busy = any(proc.status(f"self/task/{one}")[:1] in ([b"R"], [b"D"], [b"t"]) for one in others)
                    idle = 0 if is_busy else idle + 1
            finally:
                self._waiters.discard(ours)

    @contextmanager
    def _at_work(self) -> Iterator[bool]:
        """Keep this work off the script's timers. Gives False if a destructor or handler has interrupted such work."""
        recorder = self._recorder
        with recorder.lock, recorder.quiet:
            if self._is_at_work:
                yield False
                return
            self._is_at_work, is_main = True, get_ident() == recorder.steps.main_thread
            try:
                with transfers.under_way(), timer_stopped() if is_main else nullcontext():
                    yield True
            finally:
                self._is_at_work = False


def _top(path: str, tops: set[str]) -> str:
    while path not in tops:
        path = path.rpartition("/")[0]
    return path
