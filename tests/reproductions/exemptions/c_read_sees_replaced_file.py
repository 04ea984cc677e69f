"""lxml reads a stock of 10. The script's next request has that file replaced. The resume reads 9, and reports 8 left
for 9, with exit code 0.

Severity: W.
Trigger: A file that C code has read is replaced by one with an older time, as by mv, cp -p or rsync -t, and then a
    crash. A plain rewrite parks. The control has no crash.
Cause: script/files/foreign.py, `Foreign._is_later`, goes by st_mtime_ns alone, and not by st_ctime_ns.
Needs: lxml, ptrace.
"""

from script_common import *

SCRIPT = """
from lxml import etree
post("/start")
before = int(etree.parse(f"{SHARED}/stock.xml").getroot().text)
post("/sell")
crash_point()
post("/left", before - 1)
"""


def sell(side, request):
    if request.path == "/sell":
        (side.shared / "next.xml").replace(side.shared / "stock.xml")


judge(*resumed(SCRIPT, answer=sell, files={"shared/stock.xml": "<n>10</n>", "shared/next.xml": "<n>9</n>"}))
