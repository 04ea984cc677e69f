"""Replay gives one account's gRPC answer to another account, and then calls the first again. It exits with 0.

Severity: wrong answer, repeated side effect
Trigger: equal gRPC calls for several accounts, which only the metadata names, and a resume that goes through them in another order.
    Here the order comes from an environment variable. With HTTP headers or Redis databases, that is meant to park.
Cause: script/boundary/drivers/for_grpc.py `describe` has the method and the request as `asked`, and the address as `target`. Metadata is
    in neither, so a tenant's id, a page token and `authorization` all go unchecked. for_smtplib.py likewise leaves out `login`'s user.
Fix: judge metadata as transport/digests.py does headers: credentials go to `target`, tracing ids nowhere, and the rest to `asked`.
Needs: grpcio
"""

import servers
from common import PARKED, main


def check(lab):
    closed = []

    def close_month(request, context):
        closed.append(key := dict(context.invocation_metadata())["authorization"])
        yield f"invoice of {key}".encode()

    servers.streams(lab, CloseMonth=close_month)
    lab.write("""
        import grpc

        close_month = grpc.insecure_channel(os.environ["GRPC"]).unary_stream("/S/CloseMonth")
        invoices = {}
        for account in os.environ["ACCOUNTS"].split():
            [invoices[account]] = close_month(b"May", metadata=[("authorization", account)])
            ask("Write a greeting.")
        print(invoices["ann"], invoices["bob"])
    """)
    lab.env["ACCOUNTS"] = "ann bob"
    got, wanted = lab.crash_and_resume(lambda: lab.env.update(ACCOUNTS="bob ann")), (0, "b'invoice of ann' b'invoice of bob'")
    return got == wanted or got[0] == PARKED, f"expected {wanted}, or a park; got {got}, and calls for {closed}"


main(check)
