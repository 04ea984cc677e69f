"""Every resume sends again all the events that an installed `logging` handler has sent on a socket, with no park.

Severity: repeated side effect
Trigger: a package's handler that opens its own connection, here fluent-logger's `FluentHandler`, and a kill in a later model call.
    The same handler written in the script parks the resume, and the standard `SocketHandler` is left out of the replay.
Cause: process/origin.py `_CHORES` has "logging", so script/boundary/audit.py `_notice` overlooks any socket or process whose stack reaches
    `logging` before the user's code, and `Fence.hear` has already told the tracer to let it pass. drivers/for_logging.py makes up for
    that only for three standard handlers.
Fix: take sockets and processes out of that exemption, unless the handler is one of those three. Or leave any installed handler that
    sends out of the replay.
Needs: fluent-logger
"""

import socketserver
import threading
import time

from common import PARKED, main


def check(lab):
    received = bytearray()

    class Collector(socketserver.BaseRequestHandler):
        def handle(self):
            while data := self.request.recv(65536):
                received.extend(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Collector)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    lab.write(f"""
        import logging
        from fluent.handler import FluentHandler

        billing = logging.getLogger("billing")
        billing.addHandler(FluentHandler("billing", "127.0.0.1", {server.server_address[1]}))
        billing.warning("charge customer 7")
        urllib.request.urlopen("{lab.serve(lambda *_: "ok")}/orders", b"order").read()
        print(ask("Write a receipt."))
    """)
    code, _ = lab.crash_and_resume()
    time.sleep(0.3)
    count = received.count(b"charge customer 7")
    return code in (0, PARKED) and count == 1, f"expected the event once; got exit {code} and it came {count} times"


main(check)
