"""Certificates derived from the cluster's secret, so that there are none to issue, copy or renew.

Whoever holds the secret can compute the authority's key, and nobody else can. The dates are wide enough that a
wrong clock does no harm.
"""

from __future__ import annotations

import ipaddress
import ssl
import tempfile
from datetime import UTC, datetime
from typing import TYPE_CHECKING

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

if TYPE_CHECKING:
    from lookahead.core.config import Config, Node

_AUTHORITY = "lookahead cluster authority"
_PEM = serialization.Encoding.PEM


def authority(config: Config, for_outsiders: bool = False) -> str:
    """The certificate that vouches for every node, as PEM.

    A browser would trust it for any site, so the one `for_outsiders` is limited to the gateways' names.
    """
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    builder = (
        _builder(config, _AUTHORITY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
    )
    if for_outsiders:
        names = dict.fromkeys(name for node in config.of_role("gateway") for name in _names(node))
        allowed = [
            x509.IPAddress(ipaddress.ip_network(one.value)) if isinstance(one, x509.IPAddress) else one for one in names
        ]
        builder = builder.add_extension(x509.NameConstraints(allowed, None), critical=True)
    return _sign(config, builder)


def credentials(config: Config, node: Node) -> str:
    """A node's private key and certificate, as PEM. It serves as a server's and as a client's."""
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _builder(config, node.name)
        .add_extension(x509.SubjectAlternativeName(_names(node)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
    )
    key = _key(config, node.name).private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return _sign(config, builder) + key.decode()


def client_context(config: Config, node: Node | None = None) -> ssl.SSLContext:
    """Trusts this cluster alone. Given a node, also presents its certificate."""
    context = ssl.create_default_context(cadata=authority(config))
    if node is not None:
        _present(context, credentials(config, node))
    return context


def server_context(config: Config, node: Node, *, mutual: bool = False) -> ssl.SSLContext:
    """With `mutual`, accepts only clients that present a certificate of this cluster."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cadata=authority(config))
    if mutual:
        context.verify_mode = ssl.CERT_REQUIRED
    _present(context, credentials(config, node))
    return context


def serving(credentials: str) -> ssl.SSLContext:
    """As `server_context`, for a node that has only its own `credentials`."""
    _present(context := ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), credentials)
    return context


def _present(context: ssl.SSLContext, credentials: str) -> None:
    with tempfile.NamedTemporaryFile("w") as file:  # The ssl module reads keys only from files.
        file.write(credentials)
        file.flush()
        context.load_cert_chain(file.name)


def _key(config: Config, subject: str) -> ec.EllipticCurvePrivateKey:
    below_the_curve_order = int.from_bytes(config.key(f"tls {subject}")) >> 1
    return ec.derive_private_key(below_the_curve_order, ec.SECP256R1())


def _builder(config: Config, subject: str) -> x509.CertificateBuilder:
    public = _key(config, subject).public_key()
    issuer = _key(config, _AUTHORITY).public_key()
    return (
        x509.CertificateBuilder()
        .subject_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, subject)]))
        .issuer_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, _AUTHORITY)]))
        .public_key(public)
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime(2000, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(2200, 1, 1, tzinfo=UTC))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer), critical=False)
    )


def _sign(config: Config, builder: x509.CertificateBuilder) -> str:
    return builder.sign(_key(config, _AUTHORITY), hashes.SHA256()).public_bytes(_PEM).decode()


def _names(node: Node) -> list[x509.GeneralName]:
    return [*map(_host_name, dict.fromkeys([node.host, node.listen, "localhost", "127.0.0.1", "::1"]))]


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
