"""Asking a cluster's gateways with only an address and a token.

A client first asks `hello`, which names the other gateways. It keeps those in the state folder, so that a later command
can do without the gateway at its address too.

Under TLS, a certificate is accepted if the system trusts it, as for a load balancer, or if the cluster's own authority
has signed it. The client fetches that authority without sending the token, and believes it only with a proof that the
sender knows the token's hash. It does so again when a rotation of the secret has replaced the authority.
"""

from __future__ import annotations

import os
import socket
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING, Any

from lookahead.client.gateways import Gateways, dial
from lookahead.core import callers, wire
from lookahead.core.api import Refused
from lookahead.core.config import Node
from lookahead.core.login import URL_VARIABLE, Login, Welcome, node_at, vouch
from lookahead.core.settings import state_folder

if TYPE_CHECKING:
    import ssl

_VERSION = 1
_LONGEST_ANSWER = 1 << 16


class TokenGateways(Gateways):
    def __init__(self, login: Login) -> None:
        self._login, self._credential = login, login.token
        self._named = self._nodes = tuple(map(node_at, login.urls))
        self._place, self._remedy = ", ".join(login.urls), f"check ${URL_VARIABLE}, or ask the cluster's operator"
        self._failed, self._answered = {}, False
        self._welcome: Welcome | None = None
        self._file = os.path.join(state_folder(), "gateways", callers.hash_of(repr(login[:2])).hex()[:32])
        self._known: tuple[str, ...] = ()
        self._authority = login.authority or ""
        if login.authority is None:
            self._recall()

    def welcome(self) -> Welcome:
        if self._welcome is None:
            *_, answer = super().stream("hello", lambda: ("",))
            self._welcome = answer.value
            if answer.value.gateways != self._known:
                self._use(answer.value.gateways)
                self._remember()
        assert self._welcome
        return self._welcome

    def stream(self, operation: str, args: Callable[[], tuple[Any, ...]]) -> Iterator[Any]:
        if self._login.authority is None:
            self.welcome()
        return super().stream(operation, args)

    def _use(self, gateways: tuple[str, ...]) -> None:
        """Fall back on these. Without TLS they must include the given address, or they may be another network's."""
        nodes = [*map(node_at, gateways)]
        is_direct = any(node in self._named for node in nodes)
        spares = [node for node in nodes if node not in self._named and (is_direct or _has_tls(node))]
        self._known, self._nodes = gateways, (*self._named, *spares)

    def _in_order(self, subject: object) -> list[Node]:
        """Of those that have not failed, the given addresses come first, since a firewall may allow no other."""
        ordered = super()._in_order(subject)
        return sorted(ordered, key=lambda node: node not in self._named or self._has_failed_lately(node))

    def _recall(self) -> None:
        with suppress(OSError, ValueError, TypeError), open(self._file, "rb") as file:
            version, gateways, authority = wire.unpack(file.read())
            if version == _VERSION:
                self._use(gateways)
                self._authority = authority

    def _remember(self) -> None:
        """Keep what has been learnt, if the state folder can be written."""
        if self._login.authority is not None:
            return
        with suppress(OSError):
            for folder in state_folder(), os.path.dirname(self._file):
                os.makedirs(folder, 0o700, exist_ok=True)
            with open(partial := f"{self._file}.{os.urandom(4).hex()}", "wb") as file:
                file.write(wire.pack((_VERSION, self._known, self._authority)))
            os.replace(partial, self._file)

    def _connect(self, node: Node) -> socket.socket:
        if not _has_tls(node):
            return dial(node)
        import ssl

        for authority in dict.fromkeys([self._authority, ""]):
            with suppress(ssl.SSLCertVerificationError):
                return _trusting(authority).wrap_socket(dial(node), server_hostname=node.host)
        self._authority = self._fetch_authority(node)
        self._remember()
        return _trusting(self._authority).wrap_socket(dial(node), server_hostname=node.host)

    def _fetch_authority(self, node: Node) -> str:
        import hmac
        import ssl

        hashed, nonce = callers.hash_of(self._credential), os.urandom(16).hex()
        unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
        with unchecked.wrap_socket(dial(node), server_hostname=node.host) as line, line.makefile("rb") as response:
            path = f"/authority?token={callers.id_of(hashed)}&nonce={nonce}"
            line.sendall(f"GET {path} HTTP/1.0\r\nHost: {node.address('api')}\r\n\r\n".encode())
            self._check_head(node, response)
            proof, _, authority = response.read(_LONGEST_ANSWER).partition(b"\n")
        if not hmac.compare_digest(proof, vouch(hashed, nonce, authority)):
            raise Refused(f"{node.name} has not proved that it is this token's cluster: check ${URL_VARIABLE}")
        return authority.decode()


def _has_tls(node: Node) -> bool:
    return node.name.startswith("https:")


@cache
def _trusting(authority: str) -> ssl.SSLContext:
    """Return a context that trusts this authority alone, or with none, those of the system."""
    import ssl

    return ssl.create_default_context(cadata=authority or None)
