# A repeated HTTP retry of a batch repeated side effects once more

- **Found by:** A model that tested the operator's tools
- **How it showed:** A row that had failed again sent a third mail, where two were asked for.
- **Cause:** The request retried whichever rows had failed by then.
- **Fix:** A batch has a `turn`, and a retry with `repeat_effects` has to carry it once it is above 0.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** A client that repeats effects in a resumed batch has to change.
