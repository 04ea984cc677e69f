# A run whose SIGTERM handler exits counts as finished

- **Found by:** The README's known issues
- **How it showed:** `resume` refused it, and its record expired, after which its id would have repeated its side effects.
- **Cause:** The store knew only the exit code.
- **Fix:** An ending says if the script failed while a signal was under way, and such a run is interrupted. An exit with 0 is a success, as under Python.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None measured.
