# The shadow ran the rest of a side effect's generator

- **Found by:** A model that tested early calls
- **How it showed:** A sandbox in a `@tool` context manager was closed while in use, and then again.
- **Cause:** Passes and lanes advanced the real thread's driver of the generator, under an outer tool's mark.
- **Fix:** A driver refuses to go on in any shadow. It also keeps its generator alive: the first fix freed it, and a lane then ran its `finally`. See [whose request it is](../whose-request.md).
- **Test:** `tests/early/test_handed_on.py`: a side effect's generator, in passes and in lanes.
- **Cost:** Nothing after such a generator's next item is foreseen within that tool call.
