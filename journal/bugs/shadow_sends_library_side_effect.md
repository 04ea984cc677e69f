# The shadow sent a library's background POST

- **Found by:** A model that tested the shadow.
- **How it showed:** A notification went twice, and also from a branch that was never taken.
- **Cause:** The tool in progress was one global, and a library's task or thread got its turn while a tool waited.
- **Fix:** It is a context variable, as on the real thread, and both sides decide by `Routes.is_effect`.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** None measured by itself.
