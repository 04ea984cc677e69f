"""Files that may hold a secret. They are never stored, and the secret may be rotated before a resume.

A name proves nothing, as `answer_key.json` shows. So the note has a checksum of the file's *outline*, which is all but
its secrets, and replay parks if that has changed. Only the places where programs keep their logins are not compared.
"""

from __future__ import annotations

from contextlib import suppress
from zlib import crc32

from lookahead.script.files import raw

_SECRET_WORDS = frozenset("secret secrets credential credentials token password env pem key netrc pgpass".split())
_LOGINS = "/.ssh/", "/.aws/", "/.kube/", "/.docker/", "/.gnupg/", "/run/secrets/", "/gcloud/", "/.azure/", "/.pgpass"
_SOURCES = ".py", ".js", ".ts", ".go", ".rs", ".java", ".c", ".h", ".cpp", ".md", ".html"
_TABLES = frozenset("csv tsv jsonl ndjson parquet xlsx log".split())
_SEPARATORS = str.maketrans("._-", "   ")
_LARGEST = 1 << 16  # No credential is longer.
_CALLED_SECRET = r"(?i)(token|secret|passw|credential|api.?key|\.key$)[^/]*$|/secrets/"
_ONE_WORD = rb"\s*(?![\d.]+\s*$)(?![A-Z_]+=)[^\s{\[]\S*\s*"  # And no number, variable or JSON.
_SECRETS = (
    rb"(?s)-----BEGIN .*-----END ",
    rb"(?<=:)[^\s:/@]+(?=@)",  # The password in a URL.
    rb"""(?i)(?:token(?!s)|secret|passw|(?:api|access|private)[_-]?key|_key(?=\s*=)|expir"""
    rb"""|(?:pass|pwd?|auth|_at|_on|refresh)\b)\w*+["']?[ :=]+"""
    rb"""(?:"[^"\n]*"|[^\s,]*)""",
    rb"(?<![\w+/.=-])(?=[\w+/.-]*\d)(?=[\w+/.-]*[a-zA-Z])[\w+/.-]{16,}=*",
)


def is_credential(path: str) -> bool:
    name = path.rpartition("/")[2].lower()
    stem, _, kind = name.rpartition(".")
    if kind in _TABLES:
        return False
    # The last word says what a file is: `api_token.txt` is a token, and `token_counts.json` is counts.
    last = (stem or kind).translate(_SEPARATORS).split()[-1:]
    if _SECRET_WORDS.isdisjoint([kind, *last]) and not name.startswith((".env.", "client_secret_")):
        return "/secrets/" in path or _is_login(path)
    return not name.endswith(_SOURCES)


def outline(path: str) -> tuple[int, ...]:
    """Nothing if any content will do. A file of variables has a checksum for each, so that one can be added."""
    if _is_login(path):
        return ()
    import re

    with suppress(OSError):
        if len(data := b"".join(raw.read_file(path, 0, _LARGEST))) == _LARGEST:
            return (hash(raw.stamp(raw.status(path))[1:]),)
        if re.search(_CALLED_SECRET, path) and re.fullmatch(_ONE_WORD, data):
            return (0,)
        for pattern in _SECRETS:
            data = re.sub(pattern, b"*", data)
        if re.search(r"\.env(\.\w+)?$", path):
            lines = (line.strip().removeprefix(b"export ").translate(None, b"'\"") for line in data.splitlines())
            return tuple(crc32(line) for line in lines if line[:1] not in b"#")
        return (crc32(data.strip()),)
    return (-1,)


def fits(path: str, old: tuple[int, ...]) -> bool:
    """Whether the file still has that outline."""
    return not old or set(old) <= set(outline(path))


def _is_login(path: str) -> bool:
    return any(folder in path for folder in _LOGINS)
