# The shadow sent the POST of a coroutine that a tool returned

- **Found by:** A model that tested the shadow.
- **How it showed:** Each POST went twice.
- **Cause:** The shadow runs a coroutine where it is made.
- **Fix:** It is the tool's only if its source shows that it is awaited there (`shadow/syntax/awaiting.py`). On the real
  thread, a task that outlasts its tool is no longer marked.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** Coroutines that a tool runs in a task group, or gets from a plain helper, start early only on marked routes.
