"""Each call of a run with its answer, as text, read from the run's record.

A record may hold pickles. They are never loaded, since that could run a script's code on a gateway.
"""

from __future__ import annotations

import pickletools
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

import msgpack

from lookahead.core.messages import Part
from lookahead.dialects import is_model_route
from lookahead.dialects.reader import Reader
from lookahead.dialects.text import answer_in, body_of
from lookahead.record import trail
from lookahead.record.values import RAISED
from lookahead.store.record import Span

_MOST_OPERATIONS = 4000  # Of a pickle.
_MODEL = re.compile(rb'"model(?:Version)?"\s*:\s*"([^"\\]{1,200})"')
_PICKLED_VALUES = re.compile(r".*UNICODE.*|BININT.?|LONG[14]|BINFLOAT|(SHORT_)?BINBYTES8?")
_PICKLED_CONSTANTS = {"NONE": None, "NEWTRUE": True, "NEWFALSE": False}


class Answer(NamedTuple):
    number: int
    inside: int | None  # The number of the tool call that made it.
    line: str
    call: str  # A tool with the beginnings of its arguments, or a request's method and address.
    status: str  # Such as "HTTP 200" or "raised".
    answer: str  # A model's words, any other response's body, or a tool's value.
    body: str = ""  # The whole response, if `answer` is only a part of it.


class Calls:
    """The calls in a trail, in the order in which the script made them."""

    def __init__(self, entries: Sequence[bytes]) -> None:
        steps: dict[int, trail.Step] = {}
        self._ends: dict[int, trail.End] = {}
        self._fetched: dict[str, list[Part]] = {}  # The results of the reads that a local script sent by itself.
        for data in entries:
            if trail.kind_of(data) not in (trail.Step, trail.End, trail.Withdrawn, trail.Fetched):
                continue
            entry = trail.decode(data)
            if type(entry) is trail.Step:
                steps[entry.number] = entry
            elif type(entry) is trail.End:
                self._ends[entry.step] = entry
            elif type(entry) is trail.Withdrawn:
                steps.pop(entry.step, None)
            else:
                self._fetched[entry.key] = [entry.part()]
        self.steps = list(steps.values())

    def answer(self, step: trail.Step, saved: Mapping[str, Sequence[Part]]) -> Answer:
        """`saved` has the parts of results, by key."""
        facts = step.number, step.parent or None, step.line, step.shown
        if step.kind == trail.HTTP:
            parts = saved.get(step.key) or self._fetched.get(step.key)
            return Answer(*facts, *_response(step, parts)) if parts else Answer(*facts, "no answer is saved", "")
        if (end := self._ends.get(step.number)) is None:
            return Answer(*facts, "no end is saved", "")
        legs = [trail.Leg(*leg) for leg in end.legs]
        status = "raised" if legs and legs[-1].how == RAISED else "ended"
        return Answer(*facts, status, "\n".join(_value(leg.outcome) for leg in legs))

    def with_usage(self, spans: Sequence[Span]) -> list[Span]:
        """Add the usage of the model calls that a local script sent by itself, which no gateway has read."""
        steps = {step.key: step for step in self.steps if step.key in self._fetched}
        asked_for = {(span.line, span.model) for span in spans if span.model}
        counted = []
        for span in spans:
            step, parts = steps.get(span.key), self._fetched.get(span.key, [])
            if step and not span.tokens and _is_a_models(step, body := body_of(parts)):
                reader = Reader(True, _url(step))
                reader.read(parts[0])
                stated = found[1].decode(errors="replace") if (found := _MODEL.search(body)) else ""
                # An answer may add a date to the name that was asked for, which the line's other calls tell.
                names = [name for line, name in asked_for if line == span.line and _is_named(stated, name)]
                span = span._replace(tokens=reader.tokens, usage=reader.usage, model=max(names, default=stated))
            counted.append(span)
        return counted


def _is_named(stated: str, name: str) -> bool:
    return re.fullmatch(re.escape(name) + r"(-\d{4}-?\d\d-?\d\d)?", stated) is not None


def _is_a_models(step: trail.Step, body: bytes) -> bool:
    """Tell whether a response is a model's. The step's address may be shortened, or stand for a variable's value."""
    return is_model_route(_url(step)) or (b'"usage' in body and b'"model' in body)


def _url(step: trail.Step) -> str:
    return step.shown.partition(" ")[2].rpartition(" (")[0]


def _response(step: trail.Step, parts: Sequence[Part]) -> tuple[str, str, str]:
    head, last, body = parts[0].head, parts[-1], body_of(parts)
    status = [head and f"HTTP {head.status}", last.failure and last.failure.message, "so far" * (not last.last)]
    text = f"({len(body):,} bytes that are not text)" if b"\0" in body else body.decode(errors="replace")
    words = answer_in(body) if _is_a_models(step, body) else ""
    return ", ".join(word for word in status if isinstance(word, str) and word), words or text, text if words else ""


class _Shown(str):
    """Text that stands for a value, and so gets no quotes inside a list."""

    def __repr__(self) -> str:
        return str(self)


def _value(data: bytes) -> str:
    try:
        value = _unpack(data)
        return str(value) if isinstance(value, str) else repr(value)
    except (ValueError, TypeError, RecursionError):
        return "(a value that cannot be shown)"


def _unpack(data: bytes) -> object:
    return msgpack.unpackb(data, ext_hook=_tagged, strict_map_key=False, unicode_errors="replace")


def _tagged(tag: int, data: bytes) -> object:
    """Show a pickle by the names and plain values in it. Anything else with a tag is MessagePack again."""
    if not data.startswith(b"\x80") or len(data) == 1:
        return _Shown(repr(_unpack(data)))
    items = []
    with suppress(ValueError):
        for operation, value, _ in islice(pickletools.genops(data), _MOST_OPERATIONS):
            if operation.name in _PICKLED_CONSTANTS or _PICKLED_VALUES.fullmatch(operation.name):
                items.append(repr(_PICKLED_CONSTANTS.get(operation.name, value)))
            if operation.name == "STOP":
                return _Shown(f"<an object with {', '.join(items) or 'nothing'}>")
    return _Shown(f"<an object that begins with {', '.join(items)}>")
