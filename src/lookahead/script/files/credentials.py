"""Files that may hold a secret.

A file that is named like a credential is not stored. But a name proves nothing, as `page_token.txt` shows, so a resume
parks if such a file has changed. Only the user's `secret_files`, and the places where programs keep their logins, may
be rotated.
"""

from __future__ import annotations

import os

from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

_SECRET_WORDS = frozenset("secret secrets credential credentials token password env pem key netrc pgpass".split())
_LOGINS = "/.ssh/", "/.aws/", "/.kube/", "/.docker/", "/.gnupg/", "/run/secrets/", "/gcloud/", "/.azure/", "/.pgpass"
_SOURCES = ".py", ".js", ".ts", ".go", ".rs", ".java", ".c", ".h", ".cpp", ".md", ".html"
_TABLES = frozenset("csv tsv jsonl ndjson parquet xlsx log".split())
_SEPARATORS = str.maketrans("._-", "   ")


def is_credential(path: str) -> bool:
    """Return whether a file is named like one that holds a secret, so that it had better not be stored."""
    name = path.rpartition("/")[2].lower()
    stem, _, kind = name.rpartition(".")
    if kind in _TABLES:
        return False
    # The last word says what a file is: `api_token.txt` is a token, and `token_counts.json` is counts.
    last = (stem or kind).translate(_SEPARATORS).split()[-1:]
    if _SECRET_WORDS.isdisjoint([kind, *last]) and not name.startswith((".env.", "client_secret_")):
        return "/secrets/" in path or _is_login(path)
    return not name.endswith(_SOURCES)


def checksum(path: str) -> tuple[int, ...]:
    """Return what tells a resume that the file is unchanged. It is empty for a login, where any content will do."""
    return () if _is_login(path) else (raw.checksum(path),)


def may_rotate(path: str, declared: Iterable[str]) -> bool:
    """Return whether a resume may read this file as it is now, whatever it held in the run."""
    if _is_login(path):
        return True
    from fnmatch import fnmatchcase

    return any(fnmatchcase(path, pattern) for pattern in map(_pattern, declared))


def _pattern(name: str) -> str:
    return os.path.expanduser(name) if name.startswith(("/", "~")) else "*/" + name.removeprefix("./")


def _is_login(path: str) -> bool:
    return any(folder in path for folder in _LOGINS)
