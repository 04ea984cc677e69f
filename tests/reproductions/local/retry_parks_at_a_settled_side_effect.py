"""A retry parks at a side effect that was settled as done in the earlier run.

Severity: a needless park. Settling it as done again goes on.
Trigger: the run and its helper were killed inside the side effect. It was settled with a value, and then failed. The control is not killed.
Cause: what a retry inherits has no outcome for a settled step, so heir.py holds it.
Fix: take the settlement's value as that outcome.
"""

import ctypes
from contextlib import suppress

import psutil
from common import *

SCRIPT = 'print(call("/act", "x")), call("/next", "x")\n'
lab = Lab(SCRIPT + "raise ValueError")


class KillsAtFirst(list):
    def append(log, request):
        super().append(request)
        for process in psutil.Process().children(True) if len(log) == 1 else ():
            with suppress(psutil.NoSuchProcess):
                process.kill()


if CONTROL:
    failed = lab.run()
else:
    ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # So the run's helper stays a descendant.
    lab.log = KillsAtFirst()
    need((first := lab.run()).code in (-9, 70), first)
    need((second := lab.run()).code == 75, second)
    failed = lab.command(LA, "settle", "r", "--wait", "--done", "--value", '"sent"')
need(failed.code == 1, failed)
lab.write(SCRIPT)
print(last := lab.retry(), lab.log)
sys.exit(int((last.code, last.out, len(lab.log)) != (0, failed.out, 2)))
