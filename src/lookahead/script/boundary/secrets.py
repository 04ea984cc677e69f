"""Parks a resume if a variable that steps are compared by name for has another value, and may hold data."""

from __future__ import annotations

from lookahead.core.identity import digest
from lookahead.process import origin
from lookahead.record import facts, private

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.replay.steps import Steps


class Secrets:
    def __init__(self, steps: Steps, salt: bytes, given: tuple[str, ...]) -> None:
        """Of the variables that a cluster run was `given`, only its team's keys can change."""
        self._steps, self._salt, self._given = steps, salt, given
        self._earlier = {(name, check) for name, check in steps.facts.all(facts.USED_SECRET)}
        self._used: set[str] = set()
        private.as_data.update(steps.facts.all(facts.RETRY_CHANGED))
        private.note(given)
        private.on_use = self._note_use

    def check_used(self) -> None:
        """Call before the script starts."""
        for value, name in private.known():
            now = _check(value)
            has_changed = any(name == used and then != now for used, then in self._earlier)
            if has_changed and not private.has_form_of_key(value):
                reason = (
                    f"{name} now has another value than the run had used. If it is a credential that has been "
                    "replaced, settle this as not done. If it is data, restore it and resume."
                )
                self._steps.park_unless_allowed(reason, "", f"{facts.SECRET.of(name)}.{now}")

    def note_new(self) -> None:
        """A secret variable that the script has made itself has to be the same on replay."""
        steps = self._steps
        for value, name in private.note(self._given).items():
            self._used.add(name)
            check, kind = _check(self._salt + value), facts.SECRET.of(name)
            saved = steps.facts.all(kind)
            if not saved:
                steps.facts.note(kind, check)
            elif saved[0] != check and kind not in steps.settled:
                reason = f"the script now gives {name} another value. If that is harmless, settle it as not done."
                steps.park(reason, origin.line(), str(kind))

    def are_tools_by_name(self) -> bool:
        from lookahead.script.boundary import rotation

        return rotation.is_by_name(self._steps, is_tool=True)

    def _note_use(self, name: str, value: bytes) -> None:
        if name in self._used or name in self._given or private.is_declared(name) or self._steps.detached:
            return
        self._steps.facts.note(facts.USED_SECRET, (name, _check(value)))
        self._used.add(name)


def _check(value: bytes) -> str:
    return digest(value)[:6]
