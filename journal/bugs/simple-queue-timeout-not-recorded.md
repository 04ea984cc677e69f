# A timed wait on a `SimpleQueue` ended otherwise on a resume

- **Found by:** a model that tested the core
- **How it showed:** `get(timeout=0.2)` had its answer in the run and timed out on a resume, which then posted another text.
- **Cause:** It is a class in C, so its `get` could not be replaced as `Queue.get` is.
- **Fix:** The script's own `SimpleQueue` is a subclass that shares `Queue`'s recorded `get`. Libraries still get the plain
  class.
- **Test:** tests/script/test_order.py, "a simple queue whose wait ran out".
- **Cost:** None measured by itself.
