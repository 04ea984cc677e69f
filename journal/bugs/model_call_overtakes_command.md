# A model call overtakes a command that changes its model (open)

- **Found by:** A model that read what the docs admit
- **How it showed:** An early answer came from before a command that had loaded other weights.
- **Cause:** Only requests to the model's own server, and its `reads`, hold a model call back.
- **Fix:** In part: a command whose line has a URL of the server now begins a new era there (`tests/early/test_changed_models.py`). For the rest, it was tried to have every side effect begin a new era at every model server. `ticket_triage` fell from 8.07x to 1.38x, and `code_repair` from 2.30x to 1.13x, in one run each. That ends overlap for any loop with a side effect, so it was not kept.
- **Test:** `tests/early/test_still_open.py`, marked as expected to fail.
- **Cost:** None.
