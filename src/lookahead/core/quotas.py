"""How quotas are named, and how their rates are passed to a script.

`model[gpt-5*]` is the quota for those calls under `model` that ask such a model, and `model[key:a1b2]` for those whose
API key ends in `a1b2`. One name can have both, with a comma between. `model[other]` is for all calls that no other
quota covers. A call counts against one quota only, so quotas that could cover the same call are refused.
"""

from __future__ import annotations

from lookahead.core.errors import UsageError, likeliest

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterable

OTHER = "other"
MOST = 2**63 - 1  # The store counts shares of a limit in 64 bits.

Rated = tuple[int | None, ...]
"""Requests, tokens, input tokens and output tokens a minute. The last two are left out if neither is set."""

_LONGEST_ENDING = 8  # A quota's name is shown and stored, so it must not give a key away.


def rated(*sizes: int | None) -> Rated:
    return sizes if any(sizes[2:]) else sizes[:2]


def base_of(name: str) -> str:
    """Return the name by which a tool's mark knows this quota."""
    return name.partition("[")[0] if name.endswith("]") else name


def marks_of(names: Collection[str]) -> set[str]:
    """Return every name that a tool's mark can give to come under one of these quotas."""
    return {*names, *map(base_of, names)}


def selector_of(name: str) -> tuple[str, str]:
    """Return the pattern of the models and the ending of the key that a quota is for. Either may be empty."""
    if (base := base_of(name)) == name:
        if "[" in name:
            raise UsageError(f"the quota {name.partition('[')[0]}[... must end with ], as in model[key:a1b2]=16")
        return "", ""
    if name == f"{base}[{OTHER}]" and base:
        return "", ""
    terms = [term.strip() for term in name[len(base) + 1 : -1].split(",")]
    endings = [term.removeprefix("key:").strip() for term in terms if term.startswith("key:")]
    models = [term for term in terms if not term.startswith("key:")]
    if any(len(ending) > _LONGEST_ENDING for ending in endings):
        raise UsageError(f"a quota's name is no secret, so give only a key's last 4 characters: {base}[key:a1b2]")
    is_whole = base and base == base.strip() and all(models + endings)
    if not is_whole or len(models) > 1 or len(endings) > 1 or OTHER in models:
        raise UsageError(
            f"the quota {name} must name one model, one key or both: write model[gpt-5*], model[key:a1b2] or "
            "model[gpt-5*,key:a1b2]"
        )
    return "".join(models), "".join(endings)


def check_apart(names: Iterable[str]) -> None:
    """Refuse any two of these quotas that could cover the same call, since that call would escape one of them."""
    ordered = sorted(set(names))
    for index, first in enumerate(ordered):
        for second in ordered[index + 1 :]:
            if not _overlap(first, second):
                continue
            remedy = "name models or keys that do not overlap"
            if first == base_of(second):
                remedy = f"in place of {first}, write {first}[{OTHER}] to limit the remaining calls"
            raise UsageError(
                f"the quotas {first} and {second} cover the same calls, but a call counts against only one: {remedy}"
            )


def check_cancellable(cancellable: Collection[str], declared: Collection[str]) -> None:
    """Refuse a name given to `--cancellable` that is malformed, or is a misspelling of a declared quota."""
    known = marks_of(declared)
    for name in cancellable:
        selector_of(name)
        if name not in known and (meant := likeliest(name, known - {*cancellable})):
            raise UsageError(f"--cancellable {name}: no quota has that name; did you mean {meant}?")


def _overlap(first: str, second: str) -> bool:
    if (base := base_of(first)) != base_of(second):
        return False
    if base in (first, second):
        return True
    if f"{base}[{OTHER}]" in (first, second):
        return False
    (pattern, ending), (other_pattern, other_ending) = selector_of(first), selector_of(second)
    share_a_key = ending.endswith(other_ending) or other_ending.endswith(ending)
    return share_a_key and _share_a_model(pattern or "*", other_pattern or "*")


def _share_a_model(first: str, second: str) -> bool:
    """Tell whether some name may match both patterns. Two that have wildcards must differ at their start or end."""
    import re
    from fnmatch import fnmatchcase

    ours, theirs = (re.split(r"[*?]|\[.+\]", pattern) for pattern in (first, second))
    if len(ours) == 1:
        return fnmatchcase(first, second)
    if len(theirs) == 1:
        return fnmatchcase(second, first)
    starts_agree = ours[0].startswith(theirs[0]) or theirs[0].startswith(ours[0])
    return starts_agree and (ours[-1].endswith(theirs[-1]) or theirs[-1].endswith(ours[-1]))
