# An async tool that wrapped a sync one hung

- **Found by:** a model that tested the core
- **How it showed:** Twenty tasks under a quota of 16, each calling a sync tool through `run_in_executor` or directly, sent
  nothing.
- **Cause:** The outer tools held every slot. The inner call freed none that it was not directly inside.
- **Fix:** No call waits behind one of the same script that has sent nothing and is of lower rank: see journal/slots.md.
- **Test:** tests/script/test_slots.py, "in an executor" and "in a task that blocks its loop".
- **Cost:** None measured by itself.
