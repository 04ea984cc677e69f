"""The variables that a command is known to depend on. Replay leaves it out only if they are what they were."""

from __future__ import annotations

import os
import re

from lookahead.core.identity import digest
from lookahead.script import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping
    from typing import Any

    from lookahead.script.interfaces import Runtime

_KEY, _LONGEST = "variables", 4096
_NAMED = re.compile(r"\$\{?(\w+)")


def expanded(line: str, environment: Mapping[Any, Any]) -> str:
    """With the values of the variables that it names."""
    return re.sub(r"\$\{(\w+)\}|\$(\w+)", lambda found: str(environment.get(found[1] or found[2], ""))[:_LONGEST], line)


class Variables:
    def __init__(self, runtime: Runtime, seed: bytes) -> None:
        self._runtime, self._seed, self._at_start = runtime, seed, dict(os.environ)

    def changed(self, line: str, given: Mapping[Any, Any] | None) -> list[str]:
        """Call before a command. They are among those that its `line` names, or that the script has set."""
        runtime, named = self._runtime, set(_NAMED.findall(line)) - {"PWD"}
        environment = {str(name): str(value) for name, value in (os.environ if given is None else given).items()}
        now = {
            name: digest(self._seed + runtime.describer.crossing(value, "")[0].encode())[:8]
            for name, value in environment.items()
            if (name in named or value != self._at_start.get(name)) and value != str(os.getpid())
        }
        then = runtime.recorded(_KEY, lambda: now) if now else {}
        return sorted(name for name in now if then.get(name, now[name]) != now[name])

    def leave_out(self, line: str, changed: list[str]) -> None:
        runtime = self._runtime
        if changed and _KEY not in runtime.settled:
            reason = (
                f"`{line[:100]}` had another value of {', '.join(changed)} than replay gives it. Restore that and "
                "resume. If the difference is harmless, settle this as not done."
            )
            runtime.ends.park(reason, origin.line(), _KEY)
