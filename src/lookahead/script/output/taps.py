"""Hooks by which `sums` hears what the script writes to its files.

A hook on a file object would either keep it open or let it close too soon, so each `write` is replaced in its class,
and only when that is needed. The blocks that leave a buffer are heard of on its raw file, which the script never holds.
"""

from __future__ import annotations

from _io import BufferedRandom, BufferedWriter, FileIO, TextIOWrapper
from _weakref import ref
from functools import partial

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.files import leases, room
from lookahead.script.patches import replace, set_method
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.boundary.refusals import Refusals
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.tracker import Files
    from lookahead.script.output.sums import Layer, Sums, Target
    from lookahead.script.replay.steps import Steps

_PLAIN: dict[type, Any] = {
    kind: vars(kind)["write"] for kind in (TextIOWrapper, BufferedWriter, BufferedRandom, FileIO)
}


class Taps:
    def __init__(self, steps: Steps, files: Files, sums: Sums, refusals: Refusals) -> None:
        self._steps, self._files, self._sums, self._refusals = steps, files, sums, refusals
        sums.hear_files = self.hear_writes
        sums.layers.append(self._layers)
        self._targets: dict[int, Target] = {}  # By the number of their handle.
        self._opened: dict[int, tuple[Target, object]] = {}  # By the id of what `open` gave, with a reference to that.
        self._hooked: set[type] = set()

    def install(self) -> None:
        when_imported("csv", self._follow_csv)

    def open(self, handle: Handle) -> None:
        """The script has opened a file for writing."""
        if handle.path:
            self._targets[handle.number] = self._sums.open(handle)

    def follow(self, handle: Handle, file: Any, raw: Any) -> None:
        """The script has made a file object, with this raw file inside if it has a buffer."""
        if target := self._targets.get(handle.number):
            files, identity = self._opened, id(file)
            files[identity] = target, ref(file, partial(files.pop, identity))
            if raw is None:
                self._hook(FileIO)
            elif raw.closefd:  # Closing it takes the hook away.
                raw.write = partial(self._write_block, raw.write, target)
            if self._sums.is_mixed:
                self._hook(type(file))

    def close(self, handle: Handle) -> None:
        if target := self._targets.pop(handle.number, None):
            self._sums.close(target)

    def before_unbuffered(self, handle: Handle, data: Any) -> None:
        """The script is about to write this straight to a file's descriptor."""
        if target := self._targets.get(handle.number):
            self._add(target, data, is_block=True)

    def hear_writes(self) -> None:
        """Pass on each write from now on."""
        for _, reference in list(self._opened.values()):
            self._hook(type(reference()))  # type: ignore[operator]

    def _layers(self) -> list[Layer]:
        layers: list[Layer] = []
        for target, reference in list(self._opened.values()):
            file = reference()  # type: ignore[operator]
            inner = [buffer_of(file)] if type(file) is TextIOWrapper else []
            layers += [(target, one, _write_by_class) for one in (*inner, file) if one is not None]
        return layers

    def unhook(self) -> None:
        self._opened.clear()
        self._targets.clear()
        while self._hooked:
            set_method(kind := self._hooked.pop(), "write", _PLAIN[kind])

    def _follow_csv(self, csv: Any) -> None:
        """A writer keeps its file's `write`, so that has to be ours before any thread can come to use it."""
        plain = csv.writer

        def writer(*args: Any, **kwargs: Any) -> Any:
            try:
                if args and id(args[0]) in self._opened:
                    self._hook(type(args[0]))
                return plain(*args, **kwargs)
            except BaseException as error:
                hide_runtime_frames(error)
                raise

        self._steps.strands.keep_originals(csv, "writer")
        replace(csv, "writer", writer)

    def _hook(self, kind: type) -> None:
        if kind in self._hooked or kind not in _PLAIN or self._steps.detached:
            return
        plain, files, add, is_block = _PLAIN[kind], self._opened, self._add, kind is FileIO

        def write(file: Any, /, *data: Any) -> Any:
            try:
                if (known := files.get(id(file))) and len(data) == 1:
                    add(known[0], data[0], is_block, kind is TextIOWrapper)
                    if is_block and known[0].handle:
                        return self._write_unbuffered(known[0].handle, file, data[0])
                return plain(file, *data)
            except BaseException as error:
                hide_runtime_frames(error)
                raise

        write.__qualname__, write.__doc__ = plain.__qualname__, plain.__doc__
        with self._steps.quiet:
            set_method(kind, "write", write)
        self._hooked.add(kind)  # Only now, or another thread would go on and write unheard.

    def _write_unbuffered(self, handle: Handle, file: FileIO, data: Any) -> Any:
        """Make the checks that a buffered file has on its raw one."""
        files = self._files
        if files.stand_ins.is_recording():
            leases.before_write(files.recorder, handle)
        try:
            if (checkpoints := files.operations.checkpoints) and handle.is_rebuilt and files.stand_ins.is_on:
                return checkpoints.write(handle, partial(_PLAIN[FileIO], file), data)
            return files.stand_ins.uses.change(handle, file.fileno(), _PLAIN[FileIO], file, data)
        except OSError as error:
            if files.stand_ins.is_on:
                room.after_failure(files.recorder, handle, error)
            raise

    def _add(self, target: Target, data: Any, is_block: bool, is_text: bool = False) -> None:
        sums = self._sums
        if is_block and self._refusals.open:
            self._refusals.before_change()
        if (is_block or sums.is_mixed) and not self._steps.detached and (data := as_bytes(data, is_text)):
            if sums.is_mixed:
                sums.add(target, data)
            if is_block:
                sums.add_block(target, data)

    def _write_block(self, plain: Callable[[Any], Any], target: Target, data: Any, /) -> Any:
        if self._refusals.open:
            self._refusals.before_change()
        if not self._steps.detached:
            self._sums.add_block(target, data)
        return plain(data)


def _write_by_class(plain: Any, /, *data: Any) -> Any:
    try:
        return type(plain.__self__).write(plain.__self__, *data)
    except BaseException as error:
        hide_runtime_frames(error)
        raise


def buffer_of(stream: Any) -> Any:
    try:
        return getattr(stream, "buffer", None)
    except ValueError:  # It has been detached.
        return None


def as_bytes(data: Any, is_text: bool) -> bytes:
    """What a write counts as. One that is going to fail for its type counts as nothing."""
    if is_text:
        return str.encode(data, errors="surrogatepass") if isinstance(data, str) else b""
    try:
        return data if type(data) is bytes else memoryview(data).tobytes()
    except TypeError:
        return b""
