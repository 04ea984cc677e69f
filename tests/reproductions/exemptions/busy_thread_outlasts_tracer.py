"""A thread computes for 8 s and then pays through C code, while the main thread waits for a call. After a crash it pays
again, with exit code 0.

Severity: R.
Trigger: At the resume's first new call, another thread is more than 1 to 5 s of computing behind, and its next act is
    in C. The control has no crash.
Cause: script/boundary/fence/guard.py, `Guard.await_quiet`, gives up after 500 looks or 5 s, and `Fence._catch_up` in
    fence.py then lifts the tracer all the same.
Needs: ptrace.
"""

from script_common import *

SCRIPT = """
import ctypes, threading
libc = ctypes.CDLL(None)
libc.clock.restype = ctypes.c_long

def job():
    began = libc.clock()
    while libc.clock() - began < 8_000_000:  # Computes for 8 s, however fast the machine is.
        sum(range(10_000))
    libc.system(f"echo paid >> {SHARED}/ledger".encode())

post("/start")
(thread := threading.Thread(target=job)).start()
get("/model")
get("/model?second")
thread.join()
"""


def ledger(side):
    return (side.shared / "ledger").read_text() if (side.shared / "ledger").exists() else ""


def answer(side, request):
    """The first call of the model lasts until a while after the payment."""
    if request.path == "/model" and not ledger(side):
        while not ledger(side):
            time.sleep(0.05)
        time.sleep(4)


judge(*resumed(SCRIPT, "--sequential", "--prefetch", "GET */model", point=ledger, look=ledger, answer=answer))
