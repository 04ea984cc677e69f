"""Patroni's `pre_promote` hook: asks this node's supervisor to hold an election. It imports nothing of lookahead."""

import http.client
import ssl
import sys


def main(address: str, authority: str, credentials: str) -> int:
    context = ssl.create_default_context(cafile=authority)
    context.load_cert_chain(credentials)
    connection = http.client.HTTPSConnection(address, timeout=20, context=context)
    connection.request("POST", "/elect")
    return 0 if connection.getresponse().read() == b"true" else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
