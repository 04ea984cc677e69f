"""A run's timeline as an SVG picture: a row for each call, in the order in which the script reached them."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING
from xml.etree.ElementTree import Element, SubElement, tostring

from lookahead.report.summary import blocked, kind_of, length, printable, used

if TYPE_CHECKING:
    from lookahead.store.record import Span

_KINDS = {
    "needed": ("#0072b2", "sent when needed"),
    "early": ("#009e73", "sent early, and used"),
    "wasted": ("#e69f00", "sent early, and wasted"),
    "effect": ("#a3539b", "side effect"),
}
_INK, _FAINT, _GRID = "#1f2328", "#656d76", "#e4e7eb"
_WIDTH, _LEFT, _RIGHT, _TOP, _BOTTOM = 900, 150, 24, 122, 40
_TALLEST_ROW, _PLOT_HEIGHT, _LABELLED_ROW = 15.0, 600, 11


def _add(parent: Element, tag: str, text: str = "", **attributes: object) -> Element:
    element = SubElement(parent, tag)
    for name, value in attributes.items():
        element.set(name.replace("_", "-"), f"{value:.2f}" if isinstance(value, float) else str(value))
    element.text = printable(text) or None
    return element


def _tick(seconds: float) -> float:
    """A round step that gives five to ten marks."""
    power = 10.0 ** math.floor(math.log10(seconds / 10))
    return next(power * factor for factor in (1, 2, 5, 10, 20) if seconds / (power * factor) <= 10)


def svg(spans: Sequence[Span], began: float, title: str, subtitle: str) -> str:
    rows = sorted(spans, key=lambda span: span.needed if used(span) and span.needed else span.ended)
    began = min([began, *(span.started for span in rows)])
    seconds = max([0.01, *(max(span.ended, span.needed or 0.0) - began for span in rows)])
    row = min(_TALLEST_ROW, _PLOT_HEIGHT / max(1, len(rows)))
    bottom = _TOP + row * len(rows) + 4
    height = math.ceil(bottom + _BOTTOM)

    def x(moment: float) -> float:
        return _LEFT + (moment - began) / seconds * (_WIDTH - _LEFT - _RIGHT)

    def bar(start: float, end: float, y: float, thickness: float, fill: str) -> Element:
        return _add(root, "rect", x=x(start), y=y, width=max(1.0, x(end) - x(start)), height=thickness, fill=fill)

    root = Element("svg", {"xmlns": "http://www.w3.org/2000/svg", "viewBox": f"0 0 {_WIDTH} {height}", "role": "img"})
    root.attrib |= {"width": str(_WIDTH), "font-family": "system-ui, sans-serif", "font-size": "12", "fill": _INK}
    _add(root, "title", f"{title}: {subtitle}")
    _add(root, "rect", width=_WIDTH, height=height, fill="#ffffff")
    _add(root, "text", title, x=16, y=26, font_size=16, font_weight=600)
    _add(root, "text", subtitle, x=16, y=46, fill=_FAINT)
    _legend(root, Counter(map(kind_of, rows)))

    step = _tick(seconds)
    for mark in range(int(seconds / step) + 1):
        at = x(began + mark * step)
        _add(root, "line", x1=at, x2=at, y1=_TOP - 30, y2=bottom, stroke=_GRID)
        _add(root, "text", f"{mark * step:g} s", x=at, y=bottom + 18, text_anchor="middle", fill=_FAINT)

    label = {"x": _LEFT - 10, "text_anchor": "end", "fill": _FAINT, "font_size": 11}
    _add(root, "text", "the script waits", y=_TOP - 15, **label)
    if row < _LABELLED_ROW:
        _add(root, "text", "calls, in its order", y=_TOP + 10, **label)
    for index, span in enumerate(rows):
        y, colour = _TOP + index * row, _KINDS[kind_of(span)][0]
        if waited := blocked(span):
            bar(span.ended - waited, span.ended, _TOP - 24.0, 10.0, _FAINT)
        if used(span) and span.needed:
            middle = y + row * 0.4
            if span.needed > span.ended:
                _add(root, "line", x1=x(span.ended), x2=x(span.needed), y1=middle, y2=middle, stroke=_GRID)
        drawn = bar(span.started, span.ended, y, row * 0.8, colour)
        _add(drawn, "title", f"{span.tool} at {span.line}: {span.fate}, {length(span):.2f} s")
        if used(span) and span.needed:
            _add(root, "circle", cx=x(span.needed), cy=middle, r=max(1.0, row / 6))
        if row >= _LABELLED_ROW:
            _add(root, "text", span.line[-22:], y=y + row * 0.7, **label)
    return tostring(root, "unicode") + "\n"


def _legend(root: Element, counts: Counter[str]) -> None:
    left = 16.0
    for kind, (colour, words) in _KINDS.items():
        text = f"{words} ({counts[kind]})"
        _add(root, "rect", x=left, y=61, width=12, height=12, fill=colour)
        _add(root, "text", text, x=left + 18, y=71)
        left += 36 + 6.4 * len(text)
    _add(root, "circle", cx=left + 6, cy=67, r=2.5)
    _add(root, "text", "script reaches it", x=left + 16, y=71)
