"""How quotas are named, and how their rates are passed to a script.

`model[gpt-5*]` is the quota for those calls under `model` that ask such a model, and `model[key:a1b2]` for those whose
API key ends in `a1b2`. One name can have both, with a comma between.
"""

from __future__ import annotations

from lookahead.core.errors import UsageError

Rated = tuple[int | None, ...]
"""Requests, tokens, input tokens and output tokens a minute. The last two are left out if neither is set."""

_LONGEST_ENDING = 8  # A quota's name is shown and stored, so it must not give a key away.


def rated(*sizes: int | None) -> Rated:
    return sizes if any(sizes[2:]) else sizes[:2]


def base_of(name: str) -> str:
    """Return the name by which a tool's mark knows this quota."""
    return name.partition("[")[0] if name.endswith("]") else name


def selector_of(name: str) -> tuple[str, str]:
    """Return the pattern of the models and the ending of the key that a quota is for. Either may be empty."""
    if (base := base_of(name)) == name:
        return "", ""
    terms = [term.strip() for term in name[len(base) + 1 : -1].split(",")]
    endings = [term.removeprefix("key:") for term in terms if term.startswith("key:")]
    models = [term for term in terms if not term.startswith("key:")]
    if any(len(ending) > _LONGEST_ENDING for ending in endings):
        raise UsageError(f"a quota's name is no secret, so give only a key's last 4 characters: {base}[key:a1b2]")
    if not (base and all(models + endings)) or len(models) > 1 or len(endings) > 1:
        raise UsageError(
            f"the quota {name} must name one model, one key or both: write model[gpt-5*], model[key:a1b2] or "
            "model[gpt-5*,key:a1b2]"
        )
    return "".join(models), "".join(endings)
