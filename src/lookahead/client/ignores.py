"""Git's rules for ignoring files, as in gitignore(5). `tests/client/test_ignores.py` compares them with git's own."""

from __future__ import annotations

import os
import re
import string
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

_CLASSES = {
    **{b"alnum": rb"0-9A-Za-z", b"alpha": rb"A-Za-z", b"blank": rb" \t", b"cntrl": rb"\x00-\x1f\x7f"},
    **{b"digit": rb"0-9", b"graph": rb"!-~", b"lower": rb"a-z", b"print": rb" -~", b"space": rb" \t\n\r"},
    **{b"upper": rb"A-Z", b"xdigit": rb"0-9A-Fa-f", b"punct": re.escape(string.punctuation.encode())},
}
_MEMBER = rb"\[:(\w*):\]|(\\.|[^\\])(?:-(\\.|[^\\\]]))?"
_TOKEN = re.compile(
    rb"(?s)(?P<folders>(?<![^/])\*\*+/)|(?P<all>(?<![^/])\*\*+\Z)|(?P<any>\*+)|(?P<one>\?)"
    rb"|\[(?P<not>[!^]?+)(?P<set>\]?+(?:\[:\w*:\]|\\.|[^\\\]])*+)\]|(?P<wrong>\[|\\\Z)|\\?(?P<plain>.)"
)
_WILDCARDS = {"folders": rb"(?:.*/)?", "all": rb".*", "any": rb"[^/]*", "one": rb"[^/]", "wrong": rb"(?!)"}


class Pattern(NamedTuple):
    folder: bytes  # Where it applies, with a "/" at the end.
    shape: re.Pattern[bytes]
    ignores: bool  # False if it begins with "!".
    folders_only: bool
    above: tuple[re.Pattern[bytes], ...] | None  # The folders that it names, one by one. None for a name at any depth.


Patterns = tuple[Pattern, ...]  # Later ones win.


def read(path: str, folder: str) -> Patterns:
    if not os.path.isfile(path):
        return ()
    with open(path, "rb") as file:
        lines = file.read().removeprefix(b"\xef\xbb\xbf").split(b"\n")
    return tuple(_patterns(lines, os.fsencode(os.path.join(folder, ""))))


def of_repository(top: str) -> Patterns:
    """The patterns that are in no `.gitignore`: the user's own, and those of this checkout."""
    home = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")
    users = _ask_git(top, "config", "--path", "core.excludesFile") or os.path.join(home, "git", "ignore")
    local = ".git/info/exclude"
    if os.path.isfile(os.path.join(top, ".git")):
        local = _ask_git(top, "rev-parse", "--git-path", "info/exclude") or local
    return read(os.path.join(top, users), top) + read(os.path.join(top, local), top)


def tracked(folder: str) -> frozenset[str]:
    """The files below a folder that git does not ignore only because it tracks them, and the folders above those."""
    # A repository's own settings could otherwise name a program for git to run.
    listed = _ask_git(folder, "-c", "core.fsmonitor=", "ls-files", "-z", "--cached", "--ignored", "--exclude-standard")
    paths = (path.split("/") for path in listed.split("\0") if path)
    return frozenset(os.path.join(folder, *parts[: end + 1]) for parts in paths for end in range(len(parts)))


def verdict(patterns: Patterns, path: str, is_folder: bool) -> bool | None:
    """True if it is ignored, False if a pattern brings it back, and None if none names this very path."""
    whole = os.fsencode(path)
    for pattern in reversed(patterns):
        start = whole.rfind(b"/") + 1 if pattern.above is None else len(pattern.folder)
        if (is_folder or not pattern.folders_only) and pattern.shape.fullmatch(whole[start:]):
            return pattern.ignores
    return None


def reaches_into(patterns: Patterns, folder: str) -> bool:
    """Whether a pattern that brings something back has this folder in its path."""
    for pattern in patterns:
        names = os.fsencode(folder)[len(pattern.folder) :].split(b"/")
        above = () if pattern.ignores else pattern.above or ()
        if len(above) >= len(names) and all(map(re.fullmatch, above, names)):
            return True
    return False


def _patterns(lines: Iterable[bytes], folder: bytes) -> Iterable[Pattern]:
    for line in lines:
        if line.startswith(b"#"):
            continue
        line = re.sub(rb"(?s)(\\.)| +\Z", rb"\1", line.removesuffix(b"\r"))
        text = line.removeprefix(b"!").removesuffix(b"/")
        above = tuple(map(_shape, text.removeprefix(b"/").split(b"/")[:-1])) if b"/" in text else None
        if text:
            yield Pattern(folder, _shape(text.removeprefix(b"/")), line[:1] != b"!", line.endswith(b"/"), above)


def _shape(text: bytes) -> re.Pattern[bytes]:
    return re.compile(_TOKEN.sub(_translate, text), re.DOTALL)


def _translate(token: re.Match[bytes]) -> bytes:
    if token["set"] is None:
        return _WILDCARDS.get(token.lastgroup or "") or re.escape(token["plain"])
    members = b""
    for member in re.finditer(_MEMBER, token["set"], re.DOTALL):
        name, low, high = member.groups()
        if name is not None and name not in _CLASSES:
            return _WILDCARDS["wrong"]
        members += _CLASSES[name] if name else b"\\x%02x-\\x%02x" % (low[-1], max(low[-1], (high or low)[-1]))
    return b"(?!/)[%s%s]" % (b"^" * bool(token["not"]), members)


def _ask_git(top: str, *words: str) -> str:
    """Empty if it has no answer, or is not installed."""
    import subprocess

    with suppress(FileNotFoundError):
        done = subprocess.run(["git", "-C", top, *words], stdin=subprocess.DEVNULL, capture_output=True, check=False)
        return "" if done.returncode else os.fsdecode(done.stdout.removesuffix(b"\n"))
    return ""
