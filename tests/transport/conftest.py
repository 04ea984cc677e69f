import ssl

import pytest
import trustme
from transport.odd_server import OddServer


@pytest.fixture
def server():
    with OddServer() as odd:
        yield odd


@pytest.fixture
def tls_server(tmp_path):
    """Its `ca_file` holds the root that signed it."""
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    with OddServer(context) as odd:
        odd.ca_file = tmp_path / "ca.pem"
        authority.cert_pem.write_to_path(odd.ca_file)
        yield odd
