"""lxml writes an order to outbox/ in the working folder, and another program takes it. The resume writes it again, and
it is taken twice, with exit code 0.

Severity: R.
Trigger: C code writes below a local run's working folder, another program consumes that file, and the run crashes. The
    control has no crash.
Cause: script/files/foreign.py, `Foreign.__init__` and `_is_shared_change`, count a local run's whole working folder as
    private.
Needs: lxml, ptrace.
"""

from script_common import *

SCRIPT = """
import hashlib
from lxml import etree
order = etree.Element("order", item=post("/choose"))
etree.ElementTree(order).write("outbox/order.xml")
post("/queued")
hashlib.pbkdf2_hmac("sha256", b"some", b"local work", 2_000_000)
crash_point()
"""


def consume(side):
    """Another program, which takes each file out of the outbox."""
    while True:
        time.sleep(0.05)
        with contextlib.suppress(FileNotFoundError):
            if text := (path := side.folder / "outbox/order.xml").read_text():
                path.unlink()
                side.state["orders"].append(text)


def answer(side, request):
    if not side.state:
        side.state["orders"] = []
        threading.Thread(target=consume, args=[side], daemon=True).start()


judge(*resumed(SCRIPT, answer=answer, look=lambda side: [*side.state["orders"]], files={"project/outbox/.keep": ""}))
