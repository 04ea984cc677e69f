"""Marks for tools that are neither functions nor HTTP routes: `command PATTERN`, `mcp NAME` and `grpc METHOD`.

They travel among a run's route marks. A call that one of them covers is an *errand*: see `shadow.errands`.
"""

from __future__ import annotations

from lookahead.core.errors import UsageError
from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

COMMAND, MCP, GRPC = "command", "mcp", "grpc"
REHEARSE = "rehearse"
"""With this word at its end, a command's mark is of this kind. To the script, the command stays a side effect."""
_EXAMPLES = {COMMAND: "command pdftotext *", MCP: "mcp search_*", GRPC: "grpc /shop.Catalog/Get*"}
_OPTIONS = "quota=", "reads="
_SHELL_SYNTAX = ";&|<>()$`\n"


class ToolMark(NamedTuple):
    kind: str
    glob: str
    quota: str | None = None
    reads: tuple[str, ...] | None = None  # None if the mark does not say.

    @property
    def name(self) -> str:
        return f"{self.kind} {self.glob}"


class ToolMarks:
    """A run's marks of these kinds. The first that matches a call decides."""

    def __init__(self, texts: Iterable[str]) -> None:
        self._marks = [_parse(text) for text in texts if is_one(text)]

    def __bool__(self) -> bool:
        return bool(self._marks)

    def has(self, *kinds: str) -> bool:
        return any(mark.kind in kinds for mark in self._marks)

    def find(self, kind: str, *names: str, is_for_shell: bool = False) -> ToolMark | None:
        """Return the mark for a call with any of these names.

        In a line for a shell, `*` stands for no operator or expansion, so `cat *` does not cover `cat a; deploy`.
        """
        for mark in (mark for mark in self._marks if mark.kind == kind):
            for name in names:
                if fits(name, mark.glob) and not (is_for_shell and _syntax_in(name) != _syntax_in(mark.glob)):
                    return mark
        return None


def is_one(text: str) -> bool:
    """Tell whether a mark is for a tool, and not for a route."""
    return "".join(text.split()[:1]) in _EXAMPLES


def fits(text: str, glob: str) -> bool:
    """Match a mark's pattern. Only `*` is special, since URLs have `?` and `[` in them."""
    if "*" not in glob:
        return text == glob
    first, *middle, last = glob.split("*")
    at = len(first)
    for piece in middle:
        if (at := text.find(piece, at)) < 0:
            return False
        at += len(piece)
    return text.startswith(first) and text.endswith(last, at)


def _syntax_in(line: str) -> list[str]:
    return [sign for sign in line if sign in _SHELL_SYNTAX]


def _parse(text: str) -> ToolMark:
    kind, *words = text.split()
    if words[1:] and words[-1] == REHEARSE and kind == COMMAND and not words[-2].startswith(_OPTIONS):
        return ToolMark(REHEARSE, " ".join(words[:-1]))
    quota: str | None = None
    reads: tuple[str, ...] | None = None
    while words and words[-1].startswith(_OPTIONS):
        name, _, value = words.pop().partition("=")
        if name == "reads":
            reads = (*filter(None, value.split(",")), *(reads or ()))
        elif not (quota := value):
            raise UsageError(f"the mark {text!r} has quota= with no name")
    if words[-1:] in (["telemetry"], ["idempotent"], ["peek"]):
        raise UsageError(f"the mark {text!r}: {words[-1]} is for HTTP routes. Mark a {kind} with --prefetch alone")
    if words[-1:] == [REHEARSE]:
        raise UsageError(f"the mark {text!r}: {REHEARSE} follows a command's pattern alone, as in 'command * rehearse'")
    if not words or (words[1:] and kind != COMMAND):
        raise UsageError(
            f"the mark {text!r} must be a pattern, as in {_EXAMPLES[kind]!r}, and then only quota=NAME or reads=NAME"
        )
    return ToolMark(kind, " ".join(words), quota, reads)
