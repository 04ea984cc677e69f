"""Lets a key be rotated before a resume: text that holds a secret variable's value is compared by the variable's name.

Such a variable may hold data after all, as `PAGE_TOKEN` does, so `on_use` is told of each one that is compared so.
Records are encrypted whole, so no secret depends on being found here.
"""

from __future__ import annotations

import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

SHORTEST = 6  # A shorter value turns up in results by chance.
_SHORTEST_KEY = 20  # Letters and digits in a row.
_WORDS = ("KEY", "TOKEN", "SECRET", "PASSW", "CREDENTIAL")
# Endings by which the user says that a value only proves who is asking.
_DECLARING = (
    "ACCESS_KEY", "ACCESS_KEY_ID", "ACCESS_TOKEN", "APIKEY", "API_KEY", "API_TOKEN", "AUTH_TOKEN", "BOT_TOKEN",
    "PASSWORD", "SECRET", "SECRET_KEY", "SESSION_TOKEN",
)  # fmt: skip
# A prefix that a provider reserves for its keys, or a signed JSON web token.
_KEY = rb"AIza[-\w]{35}|(sk-|gh[opsu]_|github_pat_|hf_|xox[bp]-)[-\w]{20,}|eyJ[-\w]+\.[-\w]+\.[-\w]+"
on_use: Callable[[str, bytes], object] | None = None
as_data: set[str] = set()  # Variables that the user has changed for a retry, and whose values therefore count.
_names: dict[bytes, str] = {}  # By value, the longest first.
_count = -1  # Of all variables, when they were last looked through.

Pieces = tuple[str | bytes, ...]  # Bytes as they are, and the names of variables.


def note(given: tuple[str, ...]) -> dict[bytes, str]:
    """Call outside any tool. `given` are secret whatever their names. Variables may come late, as from a .env file.

    Returns those that are new, and that do not hold an earlier one.
    """
    global _count, _names
    if _count == len(os.environ):
        return {}
    _count = len(os.environ)
    names = [name for name in os.environ if name in given or is_named_as_secret(name)]
    names = [name for name in names if name not in as_data or has_form_of_key(os.fsencode(os.environ[name]))]
    found = {os.fsencode(os.environ[name]): name for name in names if name not in _names.values()} | _names
    listed = os.fsencode(" ".join(names))  # The names are saved, so no value may be a part of one.
    kept = [value for value in found if value in _names or (len(value) >= SHORTEST and value not in listed)]
    new = {value: found[value] for value in kept if not is_in(value)}
    _names = {value: found[value] for value in sorted(kept, key=len, reverse=True)}
    return new


def is_named_as_secret(name: str) -> bool:
    return any(word in name.upper() for word in _WORDS)


def is_declared(name: str) -> bool:
    return name.upper().endswith(_DECLARING)


def has_form_of_key(value: bytes) -> bool:
    import re

    return bool(re.fullmatch(_KEY, value))


def use(data: bytes) -> bool:
    """Call for text whose secrets will not be compared by value. Returns whether it has any."""
    found = [(value, name) for value, name in known() if value in data]
    for value, name in found:
        if on_use:
            on_use(name, value)
    return bool(found)


def known() -> list[tuple[bytes, str]]:
    """Each value and its name, the longest first."""
    return list(_names.copy().items())


def is_in(data: bytes) -> bool:
    return any(value in data for value in _names)


def cut(data: bytes) -> Pieces:
    use(data)
    return _cut(data)


def _cut(data: bytes) -> Pieces:
    for value, name in _names.items():
        if value in data:
            return tuple(piece for part in data.split(value) for piece in (name, *_cut(part)))[1:]
    return (data,)


def cut_keys(data: bytes) -> Pieces:
    """For what replay will give back. A value such as 100000 or "postgres" may be there by chance, so it stays."""
    pieces = _cut(data)
    values = {name: value for value, name in _names.items()} if pieces[1:] else {}
    keys = {piece for piece in pieces if isinstance(piece, str) and _is_random(values[piece]) and use(values[piece])}
    return tuple(piece if isinstance(piece, bytes) or piece in keys else values[piece] for piece in pieces)


def _is_random(value: bytes) -> bool:
    words = bytes(byte if bytes([byte]).isalnum() else 32 for byte in value).split()
    return any(len(word) >= _SHORTEST_KEY and not (word.isalpha() and word.islower()) for word in words)


def join(pieces: Pieces) -> bytes:
    """With each variable's value as this attempt first saw it, so a key can be rotated before a resume."""
    values = {name: value for value, name in _names.items()}
    return b"".join(
        piece if isinstance(piece, bytes) else values.get(piece) or os.fsencode(os.environ[piece]) for piece in pieces
    )


def escaped(value: bytes) -> tuple[bytes, ...]:
    """The other forms that a value can have in a URL."""
    if value.translate(None, b"-_.").isalnum():
        return ()
    from urllib.parse import quote, quote_plus

    return quote_plus(value).encode(), quote(value, "").encode(), quote(value).encode()
