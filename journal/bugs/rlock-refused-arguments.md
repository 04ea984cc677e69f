# `threading.RLock` refused arguments

- **Found by:** A model that attacked the stand-ins
- **How it showed:** `threading.RLock(1)` raised `TypeError`, where Python ignores the argument.
- **Cause:** The stand-in took none.
- **Fix:** It passes them to Python's own first.
- **Test:** `tests/script/test_order.py`, "a lock that is given an argument".
- **Cost:** One unused lock.
