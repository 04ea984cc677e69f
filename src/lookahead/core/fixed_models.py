"""The setting `fixed_models`: hosts whose models no command, webhook or database of a script changes.

Each host travels among a run's route marks, as `fixed HOST`.
"""

from __future__ import annotations

from lookahead.core.errors import UsageError

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterable

_WORD = "fixed "


def marks(hosts: Iterable[object]) -> tuple[str, ...]:
    """Check the hosts, and return their marks."""
    return tuple(_WORD + _checked(host) for host in hosts)


def split(routes: Iterable[str]) -> tuple[set[str], tuple[str, ...]]:
    """Return the hosts among these marks, and the other marks."""
    routes = tuple(routes)
    hosts = {_checked(route.removeprefix(_WORD).strip()) for route in routes if route.startswith(_WORD)}
    return hosts, tuple(route for route in routes if not route.startswith(_WORD))


def covers(hosts: Collection[str], host: str) -> bool:
    """Tell whether a URL's host and port are among these. One that has no port stands for all its ports."""
    return bool(hosts) and ((host := host.lower()) in hosts or host.rpartition(":")[0] in hosts)


def line_for(hosts: Iterable[str]) -> str:
    return "fixed_models = [" + ", ".join(f'"{host}"' for host in sorted(hosts)) + "]"


def _checked(host: object) -> str:
    import re

    if not (isinstance(host, str) and re.fullmatch(r"(\w[\w.-]*|\[[0-9a-fA-F:.]+\])(:\d{1,5})?", host, re.ASCII)):
        raise UsageError(
            f'fixed_models takes hosts, such as "llm.example.com" or "localhost:4000", with no scheme, path or *, '
            f"and not {host!r}"
        )
    return host.lower().removesuffix(":443").removesuffix(":80")
