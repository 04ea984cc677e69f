# Globals that a standard module holds are not finalized at exit (open)

- **Found by:** A model that attacked the fixes to destructors.
- **How it showed:** After `typing.Optional[Mine]`, a global's `__del__` never ran, and a gzip file that was left open lacked its end.
- **Cause:** `typing`'s cache holds the class, and so the script's globals. The runtime freezes its start-up's objects, and its audit
  hook keeps modules alive that Python would have collected.
- **Tried:** `gc.unfreeze()` at exit matched Python for a script with few imports, but not once it had imported `urllib.request` or `asyncio`.
  Python itself loses the file after `import asyncio` or `import openai`. Clearing the cache would run destructors earlier than
  Python does, and show output that Python drops.
- **Test:** `tests/script/test_destructors.py`, expected to fail.
- **Cost:** None, as nothing was changed.
