"""What an errand is, and how a command becomes one. The real thread and the shadow both go by this."""

from __future__ import annotations

import io
import marshal
import os
import sys
from typing import Any, NamedTuple

from lookahead.core.identity import OUTSIDE, digest
from lookahead.core.tool_marks import COMMAND, ToolMark, ToolMarks

PREFIX = b"errand"
"""The start of a packed errand, which tells it from the packed call of a function."""
QUICK = "quick "
"""Before a mark's name: the script says so to its shadow, with a value, while its own such calls are quick."""
PIPE, STDOUT, DEVNULL = -1, -2, -3  # As in `subprocess`.
LARGEST = 16 << 20
"""The bytes of an outcome that may pass between the script and its shadow."""
_TEXT = "text", "universal_newlines", "encoding", "errors"
_OPTIONS = {*"args shell executable cwd env input stdin stdout stderr capture_output check timeout".split(), *_TEXT}


class Errand(NamedTuple):
    mark: ToolMark
    order: Any  # All that its desk needs to make the call, in values that `marshal` takes.
    named_reads: tuple[str, ...]

    @property
    def asked(self) -> str:
        return digest(self.mark.kind.encode(), marshal.dumps(self.order, 0))

    @property
    def reads(self) -> tuple[str, ...]:
        """It is a lookup, with no URL."""
        return *self.named_reads, OUTSIDE

    def pack(self) -> bytes:
        return PREFIX + marshal.dumps((self.mark.kind, self.order))


class Run(NamedTuple):
    """A call of `subprocess.run`."""

    words: list[str]
    shell: bool
    executable: str | None
    cwd: str
    env: dict[str, str]
    input: bytes | None
    streams: tuple[int | None, int | None, int | None]  # None for one that the command inherits.
    text: tuple[str, str] | None  # The encoding of its output, and what to do about errors in that.
    timeout: float | None

    @property
    def name(self) -> str:
        """Under this, the script tells its shadow what a command has given that may have been rehearsed."""
        return "command " + digest(marshal.dumps((self.words, self.cwd), 0))[:12]

    def mark_in(self, marks: ToolMarks, kind: str = COMMAND) -> ToolMark | None:
        """A pattern may name the program as it is given, by its last part, or as `python` if that is this one."""
        if self.shell:
            line = self.words[0].strip()
            return None if self.words[1:] else marks.find(kind, line, is_for_shell=kind == COMMAND)
        program, *rest = self.words
        names = program, os.path.basename(program), *["python"] * (program == sys.executable)
        return None if self.executable else marks.find(kind, *(" ".join([name, *rest]) for name in names))


class Ran(NamedTuple):
    """The outcome of a `Run`."""

    code: int
    stdout: Any
    stderr: Any
    printed: tuple[bytes, bytes] = b"", b""  # To the streams that it would have inherited.
    looks: dict[bytes, Any] | None = None  # See `looks`. None if the script has run it itself.
    asked_locally: int = 0  # If it has connected to a server on this machine: when it began, in nanoseconds.

    def pack(self) -> bytes:
        return marshal.dumps(tuple(self))

    @classmethod
    def unpack(cls, data: bytes) -> Ran:
        return cls(*marshal.loads(data))


def describe_run(given: Any, options: dict[str, Any]) -> Run | None:
    """Return None for a call that another process cannot make alike, or that `subprocess` is about to refuse."""
    streams = [options.get(name) for name in ("stdin", "stdout", "stderr")]
    if not _OPTIONS.issuperset(options) or not all(
        one is None or (type(one) is int and -4 < one < 0) for one in streams
    ):
        return None
    data, timeout, text = options.get("input"), options.get("timeout"), None
    if (data is not None and streams[0]) or (options.get("capture_output") and any(streams[1:])):
        return None
    if STDOUT in streams[:2] or len({bool(options[name]) for name in _TEXT[:2] if name in options}) > 1:
        return None
    if options.get("capture_output"):
        streams[1:] = PIPE, PIPE
    try:
        if any(map(options.get, _TEXT)):
            reader = io.TextIOWrapper(io.BytesIO(), options.get("encoding"), options.get("errors"))
            text = reader.encoding, reader.errors or "strict"
        if data is not None:
            data, streams[0] = str.encode(data, *text) if text else bytes(memoryview(data)), PIPE
        words = [*map(os.fsdecode, given if isinstance(given, list | tuple) else [given])]
        variables = (os.environ if (env := options.get("env")) is None else env).items()
        env = dict(sorted((os.fsdecode(name), os.fsdecode(value)) for name, value in variables))
        cwd = os.path.join(os.getcwd(), os.fsdecode(options.get("cwd") or ""))
        executable = options.get("executable") and os.fsdecode(options["executable"])
        timeout = None if timeout is None else timeout + 0.0
    except (OSError, LookupError, TypeError, ValueError, AttributeError):
        return None
    if not words or (options.get("shell") and isinstance(given, os.PathLike)):
        return None
    return Run(words, bool(options.get("shell")), executable, cwd, env, data, (*streams,), text, timeout)  # type: ignore[arg-type]


def for_command(marks: ToolMarks, given: Any, options: dict[str, Any], is_call: bool) -> Errand | None:
    """Return the errand for this call of `subprocess.run`, or of `subprocess.call`, if a mark covers it."""
    if is_call and (options.keys() & {"input", "capture_output", "check"} or PIPE in options.values()):
        return None
    if (run := describe_run(given, options)) and (mark := run.mark_in(marks)):
        return Errand(mark, tuple(run), mark.reads or ())
    return None
