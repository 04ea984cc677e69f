# Handled signal voids finished commands

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A signal whose handler only returns voids the saved outcome of a command that ran to its end. `kill -HUP` (reload) or `kill -TERM` (set a flag, finish this item) to the script alone, while a command runs.
- **Cause:** Stop.judge cuts each `was_running and heeds_stop` step even if no handler raised. `_cut_short` never takes that
- **Fix:** A run that succeeds keeps all its outcomes. One that later crashes or fails still parks, and can be settled.
- **Test:** `tests/script/test_stops.py`, and `tests/reproductions/moves`, expected to fail, for the rest.
- **Cost:** None measured.
