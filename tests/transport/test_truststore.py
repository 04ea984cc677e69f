"""A context of `truststore`, which SDKs make by default, travels with a request as Python's own does."""

SCRIPT = """
import ssl, sys, httpx, truststore
from lookahead.transport.trust import trust_of

def made(kind=truststore.SSLContext):
    context = kind(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(sys.argv[2])
    return context

usual = made(ssl.SSLContext)
usual.set_default_verify_paths()
assert trust_of(usual) and trust_of(made()) == trust_of(usual)
assert httpx.get(sys.argv[1] + "/plain", verify=made()).status_code == 200
try:
    httpx.get(sys.argv[1] + "/plain", verify=truststore.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
except httpx.ConnectError as error:
    print("CERTIFICATE_VERIFY_FAILED" in str(error))

class Pinning(truststore.SSLContext):
    pass

patched, other_sockets = made(), made()
patched.wrap_socket = print
other_sockets._ctx.sslsocket_class = type("Own", (ssl.SSLSocket,), {})
print([trust_of(context) for context in (made(Pinning), patched, other_sockets)])
sys.modules["truststore._api"]._verify_peercerts = print
print(trust_of(made()))
"""


def test_its_roots_travel_unless_the_script_has_changed_what_it_does(scripts, tls_server):
    outcome = scripts.ahead(scripts.write(SCRIPT), tls_server.url, tls_server.ca_file, options=["--prefetch", "GET *"])
    assert (outcome.code, outcome.stdout) == (0, "True\n[None, None, None]\nNone\n"), outcome.stderr
