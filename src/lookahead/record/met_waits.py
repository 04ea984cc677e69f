"""Takes out of a trail the timed waits that a stop had met, as when a clean-up cancels a timer."""

from __future__ import annotations

from lookahead.record import facts, trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any


def without_those_of_stops(entries: list[Any]) -> list[Any]:
    """The thread's later waits of that kind go too, lest one take its place. So do its turns, up to its next step."""
    notes = (one for one in entries if type(one) is trail.Input and one.kind.startswith(facts.BROKEN_OFF))
    is_void = {note.kind: note.value for note in notes}
    if not any(is_void.values()):
        return entries
    kept = []
    series: set[tuple[Any, ...]] = set()
    scopes: dict[int, int] = {}  # By strand: the one in which it waited.
    for entry in entries:
        if type(entry) is trail.Attempt:
            series, scopes = set(), {}
        elif type(entry) is trail.Step:
            inside = [strand for strand, scope in scopes.items() if scope and scope == entry.parent]
            for strand in inside if entry.ordered else [entry.strand]:
                scopes.pop(strand, None)
        elif facts.MET_AT_STOP.is_in(entry):
            subject, strand, *place = entry.value
            if is_void.get(facts.BROKEN_OFF.of(subject)):
                series.add(tuple(place))
                scopes[strand] = place[0]
        elif type(entry) is trail.Input and (entry.step, entry.stretch, entry.kind) in series:
            continue
        if not (type(entry) is trail.Woke and entry.strand in scopes):
            kept.append(entry)
    return kept
