"""A resume loses all the messages that the script had read from a gRPC stream, if a timer cancelled that stream. It exits with 0.

Severity: lost data
Trigger: `threading.Timer(s, stream.cancel)`, the usual way to listen for a while, and then a kill in any later model call.
Cause: script/boundary/drivers/for_grpc.py. A stream's pieces have no place in the order of threads: only its end has. On replay the
    call itself (`port.replay`) waits for the turn of the stream's END, and `Responses._next` hands out pieces with no turn, while
    `Responses.cancel` throws away the pieces that are left. So the canceller overtakes the reader, and the loop gets nothing.
    The other way round, a thread that reads the stream gets all of it at once, so another thread that looks at what has come
    so far sees more than it did (g_stream_cancel_main in load/mg.txt).
Fix: give each piece a turn, as `responses.Response.__next__` does with `tasks.wake`, and take the end's turn at the end. A replayed
    `cancel` must leave the recorded pieces to their reader.
Needs: grpcio
"""

import time

import servers
from common import PARKED, main


def check(lab):
    def take(request, context):
        yield from (b"job1", b"job2", b"job3")
        while context.is_active():
            time.sleep(0.05)

    servers.streams(lab, Take=take)
    lab.write("""
        import grpc, threading

        stream = grpc.insecure_channel(os.environ["GRPC"]).unary_stream("/S/Take")(b"")
        threading.Timer(1.5, stream.cancel).start()
        jobs = []
        try:
            for job in stream:
                jobs.append(job.decode())
        except grpc.RpcError:
            pass
        print(ask("Write a heading."), jobs)
    """)
    got, wanted = lab.crash_and_resume(), (0, "fine ['job1', 'job2', 'job3']")
    return got == wanted or got[0] == PARKED, f"expected {wanted}, or a park; got {got}"


main(check)
