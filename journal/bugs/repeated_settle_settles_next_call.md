# A repeated HTTP settlement settled the next call

- **Found by:** A model that tested the operator's tools
- **How it showed:** A client repeated `{"done": false}` after a lost answer. The run had parked on another payment by then, which went twice.
- **Cause:** The request could not name its park.
- **Fix:** A run has a `turn`, and any settlement but a run's first has to carry it. Asking for it always would have broken every client, and never asking would have left the default unsafe.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** A client that settles one run twice has to change.
