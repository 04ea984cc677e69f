# Handled signal voids finished commands

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A signal whose handler only returns voids the saved outcome of a command that ran to its end. `kill -HUP` (reload) or `kill -TERM` (set a flag, finish this item) to the script alone, while a command runs.
- **Cause:** `Stop.judge` cut short every command that was running at a signal, since the command may have had the signal too.
- **Fix:** A command's success stands if the handler only returned, and the signal would have killed each of the script's children. One that catches or ignores the signal may have ended early, so it still parks.
- **Test:** `tests/script/test_stops.py`, and the script of this name in `tests/reproductions`.
- **Cost:** None measured.
