"""How a client that has no cluster.toml reaches a cluster: by an address and a token."""

from __future__ import annotations

import os
import re
from typing import Any, NamedTuple

from lookahead.core.config import Node
from lookahead.core.errors import UsageError
from lookahead.core.wire import record

URL_VARIABLE, TOKEN_VARIABLE = "LOOKAHEAD_URL", "LOOKAHEAD_TOKEN"
_URL = r"(https?)://(?:([\w.-]+)|\[([\w:.]+)\])(?::(\d{1,5}))?(?:/v1)?/?"


class Login(NamedTuple):
    urls: tuple[str, ...]  # Of gateways, or of load balancers before them.
    token: str
    authority: str | None = None  # The cluster's certificate or "", if that and all its gateways are already known.

    def __repr__(self) -> str:
        return f"<Login to {', '.join(self.urls)}>"


@record
class Welcome(NamedTuple):
    """What a gateway tells such a client, in place of cluster.toml."""

    team: str
    salt: bytes  # For the hashes of its folders.
    gateways: tuple[str, ...]  # Their URLs.
    quotas: dict[str, tuple[Any, ...]]  # The fields of each `config.Quota`.


def is_url(text: object) -> bool:
    return isinstance(text, str) and text.startswith(("http://", "https://"))


def login(url: str, token: str | None = None) -> Login:
    """Check an address, or several with commas between them, and a token, which is by default `$LOOKAHEAD_TOKEN`."""
    urls = tuple(each.strip() for each in url.split(","))
    for each in urls:
        node_at(each)
    token = (os.environ.get(TOKEN_VARIABLE, "") if token is None else token).strip()
    if not re.fullmatch(r"[!-~]+", token):
        raise UsageError(f"{url} needs a token in ${TOKEN_VARIABLE}: `lookahead cluster token create` prints one")
    return Login(urls, token)


def node_at(url: str) -> Node:
    """Return a gateway that is known only by its URL, which also serves as its name."""
    found = re.fullmatch(_URL, url, re.ASCII)
    if not found or int(found[4] or 1) not in range(1, 65536):
        raise UsageError(f"a cluster's address, as in ${URL_VARIABLE}, is like https://gateway.example.com:8443")
    host, port = found[2] or found[3], int(found[4] or (443 if found[1] == "https" else 80))
    return Node(url.removesuffix("/").removesuffix("/v1"), "gateway", host, host, {"api": port}, "")


def vouch(hashed_token: bytes, nonce: str, authority: bytes) -> bytes:
    """Return the proof, for the holder of a token, that a certificate is that of the cluster which knows the token."""
    import hmac

    return hmac.digest(hashed_token, b"%a %b" % (nonce, authority), "sha256").hex().encode()
