# A run that raises after a settlement parks with no call id

- **Found by:** The README's known issues
- **How it showed:** A program that settles by call id found none, and could settle a finished call as not done.
- **Cause:** That park is made at the script's end, outside the call.
- **Fix:** Replay remembers the id of each call that it passes as done. The park gives it, and says what `--not-done` would do.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None measured.
