# A model call overtook a command that changes its model

- **Found by:** A model that read what the docs admit
- **How it showed:** An early answer came from before a command that had loaded other weights.
- **Cause:** Only requests to the model's own server, and its `reads`, held a model call back.
- **Fix:** Every side effect with no `writes`, and every poll, begins a new [era](../model-eras.md#every-unnamed-side-effect) at every server. So does a changed file whose path is in a request to loopback. **Still open** for other files that are written outside a tool.
- **Test:** `tests/early/test_changed_models.py`, where the open case is expected to fail.
- **Cost:** A loop with an unmarked command, webhook or database write after each model call has no overlap. The twelve workloads name what they write, and keep theirs.
