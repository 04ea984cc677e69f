"""Where to report the end of a run or a batch, and how that report is signed: as Standard Webhooks specifies."""

from __future__ import annotations

import base64
import hmac
from urllib.parse import urlsplit

from lookahead.core.errors import UsageError

SECRET_VARIABLE = "LOOKAHEAD_CALLBACK_SECRET"
_PREFIX, _LONGEST_URL = "whsec_", 2000
_FEWEST_BYTES, _MOST_BYTES = 24, 64


def check(url: object, secret: object) -> None:
    """Raise `UsageError` unless a callback could be signed with this secret, and sent to this address."""
    if not (isinstance(url, str) and _is_address(url)):
        raise UsageError(f"a callback's address is an http or https URL of at most {_LONGEST_URL:,} characters")
    if not (isinstance(secret, str) and _FEWEST_BYTES <= len(_key(secret)) <= _MOST_BYTES):
        raise UsageError(
            f"a callback needs a secret to be signed with, of {_FEWEST_BYTES} to {_MOST_BYTES} bytes: make one with "
            f"`echo {_PREFIX}$(openssl rand -base64 32)`, and give it to `submit` in ${SECRET_VARIABLE}"
        )


def headers(secret: str, message_id: str, now: float, body: bytes) -> dict[str, str]:
    """The headers by which a receiver can tell that a body is genuine, recent, and perhaps a repeat."""
    signature = hmac.digest(_key(secret), f"{message_id}.{int(now)}.".encode() + body, "sha256")
    return {
        "webhook-id": message_id,
        "webhook-timestamp": str(int(now)),
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }


def _is_address(url: str) -> bool:
    try:
        parts = urlsplit(url)
        has_server = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
    return has_server and url.isprintable() and " " not in url and len(url) <= _LONGEST_URL


def _key(secret: str) -> bytes:
    """Empty if the secret is not in base64."""
    try:
        return base64.b64decode(secret.removeprefix(_PREFIX), validate=True)
    except ValueError:
        return b""
