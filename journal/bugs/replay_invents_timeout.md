# An asyncio timeout ran out in only one attempt

- **Found by:** A model that tested the core
- **How it showed:** A resume reported "late" for work that was in time, and the reverse.
- **Cause:** A held timeout fired as soon as the recorded waits were over. A task's unrecorded wait passed its recorded
  timeout.
- **Fix:** A held timeout gets its whole time again after replay. A task whose next recorded event is its timeout waits for
  that.
- **Test:** `tests/script/test_order.py`: a timeout that only a slow replay would reach, and one that ran out while its loop
  was held up.
- **Cost:** None measured by itself.
